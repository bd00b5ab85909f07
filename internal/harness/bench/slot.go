package bench

import (
	"slices"
	"time"
)

// SlotLength is the timeline's resolution. Slots begin at its multiples on the wall clock, so
// the slots of several processes coincide.
const SlotLength = 100 * time.Millisecond

// A Slot is a tenth of a second of a load, in a form that can be added up over time and over
// processes. An append belongs to the slot in which it was answered.
type Slot struct {
	Start time.Time `json:"start"`

	Appends uint64 `json:"appends"` // acknowledged
	Bytes   uint64 `json:"bytes"`
	Refused uint64 `json:"refused,omitempty"`
	// Dials counts the connections that the writers tried to open.
	Dials uint64 `json:"dials,omitempty"`
	// Pause is the longest time in which appends were waiting and none was answered.
	Pause time.Duration `json:"pause"`

	Latency   Times `json:"latency"`
	Lag       Times `json:"lag,omitzero"`
	Tail      Times `json:"tail,omitzero"`
	SendDelay Times `json:"send_delay,omitzero"`

	// As the slot ended, Backlog appends were unanswered, and some client had waited for Silence without any answer.
	Backlog uint64        `json:"backlog"`
	Silence time.Duration `json:"silence"`
	// Allocated is the bytes that the load's process took from the heap.
	Allocated uint64 `json:"allocated,omitempty"`
}

// End is when the next slot starts.
func (s Slot) End() time.Time { return s.Start.Add(SlotLength) }

// Add merges another process's slot of the same moment.
func (s *Slot) Add(other Slot) {
	s.Start = other.Start
	s.Appends += other.Appends
	s.Bytes += other.Bytes
	s.Refused += other.Refused
	s.Dials += other.Dials
	s.Backlog += other.Backlog
	s.Allocated += other.Allocated
	s.Pause, s.Silence = max(s.Pause, other.Pause), max(s.Silence, other.Silence)
	s.Latency.add(other.Latency)
	s.Lag.add(other.Lag)
	s.Tail.add(other.Tail)
	s.SendDelay.add(other.SendDelay)
}

// A Timeline is consecutive slots.
type Timeline []Slot

// Between returns the slots that overlap [from, to).
func (t Timeline) Between(from, to time.Time) Timeline {
	first, _ := slices.BinarySearchFunc(t, from.Add(1), func(s Slot, at time.Time) int { return s.End().Compare(at) })
	end, _ := slices.BinarySearchFunc(t, to, func(s Slot, at time.Time) int { return s.Start.Compare(at) })
	return t[min(first, end):end]
}

// Seconds is the timeline's length.
func (t Timeline) Seconds() float64 { return (time.Duration(len(t)) * SlotLength).Seconds() }

// Quantiles describes one kind of time over the whole timeline.
func (t Timeline) Quantiles(of func(Slot) Times) Quantiles {
	all := newHistogram(2)
	for _, s := range t {
		all.add(of(s))
	}
	return all.quantiles()
}

// Figures adds the slots up. It leaves [Figures.From] at zero.
func (t Timeline) Figures() Figures {
	f := Figures{
		Seconds:   t.Seconds(),
		Latency:   t.Quantiles(func(s Slot) Times { return s.Latency }),
		ReaderLag: t.Quantiles(func(s Slot) Times { return s.Lag }),
	}
	for _, s := range t {
		f.Appends += s.Appends
		f.Refused += s.Refused
		f.Dials += s.Dials
		f.MegabytesPerSecond += float64(s.Bytes) / 1e6 / f.Seconds
		f.LongestPause = max(f.LongestPause, milliseconds(s.Pause))
	}
	if len(t) > 0 {
		f.AppendsPerSecond = float64(f.Appends) / f.Seconds
	}
	return f
}

// Points gives the figures of each slot by itself.
func (t Timeline) Points() []Point {
	points := make([]Point, len(t))
	for i, s := range t {
		f := t[i : i+1].Figures()
		points[i] = Point{t[:i].Seconds(), f.AppendsPerSecond, f.Latency.P50, f.Latency.P99, f.Latency.Max, f.LongestPause, f.ReaderLag.Max, milliseconds(s.Tail.Max)}
	}
	return points
}
