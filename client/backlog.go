package client

import (
	"math/rand/v2"
	"time"
)

// A handshake costs as much as ten appends, and a cluster at its peak has little to spare for those of thousands of new spares. So a client
// puts its turn off while its answers take much longer than usual, whether the nodes are behind or its own process is.
// A turn that is put off can still be taken early: see [turn].
const (
	// An answer is late if it takes lateFactor times the usual wait, and lateMargin more.
	lateFactor, lateMargin = 2, 50 * time.Millisecond
	// It shows a backlog for this long.
	lateFor = 2 * time.Second
	// The cluster may have become slower for good.
	maxPutOff = 4
)

// noteWait takes an answer that had been owed since a time. The usual wait falls quickly and rises slowly. The lock is held.
func (c *conn) noteWait(owed time.Time) {
	wait := time.Since(owed)
	if c.lateUntil = (time.Time{}); c.isLate(wait) {
		c.lateUntil = owed.Add(wait + lateFor)
	}
	switch {
	case c.usual == 0:
		c.usual = wait
	case wait < c.usual:
		c.usual -= (c.usual - wait) / 4
	default:
		c.usual += min(wait-c.usual, c.usual) / 16
	}
}

func (c *conn) isLate(wait time.Duration) bool {
	return c.usual > 0 && wait > lateFactor*c.usual+lateMargin
}

// activate has calls go to a connection, which may be nil. It takes over what the last one knew of the usual wait. The router's lock is held.
func (r *router) activate(c *conn) {
	if old := r.active; old != nil {
		old.mu.Lock()
		r.usualWait = old.usual
		old.mu.Unlock()
	}
	if r.active, r.sparePause = c, 0; c != nil {
		c.mu.Lock()
		c.usual = r.usualWait
		c.mu.Unlock()
	}
}

// putOff moves the connection's turn by a time, if its last answer was late or other clients of the process are waiting to connect.
func (c *conn) putOff(by time.Duration) bool {
	crowded := c.nodes.doors.Load().crowded()
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if !crowded && !now.Before(c.lateUntil) {
		return false
	} else if !c.turn.due.IsZero() {
		c.turn.due = now.Add(by)
	}
	return true
}

// yields puts off the connection that a settled router is due to make, if there is a backlog. The lock is held.
func (r *router) yields() bool {
	spread := r.nodes.currentSpread()
	by := spread/backlogShare + rand.N(spread/2+1)
	if r.putOff++; r.heavy || r.putOff > maxPutOff || !r.active.putOff(by) {
		r.putOff = 0
		return false
	}
	r.enter(settled, by)
	return true
}
