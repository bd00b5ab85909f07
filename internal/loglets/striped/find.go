package striped

import (
	"errors"

	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// Find implements [loglet.Finder], if the child protocol does.
//
// Only the stripe that has the position returns entries, but each says how many of its
// batches begin at or before it. Stripe 0 gives the round of the deal. A stripe that has
// had its batch of that round is at or before the one to find, so the rest is a bisection.
func (l *Loglet) Find(t *loop.Task, p loglet.Placement, q loglet.Query) (loglet.Excerpt, error) {
	finder, ok := l.child.(loglet.Finder)
	if !ok {
		return loglet.Excerpt{}, errors.ErrUnsupported
	}
	var next loglet.Offset // beyond the last batch that is known to begin at or before the position
	for rest, i := stripes(p), 0; len(rest) > 0; i = len(rest) / 2 {
		s, inner := rest[i], q
		inner.Length = s.below(q.Length)
		e, err := finder.Find(t, s.Placement, inner)
		switch {
		case err != nil:
			return loglet.Excerpt{}, err
		case len(e.Entries) > 0:
			e.Next = s.outer(e.Next-1) + 1
			return e, nil
		case e.Next > 0 && s.outer(e.Next-1) >= next:
			next, rest = s.outer(e.Next-1)+1, rest[i+1:]
		default:
			rest = rest[:i]
		}
	}
	return loglet.Excerpt{Next: next}, nil
}
