package direct

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/switchyard-log/switchyard/internal/process/prefetch"
)

// The first few connections may be heavy writers, so they are spread over the cores. Thousands
// are not, and fill one poller after another, so that each round has more messages. A poller that is nearly always
// busy makes its clients wait for tens of milliseconds, so it is full long before that: see journal/headline-bottleneck.md.
const fewConns, manyConns = 8, 2048

// A round reads so many connections at most, and then passes on what it has.
const maxReady = 256

// A poller looks for connections that have been idle for too long so many times in [idleLimit].
const sweepsWhileIdle = 8

// What a socket is watched for.
type interest uint8

const (
	nothing interest = iota
	readable
	writable
	// changes has a socket reported once for each arrival, and when a full one has room again.
	changes
)

// A Round is where one poller's sessions gather what they receive. Only that poller's goroutine uses it.
type Round interface {
	// End is called after each pass in which sessions may have been called, and must not block.
	End()
}

// A poller is one goroutine that owns its connections' sockets. In each round it carries out the orders that other goroutines
// have posted, reads the sockets that are ready, and lets the sessions pass on all that they received.
// A round has whatever arrived during the last, so rounds grow with the load, and no message is made to wait for others.
type poller struct {
	server  *Server
	sockets *socketSet
	round   Round
	// quiet is set for a poller of the connections that seldom carry anything: spares, and those between calls.
	// When a node is lost, thousands of those are busy at once. So they are spread over the cores, and no append waits behind them.
	quiet bool
	count atomic.Int64 // of conns

	conns map[int]*PolledConn // by descriptor
	// buffer is what small messages are read into, and sealed what TLS has written for the connection that is being served.
	buffer, sealed []byte

	mu     sync.Mutex
	posted orders
	// sweepDue is like an order that is about all connections.
	sweepDue bool
	// woken is set unless the poller may be waiting, and has yet to be told of what is posted.
	woken, stopped bool
}

// choosePoller returns the poller for a connection, and starts each with its first. It returns nil if it cannot.
func (s *Server) choosePoller(quiet bool) *poller {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil {
		return nil
	}
	pollers := &s.pollers
	if quiet {
		pollers = &s.quiet
	}
	if len(*pollers) < max(runtime.GOMAXPROCS(0)/2, 1) {
		if p := s.startPoller(quiet); p != nil {
			*pollers = append(*pollers, p)
			return p
		} else if len(*pollers) == 0 {
			return nil
		}
	}
	emptiest := slices.MinFunc(*pollers, func(a, b *poller) int { return int(a.count.Load() - b.count.Load()) })
	if i := slices.IndexFunc(*pollers, func(p *poller) bool { return p.count.Load() < manyConns }); i >= 0 && !quiet && emptiest.count.Load() >= fewConns {
		return s.pollers[i]
	}
	return emptiest
}

func (s *Server) startPoller(quiet bool) *poller {
	sockets, err := newSocketSet()
	if err != nil {
		return nil
	}
	p := &poller{server: s, sockets: sockets, quiet: quiet, conns: map[int]*PolledConn{}, buffer: make([]byte, turnBuffer)}
	if s.NewRound != nil {
		p.round = s.NewRound()
	}
	s.serving.Go(p.run)
	return p
}

func (p *poller) add(conn *PolledConn, fd int) {
	conn.fd, p.conns[fd] = fd, conn
	p.count.Add(1)
}

func (p *poller) remove(fd int) {
	delete(p.conns, fd)
	p.count.Add(-1)
}

// post gives the poller an order, and reports whether it will be carried out.
func (p *poller) post(o order, payload []byte) bool {
	return p.deliver(func() { p.posted.add(o, payload) })
}

// postAll empties a list of orders into the poller's.
func (p *poller) postAll(o *orders) {
	p.deliver(func() {
		p.posted.list, p.posted.frames = append(p.posted.list, o.list...), append(p.posted.frames, o.frames...)
	})
	o.reset()
}

// deliver makes a change under the lock and wakes the poller, unless that has stopped.
func (p *poller) deliver(change func()) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.stopped {
		return false
	}
	change()
	if !p.woken {
		p.sockets.interrupt()
	}
	p.woken = true
	return true
}

func (p *poller) run() {
	defer context.AfterFunc(p.server.ctx, func() { p.deliver(func() { p.stopped = true }) })()
	p.scheduleSweep()
	var due orders
	for {
		ready := p.sockets.wait()
		stopped := p.obey(&due)
		p.serveReady(ready)
		if stopped {
			for _, conn := range p.conns {
				conn.hangUp()
			}
		}
		if p.round != nil {
			p.round.End()
		}
		if stopped {
			p.sockets.close()
			return
		}
	}
}

// obey carries out what has been posted, and reports whether no more will come. It swaps due, which is empty, for that.
func (p *poller) obey(due *orders) (stopped bool) {
	p.mu.Lock()
	if !p.woken {
		p.mu.Unlock()
		return false
	}
	p.sockets.rearm()
	*due, p.posted = p.posted, *due
	sweep, stopped := p.sweepDue, p.stopped
	p.woken, p.sweepDue = false, false
	p.mu.Unlock()

	frames := due.frames
	for group := range slices.Chunk(due.list, prefetch.Group) {
		prefetchOrders(group)
		for _, o := range group {
			var own []byte
			if o.verb >= send {
				own, frames = frames[:o.size], frames[o.size:]
			}
			o.conn.obey(o, own)
		}
	}
	due.reset()
	if sweep {
		p.sweep()
	}
	return stopped
}

func (p *poller) scheduleSweep() {
	if p.quiet {
		time.AfterFunc(p.server.idleLimit/sweepsWhileIdle, func() { p.deliver(func() { p.sweepDue = true }) })
	}
}

// sweep hangs up the connections that have had no call for [idleLimit].
func (p *poller) sweep() {
	p.scheduleSweep()
	for _, conn := range p.conns {
		if conn.idle && time.Since(conn.link.idleSince) >= p.server.idleLimit {
			conn.hangUp()
		}
	}
}
