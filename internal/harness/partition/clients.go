package partition

import (
	"context"
	"net"
	"sync"

	"github.com/switchyard-log/switchyard/internal/transport/dial"
)

// ClientLinks lets a process cut its own clients off from a node that the other nodes still reach.
// A cut is silent, like a [Network]'s. The zero value has no cuts.
type ClientLinks struct {
	// Connect, if set, makes the connections in place of TCP.
	Connect func(ctx context.Context, endpoint string) (net.Conn, error)

	mu   sync.Mutex
	cuts map[*clientCut]bool
}

type clientCut struct {
	endpoint    string
	onlyAnswers bool
	healed      chan struct{}
}

// Cut holds back all that an endpoint sends and, unless onlyAnswers is set, all that is sent to it.
func (l *ClientLinks) Cut(endpoint string, onlyAnswers bool) (heal func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.cuts == nil {
		l.cuts = map[*clientCut]bool{}
	}
	cut := &clientCut{endpoint, onlyAnswers, make(chan struct{})}
	l.cuts[cut] = true
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.cuts, cut)
		close(cut.healed)
	}
}

// Dial makes a connection that the cuts apply to.
func (l *ClientLinks) Dial(ctx context.Context, endpoint string) (net.Conn, error) {
	connect := l.Connect
	if connect == nil {
		connect = dial.TCP
	}
	conn, err := connect(ctx, endpoint)
	if err != nil {
		return nil, err
	}
	c := &clientConn{Conn: conn, links: l, endpoint: endpoint}
	c.open, c.markClosed = context.WithCancel(context.Background())
	return c, nil
}

// healing returns a channel that closes when one of the cuts of a direction ends, or nil if there is none.
func (l *ClientLinks) healing(endpoint string, answer bool) <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	for cut := range l.cuts {
		if cut.endpoint == endpoint && (answer || !cut.onlyAnswers) {
			return cut.healed
		}
	}
	return nil
}

type clientConn struct {
	net.Conn
	links      *ClientLinks
	endpoint   string
	open       context.Context
	markClosed context.CancelFunc
}

// pass waits until a direction is whole, and reports whether the connection is still open.
func (c *clientConn) pass(answer bool) bool {
	for healed := c.links.healing(c.endpoint, answer); healed != nil; healed = c.links.healing(c.endpoint, answer) {
		select {
		case <-healed:
		case <-c.open.Done():
			return false
		}
	}
	return true
}

func (c *clientConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if !c.pass(true) {
		return 0, net.ErrClosed
	}
	return n, err
}

func (c *clientConn) Write(p []byte) (int, error) {
	if !c.pass(false) {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(p)
}

func (c *clientConn) Close() error {
	c.markClosed()
	return c.Conn.Close()
}
