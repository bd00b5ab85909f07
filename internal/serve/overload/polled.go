package overload

// Poll notes that the connection has gone to a poller, and returns the connection as its own meter.
// Such a connection counts its own memory, so the guard need not ask its socket.
func (c *Conn) Poll(hangUp func()) *Conn {
	if c != nil {
		c.calls.Add(1) // The call goes on, though its context ends.
		c.mu.Lock()
		c.conn, c.socket, c.hangUp = nil, nil, hangUp
		c.mu.Unlock()

		// If it was evicted a moment ago, it may have been taken for closed.
		c.all.mu.Lock()
		defer c.all.mu.Unlock()
		c.all.open[c.ends] = c
	}
	return c
}

// Unsent notes how much a polled connection holds that its client has not read.
func (c *Conn) Unsent(bytes int) {
	if c != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.unsent = int64(bytes)
	}
}

// Closed notes that a polled connection has been hung up.
func (c *Conn) Closed() {
	if c != nil {
		c.all.mu.Lock()
		defer c.all.mu.Unlock()
		if c.all.open[c.ends] == c { // The client may already have connected again from the same port.
			delete(c.all.open, c.ends)
		}
	}
}
