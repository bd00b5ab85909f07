package overload

import (
	"context"
	"math"
	"net"
)

// Poll notes that a poller has a connection, for the rest of a call or until the next, and returns the connection as its own meter.
// Such a connection counts its own memory, so the guard need not ask its socket. It is not open if this package has begun to close it.
func (c *Connections) Poll(ctx context.Context, inCall bool, hangUp func()) (meter *Conn, open bool) {
	conn := From(c.attachPeer(ctx))
	if conn == nil {
		return nil, false
	}
	conn.mu.Lock()
	defer conn.mu.Unlock()
	conn.conn, conn.socket, conn.hangUp, conn.polledInCall = nil, nil, hangUp, inCall
	if inCall {
		conn.calls.Add(1) // The call goes on, though its context ends.
	}
	return conn, !conn.hungUp.Load()
}

// Unsent notes how much a polled connection holds that its client has not read.
func (c *Conn) Unsent(bytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unsent = int64(bytes)
}

// Returned notes that a connection is no longer polled, and has this socket.
func (c *Conn) Returned(raw net.Conn) {
	conn := raw.(*net.TCPConn)
	socket, _ := conn.SyscallConn() // It fails only for a nil connection.
	c.mu.Lock()
	if c.conn, c.socket, c.hangUp = conn, socket, nil; c.polledInCall {
		c.calls.Add(-1)
		c.consumed = math.MaxInt64 / 2 // No call saw what the poller read, and all of it is done with.
		c.settle()
	}
	c.mu.Unlock()
	if c.hungUp.Load() { // The poller was told to hang up, but too late.
		c.close()
	}
}

// Closed notes that a polled connection has been hung up.
func (c *Conn) Closed() {
	if c != nil {
		c.all.mu.Lock()
		defer c.all.mu.Unlock()
		c.unseat()
		if c.all.open[c.ends] == c { // The client may already have connected again from the same port.
			delete(c.all.open, c.ends)
		}
	}
}
