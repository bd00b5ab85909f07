package checker

import (
	"math"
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

// crossCheck has porcupine search a log with conditions for an order of its
// appends and tail checks that a single machine could have served. It shares no
// reasoning with the other checks. Of a long history it takes the beginning.
func (c *checker) crossCheck() {
	if len(c.Conditions) == 0 {
		return
	}
	cutoff := c.crossCheckCutoff()
	var calls []call
	for id, a := range c.answers() {
		// An append that nobody read may have committed beyond the tail and raised the fence, if an operator has given that part up.
		absent := c.complete && !c.givenUp(c.tail) && a.Entries > 0 && c.starts[id] == nowhere
		switch {
		case a.Began > cutoff:
		case a.decided() && a.Ended <= cutoff:
			calls = append(calls, appendCall(a, c.Conditions[id]))
		case c.starts[id] != nowhere && cutoff == never:
			a.Code, a.Value, a.Ended = ok, c.starts[id], never
			calls = append(calls, appendCall(a, c.Conditions[id]))
		case a.mayHaveLanded() && !absent:
			a.Code, a.Ended = unknown, never
			calls = append(calls, appendCall(a, c.Conditions[id]))
		}
	}
	for _, t := range c.Tails {
		if t.Code == ok && t.Ended <= cutoff {
			calls = append(calls, tailCall(t.Began, t.Ended, state{t.Tail, t.Fence}))
		}
	}
	switch linearize(calls) {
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

// state is all of a log that an append or a tail check can observe.
type state struct{ tail, fence uint64 }

// A step applies one call to a state, and reports whether its answer was right there.
type step func(state) (state, bool)

// A call is an append or a tail check.
type call struct {
	began, ended time.Duration
	step         step
	// latest has the highest tail and the highest fence at which the call's answer can be right.
	latest state
	// optional is set for an append that may or may not have landed.
	optional bool
}

func tailCall(began, ended time.Duration, found state) call {
	return call{began: began, ended: ended, latest: found, step: func(s state) (state, bool) { return s, s == found }}
}

func appendCall(a sending, cond condition) call {
	latest := state{math.MaxUint64, math.MaxUint64}
	switch a.Code {
	case ok:
		latest = state{a.Value, cond.Fence}
	case wrongTail:
		latest.tail = a.Value
	case fenced:
		latest.fence = a.Value
	}
	return call{began: a.Began, ended: a.Ended, step: appendStep(a, cond), latest: latest, optional: a.Code == unknown}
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
