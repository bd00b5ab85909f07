package virtuallog

import (
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/batch"
	"github.com/switchyard-log/switchyard/internal/chain"
	"github.com/switchyard-log/switchyard/internal/metastore"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// One read asks for about spanBytes, and a reader that is behind keeps up to
	// readerDepth of them out, while the node has fewer than nodeDepth. If it cannot
	// otherwise gain on the log it has more, while the node has fewer than gainDepth.
	spanBytes   = 1 << 20
	spanBatches = 4096
	readerDepth = 8
	gainDepth   = 32
	nodeDepth   = 48
)

// A Bookmark is a place between two batches of a log.
type Bookmark struct {
	Segment uint64
	Offset  loglet.Offset
}

// A Page is consecutive batches of one segment, and the bookmark after them.
type Page struct {
	Batches []batch.Batch
	Next    Bookmark
}

// Forever is a segment that no log reaches.
const Forever = ^uint64(0)

// A span is a part of one segment that is being read.
type span struct {
	from    Bookmark
	to      loglet.Offset
	limit   int  // in bytes
	urgent  bool // it does not wait its turn with the readers of history
	batches *loop.Future[[]batch.Batch]
	took    *time.Duration
}

// Read yields the committed batches from a bookmark on, waiting for them as need be.
// It ends after any error. Where disks are short, it takes its turn with the other readers of history.
func (l *Log) Read(t *loop.Task, from Bookmark) iter.Seq2[Page, error] {
	return l.read(t, from, Forever, false)
}

// ReadUrgently is [Log.Read] for a sequencer, which appends may be waiting for, so it goes
// before those readers. It ends at the beginning of segment until.
func (l *Log) ReadUrgently(t *loop.Task, from Bookmark, until uint64) iter.Seq2[Page, error] {
	return l.read(t, from, until, true)
}

func (l *Log) read(t *loop.Task, from Bookmark, until uint64, urgent bool) iter.Seq2[Page, error] {
	return func(yield func(Page, error) bool) {
		var (
			out   []span // in order, from the reader's place to next
			next  = from
			pace  pace
			extra int
		)
		account := func() {
			l.logs.ahead += max(len(out)-1, 0) - extra
			extra = max(len(out)-1, 0)
		}
		defer func() {
			l.logs.ahead -= extra
			for _, s := range out {
				s.batches.Cancel()
			}
		}()
		for {
			for len(out) == 0 || len(out) <= pace.ahead && l.logs.hasRoom(len(out), urgent) {
				s, err := l.plan(&next, until)
				if err != nil {
					yield(Page{}, err)
					return
				}
				if s.to == 0 {
					break
				}
				s.urgent = urgent
				out = append(out, l.start(t, s))
				account()
			}
			if len(out) == 0 {
				if next.Segment >= until {
					return
				}
				if err := l.awaitMore(t); err != nil {
					yield(Page{}, err)
					return
				}
				pace.reset()
				continue
			}

			batches, err := out[0].batches.Wait(t)
			out[0].from.Offset += loglet.Offset(len(batches))
			page := Page{batches, out[0].from}
			pace.observe(page, *out[0].took, l.growth())
			if err == nil && page.Next.Offset < out[0].to {
				out[0] = l.start(t, out[0])
			} else {
				out = slices.Delete(out, 0, 1)
			}
			account()
			if !yield(page, err) || err != nil {
				return
			}
		}
	}
}

// hasRoom reports whether a reader with so many reads out may start another. One that has
// stalled keeps what it has, and so must not be able to keep a sequencer waiting.
func (ls *Logs) hasRoom(out int, urgent bool) bool {
	if out >= readerDepth {
		return ls.ahead < gainDepth
	}
	return urgent || ls.ahead < nodeDepth
}

// plan returns the next span that is known to be committed, which may be empty,
// and moves the bookmark past it.
func (l *Log) plan(next *Bookmark, until uint64) (span, error) {
	for ; next.Segment < until; *next = (Bookmark{Segment: next.Segment + 1}) {
		if next.Segment > l.Chain.Open().Number {
			break
		}
		s, err := l.segment(next.Segment)
		if err != nil {
			return span{}, err
		}
		end := l.end(s)
		if next.Offset < end.Offset {
			average := int(min(end.Bytes/uint64(end.Offset), loglet.MaxBatch)) + 1
			n := min(int(min(end.Offset-next.Offset, spanBatches)), spanBytes/average+1)
			from := *next
			next.Offset += loglet.Offset(n)
			return span{from: from, to: next.Offset, limit: 2 * n * average}, nil
		}
		if s.End == nil {
			break
		}
	}
	return span{}, nil
}

func (l *Log) start(t *loop.Task, s span) span {
	s.took = new(time.Duration)
	s.batches = loop.Spawn(t, func(t *loop.Task) ([]batch.Batch, error) {
		defer func(began time.Time) { *s.took = t.Since(began) }(t.Now())
		return l.fetch(t, s)
	})
	return s
}

func (l *Log) segment(number uint64) (*chain.Segment, error) {
	if l.Deleted {
		return nil, metastore.NoSuchLog(l.Name())
	}
	if s := l.Chain.Segment(number); s != nil {
		return s, nil
	}
	return nil, api.Errorf(api.Error_TRIMMED, "trimming has overtaken the reader of log %q; the trim point is %d",
		l.Name(), l.Chain.Trim).With(uint64(l.Chain.Trim))
}

// end is the last edge of a segment that may be shown.
func (l *Log) end(s *chain.Segment) batch.Edge {
	if s.End != nil {
		return *s.End
	}
	return l.mark
}

// fetch reads committed batches from wherever the chain says that they are now.
func (l *Log) fetch(t *loop.Task, want span) ([]batch.Batch, error) {
	backoff := loop.Backoff{Min: 2 * time.Millisecond, Max: 200 * time.Millisecond}
	for began := t.Now(); ; backoff.Wait(t) {
		s, err := l.segment(want.from.Segment)
		if err != nil {
			return nil, err
		}
		// Followers of the tail all want the same batches; a reader far behind would only flush them out.
		recent := s.Number+1 >= l.Chain.Open().Number && want.to+recentBatches >= l.end(s).Offset
		r := loglet.Range{From: want.from.Offset, To: want.to, Limit: want.limit}
		if !recent && !want.urgent {
			r.Rank = s.Origin.Time.UnixMilli()
		}
		batches, err := l.logs.cache.load(t, s.ID, r.From, r.To, recent, func() ([]batch.Batch, error) {
			return l.logs.ReadSegment(t, s, r)
		})
		if err == nil {
			return batches, nil
		}
		if t.Since(began) > readPatience {
			return nil, api.Errorf(api.Error_UNKNOWN, "cannot read segment %d of log %q: %v", s.Number, l.Name(), err)
		}
		l.doubtChain()
	}
}

// ReadSegment reads a segment's loglet once, and checks what it gets.
func (ls *Logs) ReadSegment(t *loop.Task, s *chain.Segment, r loglet.Range) ([]batch.Batch, error) {
	store, err := ls.Protocols.Store(s.Placement.Protocol)
	if err != nil {
		return nil, err
	}
	raw, err := store.Read(t, s.Placement, r)
	if err != nil {
		return nil, err
	}
	if len(raw) == 0 || loglet.Offset(len(raw)) > r.To-r.From {
		return nil, fmt.Errorf("the loglet gave %d batches for offsets %d to %d", len(raw), r.From, r.To)
	}
	batches := make([]batch.Batch, len(raw))
	for i := range raw {
		if batches[i], err = batch.Check(raw[i], s.ID, r.From+loglet.Offset(i)); err != nil {
			return nil, err
		}
		end := batches[i].End()
		if i > 0 && batches[i].Start() != batches[i-1].End() || s.End != nil && end.Offset == s.End.Offset && end != *s.End {
			return nil, fmt.Errorf("batch %d does not match the segment's checksum", end.Offset-1)
		}
	}
	return batches, nil
}

// Seek returns the bookmark before the batch that holds a position, waiting until
// the log reaches it. Loglets know only offsets, so it searches, by turns
// guessing from the entries' spread and halving.
func (l *Log) Seek(t *loop.Task, p batch.Position) (Bookmark, error) {
	for p > l.mark.Position {
		if err := l.awaitMore(t); err != nil {
			return Bookmark{}, err
		}
	}
	if p < l.Chain.Trim {
		return Bookmark{}, l.Chain.Trimmed(p)
	}
	s := l.Chain.Holding(p)
	if p < s.Start {
		return Bookmark{}, l.Chain.Gap(p, s.Start)
	}
	low, high := s.Beginning(), l.end(s)
	if p == high.Position {
		return Bookmark{s.Number, high.Offset}, nil
	}
	for guess := true; low.Position < p && low.Offset+1 < high.Offset; guess = !guess {
		fraction := 0.5
		if guess {
			fraction = float64(p-low.Position) / float64(high.Position-low.Position)
		}
		probe := min(low.Offset+loglet.Offset(fraction*float64(high.Offset-low.Offset)), high.Offset-1)
		batches, err := l.fetch(t, span{from: Bookmark{s.Number, probe}, to: probe + 1, limit: 1, urgent: true})
		if err != nil {
			return Bookmark{}, err
		}
		switch b := batches[0]; {
		case p < b.Start().Position:
			high = b.Start()
		case p >= b.End().Position:
			low = b.End()
		default:
			return Bookmark{s.Number, probe}, nil
		}
	}
	return Bookmark{s.Number, low.Offset}, nil
}
