package striped

import (
	"errors"

	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// Sift implements [loglet.Sifter], if the child protocol does. A run of the segment lacks the tags if every stripe's batches in it do.
func (l *Loglet) Sift(t *loop.Task, p loglet.Placement, q loglet.TagQuery) ([]loglet.Run, error) {
	sifter, ok := l.child.(loglet.Sifter)
	if !ok {
		return nil, errors.ErrUnsupported
	} else if len(p.Children) == 0 {
		return nil, errNoStripes
	}
	without := []loglet.Run{q.Run}
	err := loop.Each(t, stripes(p), func(t *loop.Task, _ int, s stripe) error {
		inner := q
		inner.Run = loglet.Run{From: s.below(q.From), To: s.below(q.To)}
		if inner.From == inner.To {
			return nil
		}
		runs, err := sifter.Sift(t, s.Placement, inner)
		// The stripe has no objection to anything but its batches between those runs.
		var allowed []loglet.Run
		from, next := q.From, inner.From
		for _, r := range append(runs, loglet.Run{From: inner.To, To: inner.To}) {
			if next < r.From {
				allowed, from = append(allowed, loglet.Run{From: from, To: s.outer(next)}), s.outer(r.From-1)+1
			}
			next = r.To
		}
		without = intersect(without, append(allowed, loglet.Run{From: from, To: q.To}))
		return err
	})
	if err != nil {
		return nil, err
	}
	return without, nil
}

// intersect takes two lists that are in order.
func intersect(a, b []loglet.Run) (both []loglet.Run) {
	for len(a) > 0 && len(b) > 0 {
		if r := (loglet.Run{From: max(a[0].From, b[0].From), To: min(a[0].To, b[0].To)}); r.From < r.To {
			both = append(both, r)
		}
		if a[0].To < b[0].To {
			a = a[1:]
		} else {
			b = b[1:]
		}
	}
	return both
}
