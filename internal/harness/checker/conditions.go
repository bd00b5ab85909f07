package checker

import "time"

// checkConditions checks that an append landed only if its conditions held, and
// that a fence, once raised, stayed raised.
func (c *checker) checkConditions() {
	firstSent := map[uint64]time.Duration{0: 0} // by fence
	raisedAt := map[uint64]uint64{}             // by position, the fence of an empty batch there
	for id, a := range c.answers() {
		cond := c.Conditions[id]
		if sent, found := firstSent[cond.Fence]; !found || a.Began < sent {
			firstSent[cond.Fence] = a.Began
		}
		position := c.starts[id]
		if a.Code == ok && a.Entries == 0 {
			position = a.Value
			raisedAt[position] = max(raisedAt[position], cond.Fence)
		}
		switch {
		case position != nowhere && cond.Expects && position != cond.Tail:
			c.fail(ConditionsHold, a.Began, "append %d expected the tail %d, and is at position %d", id, cond.Tail, position)
		case a.Code == wrongTail && (!cond.Expects || a.Value == cond.Tail), a.Code == fenced && a.Value <= cond.Fence:
			c.fail(ConditionsHold, a.Ended, "append %d, whose conditions were %+v, failed with %v %d", id, cond, a.Code, a.Value)
		}
	}
	wasSent := func(at time.Duration, fence uint64) {
		if sent, found := firstSent[fence]; !found || sent > at {
			c.fail(ConditionsHold, at, "the fence was said to be %d, which nobody had sent", fence)
		}
	}
	for _, a := range c.answers() {
		if a.Code == fenced {
			wasSent(a.Ended, a.Value)
		}
	}
	for _, t := range c.Tails {
		if t.Code == ok {
			wasSent(t.Ended, t.Fence)
		}
	}
	if c.hasFences {
		c.checkFences(raisedAt)
	}
}

func (c *checker) checkFences(raisedAt map[uint64]uint64) {
	floor := make([]uint64, c.tail+1) // the least that the fence can be at each tail
	for p, e := range c.contents[:c.tail] {
		fence := max(floor[p], raisedAt[uint64(p)])
		if e > garbage {
			own := c.Conditions[e.append()].Fence
			if own < fence {
				c.fail(ConditionsHold, c.answer(e.append()).Began, "%v has the fence %d, and is at position %d, behind the fence %d", e, own, p, fence)
			}
			fence = max(fence, own)
		}
		floor[p+1] = fence
	}
	for _, t := range c.Tails {
		if t.Code == ok && t.Tail <= c.tail && t.Fence < floor[t.Tail] {
			c.fail(ConditionsHold, t.Ended, "a tail check found the fence %d at the tail %d, where it was at least %d", t.Fence, t.Tail, floor[t.Tail])
		}
	}
}
