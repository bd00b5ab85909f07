package repair

import (
	"errors"
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A setback keeps a node from trying the same step on a segment over and over.
// All are forgotten when the view changes, or where the log's segments are sent.
type setback struct {
	edition int
	// filled is set once a fill has done what it can. The rest waits for a node, which
	// must not hold up the segment's other steps.
	filled   bool
	err      error
	failures int
	backoff  loop.Backoff
	until    time.Time
	// spoils counts the failures that were put down to the move's target, which is given
	// up at more than spoilsBorne. That doubles, so a place that spoils all gets few copies.
	spoils, spoilsBorne int
}

func (w *ward) setback(s *chain.Segment) *setback {
	if b := w.setbacks[s.Number]; b != nil && b.edition == s.Edition {
		return b
	}
	return nil
}

func (b *setback) left(now time.Time) time.Duration {
	if b == nil || b.err == nil {
		return 0
	}
	return b.until.Sub(now)
}

func (b *setback) filledForNow() bool { return b != nil && b.filled }

func (b *setback) spoiledTarget(s *chain.Segment) bool {
	return b != nil && b.spoils > b.spoilsBorne && !replacing(s)
}

func (k *Keeper) setBack(w *ward, s *chain.Segment, err error) {
	b := w.setback(s)
	if b == nil {
		b = &setback{edition: s.Edition, spoilsBorne: 1, backoff: loop.Backoff{Min: 100 * time.Millisecond, Max: 30 * time.Second}}
	}
	if errors.Is(err, loglet.ErrSpoiled) && !errors.Is(err, errUnreadable) {
		b.spoils++
	}
	if err != nil {
		b.failures++
	} else {
		b.filled = true
	}
	b.err, b.until = err, k.Now().Add(b.backoff.Next(k.Loop))
	if w.setbacks == nil {
		w.setbacks = map[uint64]*setback{}
	}
	w.setbacks[s.Number] = b
}
