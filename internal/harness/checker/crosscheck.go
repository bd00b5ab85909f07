package checker

import (
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// The search for a linearization needs memory that grows with the square of the
// calls, and time that can grow exponentially.
const (
	maxCrossCheckCalls = 20_000
	crossCheckTimeout  = 30 * time.Second
)

// state is all of a log that an append or a tail check can observe.
type state struct{ tail, fence uint64 }

// A step applies one call to a state, and reports whether its answer was right there.
type step func(state) (state, bool)

var model = porcupine.Model{
	Init: func() any { return state{} },
	Step: func(s, input, _ any) (bool, any) {
		next, right := input.(step)(s.(state))
		return right, next
	},
}

// crossCheck has porcupine search a log with conditions for an order of its
// appends and tail checks that a single machine could have served. It shares no
// reasoning with the other checks. Of a long history it takes the beginning.
func (c *checker) crossCheck() {
	if len(c.Conditions) == 0 {
		return
	}
	cutoff := c.crossCheckCutoff()
	var calls []porcupine.Operation
	add := func(began, ended time.Duration, s step) {
		calls = append(calls, porcupine.Operation{Call: int64(began), Return: int64(ended), Input: s})
	}
	for id, a := range c.answers() {
		// An append that nobody read may have committed beyond the tail and raised the fence, if an operator has given that part up.
		absent := c.complete && !c.givenUp(c.tail) && a.Entries > 0 && c.starts[id] == nowhere
		switch {
		case a.Began > cutoff:
		case a.decided() && a.Ended <= cutoff:
			add(a.Began, a.Ended, appendStep(a, c.Conditions[id]))
		case c.starts[id] != nowhere && cutoff == never:
			a.Code, a.Value = ok, c.starts[id]
			add(a.Began, never, appendStep(a, c.Conditions[id]))
		case a.mayHaveLanded() && !absent:
			// With no end it can be put after everything, which is as good as never.
			a.Code = unknown
			add(a.Began, never, appendStep(a, c.Conditions[id]))
		}
	}
	for _, t := range c.Tails {
		if t.Code == ok && t.Ended <= cutoff {
			add(t.Began, t.Ended, func(s state) (state, bool) { return s, s == state{t.Tail, t.Fence} })
		}
	}
	switch porcupine.CheckOperationsTimeout(model, calls, crossCheckTimeout) {
	case porcupine.Ok:
		c.report.CrossChecked += len(calls)
	case porcupine.Illegal:
		c.fail(Linearizable, 0, "no order of these %d appends and tail checks explains their answers", len(calls))
	case porcupine.Unknown:
		c.report.Undecided += len(calls)
	}
}

func (c *checker) crossCheckCutoff() time.Duration {
	var began []time.Duration
	for i := range min(c.appends.len(), maxCrossCheckCalls+1) {
		began = append(began, c.appends.at(i).Began)
	}
	for _, t := range c.Tails {
		began = append(began, t.Began)
	}
	if len(began) <= maxCrossCheckCalls {
		return never
	}
	slices.Sort(began)
	return began[maxCrossCheckCalls]
}

func appendStep(a sending, cond condition) step {
	return func(s state) (state, bool) {
		tailHolds, fenceHolds := !cond.Expects || cond.Tail == s.tail, cond.Fence >= s.fence
		switch {
		case a.Code == wrongTail:
			return s, !tailHolds && a.Value == s.tail
		case a.Code == fenced:
			return s, !fenceHolds && a.Value == s.fence
		case !tailHolds || !fenceHolds:
			return s, a.Code == unknown
		}
		return state{s.tail + uint64(a.Entries), cond.Fence}, a.Code == unknown || a.Value == s.tail
	}
}
