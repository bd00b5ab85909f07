package virtuallog

import (
	"errors"
	"time"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// AwaitPosition waits until this node's commit point has reached a position, or d has passed.
func (l *Log) AwaitPosition(t *loop.Task, p batch.Position, d time.Duration) (err error) {
	if l.commitPoint.Position >= p {
		return nil
	}
	err = t.Within(d, func(t *loop.Task) (err error) { // The sequencer of an idle log says nothing.
		for err == nil && l.commitPoint.Position < p {
			err = l.awaitMore(t)
		}
		return err
	})
	if errors.Is(err, loop.ErrTimeout) {
		return l.checkFollowing()
	}
	return err
}

// SegmentBefore returns the ID of the segment that wrote the entry before a position, which the commit
// point must have reached. It returns zero if that entry is lost, or if nothing is left that names its segment.
// It reads no batch unless the caller expects an ID which the chain does not have there.
func (l *Log) SegmentBefore(t *loop.Task, p batch.Position, expected uint64) (uint64, error) {
	if p == 0 {
		return 0, nil
	}
	switch s := l.Chain.Holding(p - 1); {
	case p <= s.Start:
		if d := l.Chain.Dropped; d != nil && d.End.Position == p {
			return d.ID, nil
		}
		return 0, nil
	case s.Unplaced() && expected != s.ID:
		return 0, nil
	case s.Salvages > 0 && expected != 0 && expected != s.ID: // Its fillers may stand for the entries of other segments.
		b, err := l.batchAt(t, s.Number, p-1)
		if err != nil || b.Kind() == batch.Filler {
			return 0, err
		}
		return s.ID, nil
	default:
		return s.ID, nil
	}
}

// SourceSegmentBefore is [Log.SegmentBefore] for the log from which that entry was copied. It returns zero for any other entry.
func (l *Log) SourceSegmentBefore(t *loop.Task, p batch.Position) (uint64, error) {
	if source := l.Chain.Holding(p).Source; source != nil && source.CopiedTo == p && source.CopiedFrom != 0 {
		return source.CopiedFrom, nil
	}
	s := l.Chain.Holding(max(p, 1) - 1)
	if p <= s.Start || s.Unplaced() {
		return 0, nil
	}
	b, err := l.batchAt(t, s.Number, p-1)
	if err != nil {
		return 0, err
	}
	for r := range b.Heads().Records() {
		if run := r.Imported(); r.Verdict == batch.Import && run.Position < p && p <= run.Position+batch.Position(r.Count) {
			return run.Segment, nil
		}
	}
	return 0, nil
}

// batchAt reads the batch of a segment that holds a position.
//
// Any number of batches without entries may start and end at that position too. So the search is for the point half an entry beyond it.
func (l *Log) batchAt(t *loop.Task, segment uint64, p batch.Position) (batch.Batch, error) {
	b, before, err := l.search(t, segment, func(e batch.Boundary) uint64 { return 2 * uint64(e.Position) }, 2*uint64(p)+1, loglet.History)
	if b == nil && err == nil {
		return l.fetchOne(t, ReadPosition{segment, before.Offset})
	}
	return b, err
}

func (l *Log) fetchOne(t *loop.Task, at ReadPosition) (batch.Batch, error) {
	batches, err := l.fetch(t, &span{from: at, to: at.Offset + 1, limit: 1, class: loglet.History})
	if err != nil {
		return nil, err
	}
	return batches[0], nil
}
