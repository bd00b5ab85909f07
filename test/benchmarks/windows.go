package main

import (
	"errors"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/bench"
)

// An append belongs to the slot in which it was answered. So the window of an event lasts until
// the backlog is gone and no client is still waiting from before, and then holds all that it delayed.

const (
	// longestDrain is how long a backlog is waited for.
	longestDrain = time.Minute
	// longestCalm bounds a calm window, in slots, so that several fit in the rest before an event.
	longestCalm = 5
)

var errNeverCalm = errors.New("the backlog did not go away")

// A baseline is the slots of a rest, with which an event is compared.
type baseline bench.Timeline

// drained reports whether a slot ended with a normal backlog, and no client still waiting since before a time.
func (b baseline) drained(s bench.Slot, since time.Time) bool {
	backlog := median(each(b, func(s bench.Slot) float64 { return float64(s.Backlog) }))
	silence := median(each(b, func(s bench.Slot) float64 { return float64(s.Silence) }))
	return float64(s.Backlog) <= 3*backlog+10 && s.Silence <= s.End().Sub(since)+time.Duration(2*silence)
}

// worst returns the worst latency of a typical calm window with as many slots as an event's.
// It is the lower median, so that a roll during the rest does not flatter the event.
func (b baseline) worst(slots int) float64 {
	var worsts []float64
	for window := range slices.Chunk(bench.Timeline(b), min(slots, longestCalm)) {
		worsts = append(worsts, worst(window, latency))
	}
	return median(worsts)
}

// await returns the end of the first slot from a time on that meets a condition, or fails after longestDrain.
func (f *fleet) await(from time.Time, condition func(bench.Slot) bool) (time.Time, error) {
	at := from.Add(-1)
	for ; at.Sub(from) < longestDrain; at = at.Add(bench.SlotLength) {
		slots := f.between(at, at.Add(1))
		if len(slots) == 0 || f.broken() {
			return at, errors.New("the load has ended")
		}
		if condition(slots[0]) {
			return slots[0].End(), nil
		}
	}
	return at, errNeverCalm
}

func (f *fleet) awaitDrained(calm baseline, since time.Time) (time.Time, error) {
	return f.await(since, func(s bench.Slot) bool { return calm.drained(s, since) })
}

// nextSlot waits for a slot to begin, and returns when it did. A short event then has a window of one slot rather than two.
func (r *rig) nextSlot() time.Time {
	next := time.Now().Truncate(bench.SlotLength).Add(bench.SlotLength)
	r.sleep(time.Until(next))
	return next
}

// rest lets some time pass, and returns its slots.
func (r *rig) rest(d time.Duration) bench.Timeline {
	from := r.nextSlot()
	return r.fleet.between(from, from.Add(d))
}

// worst returns the highest of one kind of time, in milliseconds.
func worst(t bench.Timeline, of func(bench.Slot) bench.Times) (ms float64) {
	for _, s := range t {
		ms = max(ms, of(s).Max.Seconds()*1000)
	}
	return ms
}

func latency(s bench.Slot) bench.Times   { return s.Latency }
func readerLag(s bench.Slot) bench.Times { return s.Lag }
func tailCheck(s bench.Slot) bench.Times { return s.Tail }
func sendDelay(s bench.Slot) bench.Times { return s.SendDelay }

func each(slots []bench.Slot, f func(bench.Slot) float64) []float64 {
	values := make([]float64, len(slots))
	for i, s := range slots {
		values[i] = f(s)
	}
	return values
}

// median is the lower one, or zero of no values.
func median(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[(len(values)-1)/2]
}
