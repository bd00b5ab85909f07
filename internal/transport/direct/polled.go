package direct

import (
	"context"
	"io"
	"net"
	"sync"
	"syscall"
	"time"
)

// A Session is what serves a call whose connection has gone to a poller. None of its methods may block.
type Session interface {
	// Expect is told the size of a message that has only begun to arrive. It may return something to wait for before the rest is read.
	Expect(size int) (wait func(context.Context))
	// Receive is given each message, to keep. It may return work for [Server.Post], which gets that of many
	// connections at once. Or it may return something to wait for, and nothing more is read until that has returned.
	Receive(message []byte) (work func(), wait func(context.Context))
	// ReceiveEnd says why no more messages will come: [io.EOF], or the status that a bad frame deserves.
	ReceiveEnd(why error)
	// Next is called after [PolledConn.Wake] until it returns neither of its results. It appends the next
	// message to a buffer, or returns a function that gives the call's status and may block.
	Next(buffer []byte) (message []byte, end func(context.Context) error)
	// Closed is called once, when the connection is hung up.
	Closed()
}

// A Meter is told what memory a polled connection holds. See [Guards.Poll].
type Meter interface {
	// Reserve is like [Guards.Reserve].
	Reserve(bytes int)
	// Unsent is told how much is waiting for the caller to read.
	Unsent(bytes int)
	Closed()
}

// A PolledConn serves a streaming call without a goroutine or a buffer of its own.
//
// A node has 15,000 writers that each send a few times a second. With a goroutine for each, every
// message wakes a thread and touches a cold stack, and every garbage collection scans all those stacks.
// So the connection takes its socket away from Go's network poller and gives it to a [poller], which
// reads and writes for thousands of connections and never waits for any one of them.
type PolledConn struct {
	poller  *poller
	session Session
	meter   Meter
	// conn is the socket, or TLS over it.
	conn io.ReadWriter
	// input belongs to the poller or, while the connection is paused, to the goroutine that waits.
	input

	mu sync.Mutex // is never held while the session is called
	fd int        // negative once closed
	// unsent is what the socket had no room for. Until that has gone, the connection neither reads nor asks for more to send.
	unsent  []byte
	watched interest
	// paused is set while a goroutine waits for the session, and drained once the caller has closed its side.
	paused, drained bool
	// ending is set once the session has given its last message, and ended once its status has been written.
	ending, ended bool
	cancel        context.CancelFunc // of the latest goroutine
}

// Poll takes a call's connection away from its handler, who must then call [PolledConn.Serve] and return nil.
// It returns nil if the call did not come by the direct transport, or if this system cannot poll one.
func Poll(call context.Context) *PolledConn {
	l, ok := call.Value(connKey{}).(*serverConn)
	if !ok {
		return nil
	}
	poller := l.server.choosePoller()
	if poller == nil {
		return nil
	}
	fd, err := duplicate(l.raw)
	if err != nil {
		return nil
	}
	buffered, _ := l.in.Peek(l.in.Buffered())
	p := &PolledConn{poller: poller, meter: unmetered{}, fd: fd, paused: true}
	p.input = input{unparsed: clone(buffered), credit: l.credit}
	p.conn = (*socket)(p)
	if l.beneathTLS != nil {
		p.conn, l.beneathTLS.polled = l.conn, (*socket)(p)
	}
	l.polled = p
	return p
}

// Serve starts the session. The first thing that it waits for is given, since the handler has received a message.
func (p *PolledConn) Serve(call context.Context, session Session, first func(context.Context)) {
	l := call.Value(connKey{}).(*serverConn)
	p.mu.Lock()
	p.session = session
	if poll := l.server.guards.Poll; poll != nil {
		p.meter = poll(call, p.hangUp)
	}
	p.mu.Unlock()
	l.raw.Close()
	if !p.poller.add(p) {
		p.hangUp()
	}
	p.await(first)
}

// Wake has the session asked for what it has to send. It may be called from anywhere, with any lock held.
func (p *PolledConn) Wake() { p.poller.wake(p) }

// HangUpSoon gives the caller a moment to read the call's status, and then hangs up whether it has or not.
func (p *PolledConn) HangUpSoon() { time.AfterFunc(lastWords, p.hangUp) }

// await has a goroutine wait for the session while the connection is paused, and then read on.
func (p *PolledConn) await(wait func(context.Context)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.paused = !p.ending // A connection that is ending only discards what arrives.
	p.watch()
	if p.ending {
		return
	}
	p.spawn(func(ctx context.Context) {
		buffer := Buffers.Get(turnBuffer)
		defer Buffers.Put(buffer)
		for r := (round{buffer: *buffer}); wait != nil; r.post(p.poller.server) {
			wait(ctx)
			wait = p.receive(&r)
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		p.paused = false
		if !p.ending {
			p.cancel = nil
		}
		p.watch()
	})
}

// spawn runs f in a goroutine, whose context ends when another is started or the connection is hung up.
// The lock is held, and the caller is a goroutine that [Server.Stop] waits for.
func (p *PolledConn) spawn(f func(context.Context)) {
	if p.cancel != nil {
		p.cancel()
	}
	if p.fd < 0 {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	p.cancel = cancel
	p.poller.server.serving.Go(func() {
		defer cancel()
		f(ctx)
	})
}

// ready does what the poller has found the socket ready for.
func (p *PolledConn) ready(r *round) {
	p.mu.Lock()
	watched := p.watched
	p.mu.Unlock()
	switch watched {
	case readable:
		if wait := p.receive(r); wait != nil {
			r.waits = append(r.waits, waiting{p, wait})
		}
	case writable:
		if _, err := (*socket)(p).Write(nil); err != nil {
			p.hangUp()
		} else if p.maySend() {
			p.Wake()
		}
	}
}

// watch tells the poller what the connection is waiting for now. The lock is held.
func (p *PolledConn) watch() {
	want := readable
	if len(p.unsent) > 0 {
		want = writable
	} else if p.paused || p.drained {
		want = nothing
	}
	if want != p.watched && p.fd >= 0 {
		if p.poller.sockets.change(p.fd, p.watched, want) != nil {
			p.HangUpSoon() // The kernel is short of memory.
			return
		}
		p.watched = want
	}
}

func (p *PolledConn) maySend() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.unsent) == 0 && !p.ending && p.fd >= 0
}

// send writes what the session has, for as long as the socket takes it. It returns the buffer, which may have grown.
func (p *PolledConn) send(buffer []byte) []byte {
	for p.maySend() {
		frame, end := p.session.Next(buffer[:headerSize])
		if end != nil {
			p.end(end)
		}
		if frame == nil {
			break
		}
		buffer = frame
		putHeader(frame, kindMessage, len(frame)-headerSize)
		if _, err := p.conn.Write(frame); err != nil {
			p.hangUp()
		}
	}
	return buffer
}

// end sends the call's status. To close with input unread would reset the connection, and the status
// could be lost. So the connection reads on, until the caller hangs up or has had time enough.
func (p *PolledConn) end(verdict func(context.Context) error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.ending = true
	p.spawn(func(ctx context.Context) {
		encoded := encodeStatus(verdict(ctx))
		frame := append(make([]byte, headerSize, headerSize+len(encoded)), encoded...)
		putHeader(frame, kindStatus, len(encoded))
		_, _ = p.conn.Write(frame) // It is about to be hung up anyway.
		p.mu.Lock()
		p.ended = true
		p.mu.Unlock()
		p.HangUpSoon()
	})
}

// lost is called when nothing more can be read. A caller that has sent its end may close its side and still await its answers.
func (p *PolledConn) lost(why error) {
	p.mu.Lock()
	p.drained = true
	p.watch()
	awaited := why == io.EOF && p.discarding && !p.ended
	p.mu.Unlock()
	if !awaited {
		p.hangUp()
	}
}

func (p *PolledConn) hangUp() {
	p.mu.Lock()
	fd := p.fd
	if fd < 0 {
		p.mu.Unlock()
		return
	}
	_ = p.poller.sockets.change(fd, p.watched, nothing) // Closing does that too, unless a child process is being started.
	p.poller.remove(fd)
	closeSocket(fd, len(p.unsent) > 0)
	p.fd, p.watched, p.unsent = -1, nothing, nil
	if p.cancel != nil {
		p.cancel()
	}
	p.mu.Unlock()
	p.meter.Closed()
	p.session.Closed()
}

// A socket is a polled connection's, and never blocks. The error that it gives instead is one that TLS recovers from.
type socket PolledConn

// Read takes no more than is left of the connection's turn.
func (s *socket) Read(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fd < 0 {
		return 0, net.ErrClosed
	} else if s.turn <= 0 {
		return 0, syscall.EAGAIN
	}
	n, err := receiveNow(s.fd, b)
	s.turn -= n
	if n < len(b) {
		s.turn = 0 // That was all, and it would cost a system call to make sure.
	}
	return n, err
}

// Write takes all that it is given, and keeps what the kernel does not.
func (s *socket) Write(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fd < 0 {
		return 0, net.ErrClosed
	}
	due := b
	if len(s.unsent) > 0 {
		due = append(s.unsent, b...)
	}
	n, err := sendNow(s.fd, due)
	if err != nil && err != syscall.EAGAIN {
		return 0, err
	}
	if n < len(due) || len(s.unsent) > 0 {
		s.unsent = clone(due[n:])
		s.meter.Unsent(len(s.unsent))
		(*PolledConn)(s).watch()
	}
	return len(b), nil
}

// A switchable connection lies beneath TLS, so that TLS can go on over a polled connection's socket.
type switchable struct {
	halfCloser
	polled *socket
}

type halfCloser interface {
	net.Conn
	CloseWrite() error
}

func (c *switchable) Read(b []byte) (int, error) {
	if c.polled != nil {
		return c.polled.Read(b)
	}
	return c.halfCloser.Read(b)
}

func (c *switchable) Write(b []byte) (int, error) {
	if c.polled != nil {
		return c.polled.Write(b)
	}
	return c.halfCloser.Write(b)
}

type unmetered struct{}

func (unmetered) Reserve(int) {}
func (unmetered) Unsent(int)  {}
func (unmetered) Closed()     {}

// clone returns nil for an empty slice, which would otherwise keep its array alive.
func clone(b []byte) []byte { return append([]byte(nil), b...) }
