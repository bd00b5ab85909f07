package client

import "time"

// When a node is lost, thousands of clients need a new spare, and each waits for its turn, which may be seconds away.
// Suppose that a second node freezes meanwhile. Nobody can tell its clients that have no spare, and a new spare's first response would.
// So a client whose answer is overdue takes its turn early. That makes no connection which was not due anyway.
//
// A slow cluster must not bring all the turns forward, or their handshakes would make it slower still. So an answer is
// overdue only if it takes far longer than the last one did. And the further off a turn is, the longer the answer must be overdue.
const (
	// overdueAnswer is the shortest wait that brings a turn forward. Beyond that, a wait counts hurryFactor times towards the turn.
	overdueAnswer = 40 * time.Millisecond
	hurryFactor   = 32
	// An answer may take slowFactor times as long as the last. That allowance halves for each slowHalfLife between them.
	slowFactor   = 3
	slowHalfLife = 2 * time.Second
)

// A turn is when a router will make a spare for its active connection. The zero value is no turn.
type turn struct {
	// A wait that began before opens is the failover's own doing, and does not count.
	opens, due time.Time
	// The node's last answer came at lastAnswer, after a wait of lastWait.
	lastAnswer time.Time
	lastWait   time.Duration
}

// early returns when to take the turn if an answer that has been owed since a time has still not come.
func (t *turn) early(owed time.Time) (at time.Time, ok bool) {
	if t.due.IsZero() || owed.Before(t.opens) {
		return at, false
	}
	allowance := slowFactor * t.lastWait >> max(owed.Sub(t.lastAnswer)/slowHalfLife, 0)
	return owed.Add(max(overdueAnswer, allowance) + t.due.Sub(owed)/hurryFactor), true
}

// answered notes an answer that had been owed since a time.
func (t *turn) answered(owed time.Time) {
	if !t.due.IsZero() {
		t.lastAnswer, t.lastWait = time.Now(), time.Since(owed)
	}
}

func (c *conn) setTurn(t turn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.turn = t
}

// owesAnswer reports whether a call is waiting for a response that the node has no reason to put off.
func (c *conn) owesAnswer() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for d := range c.waiting {
		if d.running && !d.mayIdle {
			return true
		}
	}
	return false
}

// hurry takes a connection's turn now.
func (r *router) hurry(c *conn) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if c == r.active && r.state == settled && r.spare == nil && r.candidate == nil {
		r.improve()
	}
}
