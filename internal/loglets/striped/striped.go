// Package striped is the loglet for a log that outgrows one disk. It deals the
// batches over several child loglets in turn, and has no protocol of its own.
//
//	offset      0  1  2  3  4  5  6  7  8
//	stripe 0    0        1        2
//	stripe 1       0        -        -      the tail is 4, the first gap
//	stripe 2          0        1        2   its last two are ghosts
//
// A batch commits once its stripe and every earlier batch's have committed, so
// nothing committed lies beyond a gap. Every stripe is needed: a segment
// survives what each of its stripes survives.
package striped

import (
	"errors"
	"slices"

	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

var errNoStripes = errors.New("the placement has no stripes")

// Loglet implements [loglet.Loglet]. A placement's children are its stripes.
type Loglet struct {
	loop     *loop.Loop
	protocol string
	child    loglet.Loglet
}

// New returns a loglet whose stripes are segments of child, the protocol with that name.
func New(l *loop.Loop, protocol string, child loglet.Loglet) *Loglet {
	return &Loglet{l, protocol, child}
}

// A stripe is every width-th offset of a segment, from index on.
type stripe struct {
	loglet.Placement
	index, width loglet.Offset
}

func stripes(p loglet.Placement) []stripe {
	all := make([]stripe, len(p.Children))
	for i, child := range p.Children {
		child.Busy = p.Busy
		all[i] = stripe{child, loglet.Offset(i), loglet.Offset(len(all))}
	}
	return all
}

// below is how many of the segment's first n batches the stripe holds.
func (s stripe) below(n loglet.Offset) loglet.Offset {
	if n <= s.index {
		return 0
	}
	return (n-s.index-1)/s.width + 1
}

// outer is the segment's offset for one of the stripe's.
func (s stripe) outer(inner loglet.Offset) loglet.Offset { return inner*s.width + s.index }

func each(t *loop.Task, p loglet.Placement, call func(*loop.Task, loglet.Placement) error) error {
	return loop.Each(t, stripes(p), func(t *loop.Task, _ int, s stripe) error { return call(t, s.Placement) })
}

// Prepare implements [loglet.Loglet].
func (l *Loglet) Prepare(t *loop.Task, p loglet.Placement) error { return each(t, p, l.child.Prepare) }

// TryAppend serves [loglet.TryAppend].
func (l *Loglet) TryAppend(t *loop.Task, p loglet.Placement) error {
	return each(t, p, func(t *loop.Task, p loglet.Placement) error { return loglet.TryAppend(t, l.child, p) })
}

// Delete implements [loglet.Store].
func (l *Loglet) Delete(t *loop.Task, p loglet.Placement) error { return each(t, p, l.child.Delete) }

// CheckOpen asks every stripe, because one that is sealed stops the whole segment.
func (l *Loglet) CheckOpen(t *loop.Task, p loglet.Placement) error {
	return each(t, p, l.child.CheckOpen)
}

// Seal seals every stripe and returns the first gap.
func (l *Loglet) Seal(t *loop.Task, p loglet.Placement) (loglet.Offset, error) {
	tail, err := firstGap(t, p, l.child.Seal)
	if err != nil {
		return 0, err
	}
	return tail, nil
}

// Committed implements [loglet.Prover]. A stripe may commit beyond another's gap, so only the first
// gap among their commit points is the segment's.
func (l *Loglet) Committed(t *loop.Task, p loglet.Placement) (loglet.Offset, error) {
	return firstGap(t, p, func(t *loop.Task, p loglet.Placement) (loglet.Offset, error) { return loglet.Proven(t, l.child, p) })
}

// firstGap asks each stripe where it ends, and returns the lowest of those offsets in the segment.
func firstGap(t *loop.Task, p loglet.Placement, end func(*loop.Task, loglet.Placement) (loglet.Offset, error)) (loglet.Offset, error) {
	if len(p.Children) == 0 {
		return 0, errNoStripes
	}
	gaps := make([]loglet.Offset, len(p.Children))
	err := loop.Each(t, stripes(p), func(t *loop.Task, i int, s stripe) error {
		inner, err := end(t, s.Placement)
		gaps[i] = s.outer(inner)
		return err
	})
	return slices.Min(gaps), err
}

// Read asks the stripes at once, and interleaves their answers until one runs out.
func (l *Loglet) Read(t *loop.Task, p loglet.Placement, r loglet.Range) ([][]byte, error) {
	all := stripes(p)
	if len(all) == 0 {
		return nil, errNoStripes
	}
	if r.From >= r.To {
		return nil, errors.New("the range is empty")
	}
	width, wanted := loglet.Offset(len(all)), r.To-r.From
	reads := make([]*loop.Future[[][]byte], min(width, wanted))
	share := (r.Limit-1)/len(reads) + 1
	if r.Limit >= loglet.BulkRead {
		share = max(share, loglet.BulkRead)
	}
	for i := range reads {
		s := all[(r.From+loglet.Offset(i))%width]
		reads[i] = loop.Spawn(t, func(t *loop.Task) ([][]byte, error) {
			return l.child.Read(t, s.Placement, loglet.Range{From: s.below(r.From), To: s.below(r.To), Limit: share, Priority: r.Priority, CatchUp: r.CatchUp})
		})
		defer reads[i].Cancel()
	}
	var batches [][]byte
	for i, size := 0, 0; i == 0 || size < r.Limit && loglet.Offset(i) < wanted; i++ {
		answer, err := reads[i%len(all)].Wait(t)
		if err != nil && i == 0 {
			return nil, err
		}
		if err != nil || i/len(all) >= len(answer) {
			break
		}
		batches = append(batches, answer[i/len(all)])
		size += len(batches[i])
	}
	return batches, nil
}
