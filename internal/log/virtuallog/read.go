package virtuallog

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/flow/quota"
	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// One read asks for about spanBytes. A reader that is behind has one more out for each
	// page that it has taken, up to maxSpans, so a client that leaves early has cost little.
	// It takes that many to gain on a busy log while a saturated disk takes 100 ms over each.
	spanBytes   = 1 << 20
	spanBatches = 4096
	maxSpans    = 32
	// A stripe is short, and its reader is known to be heavy, so it has all its spans out from the start.
	stripeSpans = 3
	// A follower that is more than followerBytes behind is a reader of history like any other.
	followerBytes = 256 << 20
)

// A ReadPosition is a place between two batches of a log.
type ReadPosition struct {
	Segment uint64
	Offset  loglet.Offset
}

// Compare orders two read positions of a log.
func (b ReadPosition) Compare(other ReadPosition) int {
	return cmp.Or(cmp.Compare(b.Segment, other.Segment), cmp.Compare(b.Offset, other.Offset))
}

// A Page is consecutive batches of one segment, and the read position after them.
type Page struct {
	Batches []batch.Batch
	Next    ReadPosition
}

// Forever is a segment that no log reaches.
const Forever = ^uint64(0)

// A Reading says what a client wants of a log, besides where to begin.
type Reading struct {
	// To is the position before which it ends.
	To batch.Position
	// Follow is set if it waits at the tail.
	Follow bool
	// Stripe is set if many readers are likely to read just this range, one soon after another.
	Stripe bool
	// Client takes turns with the log's other clients where memory is short.
	Client quota.Client
	// Evict, if set, ends the read of a client that has stalled with memory that others need.
	Evict func()
}

// A span is a part of one segment that is being read.
type span struct {
	from        ReadPosition
	to          loglet.Offset
	limit       int    // in bytes
	entries     uint64 // about how many it has
	class       loglet.Class
	follows     bool // its reader does, however far behind it is
	reservation *reservation
	batches     *loop.Future[[]batch.Batch]
}

// A scan is one reader's way through the log.
type scan struct {
	*Log
	Reading
	critical bool
	until    uint64 // the segment at whose beginning it ends

	at    batch.Position // of the next entry that it is due
	out   []*span        // in order, from the reader's place to next
	next  ReadPosition
	ahead int // how many spans it may have out beyond the first

	spare *reservation // of the span that it has just finished, until fill uses or releases it
}

// Read yields to a client the committed batches from a read position on, waiting for them as need be.
// The client is due the entry at position at. Nothing is read ahead that is likely to
// lie beyond the reading's end, but it is for the caller to stop there. Read ends after any error.
func (l *Log) Read(t *loop.Task, from ReadPosition, at batch.Position, r Reading) iter.Seq2[Page, error] {
	return func(yield func(Page, error) bool) {
		s := &scan{Log: l, Reading: r, until: Forever, at: at, next: from}
		if r.Stripe {
			s.ahead = stripeSpans - 1
		}
		s.run(t, yield)
	}
}

// A ReplayError names the segment that [Log.ReadUrgently] could not read.
type ReplayError struct {
	Segment uint64
	error
}

func (e *ReplayError) Unwrap() error { return e.error }

// ReadUrgently is [Log.Read] for a sequencer, which appends may be waiting for, so it goes
// before all clients. It ends at the beginning of segment until.
func (l *Log) ReadUrgently(t *loop.Task, from ReadPosition, until uint64) iter.Seq2[Page, error] {
	return func(yield func(Page, error) bool) {
		(&scan{Log: l, Reading: Reading{To: math.MaxUint64}, critical: true, until: until, next: from}).run(t, yield)
	}
}

func (s *scan) run(t *loop.Task, yield func(Page, error) bool) {
	defer s.forget(0)
	for {
		if err := s.fill(t); err != nil {
			yield(Page{}, err)
			return
		}
		if len(s.out) == 0 {
			if s.next.Segment >= s.until {
				return
			}
			if err := s.awaitMore(t); err != nil {
				yield(Page{}, err)
				return
			}
			continue
		}
		first := s.out[0]
		batches, err := first.batches.Wait(t)
		if err != nil {
			if s.critical {
				err = &ReplayError{first.from.Segment, err}
			}
			yield(Page{}, err)
			return
		}
		first.from.Offset += loglet.Offset(len(batches))
		s.at, s.ahead = max(s.at, batches[len(batches)-1].End().Position), min(s.ahead+1, maxSpans-1)
		if !s.hand(t, Page{batches, first.from}, yield) {
			return
		}
		if first.from.Offset < first.to {
			first.entries = 0
			s.start(t, first)
		} else {
			s.spare, s.out = first.reservation, slices.Delete(s.out, 0, 1)
		}
	}
}

// hand yields a page of the first span. If the client stalls over it, the other spans are given up.
func (s *scan) hand(t *loop.Task, page Page, yield func(Page, error) bool) (more bool) {
	if len(s.out) > 1 && !s.critical {
		defer t.After(stallLimit, func() {
			s.next, s.ahead = ReadPosition{page.Next.Segment, s.out[0].to}, 0
			s.forget(1)
		})()
	}
	s.out[0].reservation.send(func() { more = yield(page, nil) })
	return more
}

// forget gives up all but the first few spans.
func (s *scan) forget(keep int) {
	for _, sp := range s.out[keep:] {
		sp.batches.Cancel()
		sp.reservation.release()
	}
	s.out = slices.Delete(s.out, keep, len(s.out))
}

// fill starts as many spans as the reader may have out. It waits for memory only if it has none.
func (s *scan) fill(t *loop.Task) error {
	defer s.releaseSpare()
	if len(s.out) > 0 {
		s.releaseSpare()
	}
	for len(s.out) <= s.ahead {
		at, held := s.at, 0
		for _, sp := range s.out {
			at += batch.Position(sp.entries)
			if sp.reservation != nil {
				held += sp.reservation.bytes
			}
		}
		if at >= s.To && len(s.out) > 0 {
			return nil
		}
		sp, err := s.plan(at)
		if sp == nil {
			return err
		}
		if !s.critical {
			// Readers at the tail share their batches. Any other may get a whole batch, however large, for itself.
			shared := s.recent(sp)
			pool, bytes := &s.logs.pools[poolFor(sp.class, shared)], spanBytes
			if shared {
				bytes = min(sp.limit/2, spanBytes)
			}
			bytes = int(min(uint64(bytes), s.end(s.Chain.Segment(sp.from.Segment)).Bytes)) // It cannot get more than the segment has.
			if s.spare.lasts(pool, min(bytes, sp.limit/2)) {
				sp.reservation, s.spare = s.spare, nil
			} else if len(s.out) == 0 {
				s.releaseSpare()
				sp.reservation = pool.take(t, s.Chain.ID, bytes, s.Reading)
			} else if sp.reservation = pool.takeAhead(s.Chain.ID, bytes, held, s.Evict); sp.reservation == nil {
				return nil
			}
		}
		s.out, s.next = append(s.out, sp), ReadPosition{sp.from.Segment, sp.to}
		s.start(t, sp)
	}
	return nil
}

func (s *scan) releaseSpare() {
	s.spare.release()
	s.spare = nil
}

// plan returns the next span that is known to be committed, if there is one. It begins at about that position.
func (s *scan) plan(at batch.Position) (*span, error) {
	for ; s.next.Segment < s.until && s.next.Segment <= s.Chain.Open().Number; s.next = (ReadPosition{Segment: s.next.Segment + 1}) {
		segment, err := s.segment(s.next.Segment)
		if err != nil {
			return nil, err
		}
		end := s.end(segment)
		if s.critical && segment.End != nil {
			end = segment.ReplayEnd()
		}
		if s.next.Offset < end.Offset {
			usual, bytes := s.shape(segment), uint64(spanBytes)
			if !s.critical {
				bytes = s.logs.Headroom.Portion(bytes)
			}
			n := min(uint64(end.Offset-s.next.Offset), spanBatches, bytes/usual.bytes+1, uint64(max(s.To, at+1)-at-1)/usual.entries+1)
			sp := &span{from: s.next, to: s.next.Offset + loglet.Offset(n), limit: int(2 * n * usual.bytes), entries: n * usual.entries, follows: s.Follow}
			if !s.critical {
				sp.class = s.class(segment, at, s.Reading)
			}
			return sp, nil
		}
		if segment.End == nil {
			break
		}
	}
	return nil, nil
}

func (s *scan) start(t *loop.Task, sp *span) {
	sp.batches = loop.Spawn(t, func(t *loop.Task) ([]batch.Batch, error) {
		batches, err := s.fetch(t, sp)
		if err == nil {
			sp.reservation.resize(batch.Size(batches))
		}
		return batches, err
	})
}

// A shape is the size of a segment's average batch. Neither number is zero.
type shape struct{ bytes, entries uint64 }

func (l *Log) shape(s *chain.Segment) shape {
	end := l.end(s)
	batches := max(uint64(end.Offset), 1)
	return shape{min(end.Bytes/batches, loglet.MaxBatch) + 1, max(uint64(end.Position-s.Start)/batches, 1)}
}

// class returns that of a client's read at a position of a segment.
func (l *Log) class(s *chain.Segment, p batch.Position, r Reading) loglet.Class {
	if r.Follow && l.bytesAfter(s, p) <= followerBytes {
		return loglet.Follow
	}
	return loglet.History
}

// BytesAfter estimates how much of the log is committed beyond a position.
func (l *Log) BytesAfter(p batch.Position) uint64 {
	return l.bytesAfter(l.Chain.Holding(max(min(p, l.commitPoint.Position), l.Chain.Trim)), p)
}

// EntryBytes estimates the size of the entries near a position. It is at least 1.
func (l *Log) EntryBytes(p batch.Position) float64 {
	s := l.Chain.Holding(max(min(p, l.commitPoint.Position), l.Chain.Trim))
	if s == nil {
		return 1
	}
	end := l.end(s)
	// A segment that has just begun has little but its checkpoint, so the one before it counts too.
	bytes, entries := end.Bytes, uint64(end.Position-s.Start)
	if before := l.Chain.Segment(s.Number - 1); before != nil {
		bytes, entries = bytes+before.End.Bytes, entries+uint64(before.End.Position-before.Start)
	}
	return max(float64(bytes)/float64(max(entries, 1)), 1)
}

// bytesAfter goes by the size of the entries in the position's segment.
func (l *Log) bytesAfter(s *chain.Segment, p batch.Position) uint64 {
	if s == nil || p >= l.commitPoint.Position {
		return 0
	}
	end := l.end(s)
	return uint64(min(float64(l.commitPoint.Position-p)*float64(end.Bytes)/float64(max(end.Position-s.Start, 1)), math.MaxInt64))
}

func poolFor(class loglet.Class, atTail bool) poolKind {
	switch {
	case class != loglet.Follow:
		return historyPool
	case atTail:
		return tailPool
	}
	return followPool
}

// recent reports whether a span is so near the tail that all followers want it, and that the replicas have it in memory.
func (l *Log) recent(sp *span) bool {
	s := l.Chain.Segment(sp.from.Segment)
	return s != nil && s.Number+1 >= l.Chain.Open().Number && sp.to+recentBatches >= l.end(s).Offset
}

func (l *Log) segment(number uint64) (*chain.Segment, error) {
	if l.Deleted {
		return nil, l.Gone()
	}
	if s := l.Chain.Segment(number); s != nil {
		return s, nil
	}
	return nil, api.Errorf(api.Error_TRIMMED, "trimming has overtaken the reader of log %q; the trim point is %d",
		l.Name(), l.Chain.Trim).With(uint64(l.Chain.Trim))
}

// end is the last boundary of a segment that may be shown.
func (l *Log) end(s *chain.Segment) batch.Boundary {
	if s.End != nil {
		return *s.End
	}
	return l.commitPoint
}

// fetch reads committed batches from wherever the chain says that they are now.
func (l *Log) fetch(t *loop.Task, want *span) ([]batch.Batch, error) {
	backoff := loop.Backoff{Min: 2 * time.Millisecond, Max: 200 * time.Millisecond}
	for began := t.Now(); ; backoff.Wait(t) {
		s, err := l.segment(want.from.Segment)
		if err != nil {
			return nil, err
		}
		r := loglet.Range{From: want.from.Offset, To: want.to, Limit: want.limit, Priority: loglet.Priority{Class: want.class, Log: l.Chain.ID}}
		recent := l.recent(want)
		if recent {
			r.Class = min(r.Class, loglet.Follow) // Followers will be waiting for this read.
		} else if want.follows {
			r.CatchUp = l.CatchUpRate()
		}
		// What has been given up must not come back from the cache, so each new hole changes the key.
		batches, err := l.logs.cache.load(t, s.ID+s.Holes.Batches, r, recent || want.follows, func(r loglet.Range) ([]batch.Batch, error) {
			// This reader may have waited seconds for another's read to fail, and the segment may have moved meanwhile.
			s, err := l.segment(want.from.Segment)
			if err != nil {
				return nil, err
			}
			return l.logs.ReadSegment(t, s, r)
		})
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
	store, err := ls.Protocols.Store(s.Placement.Protocol)
	if err != nil {
		return nil, err
	}
	raw, err := store.Read(t, s.Placement.Of(s.ID), r)
	if err != nil {
		return nil, err
	}
	if len(raw) == 0 || loglet.Offset(len(raw)) > r.To-r.From {
		return nil, fmt.Errorf("the loglet gave %d batches for offsets %d to %d", len(raw), r.From, r.To)
	}
	return CheckBatches(s, r.From, raw)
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
