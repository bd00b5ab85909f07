package virtuallog

import (
	"errors"
	"fmt"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/process/buffer"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// cacheKey changes with each new hole, since what has been given up must not come back from the cache.
func cacheKey(s *chain.Segment) uint64 { return s.ID + s.Holes.Batches }

// load returns the first parcels of a span for a client, with a reference to each. Followers share them through the cache.
func (l *Log) load(t *loop.Task, want *span) ([]*Parcel, error) {
	return persist(t, l, want, func(s *chain.Segment, r loglet.Range) ([]*Parcel, error) {
		recent := l.recent(want.end())
		if recent {
			r.Class = min(r.Class, loglet.Follow) // Followers will be waiting for this read.
		} else if want.catchesUp {
			r.CatchUp = l.claim()
		}
		if want.follows && r.Class == loglet.Follow && r.CatchUp == 0 {
			l.awaitFeed(t, s.ID, r.From)
		}
		return l.logs.cache.load(t, cacheKey(s), r, recent || want.follows, func(r loglet.Range) ([]*Parcel, error) {
			// This reader may have waited seconds for another's read to fail, and the segment may have moved meanwhile.
			s, err := l.segment(want.from.Segment)
			if err != nil {
				return nil, err
			}
			raw, refs, err := l.logs.borrow(t, s, r)
			if err != nil {
				return nil, err
			}
			return packAll(t, s, r.From, raw, refs)
		})
	})
}

// fetch returns the first batches of a span whole.
func (l *Log) fetch(t *loop.Task, want *span) ([]batch.Batch, error) {
	return persist(t, l, want, func(s *chain.Segment, r loglet.Range) ([]batch.Batch, error) { return l.logs.ReadSegment(t, s, r) })
}

// persist repeats a read of committed batches until it succeeds, each time from wherever the chain says that they are now.
func persist[T any](t *loop.Task, l *Log, want *span, read func(*chain.Segment, loglet.Range) ([]T, error)) ([]T, error) {
	backoff := loop.Backoff{Min: 2 * time.Millisecond, Max: 200 * time.Millisecond}
	for began := t.Now(); ; backoff.Wait(t) {
		s, err := l.segment(want.from.Segment)
		if err != nil {
			return nil, err
		}
		batches, err := read(s, loglet.Range{From: want.from.Offset, To: want.to, Limit: want.limit, Priority: loglet.Priority{Class: want.class, Log: l.Chain.ID}})
		switch refused := errors.Is(err, loglet.ErrOverloaded); {
		case err == nil:
			return batches, nil
		case t.Since(began) > timeouts.Read && refused:
			return nil, overloaded(l)
		case t.Since(began) > timeouts.Read:
			return nil, api.Errorf(api.Error_UNKNOWN, "cannot read segment %d of log %q: %v", s.Number, l.Name(), err)
		case !refused:
			l.recheckChain()
		}
	}
}

// ReadSegment reads a segment's loglet once, and checks what it gets.
func (ls *Logs) ReadSegment(t *loop.Task, s *chain.Segment, r loglet.Range) ([]batch.Batch, error) {
	raw, _, err := ls.borrow(t, s, r) // The references are never released, so the caller may keep the batches.
	if err != nil {
		return nil, err
	}
	return CheckBatches(s, r.From, raw)
}

// borrow reads a segment's loglet once. The batches are unchecked, and valid until the references are released.
func (ls *Logs) borrow(t *loop.Task, s *chain.Segment, r loglet.Range) ([][]byte, buffer.Refs, error) {
	store, err := ls.Protocols.Store(s.Placement.Protocol)
	if err != nil {
		return nil, nil, err
	}
	raw, refs, err := batch.Borrow(t, store, s.Placement.Of(s.ID), r)
	if err != nil {
		return nil, nil, err
	}
	if len(raw) == 0 || loglet.Offset(len(raw)) > r.To-r.From {
		return nil, nil, fmt.Errorf("the loglet gave %d batches for offsets %d to %d", len(raw), r.From, r.To)
	}
	return raw, refs, nil
}

// CheckBatches returns raw as batches if they are intact, and are those of a segment from an offset on.
func CheckBatches(s *chain.Segment, from loglet.Offset, raw [][]byte) (batches []batch.Batch, err error) {
	batches = make([]batch.Batch, len(raw))
	for i := range raw {
		if batches[i], err = batch.Check(raw[i], s.ID, from+loglet.Offset(i)); err != nil {
			return nil, err
		}
		end := batches[i].End()
		if i > 0 && !batches[i].Follows(batches[i-1]) || s.End != nil && end.Offset == s.End.Offset && end != *s.End {
			return nil, fmt.Errorf("batch %d does not match the segment's checksum", end.Offset-1)
		}
	}
	return batches, nil
}
