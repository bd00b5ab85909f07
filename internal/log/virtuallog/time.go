package virtuallog

import (
	"errors"
	"sort"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/flow/quota"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// byTime is twice a boundary's time, so that a search for an odd key ends between two times, however many batches have each.
func byTime(e batch.Boundary) uint64 { return 2 * uint64(e.Time) }

// SeekTime returns the first readable position from which every entry has that time or a later one. If
// the log has not reached the time, as far as this node knows, it returns how far the log has got instead.
//
// Times never fall along a log, so this is two searches and needs no index. One is among the segments' ends,
// which the chain has. The other reads a few batches of one segment, however long the log is.
func (l *Log) SeekTime(t *loop.Task, since batch.Time, client quota.Client) (p batch.Position, reached bool, err error) {
	pool := &l.logs.pools[lookupPool]
	if pool.full(l.Chain.ID, client) {
		return 0, false, overloaded(l)
	}
	defer pool.take(t, l.Chain.ID, lookupBytes, Reading{Client: client}).release()
	for l.commitPoint.Time >= since {
		c := l.Chain
		s := c.Segments.At(sort.Search(c.Segments.Len()-1, func(i int) bool { return c.Segments.At(i).End.Time >= since }))
		// Until a restore finds a copy, the open segment only stands in for the log. It has the last time that a
		// node remembers, at a position that may be far earlier, so the two say nothing of each other.
		standIn := s.End == nil && s.Unplaced()
		if !standIn && (s.StartTime >= since || l.end(s).Position <= c.Trim) {
			return max(s.Start, c.Trim), true, nil
		}
		if s.Unplaced() {
			return 0, false, api.Errorf(api.Error_UNKNOWN, "the restore has found no copy of the entries of that time in log %q", l.Name())
		}
		_, before, err := l.search(t, s.Number, byTime, 2*uint64(since)-1, loglet.History)
		// Meanwhile a trim may have dropped the segment, or a rebuild or a loss may have given its number other bounds.
		if !errors.Is(err, c.Trimmed(0)) && l.Chain.Rebuild == c.Rebuild && l.Chain.LostTo == c.LostTo {
			return max(before.Position, l.Chain.Trim), true, err
		}
	}
	return max(l.commitPoint.Position, l.Chain.Trim), false, nil
}

// AwaitTime waits until the log has reached a time or, once d has passed, has moved at all.
func (l *Log) AwaitTime(t *loop.Task, since batch.Time, d time.Duration) (err error) {
	for began := t.Now(); err == nil && l.commitPoint.Time < since && t.Since(began) < d; {
		err = l.awaitMore(t)
	}
	return err
}
