package virtuallog

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/flow/headroom"
	"github.com/switchyard-log/switchyard/internal/flow/quota"
	"github.com/switchyard-log/switchyard/internal/flow/stripe"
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
	// A reader of a share has one at each of several nodes, so each reads at most shareAhead bytes ahead.
	shareAhead = 8 << 20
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
	// Share, if set, is the only stripes that it wants. It then ends with the segment that holds its first entry.
	Share stripe.Share
	// Filter, if set, lets it leave out batches that have none of these tags. It is for the caller to choose among the entries.
	Filter Filter
	// Frames is set if it takes whole batches that are compressed as they are. See expand.go.
	Frames bool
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
	catchesUp   bool
	reservation *reservation
	cacheKey    uint64 // its segment's, when it was planned
	// Once it is ready it has an error, or a reference to each of its first parcels.
	ready   bool
	parcels []*Parcel
	err     error
	loading *loop.Task
}

func (sp *span) end() ReadPosition { return ReadPosition{sp.from.Segment, sp.to} }

// A scan is one reader's way through the log.
type scan struct {
	*Log
	Reading
	critical bool
	until    uint64 // the segment at whose beginning it ends

	first batch.Position // of the first entry that it was due
	at    batch.Position // of the next entry that it is due
	time  batch.Time     // of the last batch that it was given
	out   []*span        // in order, from the reader's place to next
	next  ReadPosition
	ahead int // how many spans it may have out beyond the first

	sifted sifting // if it is filtered

	spare   *reservation // of the span that it has just finished, until fill uses or releases it
	loaded  loop.Signal
	counted int // its part of the log's behind
}

// Read yields to a client the committed batches from a read position on, waiting for them as need be.
// The client is due the entry at position at. Nothing is read ahead that is likely to
// lie beyond the reading's end, but it is for the caller to stop there. Read ends after any error.
// The parcels of a page are of one segment, and are valid until the caller asks for the next.
func (l *Log) Read(t *loop.Task, from ReadPosition, at batch.Position, r Reading) iter.Seq2[[]*Parcel, error] {
	return func(yield func([]*Parcel, error) bool) {
		s := &scan{Log: l, Reading: r, until: Forever, first: at, at: at, next: from}
		if r.Stripe {
			s.ahead = stripeSpans - 1
		}
		s.run(t, func(parcels []*Parcel, _ ReadPosition, err error) bool { return yield(parcels, err) })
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
		s := &scan{Log: l, Reading: Reading{To: math.MaxUint64}, critical: true, until: until, next: from}
		s.run(t, func(parcels []*Parcel, next ReadPosition, err error) bool {
			page := Page{Next: next}
			for _, p := range parcels {
				page.Batches = append(page.Batches, p.raw)
			}
			return yield(page, err)
		})
	}
}

func (s *scan) run(t *loop.Task, yield func(page []*Parcel, next ReadPosition, err error) bool) {
	defer s.forget(0)
	defer s.noteBehind(false)
	for {
		if err := s.fill(t); err != nil {
			yield(nil, s.next, err)
			return
		}
		if len(s.out) == 0 && s.next.Segment >= s.until {
			return
		}
		s.subscribe()
		s.noteBehind(len(s.out) > 0 && s.out[0].catchesUp)
		if len(s.out) == 0 {
			if err := s.awaitNews(t); err != nil {
				yield(nil, s.next, err)
				return
			}
			continue
		}
		first := s.out[0]
		for !first.ready {
			s.loaded.Wait(t)
		}
		if err := first.err; err != nil {
			if s.critical {
				err = &ReplayError{first.from.Segment, err}
			}
			yield(nil, s.next, err)
			return
		}
		first.from.Offset += loglet.Offset(len(first.parcels))
		s.join()
		end := first.parcels[len(first.parcels)-1].End
		s.at, s.time, s.ahead = max(s.at, end.Position), end.Time, min(s.ahead+1, maxSpans-1)
		if !s.hand(t, yield) {
			return
		}
		release(first.parcels)
		if first.parcels = nil; first.from.Offset < first.to {
			first.entries = 0
			s.start(t, first)
		} else {
			s.spare, s.out = first.reservation, slices.Delete(s.out, 0, 1)
		}
	}
}

// subscribe has this node told of the batches that the reader will want next, if it is at the tail or near it.
func (s *scan) subscribe() {
	switch atTail := len(s.out) == 0; {
	case s.critical || !s.Follow:
		if atTail {
			s.Poll()
		}
	case s.Share.Batches == 1:
		s.follow(loglet.Slots(s.Share.Slots), loglet.Slots(s.Share.Slots))
	case !atTail && !s.recent(s.out[0].end()):
	case s.Stripe: // Most batches are for other nodes to send, and slots cannot say which.
		s.follow(loglet.AllSlots, 0)
	default:
		s.follow(loglet.AllSlots, loglet.AllSlots)
	}
}

// join gives the first span those behind it that are ready. Each stripe of a share is a span of its
// own, and a reader that got only one in each turn of a busy loop would fall behind.
func (s *scan) join() {
	for first := s.out[0]; s.Share.Batches > 0 && len(s.out) > 1 && first.from.Offset == first.to; {
		next := s.out[1]
		if !next.ready || next.err != nil || next.from.Segment != first.from.Segment || size(first.parcels)+size(next.parcels) > spanBytes {
			return
		}
		first.parcels = append(first.parcels, next.parcels...)
		first.from.Offset, first.to = next.from.Offset+loglet.Offset(len(next.parcels)), next.to
		first.reservation.resize(s.held(first.parcels))
		next.reservation.release()
		s.out = slices.Delete(s.out, 1, 2)
	}
}

// hand yields the first span's parcels. If the client stalls over them, the other spans are given up.
func (s *scan) hand(t *loop.Task, yield func([]*Parcel, ReadPosition, error) bool) (more bool) {
	first := s.out[0]
	if len(s.out) > 1 && !s.critical {
		defer t.After(stallLimit, func() {
			s.next, s.ahead = first.end(), 0
			s.forget(1)
		})()
	}
	more = true
	for rest := first.parcels; more && len(rest) > 0; {
		page, expanded, err := s.nextPage(t, first, rest)
		if err != nil {
			yield(nil, first.from, err)
			return false
		}
		first.reservation.send(func() { more = yield(page, first.from, nil) })
		if rest = rest[len(page):]; expanded {
			release(page)
		}
	}
	return more
}

// forget gives up all but the first few spans.
func (s *scan) forget(keep int) {
	for _, sp := range s.out[keep:] {
		sp.loading.Cancel()
		release(sp.parcels)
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
		if at >= s.To && len(s.out) > 0 || s.Share.Batches > 0 && held >= shareAhead {
			return nil
		}
		sp, err := s.plan(t, at)
		if sp == nil {
			return err
		}
		if !s.critical {
			// Readers at the tail share their batches. Any other may get a whole batch, however large, for itself.
			shared := s.recent(sp.end())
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
		s.out, s.next = append(s.out, sp), sp.end()
		s.start(t, sp)
	}
	return nil
}

func (s *scan) releaseSpare() {
	s.spare.release()
	s.spare = nil
}

// plan returns the next span that is known to be committed, if there is one. It begins at about that position.
func (s *scan) plan(t *loop.Task, at batch.Position) (*span, error) {
	for ; s.next.Segment < s.until && s.next.Segment <= s.Chain.Open().Number; s.next = (ReadPosition{Segment: s.next.Segment + 1}) {
		segment, err := s.segment(s.next.Segment)
		if err != nil {
			return nil, err
		}
		end := s.end(segment)
		if s.critical && segment.End != nil {
			end = segment.ReplayEnd()
		}
		last := end.Offset
		if s.Share.Batches > 0 {
			if segment.Start > s.first {
				s.until = segment.Number
				break
			}
			from, to := s.Share.Next(uint64(s.next.Offset))
			s.next.Offset, last = loglet.Offset(from), min(last, loglet.Offset(to))
		}
		if s.Filter != nil && s.Share.Batches == 0 && s.next.Offset < last { // What a share leaves out is taken to be in another.
			if s.mustSift(segment, last) {
				s.sifted = s.sift(t, segment, loglet.Run{From: s.next.Offset, To: last})
				return s.plan(t, at) // The chain may have changed meanwhile, and may no longer have the segment.
			}
			last = s.skip(segment, last)
		}
		if s.next.Offset < last {
			usual, bytes := s.shape(segment), uint64(spanBytes)
			behind := !s.critical && !s.recent(s.next) && s.CatchingUp(s.at, s.time)
			if !s.critical {
				bytes = s.portion(behind)
			}
			n := min(uint64(last-s.next.Offset), spanBatches, bytes/usual.bytes+1, uint64(max(s.To, at+1)-at-1)/usual.entries+1)
			sp := &span{from: s.next, to: s.next.Offset + loglet.Offset(n), limit: int(2 * n * usual.bytes), entries: n * usual.entries, follows: s.Follow, catchesUp: behind && s.mayClaim()}
			if sp.cacheKey = cacheKey(segment); !s.critical {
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

// portion is how many bytes to read for the client at a time. They are sent in one burst, which appends queue behind.
func (s *scan) portion(behind bool) uint64 {
	if !behind {
		return s.logs.Headroom.Portion(loglet.Follow, spanBytes)
	} else if s.mayClaim() {
		return uint64(s.logs.Headroom.PortionFor(headroom.Claim{Rate: max(s.CatchUpRate(), 1)}, spanBytes))
	}
	return s.logs.Headroom.Portion(loglet.History, spanBytes)
}

// start gets a span's first parcels. At the tail they are usually in the cache, and then need no task.
func (s *scan) start(t *loop.Task, sp *span) {
	settle := func(parcels []*Parcel, err error) {
		sp.ready, sp.parcels, sp.err = true, parcels, err
		if err == nil {
			sp.reservation.resize(s.held(parcels))
		}
	}
	if segment, err := s.segment(sp.from.Segment); err == nil && !s.critical {
		if parcels := s.logs.cache.get(cacheKey(segment), loglet.Range{From: sp.from.Offset, To: sp.to, Limit: sp.limit}); len(parcels) > 0 {
			settle(parcels, nil)
			return
		}
	}
	sp.ready, sp.loading = false, t.Go(func(t *loop.Task) {
		defer s.loaded.Broadcast()
		if !s.critical {
			settle(s.load(t, sp))
			return
		}
		batches, err := s.fetch(t, sp)
		parcels := make([]*Parcel, len(batches))
		for i, b := range batches {
			parcels[i] = &Parcel{End: b.End(), raw: b}
		}
		settle(parcels, err)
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

// BatchBytes estimates the size of the batches near a position. It is at least 1.
func (l *Log) BatchBytes(p batch.Position) float64 {
	if s := l.Chain.Holding(max(min(p, l.commitPoint.Position), l.Chain.Trim)); s != nil {
		return float64(l.shape(s).bytes)
	}
	return 1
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

// recent reports whether a place is so near the tail that all followers want it, and that the replicas have it in memory.
func (l *Log) recent(at ReadPosition) bool {
	s := l.Chain.Segment(at.Segment)
	return s != nil && s.Number+1 >= l.Chain.Open().Number && at.Offset+recentBatches >= l.end(s).Offset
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
