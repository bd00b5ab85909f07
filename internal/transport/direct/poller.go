package direct

import (
	"context"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"
)

// To wake a thread costs more than to serve a small message. So a poller that is busy with thousands of
// connections starts its rounds a little apart, and serves several messages in each, as a network card
// coalesces its interrupts. With few connections, or after a quiet spell, it never makes a message wait.
const (
	gapPerConn     = 250 * time.Nanosecond
	minGap, maxGap = 75 * time.Microsecond, time.Millisecond
)

// The first few connections may be heavy writers, so they are spread over the cores. Thousands
// are not, and fill one poller after another, so that each round has more messages.
const fewConns, manyConns = 8, 4096

// What a socket is watched for.
type interest uint8

const (
	nothing interest = iota
	readable
	writable
)

// A poller serves polled connections with two goroutines. One reads whichever sockets are ready,
// and the other writes for whichever sessions have woken their connections.
type poller struct {
	server  *Server
	sockets *socketSet
	woke    chan struct{}

	mu      sync.Mutex
	conns   map[int]*PolledConn // by descriptor
	woken   []*PolledConn
	stopped bool
}

// choosePoller returns the poller for a new connection, and starts each with its first. It returns nil if it cannot.
func (s *Server) choosePoller() *poller {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil {
		return nil
	}
	if len(s.pollers) < max(runtime.GOMAXPROCS(0)/2, 1) {
		sockets, err := newSocketSet()
		if err != nil {
			return nil
		}
		p := &poller{server: s, sockets: sockets, woke: make(chan struct{}, 1), conns: map[int]*PolledConn{}}
		s.serving.Go(p.read)
		s.serving.Go(p.write)
		s.pollers = append(s.pollers, p)
		return p
	}
	emptiest := slices.MinFunc(s.pollers, func(a, b *poller) int { return a.len() - b.len() })
	if i := slices.IndexFunc(s.pollers, func(p *poller) bool { return p.len() < manyConns }); i >= 0 && emptiest.len() >= fewConns {
		return s.pollers[i]
	}
	return emptiest
}

func (p *poller) len() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.conns)
}

func (p *poller) add(l *PolledConn) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.stopped || l.fd < 0 {
		return false
	}
	p.conns[l.fd] = l
	return true
}

func (p *poller) remove(fd int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.conns, fd)
}

// A round is one pass over the connections that have something to read.
type round struct {
	buffer []byte
	work   []func()
	waits  []waiting
}

type waiting struct {
	conn *PolledConn
	wait func(context.Context)
}

// add takes the results of [Session.Receive].
func (r *round) add(work func(), wait func(context.Context)) func(context.Context) {
	if work != nil {
		r.work = append(r.work, work)
	}
	return wait
}

// post hands over the round's work all at once. Only after that may a connection's next message wait
// for its turn in another goroutine, or it could overtake the messages before it.
func (r *round) post(s *Server) {
	if work := slices.Clone(r.work); len(work) > 0 {
		s.Post(func() {
			for _, f := range work {
				f()
			}
		})
	}
	for _, w := range r.waits {
		w.conn.await(w.wait)
	}
	clear(r.work)
	clear(r.waits)
	r.work, r.waits = r.work[:0], r.waits[:0]
}

func (p *poller) read() {
	defer p.stop()
	defer context.AfterFunc(p.server.ctx, p.sockets.interrupt)()
	var (
		r     = round{buffer: make([]byte, turnBuffer)}
		ready []*PolledConn
		began time.Time
	)
	for {
		fds, err := p.sockets.wait()
		if err != nil {
			return
		}
		last := began
		began = time.Now()
		p.mu.Lock()
		for _, fd := range fds {
			if l := p.conns[fd]; l != nil { // A descriptor that has been reused meanwhile is only read in vain.
				ready = append(ready, l)
			}
		}
		gap := min(time.Duration(len(p.conns))*gapPerConn, maxGap)
		p.mu.Unlock()
		for _, l := range ready {
			l.ready(&r)
		}
		r.post(p.server)
		if busy := len(fds) > 1 || began.Sub(last) < gap; busy && gap-time.Since(began) >= minGap {
			p.sockets.sleep(gap - time.Since(began))
		}
		clear(ready)
		ready = ready[:0]
	}
}

func (p *poller) stop() {
	p.mu.Lock()
	lines := slices.Collect(maps.Values(p.conns))
	p.stopped = true
	p.mu.Unlock()
	for _, l := range lines {
		l.hangUp()
	}
	p.sockets.close()
}

func (p *poller) wake(l *PolledConn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.woken = append(p.woken, l)
	if len(p.woken) == 1 {
		select {
		case p.woke <- struct{}{}:
		default:
		}
	}
}

func (p *poller) write() {
	var due []*PolledConn
	for buffer := make([]byte, turnBuffer); ; clear(due) {
		select {
		case <-p.woke:
		case <-p.server.ctx.Done():
			return
		}
		p.mu.Lock()
		due, p.woken = p.woken, due[:0]
		p.mu.Unlock()
		for _, l := range due {
			buffer = l.send(buffer)
		}
	}
}
