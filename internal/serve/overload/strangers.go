package overload

import (
	"context"
	"time"
)

// A stranger is a connection on which no valid credential has been shown yet. It
// does not stay for long, and is the first to go when descriptors or memory are short.
const (
	// strangerLife leaves a client time to connect well ahead of its first call. One that takes longer connects again.
	strangerLife = time.Minute
	// strangerGrace is enough for a handshake that waits its turn, and a first call.
	strangerGrace = time.Second
)

// ExpectCredentials makes every new connection a stranger until [Recognize] is called for it, and
// keeps at most so many of those. It is for a server with access control, before that listens.
func (c *Connections) ExpectCredentials(most int) {
	c.maxStrangers, c.strangers.Grace = most, strangerGrace
}

// Recognize notes that a call has shown a principal's valid credential. On a node that is full, that closes a connection.
func Recognize(call context.Context, principal string) {
	if conn := From(call); conn != nil && conn.stranger.Load() {
		conn.all.mu.Lock()
		conn.unseat()
		conn.principal = principal
		surplus := conn.all.surplus(conn)
		conn.all.mu.Unlock()
		surplus.dismiss()
	}
}

// seat makes a new connection a stranger, if credentials are expected. The lock of all is held.
func (c *Conn) seat() {
	if c.all.maxStrangers == 0 {
		return
	}
	c.stranger.Store(true)
	c.place = c.all.strangers.Enter(c, c.conn.RemoteAddr())
	c.all.strangers.Spoke(c.place) // Nobody here sees its first byte.
	c.dismissal = time.AfterFunc(strangerLife, c.dismiss)
}

// unseat is for a connection that has been recognized or closed. The lock of all is held.
func (c *Conn) unseat() {
	if c.stranger.Swap(false) {
		c.all.strangers.Leave(c.place)
		c.dismissal.Stop()
		c.place, c.dismissal = nil, nil
	}
}

// dismiss closes a stranger, or a connection for which there is no room. That is no sign that memory is short, and so is not among the evictions.
func (c *Conn) dismiss() {
	if c != nil {
		c.close()
	}
}
