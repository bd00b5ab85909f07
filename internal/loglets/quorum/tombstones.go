package quorum

import "github.com/switchyard-log/switchyard/loglet"

// A sealed copy must stay sealed, however late a message for it comes. That needs no disk: to a later
// incarnation, every earlier segment is sealed. But one incarnation may see millions of segments end.
//
// So the state of a sealed copy soon shrinks to a tombstone, and the oldest tombstones are forgotten.
// From then on the replica cannot tell a copy that it has forgotten from one that it has never heard
// of. It takes both for sealed, unless it is asked to prepare the copy. A placement is prepared only
// once, before anyone can seal it.

const (
	// A sweep comes once there are so many more states than the last one left, or half as many again.
	sweepEvery = 256
	// From one to two times so many tombstones are kept.
	maxTombstones = 1 << 15
)

// A copyTable has what one incarnation knows of its copies.
type copyTable struct {
	states map[uint64]*copyState
	// The tombstones say whether a copy was deleted too.
	newer, older map[uint64]bool
	forgetful    bool
	sweepAt      int
}

func (r *Replica) state(m loglet.Member) *copyState {
	t := &r.copies
	c := t.states[m.Copy]
	if c == nil {
		if len(t.states) >= t.sweepAt {
			t.sweep()
		}
		deleted, sealed := t.newer[m.Copy]
		if !sealed {
			deleted, sealed = t.older[m.Copy]
		}
		c = &copyState{sealed: sealed || m.Incarnation != r.Incarnation, deleted: deleted}
		t.states[m.Copy] = c
	}
	c.idle = false
	return c
}

// openState is [Replica.state] for a message that only an open copy may answer.
func (r *Replica) openState(m loglet.Member) *copyState {
	c := r.state(m)
	c.sealed = c.sealed || r.copies.forgetful && !c.prepared && c.next == 0
	return c
}

// sweep drops the states that have had no message since the last sweep, unless they are of open copies.
// Whatever still has the state of a sealed copy, such as a write that is under way, goes on seeing the seal.
func (t *copyTable) sweep() {
	if t.states == nil {
		t.states, t.newer = map[uint64]*copyState{}, map[uint64]bool{}
	}
	for id, c := range t.states {
		switch {
		case !c.idle:
			c.idle = true
		case c.sealed:
			t.newer[id] = c.deleted
			delete(t.states, id)
		case !c.prepared && c.next == 0 && c.holding == 0 && len(c.early) == 0:
			delete(t.states, id) // It is a holder's, or has only had subscribers, who ask again.
		}
	}
	if len(t.newer) >= maxTombstones {
		t.newer, t.older, t.forgetful = map[uint64]bool{}, t.newer, t.older != nil
	}
	t.sweepAt = len(t.states) + max(sweepEvery, len(t.states)/2)
}
