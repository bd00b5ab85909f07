package health

import (
	"math"
	"time"
)

// Each heartbeat echoes the last one from its receiver, as TCP's timestamps do, so every node times a round trip to
// every other every few milliseconds. What one takes beyond the least is spent in a queue, at this end or at the other.
// If all of them are late, the queue is on this node's own link.

// baseMemory is how long a round trip counts as the least, up to twice over. A route may get longer.
const baseMemory = 10 * time.Second

// An echo times the round trips to one node. Its stamps are the time since a table was made.
type echo struct {
	// theirs is the stamp of the node's last heartbeat, which came at heard.
	theirs, heard time.Duration
	// The least round trip since the stamp period, and in the period before.
	least, leastBefore, period time.Duration
	queued                     time.Duration
}

func (t *Table) stamp() time.Duration { return t.endpoint.Since(t.made) }

func (e *echo) reply(now time.Duration) time.Duration {
	if e.theirs == 0 {
		return 0
	}
	return e.theirs + now - e.heard
}

func (e *echo) take(said *heartbeat, now time.Duration) {
	e.theirs, e.heard = said.Stamp, now
	took := now - said.Echo
	if said.Echo == 0 || took <= 0 {
		return
	}
	if e.least == 0 {
		e.least = took
	}
	if e.leastBefore == 0 || (now-e.period).Abs() > baseMemory {
		e.least, e.leastBefore, e.period = took, e.least, now
	}
	e.least = min(e.least, took)
	e.queued = took - min(e.least, e.leastBefore)
}

// Queued returns how long frames now wait on this node's own link, in and out together. That is known only while some log is in use.
func (t *Table) Queued() (queued time.Duration, known bool) {
	queued = math.MaxInt64
	now := t.stamp()
	for _, p := range t.peers {
		if t.awaitsBeat(p) {
			queued, known = min(queued, p.echo.queued+max(now-p.echo.heard-p.said.Next, 0)), true
		}
	}
	if !known {
		return 0, false
	}
	return queued, true
}
