package certs

import (
	"errors"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/quota"
	"github.com/switchyard-log/switchyard/internal/transport/tcp"
)

// A handshake takes half a millisecond of a core. Suppose that 60,000 clients connect at once. If a node began
// every handshake as it arrived, the clients that it has already would wait seconds behind them, give up, and
// connect too. So handshakes start in turns. One goroutine gives those out, and sleeps in between. On a busy node it
// wakes late, behind the other work, so handshakes get a quarter of the cores at most and less when those are needed.
//
// A client that is turned away comes back at once, and each attempt costs both ends a good part of a handshake. So it is left
// to wait, which costs nothing, until it hangs up. And the latest goes first, since the oldest is about to give up, and would waste its turn.
const (
	turnEvery = time.Millisecond
	// maxTurnWait leaves a second for the handshake.
	maxTurnWait = handshakeTimeout - time.Second
)

var errBusy = errors.New("too many handshakes are waiting")

// A pacer gives out the turns. Hosts take turns too, so that one cannot keep the others out. The zero value is ready.
type pacer struct {
	mu      sync.Mutex
	waiting quota.Queue[chan struct{}]
	giving  bool
	// backlog is about how long it will take to give all those turns, in nanoseconds.
	backlog atomic.Int64
}

// HandshakeBacklog is about how long the clients' handshakes that are waiting will take. It is zero for a nil identity.
func (id *Identity) HandshakeBacklog() time.Duration {
	if id == nil {
		return 0
	}
	return time.Duration(id.handshakes.backlog.Load())
}

// awaitFor waits for a connection's turn. It returns the connection with what the caller has sent meanwhile.
func (p *pacer) awaitFor(conn net.Conn) (net.Conn, error) {
	stop := func() net.Conn { return conn }
	err := p.await(conn.RemoteAddr(), func() (gone <-chan struct{}) {
		gone, stop = tcp.ReadAhead(conn, maxHandshakeBytes, 2*handshakeTimeout)
		return gone
	})
	return stop(), err
}

// await waits for a turn, and fails if that takes too long. If it has to wait, it calls watch to learn when the caller has gone.
func (p *pacer) await(from net.Addr, watch func() <-chan struct{}) error {
	p.mu.Lock()
	if !p.giving {
		p.giving = true
		p.mu.Unlock()
		go p.give()
		return nil
	}
	turn := make(chan struct{})
	place := p.waiting.Join(quota.Client(from.String()), turn)
	p.mu.Unlock()

	timeout := time.NewTimer(maxTurnWait)
	defer timeout.Stop()
	select {
	case <-turn:
		return nil
	case <-timeout.C:
	case <-watch():
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	select {
	case <-turn:
		return nil
	default:
		p.waiting.Leave(place)
		return errBusy
	}
}

// give returns once nobody is waiting.
func (p *pacer) give() {
	const memory = 64 // ticks
	turns, tick := max(runtime.GOMAXPROCS(0)/2, 1), turnEvery
	for giving := true; giving; {
		began := time.Now()
		time.Sleep(turnEvery)
		tick += (min(time.Since(began), memory*turnEvery) - tick) / memory // A pause says nothing of the pace.
		p.mu.Lock()
		giving = p.waiting.Len() > 0
		p.giving = giving
		for range min(turns, p.waiting.Len()) {
			next := p.waiting.Latest()
			p.waiting.Serve(next)
			close(next.Request)
		}
		p.backlog.Store(2 * int64(tick) * int64(p.waiting.Len()/turns)) // As many again may be pausing between attempts.
		p.mu.Unlock()
	}
}
