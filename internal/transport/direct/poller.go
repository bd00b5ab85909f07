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

// To wake a thread costs more than to serve a small message. So a poller that is busy with thousands of
// connections starts its rounds a little apart, and serves several messages in each, as a network card
// coalesces its interrupts. With few connections, or after a quiet spell, it never makes a message wait.
// Orders wait for the end of a rest too, so that one wake-up serves both the requests and the answers.
const (
	gapPerConn     = 500 * time.Nanosecond
	minGap, maxGap = 150 * time.Microsecond, time.Millisecond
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
)

// A Round is where one poller's sessions gather what they receive. Only that poller's goroutine uses it.
type Round interface {
	// End is called after each pass in which sessions may have been called, and must not block.
	End()
}

// A poller is one goroutine that owns its connections' sockets. In each round it carries out the orders that other goroutines
// have posted, reads the sockets that are ready, and lets the sessions pass on all that they received.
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
	// resting is set during a wait that will soon end by itself, and so is not interrupted.
	resting bool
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
	if !p.woken && !p.resting {
		p.sockets.interrupt()
	}
	p.woken = true
	return true
}

// await returns the sockets that are ready after a rest. Without a rest it waits for a socket or an order.
func (p *poller) await(rest time.Duration) []int {
	p.mu.Lock()
	if p.resting = rest > 0; p.woken && p.resting {
		p.sockets.rearm()
	} else if p.woken {
		p.sockets.interrupt()
	}
	p.mu.Unlock()
	return p.sockets.wait(rest)
}

func (p *poller) run() {
	defer context.AfterFunc(p.server.ctx, func() { p.deliver(func() { p.stopped = true }) })()
	p.scheduleSweep()
	var (
		due   orders
		began time.Time
		rest  time.Duration
	)
	for {
		ready := p.await(rest)
		last := began
		began = time.Now()
		obeyed, stopped := p.obey(&due)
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
		gap := min(time.Duration(len(p.conns))*gapPerConn, maxGap)
		served := len(ready) + obeyed
		busy := served > 1 || served == 1 && began.Sub(last) < 2*gap
		if rest = gap - time.Since(began); p.quiet || !busy || rest < minGap || len(ready) == maxReady {
			rest = 0
		}
	}
}

// obey carries out what has been posted, and reports how many orders that was and whether no more will come. It swaps due, which is empty, for that.
func (p *poller) obey(due *orders) (count int, stopped bool) {
	p.mu.Lock()
	if !p.woken {
		p.mu.Unlock()
		return 0, false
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
	count = len(due.list)
	due.reset()
	if sweep {
		p.sweep()
	}
	return count, stopped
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
