package direct

import (
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/switchyard-log/switchyard/internal/transport/tcp"
)

// A member is a socket in the [crowd]. It is a [net.Conn] for one reader and one writer, whose only deadline is one that has passed.
type member struct {
	// mu is held for reading during each system call, so that the descriptor is not closed and reused under one.
	mu     sync.RWMutex
	fd     int
	broken error
	closed bool

	// pending counts the news that the member's reader has yet to act on. Whoever raises it from zero must run the member.
	pending atomic.Int32
	slow    atomic.Bool
	// hungUp is set once the other end has closed. A read that leaves nothing else may leave that, and no more news follows.
	hungUp    atomic.Bool
	wantsRoom atomic.Bool
	// These wake a read or a write that waits. A token may be out of date.
	readable, writable chan struct{}

	// Whoever runs the member owns these. The last read has drained the socket if it was short. A probing read never waits.
	drained, probing bool
	// receiveAll takes what has arrived, and its first error goes to ended.
	receiveAll func() error
	ended      chan error
	// onArrival is what receiveAll touches. It does not change once that is set.
	onArrival tcp.Footprint

	local, remote net.Addr
}

// join returns a member in place of a connection, which it closes. If it fails, the connection is as it was.
// The caller is running the member, and goes on with [member.serve].
func join(conn *net.TCPConn) (*member, error) {
	fd, err := descriptor(conn)
	if err == nil {
		fd, err = duplicate(fd)
	}
	if err != nil {
		return nil, err
	}
	m := &member{fd: fd, readable: make(chan struct{}, 1), writable: make(chan struct{}, 1), local: conn.LocalAddr(), remote: conn.RemoteAddr()}
	m.pending.Store(1)
	if err := m.enter(); err != nil {
		closeSocket(fd)
		return nil, err
	}
	conn.Close()
	return m, nil
}

// serve has receiveAll called whenever something may have arrived, one call at a time, and returns its first error.
func (m *member) serve(receiveAll func() error) error {
	m.receiveAll, m.ended = receiveAll, make(chan error, 1)
	m.run()
	return <-m.ended
}

// notify takes the socket's news, and reports whether the caller must now run the member.
func (m *member) notify(arrived, hungUp bool) bool {
	if hungUp {
		m.hungUp.Store(true)
	}
	if m.wantsRoom.Load() {
		signal(m.writable)
	}
	if !arrived {
		return false
	} else if m.pending.Add(1) == 1 {
		return true
	}
	signal(m.readable)
	return false
}

func signal(tokens chan<- struct{}) {
	select {
	case tokens <- struct{}{}:
	default:
	}
}

// run acts on all the news. After an error some stays pending, so that the member is never run again.
func (m *member) run() {
	for news := m.pending.Load(); news > 0; news = m.pending.Add(-news) {
		m.drained = false
		if err := m.receiveAll(); err != nil {
			m.ended <- err
			return
		}
	}
}

// runApart is run on a goroutine of its own.
func (m *member) runApart() {
	began := time.Now()
	m.run()
	m.slow.Store(time.Since(began) > slowMember)
}

// transfer makes one system call, which does not block.
func (m *member) transfer(call func(int, []byte) (int, error), b []byte) (int, error) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if m.broken != nil {
		return 0, m.broken
	}
	return call(m.fd, b)
}

func (m *member) Read(b []byte) (int, error) {
	for empty := m.drained && !m.hungUp.Load(); len(b) > 0; empty = true {
		if empty && m.probing {
			return 0, syscall.EAGAIN // TLS goes on after a temporary error.
		} else if empty {
			<-m.readable
		}
		n, err := m.transfer(receiveNow, b)
		if m.drained = err == nil && n < len(b); err == nil || err == io.EOF {
			return n, err
		} else if err != syscall.EAGAIN {
			return 0, m.explain("read", err)
		}
	}
	return 0, nil
}

func (m *member) Write(b []byte) (written int, _ error) {
	m.wantsRoom.Store(true)
	defer m.wantsRoom.Store(false)
	for written < len(b) {
		n, err := m.transfer(sendNow, b[written:min(len(b), written+corkBytes)])
		if written += n; err == syscall.EAGAIN {
			<-m.writable
		} else if err != nil {
			return written, m.explain("write", err)
		}
	}
	return written, nil
}

func (m *member) explain(op string, err error) error {
	return &net.OpError{Op: op, Net: "tcp", Source: m.local, Addr: m.remote, Err: err}
}

// breakOff fails every read and write from now on, and so ends [member.serve].
func (m *member) breakOff(why error, closing bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.broken = why; closing && !m.closed {
		m.closed = true
		m.leave()
		closeSocket(m.fd)
	}
	if m.notify(true, false) {
		go m.run()
	}
}

func (m *member) Close() error {
	m.breakOff(net.ErrClosed, true)
	return nil
}

func (m *member) SetDeadline(t time.Time) error {
	if t.IsZero() || t.After(time.Now()) {
		return os.ErrNoDeadline
	}
	m.breakOff(os.ErrDeadlineExceeded, false)
	return nil
}

func (*member) SetReadDeadline(time.Time) error  { return os.ErrNoDeadline }
func (*member) SetWriteDeadline(time.Time) error { return os.ErrNoDeadline }
func (m *member) LocalAddr() net.Addr            { return m.local }
func (m *member) RemoteAddr() net.Addr           { return m.remote }
