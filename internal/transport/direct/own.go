package direct

import (
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Own marks a connection that a [Client]'s dialer returns as one whose socket may join the [crowd]. The
// caller must from then on use only the result, whose Close and SetDeadline follow the socket there.
func Own(conn net.Conn) net.Conn {
	if plain, ok := conn.(*net.TCPConn); ok {
		return &ownConn{TCPConn: plain, holder: plain}
	}
	return conn
}

type ownConn struct {
	*net.TCPConn

	mu     sync.Mutex
	holder net.Conn // of the socket
	// stays is set once the socket has tried to move, or has been closed or given a deadline.
	stays bool
}

func (c *ownConn) Close() error                  { return c.pin().Close() }
func (c *ownConn) SetDeadline(t time.Time) error { return c.pin().SetDeadline(t) }

func (c *ownConn) pin() net.Conn {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stays = true
	return c.holder
}

// move returns the socket as a member of the crowd, or nil if it stays where it is.
func (c *ownConn) move() *member {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stays {
		return nil
	}
	c.stays = true
	m, err := join(c.TCPConn)
	if err != nil { // The process may be short of descriptors, or not on Linux. The connection works as well without.
		return nil
	}
	c.holder = m
	return m
}

// served counts the process's calls of [Stream.Serve].
var served atomic.Int64

// Serve calls receive, which takes one message with RecvMsg, until that fails. The calls come one at a time,
// but after [Sender.JoinCrowd] from any goroutine.
func (s *Stream) Serve(receive func() error) error {
	served.Add(1)
	defer served.Add(-1)
	l := s.conn
	for l.outlet.member == nil {
		if err := receive(); err != nil {
			return err
		}
	}
	m := l.outlet.member
	return m.serve(func() error {
		for {
			m.probing = true
			_, err := l.in.Peek(1) // RecvMsg meets any other error again.
			if m.probing = false; err == syscall.EAGAIN {
				return nil
			} else if err := receive(); err != nil {
				return err
			}
		}
	})
}

// JoinCrowd has the stream join the [crowd] if the process has very many, and reports whether it has done so just now.
// The crowd shares one goroutine, so it is for light streams.
// Only the function that [Stream.Serve] calls may call it, after its message, and not while anything is being sent.
func (s *Sender) JoinCrowd() bool {
	l, o := s.conn, &s.conn.outlet
	if o.member != nil || o.own == nil || served.Load() < crowdSize {
		return false
	}
	if o.member = o.own.move(); o.member == nil {
		return false
	}
	if o.Conn = o.member; !l.secure {
		l.conn = o
	}
	return true
}
