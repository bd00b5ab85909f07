package virtuallog

import (
	"errors"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// A read that is likely to end within so many batches is served by lookups alone.
	maxLookups = 4
	// lookupBytes is held for a lookup until its size is known.
	lookupBytes = 256 << 10
)

// Admit refuses a new read, before it has cost anything, if this node has too many of its kind.
func (l *Log) Admit(from batch.Position, r Reading) error {
	pools, id := &l.logs.pools, l.Chain.ID
	full := from < l.commitPoint.Position && pools[lookupPool].full(id, r.Client)
	if s := l.Chain.Holding(max(min(from, l.commitPoint.Position), l.Chain.Trim)); s != nil && !l.short(s, from, r) {
		full = full || pools[poolFor(l.class(s, from, r), from >= l.commitPoint.Position)].full(id, r.Client)
	}
	if full {
		return overloaded(l)
	}
	return nil
}

// short reports whether a read is likely to end within a few batches.
func (l *Log) short(s *chain.Segment, from batch.Position, r Reading) bool {
	return from >= r.To || uint64(r.To-from) <= maxLookups/2*l.shape(s).entries
}

// ErrOutOfReach means that a reader is [chain.Chain.OutOfReach] of the commit point that this node knows.
var ErrOutOfReach = errors.New("the position is far beyond the commit point")

// Seek finds a position, waiting until the log reaches it, and returns a read position from which to
// [Log.Read] on. It may first deliver some entries from that position on, and stops if deliver
// returns false. The batch at the read position holds the first entry that was not delivered.
func (l *Log) Seek(t *loop.Task, p batch.Position, r Reading, deliver func(batch.Piece) bool) (ReadPosition, error) {
	for p > l.commitPoint.Position {
		if l.Chain.OutOfReach(p, l.commitPoint.Position) {
			return ReadPosition{}, ErrOutOfReach
		}
		if err := l.awaitMore(t); err != nil {
			return ReadPosition{}, err
		}
	}
	for lookups := 1; ; lookups++ {
		if p < l.Chain.Trim {
			return ReadPosition{}, l.Chain.Trimmed(p)
		}
		s := l.Chain.Holding(p)
		if p < s.Start {
			return ReadPosition{}, l.Chain.Gap(p, s.Start)
		}
		if end := l.end(s); p == end.Position {
			return ReadPosition{s.Number, end.Offset}, nil
		}
		if p == s.Start && r.Share.Batches > 0 {
			return ReadPosition{s.Number, 0}, nil // Shares begin anew with each segment.
		}
		if offset, ok := l.logs.cache.find(s.ID, p, l.end(s).Offset); ok && r.Follow {
			return ReadPosition{s.Number, offset}, nil // A follower that has just come from another node costs no replica a lookup.
		}
		if r.Stripe {
			offset, err := l.locate(t, s, p, l.class(s, p, r))
			return ReadPosition{s.Number, offset}, err
		}
		more := false
		next, err := l.lookUp(t, s, p, r, func(piece batch.Piece) {
			p += batch.Position(piece.Count)
			more = deliver(piece) && p < r.To
		})
		if err != nil || !more || lookups == maxLookups || !l.short(s, p, r) {
			return ReadPosition{s.Number, next}, err
		}
	}
}

// lookUp delivers the wanted entries of the batch that holds a position, and returns the offset
// after it. But if it can tell that batch's offset without a read, or must leave the batch to [Log.Read], it returns just that.
func (l *Log) lookUp(t *loop.Task, s *chain.Segment, p batch.Position, r Reading, deliver func(batch.Piece)) (loglet.Offset, error) {
	pool := &l.logs.pools[lookupPool]
	if pool.full(l.Chain.ID, r.Client) {
		return 0, overloaded(l)
	}
	h := pool.take(t, l.Chain.ID, lookupBytes, r)
	defer h.release()
	s, err := l.segment(s.Number) // It may have moved, or been sealed, meanwhile.
	// A rebuild or an accepted loss may even have given the position to another segment. The reader sees that, and seeks again.
	if err != nil || p < s.Start || p >= l.end(s).Position {
		return 0, err
	}
	q := loglet.Query{From: uint64(p), To: uint64(r.To), Length: l.end(s).Offset}
	if r.Filter != nil { // It wants only the batch's offset.
		q.To = q.From + 1
	}
	q.Priority = loglet.Priority{Class: l.class(s, p, r), Log: l.Chain.ID}
	e, err := l.logs.find(t, s, q)
	if errors.Is(err, loglet.ErrOverloaded) {
		return 0, overloaded(l)
	}
	piece, unsound := batch.CheckExcerpt(e, s.ID, q)
	if err != nil || unsound != nil {
		b, before, err := l.search(t, s.Number, byPosition, uint64(p), q.Class)
		if b == nil || b.Kind() == batch.Filler {
			return before.Offset, err
		}
		e = batch.Find(before.Offset, [][]byte{b}, q)
		piece, _ = batch.ParseExcerpt(e)
	}
	if piece.Count == 0 || r.Filter != nil { // The first is a referral. [Log.Admit] has not asked whether a short read may join the others.
		if l.logs.pools[poolFor(q.Class, false)].full(l.Chain.ID, r.Client) {
			return 0, overloaded(l)
		}
		return e.Next - 1, nil
	}
	h.resize(len(e.Entries))
	h.send(func() { deliver(piece) })
	return e.Next, nil
}

func (ls *Logs) find(t *loop.Task, s *chain.Segment, q loglet.Query) (loglet.Excerpt, error) {
	if finder, ok := ls.Protocols[s.Placement.Protocol].(loglet.Finder); ok {
		return finder.Find(t, s.Placement, q)
	}
	return loglet.Excerpt{}, errors.ErrUnsupported
}

func byPosition(e batch.Boundary) uint64 { return uint64(e.Position) }

// search finds the batch in which a key that never falls along a segment passes a value. It returns that batch, if it had to
// read it, and a boundary from which no entry precedes the batch. It needs nothing of a loglet but reads by offset,
// and goes by turns guessing from the spread of the keys and halving.
func (l *Log) search(t *loop.Task, segment uint64, key func(batch.Boundary) uint64, wanted uint64, class loglet.Class) (batch.Batch, batch.Boundary, error) {
	s, err := l.segment(segment)
	if err != nil {
		return nil, batch.Boundary{}, err
	}
	low, high := s.Beginning(), l.end(s)
	for guess := true; key(low) < wanted && low.Position < high.Position && low.Offset+1 < high.Offset; guess = !guess {
		fraction := 0.5
		if guess {
			fraction = float64(wanted-key(low)) / float64(key(high)-key(low))
		}
		probe := min(low.Offset+loglet.Offset(fraction*float64(high.Offset-low.Offset)), high.Offset-1)
		batches, err := l.fetch(t, &span{from: ReadPosition{segment, probe}, to: probe + 1, limit: 1, class: class})
		if err != nil {
			return nil, batch.Boundary{}, err
		}
		switch b := batches[0]; {
		case wanted < key(b.Start()):
			high = b.Start()
		case wanted >= key(b.End()):
			low = b.End()
		default:
			return b, b.Start(), nil
		}
	}
	return nil, low, nil
}
