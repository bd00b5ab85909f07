package loglet

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/switchyard-log/switchyard/loop"
)

// A Span is the offsets from From up to, but not including, To.
type Span struct{ From, To Offset }

// Held returns the batches from an offset on that some copy of a placement still has, in order, so
// that what lies behind a hole is kept when an operator accepts its loss. It fails if a copy that
// may have more is only slow to answer.
//
// A store whose copies can have holes should have a method of this name, which may return spans
// that overlap, in any order. Any other store is searched by reading.
func Held(t *loop.Task, s Store, p Placement, from Offset) (held []Span, _ error) {
	h, ok := s.(interface {
		Held(*loop.Task, Placement, Offset) ([]Span, error)
	})
	if !ok {
		h = search{s}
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

// Behind a batch that it cannot read, a search tries each of the next nearby, and then goes twice
// as far each time up to farthest.
const nearby, farthest = 32, 1 << 24

// A search finds what a store holds by reading it.
type search struct{ Store }

func (s search) Held(t *loop.Task, p Placement, at Offset) (held []Span, _ error) {
	for {
		batches, err := s.Read(t, p, Range{From: at, To: math.MaxInt64, Limit: BulkRead})
		if err == nil {
			held = append(held, Span{at, at + Offset(len(batches))})
			at += Offset(len(batches))
			continue
		} else if errors.Is(err, ErrOverloaded) {
			return held, err
		}
		next, found, err := s.behind(t, p, at)
		if !found || err != nil {
			return held, err
		}
		at = next
	}
}

// behind returns the first readable batch after an unreadable one, if it finds any.
func (s search) behind(t *loop.Task, p Placement, hole Offset) (next Offset, found bool, err error) {
	try := func(offsets []Offset) error {
		return loop.Each(t, offsets, func(t *loop.Task, _ int, at Offset) error {
			_, err := s.Read(t, p, Range{From: at, To: at + 1, Limit: 1})
			if errors.Is(err, ErrOverloaded) {
				return err
			} else if err == nil && (!found || at < next) {
				next, found = at, true
			}
			return nil
		})
	}
	row := func(from Offset) (offsets []Offset) {
		for i := range Offset(nearby) {
			offsets = append(offsets, from+i)
		}
		return offsets
	}
	first := row(hole + 1)
	for distance := Offset(2 * nearby); distance <= farthest; distance *= 2 {
		first = append(first, hole+distance)
	}
	err = try(first)
	for from := hole + 1 + nearby; err == nil && found && from < next; from += nearby {
		err = try(row(from))
	}
	return next, found, err
}
