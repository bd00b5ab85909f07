package conformance

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// largeBytes is the size of an entry by which the proxy knows an append from all other traffic, also under TLS.
// It is within HTTP/2's first window, so a client sends it without hearing from the node.
const largeBytes = 24 << 10

// A proxy stands between one client and every node. It knows no transport, and
// each of its faults begins on an event, so that no case depends on how fast the machine is.
type proxy struct {
	endpoints []string // one for each node
	// via, if set, is the address that new links go to in place of their nodes.
	via atomic.Pointer[string]

	mu     sync.Mutex
	links  []*link
	isDown bool
	// tookEffect, if set, is asked before any bytes go to the client. See [proxy.downOnce].
	tookEffect *func() bool
	// holding is set until a link has been caught with a large request. See [proxy.holdLargeRequest].
	holding bool
	silent  []int // nodes whose links carry nothing
}

// A link is one of the client's connections. The proxy's lock guards its fields.
type link struct {
	node           int
	client, server net.Conn
	sent           int    // by the client, since [proxy.resetCounts]
	held           []byte // what the client has sent and the node has not got
	caught         bool
	closed         bool // on the client's side
}

func newProxy(t *testing.T, nodes []string) *proxy {
	p := new(proxy)
	var running sync.WaitGroup
	t.Cleanup(func() {
		p.down()
		p.each(func(l *link) { l.server.Close() })
		running.Wait()
	})
	for node, endpoint := range nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { listener.Close() })
		p.endpoints = append(p.endpoints, listener.Addr().String())
		running.Go(func() {
			for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
				if l := p.connect(client, node, endpoint); l != nil {
					running.Go(func() { p.carryRequests(l) })
					running.Go(func() { p.carryResponses(l) })
				}
			}
		})
	}
	return p
}

func (p *proxy) connect(client net.Conn, node int, endpoint string) *link {
	if via := p.via.Load(); via != nil {
		endpoint = *via
	}
	server, err := net.Dial("tcp", endpoint)
	if err != nil {
		client.Close()
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isDown {
		client.Close()
		server.Close()
		return nil
	}
	p.links = append(p.links, &link{node: node, client: client, server: server})
	return p.links[len(p.links)-1]
}

func (p *proxy) carryRequests(l *link) {
	buffer := make([]byte, 64<<10)
	for {
		n, err := l.client.Read(buffer)
		p.mu.Lock()
		l.sent += n
		if p.holding && l.sent >= largeBytes {
			p.holding, l.caught = false, true
		}
		hold := l.caught || slices.Contains(p.silent, l.node)
		if hold {
			l.held = append(l.held, buffer[:n]...)
		}
		l.closed = err != nil
		p.mu.Unlock()
		if err != nil {
			if !hold {
				l.server.Close()
			}
			return
		}
		if !hold {
			_, _ = l.server.Write(buffer[:n]) // carryResponses learns of a failure.
		}
	}
}

func (p *proxy) carryResponses(l *link) {
	defer l.client.Close()
	defer l.server.Close()
	buffer := make([]byte, 64<<10)
	for {
		n, err := l.server.Read(buffer)
		if err != nil {
			return
		}
		p.mu.Lock()
		tookEffect, silent := p.tookEffect, slices.Contains(p.silent, l.node)
		p.mu.Unlock()
		if tookEffect != nil && (*tookEffect)() {
			p.trip(tookEffect)
			return
		}
		if !silent {
			_, _ = l.client.Write(buffer[:n]) // carryRequests learns of a failure.
		}
	}
}

// locked runs f under the proxy's lock.
func (p *proxy) locked(f func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	f()
}

func (p *proxy) each(f func(*link)) {
	p.locked(func() {
		for _, l := range p.links {
			f(l)
		}
	})
}

// find returns the first link that matches, or nil.
func (p *proxy) find(matches func(*link) bool) (found *link) {
	p.each(func(l *link) {
		if found == nil && matches(l) {
			found = l
		}
	})
	return found
}

// down cuts every connection, and each new one until up.
func (p *proxy) down() { p.locked(p.cut) }

func (p *proxy) up() { p.locked(func() { p.isDown = false }) }

func (p *proxy) cut() {
	p.isDown, p.tookEffect = true, nil
	for _, l := range p.links {
		l.client.Close()
	}
}

// downOnce goes down in place of passing on the first bytes that a node sends after a request has
// taken effect. Those come no later than the answer, so the request is done and the client cannot know.
func (p *proxy) downOnce(tookEffect func() bool) {
	p.locked(func() { p.isDown, p.tookEffect = false, &tookEffect })
}

// trip is the fault of downOnce. Several links may find the request done, and only the first counts.
func (p *proxy) trip(tookEffect *func() bool) {
	p.locked(func() {
		if p.tookEffect == tookEffect {
			p.cut()
		}
	})
}

func (p *proxy) wentDown() (down bool) {
	p.locked(func() { down = p.isDown })
	return down
}

func (p *proxy) resetCounts() { p.each(func(l *link) { l.sent = 0 }) }

// holdLargeRequest keeps back the end of the next large request, and all that follows it on its link.
func (p *proxy) holdLargeRequest() {
	p.resetCounts()
	p.locked(func() { p.holding = true })
}

// silence drops all that a node sends, and keeps back all that is sent to it. Its connections stay open.
func (p *proxy) silence(node int) { p.locked(func() { p.silent = append(p.silent, node) }) }

// release gives the nodes what was kept back, even if the client has hung up since.
func (p *proxy) release() {
	p.each(func(l *link) {
		_, _ = l.server.Write(l.held) // A node may have hung up too.
		l.held = nil
	})
}
