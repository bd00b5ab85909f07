package server

import (
	"net"
	"slices"
	"sync"
	"syscall"
)

// Counted returns a listener whose connections count in [Server.Connections].
func (s *Server) Counted(l net.Listener) net.Listener { return countedListener{l, &s.connections} }

// Connections is how many clients are connected.
func (s *Server) Connections() int {
	s.connections.mu.Lock()
	defer s.connections.mu.Unlock()
	return s.connections.sweep()
}

// Refusals is how many requests have been turned away for lack of room.
func (s *Server) Refusals() uint64 { return s.budget.refusals.Load() }

// connections finds out which are closed by asking them. A wrapper would hide the
// socket from gRPC, and a stats handler would allocate for every message.
type connections struct {
	mu      sync.Mutex
	sockets []syscall.RawConn
	sweepAt int
}

func (c *connections) sweep() int {
	c.sockets = slices.DeleteFunc(c.sockets, func(s syscall.RawConn) bool { return s.Control(func(uintptr) {}) != nil })
	c.sweepAt = 2 * len(c.sockets)
	return len(c.sockets)
}

func (c *connections) add(socket syscall.RawConn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.sockets = append(c.sockets, socket); len(c.sockets) > c.sweepAt {
		c.sweep()
	}
}

type countedListener struct {
	net.Listener
	connections *connections
}

func (l countedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if conn, ok := conn.(syscall.Conn); ok {
		if socket, err := conn.SyscallConn(); err == nil {
			l.connections.add(socket)
		}
	}
	return conn, err
}
