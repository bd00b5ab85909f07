package virtuallog

import (
	"errors"
	"slices"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// maxLocations is how many locations a node remembers. Readers that are further apart share no batches either.
const maxLocations = 64

// A location is the offset of the batch that holds a position. All the readers of a stripe
// need the same one at about the same time, so the node asks once.
type location struct {
	segment  uint64 // its ID
	position batch.Position

	known  bool
	offset loglet.Offset
	err    error
	found  loop.Signal
}

// locate returns the offset of the batch that holds a committed position of a segment.
func (l *Log) locate(t *loop.Task, s *chain.Segment, p batch.Position, class loglet.Class) (loglet.Offset, error) {
	ls := l.logs
	i := slices.IndexFunc(ls.locations, func(at *location) bool { return at.segment == s.ID && at.position == p && at.err == nil })
	if i < 0 {
		at := &location{segment: s.ID, position: p}
		ls.locations = append(ls.locations[max(len(ls.locations)+1-maxLocations, 0):], at)
		i = len(ls.locations) - 1
		// The segment may be sealed before the task starts, and the commit point is then another segment's.
		q := loglet.Query{From: uint64(p), To: uint64(p + 1), Length: l.end(s).Offset, Priority: loglet.Priority{Class: class, Log: l.Chain.ID}}
		ls.Go(func(t *loop.Task) {
			at.offset, at.err = l.findOffset(t, s, q)
			at.known = true
			at.found.Broadcast()
		})
	}
	at := ls.locations[i]
	for !at.known {
		at.found.Wait(t)
	}
	return at.offset, at.err
}

func (l *Log) findOffset(t *loop.Task, s *chain.Segment, q loglet.Query) (loglet.Offset, error) {
	e, err := l.logs.find(t, s, q)
	if errors.Is(err, loglet.ErrOverloaded) {
		return 0, overloaded(l)
	}
	if _, unsound := batch.CheckExcerpt(e, s.ID, q); err == nil && unsound == nil {
		return e.Next - 1, nil
	}
	_, before, err := l.search(t, s.Number, byPosition, q.From, q.Class)
	return before.Offset, err
}
