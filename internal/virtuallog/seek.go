package virtuallog

import (
	"errors"

	"github.com/switchyard-log/switchyard/internal/batch"
	"github.com/switchyard-log/switchyard/internal/chain"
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
	full := from < l.mark.Position && pools[lookupPool].full(id)
	if s := l.Chain.Holding(max(min(from, l.mark.Position), l.Chain.Trim)); s != nil && !l.short(s, from, r) {
		full = full || pools[poolFor(l.class(s, from, r), from >= l.mark.Position)].full(id)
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

// Seek finds a position, waiting until the log reaches it, and returns a bookmark from which to
// [Log.Read] on. It may first deliver some entries from that position on, and stops if deliver
// returns false. The batch at the bookmark holds the first entry that was not delivered.
func (l *Log) Seek(t *loop.Task, p batch.Position, r Reading, deliver func(entries batch.Entries, count int) bool) (Bookmark, error) {
	for p > l.mark.Position {
		if err := l.awaitMore(t); err != nil {
			return Bookmark{}, err
		}
	}
	for lookups := 1; ; lookups++ {
		if p < l.Chain.Trim {
			return Bookmark{}, l.Chain.Trimmed(p)
		}
		s := l.Chain.Holding(p)
		if p < s.Start {
			return Bookmark{}, l.Chain.Gap(p, s.Start)
		}
		if end := l.end(s); p == end.Position {
			return Bookmark{s.Number, end.Offset}, nil
		}
		more := false
		next, err := l.lookUp(t, s, p, r, func(entries batch.Entries, count int) {
			p += batch.Position(count)
			more = deliver(entries, count) && p < r.To
		})
		if err != nil || !more || lookups == maxLookups || !l.short(s, p, r) {
			return Bookmark{s.Number, next}, err
		}
	}
}

// lookUp delivers the wanted entries of the batch that holds a position, and returns the offset
// after it. But if it can tell that batch's offset without a read, it returns just that.
func (l *Log) lookUp(t *loop.Task, s *chain.Segment, p batch.Position, r Reading, deliver func(batch.Entries, int)) (loglet.Offset, error) {
	pool := &l.logs.pools[lookupPool]
	if pool.full(l.Chain.ID) {
		return 0, overloaded(l)
	}
	h := pool.take(t, l.Chain.ID, lookupBytes, r.Evict)
	defer h.release()
	s, err := l.segment(s.Number) // It may have moved, or been sealed, meanwhile.
	if err != nil {
		return 0, err
	}
	q := loglet.Query{From: uint64(p), To: uint64(r.To), Length: l.end(s).Offset}
	q.Priority = loglet.Priority{Class: l.class(s, p, r), Log: l.Chain.ID}
	e, err := l.logs.find(t, s, q)
	if errors.Is(err, loglet.ErrOverloaded) {
		return 0, overloaded(l)
	}
	entries, count, unsound := batch.CheckExcerpt(e, s.ID, q)
	if err != nil || unsound != nil {
		var b batch.Batch
		if b, e.Next, err = l.search(t, s.Number, p, q.Class); b == nil {
			return e.Next, err
		}
		e = batch.Find(e.Next, [][]byte{b}, q)
		entries, count, _ = batch.LeadingEntries(e.Entries)
	}
	h.resize(len(entries))
	h.send(func() { deliver(entries, count) })
	return e.Next, nil
}

func (ls *Logs) find(t *loop.Task, s *chain.Segment, q loglet.Query) (loglet.Excerpt, error) {
	if finder, ok := ls.Protocols[s.Placement.Protocol].(loglet.Finder); ok {
		return finder.Find(t, s.Placement, q)
	}
	return loglet.Excerpt{}, errors.ErrUnsupported
}

// search returns the offset of the batch that holds a position, and the batch if it had to read
// that. It is for loglets that know only offsets, and goes by turns guessing from the entries'
// spread and halving.
func (l *Log) search(t *loop.Task, segment uint64, p batch.Position, class loglet.Class) (batch.Batch, loglet.Offset, error) {
	s, err := l.segment(segment)
	if err != nil {
		return nil, 0, err
	}
	low, high := s.Beginning(), l.end(s)
	for guess := true; low.Position < p && low.Offset+1 < high.Offset; guess = !guess {
		fraction := 0.5
		if guess {
			fraction = float64(p-low.Position) / float64(high.Position-low.Position)
		}
		probe := min(low.Offset+loglet.Offset(fraction*float64(high.Offset-low.Offset)), high.Offset-1)
		batches, err := l.fetch(t, &span{from: Bookmark{segment, probe}, to: probe + 1, limit: 1, class: class})
		if err != nil {
			return nil, 0, err
		}
		switch b := batches[0]; {
		case p < b.Start().Position:
			high = b.Start()
		case p >= b.End().Position:
			low = b.End()
		default:
			return b, probe, nil
		}
	}
	return nil, low.Offset, nil
}
