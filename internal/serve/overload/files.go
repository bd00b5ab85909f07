package overload

import (
	"context"

	"github.com/switchyard-log/switchyard/internal/process/files"
)

// Suppose that a node may open 20,000 files, and has 7,000 clients and as many spare connections. Each node that
// is lost brings it more. If clients took the last descriptor, the node could open no segment and reach no peer,
// and would fail like the one before it. So a twentieth of the limit is kept for the node itself. Spare connections
// are only a convenience, so they stop as much earlier again, and are closed to make room for connections that work.

// fileLimits returns how many connections a node takes, and how many it may have and still take a spare one.
func fileLimits() (most, mostWithSpares int) {
	limit := files.Limit()
	own := max(limit/20, min(limit/4, 512))
	return limit - own, limit - 2*own
}

// makeRoom reports whether there is room for one more connection. The lock is held, and the caller must close the spare, if there is one.
func (c *Connections) makeRoom() (spare *Conn, ok bool) {
	if len(c.open) < c.most {
		return nil, true
	}
	for spare := range c.spares {
		delete(c.spares, spare)
		delete(c.open, spare.ends)
		return spare, true
	}
	return nil, false
}

// Spare notes that a call's connection is only a spare, until release is called. It fails if the node has no room for spares.
func Spare(call context.Context) (release func(), ok bool) {
	conn := From(call)
	if conn == nil {
		return func() {}, true
	}
	c := conn.all
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.open) > c.mostWithSpares {
		return nil, false
	}
	c.spares[conn] = struct{}{}
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.spares, conn)
	}, true
}
