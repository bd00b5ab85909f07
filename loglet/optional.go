package loglet

import (
	"cmp"
	"math"
	"slices"

	"github.com/switchyard-log/switchyard/loop"
)

// A SelfRepairing store keeps its copies on nodes of its own choice, and replaces them
// by itself. Its placements have no members, so it is asked where they are.
type SelfRepairing interface {
	Holders(Placement) Holders
}

// Holders are the nodes that have a placement's copies, as one node last heard.
type Holders struct {
	Nodes []string
	// Majority is set if enough of them answer for a write, and Whole if no copy is missing.
	Majority, Whole bool
	// AllDown is set if it is known which they are, and none of them is up.
	AllDown bool
	// Full, if set, says that too few of them have room for more entries, and why.
	Full string
}

// A Limited protocol has a capacity that adding machines does not raise. An operator
// is warned before a swap or a migration that would go beyond it.
type Limited interface {
	Capacity() Capacity
}

// A Capacity is what a protocol can be relied on to take, of all its logs together.
type Capacity struct{ BytesPerSecond, Bytes uint64 }

// Failing names the members that have dropped out of an appender's placement. One that can
// tell has a method of this name, and its log then moves to better nodes while the rest still commit.
func Failing(a Appender) []string {
	if f, ok := a.(interface{ Failing() []string }); ok {
		return f.Failing()
	}
	return nil
}

// Limping names the members that keep up with an appender, but so late that every commit is slower for it.
// One that can tell has a method of this name, and its log then moves to better nodes if there are any.
func Limping(a Appender) []string {
	if l, ok := a.(interface{ Limping() []string }); ok {
		return l.Limping()
	}
	return nil
}

// Saturated reports whether an appender's batches are queueing to leave its node.
// One that can tell has a method of this name, and its log then leaves a slow machine.
func Saturated(a Appender) bool {
	c, ok := a.(interface{ Saturated() bool })
	return ok && c.Saturated()
}

// TryAppend fails if an append to a prepared placement would not commit in time. The placement is deleted afterwards, and must hold no batch
// even if that fails. A loglet that can tell has a method of this name, and a swap that has failed then stops its log no more until this passes.
func TryAppend(t *loop.Task, l Loglet, p Placement) error {
	if trier, ok := l.(interface {
		TryAppend(*loop.Task, Placement) error
	}); ok {
		return trier.TryAppend(t, p)
	}
	return nil
}

// Committed returns an offset below which a placement's batches are known to have been
// reported committed, by whichever of its copies answer. A store that can tell has a method of
// this name, and less is then given up when an operator accepts the loss of its majority.
func Committed(t *loop.Task, s Store, p Placement) Offset {
	if c, ok := s.(interface {
		Committed(*loop.Task, Placement) Offset
	}); ok {
		return c.Committed(t, p)
	}
	return 0
}

// FillUncommitted is [Store.Fill] for batches of which only those below commit are known to be committed. Fill takes all of them to be,
// and its copies may say so. A store whose copies record a commit point has a method of this name, which records none beyond commit.
func FillUncommitted(t *loop.Task, s Store, p Placement, commit, length Offset, source Source) error {
	if f, ok := s.(interface {
		FillUncommitted(t *loop.Task, p Placement, commit, length Offset, source Source) error
	}); ok {
		return f.FillUncommitted(t, p, commit, length, source)
	}
	return s.Fill(t, p, length, source)
}

// A Span is the offsets from From up to, but not including, To.
type Span struct{ From, To Offset }

// Held returns the batches from an offset on that some copy of a placement still has, in order.
// A store whose copies can have holes has a method of this name, so that what lies behind a hole is saved when an operator accepts
// its loss. The method may return spans that overlap, in any order. Any other store is taken to end at the first batch that it cannot read.
// It fails if a copy that may have more is only slow to answer.
func Held(t *loop.Task, s Store, p Placement, from Offset) (held []Span, _ error) {
	h, ok := s.(interface {
		Held(*loop.Task, Placement, Offset) ([]Span, error)
	})
	if !ok {
		for at := from; ; {
			batches, err := s.Read(t, p, Range{From: at, To: math.MaxInt64, Limit: BulkRead})
			if err != nil {
				return held, nil
			}
			at += Offset(len(batches))
			held = []Span{{from, at}}
		}
	}
	spans, err := h.Held(t, p, from)
	slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.From, b.From) })
	for _, span := range spans {
		if last := len(held) - 1; last >= 0 && span.From <= held[last].To {
			held[last].To = max(held[last].To, span.To)
		} else if span.To > from {
			held = append(held, Span{max(span.From, from), span.To})
		}
	}
	return held, err
}
