package striped

import (
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// windowBytes is how much of the source a fill keeps for the stripes that are behind.
const windowBytes = 24 << 20

// Fill fills the stripes at once. The source gives consecutive batches, of which
// a stripe wants only its own, so they share each read.
func (l *Loglet) Fill(t *loop.Task, p loglet.Placement, length loglet.Offset, source loglet.Source) error {
	return l.FillUncommitted(t, p, length, length, source)
}

// FillUncommitted serves [loglet.FillUncommitted].
func (l *Loglet) FillUncommitted(t *loop.Task, p loglet.Placement, commit, length loglet.Offset, source loglet.Source) error {
	shared := source.Shared(windowBytes)
	return loop.Each(t, stripes(p), func(t *loop.Task, _ int, s stripe) error {
		return loglet.FillUncommitted(t, l.child, s.Placement, s.below(commit), s.below(length), func(t *loop.Task, from, to loglet.Offset) (own [][]byte, _ error) {
			// Reading from the first stripe's batch on serves them all, whichever asks first.
			for at := from * s.width; len(own) == 0; {
				batches, err := shared(t, at, min(to*s.width, length))
				if err != nil {
					return nil, err
				}
				end := at + loglet.Offset(len(batches))
				for ; from < min(to, s.below(end)); from++ {
					own = append(own, batches[s.outer(from)-at])
				}
				at = end
			}
			return own, nil
		})
	})
}

// Held serves [loglet.Held].
func (l *Loglet) Held(t *loop.Task, p loglet.Placement, from loglet.Offset) (held []loglet.Span, _ error) {
	err := loop.Each(t, stripes(p), func(t *loop.Task, _ int, s stripe) error {
		spans, err := loglet.Held(t, l.child, s.Placement, s.below(from))
		for _, span := range spans {
			for at := span.From; at < span.To; at++ {
				held = append(held, loglet.Span{From: s.outer(at), To: s.outer(at) + 1})
			}
		}
		return err
	})
	return held, err
}
