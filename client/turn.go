package client

import "time"

// When a node is lost, thousands of clients need a new spare, and each waits for its turn, which may be seconds away.
// Suppose that a second node freezes meanwhile. Nobody can tell its clients that have no spare, and a new spare's first response would.
// So a client whose answer is overdue takes its turn early. That makes no connection which was not due anyway.
//
// A slow cluster must not bring all the turns forward, or their handshakes would make it slower still. So halfway through the wait a
// writer probes its node, which responds at once however long the log's backlog is, and the wait begins again. A probe costs a hundredth
// of a handshake. The node itself may be slow too, so a response is overdue only if it takes far longer than the last
// one did. And the further off a turn is, the longer the response must be overdue.
const (
	// overdueAnswer is the shortest wait that brings a turn forward. Beyond that, a wait counts hurryFactor times towards the turn.
	overdueAnswer = 40 * time.Millisecond
	hurryFactor   = 32
	// probedFar bounds that part of the wait if the node is probed.
	probedFar = 80 * time.Millisecond
	// overdueInFailover takes the place of overdueAnswer until the turn opens, while the nodes take in the lost node's clients.
	overdueInFailover = 200 * time.Millisecond
	// An answer may take slowFactor times as long as the last. That allowance halves for each slowHalfLife between them.
	slowFactor   = 3
	slowHalfLife = 2 * time.Second
)

// A turn is when a router will make a spare for its active connection. The zero value is no turn.
type turn struct {
	// A wait that began before opens may be the failover's own doing, and counts only for a call that can probe.
	// None counts before barred, while other clients have no connection at all.
	barred, opens, due time.Time
	// The node's last answer came at lastAnswer, after a wait of lastWait.
	lastAnswer time.Time
	lastWait   time.Duration
	// probed is set if that wait had a probe. The next response may then be right behind, and say nothing of how slow the node is.
	probed bool
}

// early returns when to take the turn if an answer that has been owed since a time has still not come.
func (t *turn) early(owed time.Time, probes bool) (at time.Time, ok bool) {
	least := overdueAnswer
	if t.due.IsZero() || owed.Before(t.barred) || owed.Before(t.opens) && !probes {
		return at, false
	} else if owed.Before(t.opens) {
		least = overdueInFailover
	}
	allowance := slowFactor * t.lastWait >> max(owed.Sub(t.lastAnswer)/slowHalfLife, 0)
	far := t.due.Sub(owed) / hurryFactor
	if probes {
		far = min(far, probedFar)
	}
	return owed.Add(max(least, allowance) + far), true
}

// answered notes an answer that had been owed since a time.
func (t *turn) answered(owed time.Time, probed bool) {
	if t.due.IsZero() {
		return
	}
	wait := time.Since(owed)
	if t.probed && owed.Sub(t.lastAnswer) < overdueAnswer {
		wait = max(wait, t.lastWait)
	}
	t.lastAnswer, t.lastWait, t.probed = time.Now(), wait, probed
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

// probe sends a request without batches, which a node that owes the stream an answer responds to at once.
// A stream that is still sending has no need to, or no way.
func (s *appendStream) probe() {
	s.w.mu.Lock()
	defer s.w.mu.Unlock()
	if s.w.stream == s && s.owed() && !s.sending {
		s.sending = true
		s.helpers.Go(func() { s.sendAll(s.stream.SendMsg(new(appendRequest).shared())) })
	}
}

// hurry takes a connection's turn now.
func (r *router) hurry(c *conn) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if c == r.active && r.state == settled && r.spare == nil && r.candidate == nil {
		r.improve()
	}
}
