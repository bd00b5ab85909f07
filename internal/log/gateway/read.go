package gateway

import (
	"cmp"
	"errors"
	"iter"
	"math"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/flow/headroom"
	"github.com/switchyard-log/switchyard/internal/flow/quota"
	"github.com/switchyard-log/switchyard/internal/flow/stripe"
	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/process/buffer"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A Range says what to read. A nil From is the trim point, and a nil To is no limit.
type Range struct {
	From, To *batch.Position
	// Instead of From, it may start at the first entry of a time or later, or so many entries before its end.
	Since *batch.Time
	Last  *uint64
	// Limit, if set, is the most entries that it has.
	Limit *uint64
	// Filter, if set, has the tags of the only entries that it wants. See filter.go.
	Filter virtuallog.Filter
	// Follow waits at the tail instead of ending there.
	Follow bool
	// Stripe is set for a part of a larger read, which follows. That part is the whole range, or else its Share. See package stripe.
	// A share ends with the segment that holds From, and then has a last chunk with [Chunk.End].
	Stripe bool
	Share  stripe.Share
	// After, if set, asks for [Chunk.Segment]. Unless it is zero, it is that of the entry before From. See [Gateway.CheckPast].
	After *uint64
	// Frames is set if the reader takes [Chunk.Frames].
	Frames bool
	// ByID is set if the reader has named the log by its ID.
	ByID bool
	// Client names the reader to operators. It is also a [quota.Client].
	Client string
	// Evict, if set, ends the read. It is called if the client has stalled over a chunk whose memory other readers need.
	Evict func()
}

// A Chunk is consecutive entries, or those of them that a filter wants. It is valid only until the reader asks for the next, or for the one after a chunk without More.
// Its pieces are valid for as long as anyone has retained its Refs.
type Chunk struct {
	Position batch.Position
	Pieces   []batch.Entries
	// Frames has more of the entries, if the reader takes them so.
	Frames []Frame
	Refs   buffer.Refs
	Spans  batch.Spans
	Count  int
	Bytes  int
	Tags   batch.Tags
	// In a filtered read, Positions has that of each entry, and Skipped counts the others that the chunk covers.
	Positions []batch.Position
	Skipped   uint64
	scanned   int        // the stored bytes of all the entries that it has looked at
	time      batch.Time // of the first batch that it has looked at
	// Segment is the ID of the segment that has the entries. An empty chunk may have that of the entry before its position.
	Segment uint64
	// LogID is set in the first chunk of a read, and so is End unless the read follows.
	LogID uint64
	End   *batch.Position
	// Stripes, if set, says how a heavy read could be spread over several nodes.
	Stripes *stripe.Advice
	// NextSlot, in a share, is that of the batch after the entries. More is set if another chunk of the share is at hand.
	NextSlot int
	More     bool

	// Bytes is the size of the pieces and the frames. The entries take shrunk more than that when all
	// are plain, and grown fewer in their batches.
	shrunk, grown int
}

// A Frame is compressed entries of a chunk, which come after so many of its pieces.
type Frame struct {
	batch.Frame
	After int
}

// PlainBytes is the size of the entries when none is compressed.
func (c *Chunk) PlainBytes() int { return c.Bytes + c.shrunk }

// chunkBytes is the size at which a chunk ends. With one more batch it still fits a message.
const chunkBytes = 1 << 20

// A chunk under pacedBytes does not wait for the node's link, so that light readers never queue behind heavy ones.
const pacedBytes = 16 << 10

// spanBytes is about the most that a span adds to a message.
const spanBytes = 64

// Read yields a range of a log without gaps, after one empty chunk that says
// where it starts. It ends after any error.
func (g *Gateway) Read(t *loop.Task, log *virtuallog.Log, r Range) iter.Seq2[Chunk, error] {
	return func(yield func(Chunk, error) bool) {
		var err error
		reader := &Reader{Log: log, Client: r.Client, stripe: r.Stripe}
		defer func() { g.dismiss(reader, err) }()
		wanted := true
		err = g.read(t, log, r, func(c Chunk) bool {
			wanted = wanted && g.offer(reader, c, yield)
			return wanted
		})
		if err != nil && wanted {
			yield(Chunk{}, err)
		}
	}
}

func (g *Gateway) read(t *loop.Task, log *virtuallog.Log, r Range, yield func(Chunk) bool) error {
	if err := admit(log, r); err != nil {
		return err
	}
	from, to, err := g.resolve(t, log, r)
	if err != nil {
		return err
	}
	first, shared := Chunk{LogID: log.Chain.ID}, r.Share.Batches > 0
	if r.Stripe {
		log.Poll() // The advice has the commit point, which a node that only serves history would never ask for.
		first.Stripes = g.stripes(log, from, r)
	}
	// A follower that is ahead of this node gets its first chunk before the check, which may take as long as a failover.
	checks := r.After != nil && (r.From != nil || r.Last != nil)
	ahead := r.Follow && from > log.CommitPoint().Position
	if checks && !ahead {
		if first.Segment, err = g.CheckPast(t, log, from, *r.After); err != nil {
			return err
		}
	}
	from, more, err := startRead(t, log, r, first, from, to, yield)
	to = r.limited(from, to)
	if !more || from >= to {
		return err
	}
	if checks && ahead && (!r.Stripe || shared) {
		if more, err := g.announcePast(t, log, from, *r.After, yield); !more {
			return err
		}
	}
	g.reads++
	taken, claimant := sample{since: t.Now(), verdicts: g.verdicts}, headroom.Claimant{Name: r.Client, Log: log.Chain.ID, Read: g.reads}
	deliver := func(c Chunk) bool {
		if r.After != nil {
			c.Segment = log.Chain.Holding(c.Next() - 1).ID
		}
		if bytes := g.pacedSize(log, c); bytes >= pacedBytes {
			g.pace(t, log, r, claimant, c, bytes)
		}
		if !r.Stripe || shared {
			c.Stripes = g.advise(log, &taken, c, to, r)
		}
		return yield(c)
	}
	sieve := newSieve(r)
	for reading := (virtuallog.Reading{To: to, Filter: r.Filter, Follow: r.Follow, Stripe: r.Stripe, Share: r.Share, Frames: r.Frames, Client: quota.Client(r.Client), Evict: r.Evict}); ; {
		err := stream(t, log, &from, reading, sieve, deliver)
		if end, ok := errors.AsType[shareEnd](err); ok {
			yield(Chunk{Position: from, End: &end.Position, Stripes: g.stripes(log, end.Position, r)})
			return nil
		} else if err == errRebuilt && shared {
			return api.Errorf(api.Error_UNKNOWN, "the chain of log %q has been rebuilt", log.Name())
		} else if err == errRebuilt {
			continue
		} else if errors.Is(err, virtuallog.ErrOutOfReach) {
			if err := g.checkReach(t, log, from); err != nil {
				return err
			}
			continue
		}
		// A reader at the trim point may have its place at the end of a segment that is dropped. A share cannot begin again by itself.
		if trimmed := log.Chain.Trimmed(from); !errors.Is(err, trimmed) || shared {
			return err
		} else if from < log.Chain.Trim {
			return trimmed // A read ahead may have failed at an earlier trim point, which the reader had reached.
		}
	}
}

// checkReach fails if a follower is out of reach of the true tail too. Otherwise this node is behind, and is given a moment.
func (g *Gateway) checkReach(t *loop.Task, log *virtuallog.Log, from batch.Position) error {
	tail, err := g.Tail(t, log)
	if err != nil {
		return err
	} else if log.Chain.OutOfReach(from, tail.CommitPoint.Position) {
		return PastTail(log, from, tail.CommitPoint.Position)
	}
	log.Poll()
	t.Sleep(retryPause(log))
	return nil
}

// pacedSize is what a chunk counts for against the readers' limits. A scan of history has
// taken the node's link and processors for all that it has looked at, while recent batches are shared.
func (g *Gateway) pacedSize(log *virtuallog.Log, c Chunk) int {
	if c.scanned > c.Bytes && g.class(log, c.Position) == loglet.History {
		return c.scanned
	}
	return c.Bytes
}

// pace waits until the node's link has room for a chunk.
func (g *Gateway) pace(t *loop.Task, log *virtuallog.Log, r Range, claimant headroom.Claimant, c Chunk, bytes int) {
	g.headroom.Yield(t, bytes)
	switch class := g.class(log, c.Position); {
	case g.Credit.Standing() && (!r.Follow || g.starves(log)):
		// Recent entries are otherwise not limited on a node that only forwards appends. In an overload they would keep those from its link for seconds.
		g.headroom.Wait(t, loglet.History, bytes)
	case (r.Follow || g.headroom.OnlyBusy()) && (class == loglet.History || log.CatchingUp(c.Position, c.time)):
		// The log's rate is in stored bytes. A reader that gets them expanded needs more to keep up.
		rate := log.CatchUpRate() * float64(bytes) / float64(max(bytes-c.grown, 1))
		g.headroom.WaitFor(t, headroom.Claim{Claimant: claimant, Rate: rate * float64(r.Share.Count()) / stripe.Slots}, bytes)
	default:
		g.headroom.Wait(t, class, bytes)
	}
}

// starves reports whether this node's appends to a log have gone unanswered for longer than a batch may queue at the sequencer.
func (g *Gateway) starves(log *virtuallog.Log) bool {
	d := g.logStates[log]
	return d != nil && d.outbox.queue.Len() > 0 && g.endpoint.Since(d.outbox.progress) > timeouts.Queueing
}

// admit goes by what this node knows already, so that a refusal costs not even a tail check.
func admit(log *virtuallog.Log, r Range) error {
	from, to := log.Chain.Trim, batch.Position(math.MaxUint64)
	if r.From != nil {
		from = *r.From
	}
	if r.To != nil {
		to = *r.To
	}
	if r.Last != nil {
		from = r.lastBefore(log, min(to, log.CommitPoint().Position))
	}
	return log.Admit(from, virtuallog.Reading{To: r.limited(from, to), Follow: r.Follow, Client: quota.Client(r.Client)})
}

// errRebuilt means that a reader must find its place again. While a restored log is recovering, a segment that it
// has passed may turn out to be longer, once the node with the successor's description has answered.
// And after an accepted loss, its place may be in a successor that was given up, whose number another segment now has.
var errRebuilt = errors.New("the chain has been rebuilt")

// A shareEnd is how a share ends well: its reader has been sent all its entries before a position.
type shareEnd struct{ batch.Position }

func (shareEnd) Error() string { return "the share has ended" }

// stream yields the entries up to the reading's end, and moves from past them.
func stream(t *loop.Task, log *virtuallog.Log, from *batch.Position, r virtuallog.Reading, sieve *sieve, yield func(Chunk) bool) error {
	var (
		ended   bool
		trimmed error
		rebuild = log.Chain.Rebuild
		lostTo  = log.Chain.LostTo
		first   = *from
		shared  = r.Share.Batches > 0
	)
	if shared && first < lostTo {
		return api.Errorf(api.Error_INVALID, "log %q has lost entries before position %d, so it cannot be read in shares from %d", log.Name(), lostTo, first)
	}
	send := func(c Chunk) bool {
		if c.Position < log.Chain.Trim {
			ended, trimmed = true, log.Chain.Trimmed(c.Position)
			return false
		}
		*from = c.Next()
		ended = !yield(c) || *from == r.To || sieve.spent()
		return !ended
	}
	// done is for a read that has no more entries before its end.
	done := func() error {
		if shared && trimmed == nil {
			return shareEnd{r.To}
		}
		return trimmed
	}
	readPosition, err := log.Seek(t, *from, r, func(p batch.Piece) bool {
		return send(Chunk{Position: *from, Pieces: []batch.Entries{p.Entries}, Spans: p.Spans, Count: p.Count, Bytes: len(p.Entries), time: p.Spans[0].Time})
	})
	if ended || err != nil {
		return cmp.Or(trimmed, err)
	}
	chunk := Chunk{Position: *from}
	for page, err := range log.Read(t, readPosition, *from, r) {
		if log.Chain.Rebuild != rebuild || log.Chain.LostTo != lostTo {
			return errRebuilt
		} else if err != nil {
			return err
		}
		for i, p := range page {
			fresh := chunk.Next() == chunk.Position
			if start := p.Start.Position; fresh && chunk.Position < start && shared {
				chunk.Position = start // The entries between are in other shares.
			} else if fresh && chunk.Position < start && start <= log.Chain.LostTo {
				return log.Chain.Gap(chunk.Position, start)
			}
			if chunk.Position >= r.To {
				return done()
			} else if p.Filler && chunk.Position < p.End.Position {
				return log.Chain.Gap(chunk.Position, p.End.Position)
			}
			if fresh {
				chunk.time = p.End.Time
			}
			if sieve != nil {
				sieve.add(&chunk, p, r.To)
			} else {
				chunk.add(p, r.To)
			}
			next := chunk.Next()
			more := i+1 < len(page) && !page[i+1].Filler
			if next == chunk.Position || next < r.To && !sieve.spent() && more && page[i+1].Start.Offset == p.End.Offset && chunk.hasRoomFor(page[i+1]) {
				continue
			}
			if shared {
				chunk.NextSlot = r.Share.Slot(uint64(p.End.Offset))
				chunk.More = more && page[i+1].PlainBytes() > 0 && page[i+1].Start.Position < r.To
			}
			if !send(chunk) && next == r.To {
				return done()
			} else if ended {
				return trimmed
			}
			if chunk.More {
				chunk = Chunk{}
			}
			chunk = Chunk{Position: next, Pieces: chunk.Pieces[:0], Frames: chunk.Frames[:0], Refs: chunk.Refs[:0], Spans: chunk.Spans[:0], Tags: chunk.Tags[:0], Positions: chunk.Positions[:0]}
		}
	}
	if s := log.Chain.Holding(first); shared && s != nil && s.Start <= first && s.End != nil {
		return shareEnd{s.End.Position}
	}
	return log.Chain.Trimmed(first) // Only a share's pages end without an error.
}

func (g *Gateway) resolve(t *loop.Task, log *virtuallog.Log, r Range) (from, to batch.Position, err error) {
	if log.Chain.Readable() != nil {
		return 0, 0, log.Chain.ReadRefusal()
	}
	to = math.MaxUint64
	if r.To != nil {
		to = *r.To
	}
	if r.From != nil {
		to = r.limited(*r.From, to)
	}
	tail := log.CommitPoint().Position
	if (!r.Follow || r.Last != nil) && to > tail {
		checked, err := g.Tail(t, log)
		if err != nil {
			return 0, 0, err
		}
		tail = checked.CommitPoint.Position
	} else if !r.Stripe { // The read that a stripe belongs to was confirmed when it began.
		hasEntries := r.From == nil || *r.From < tail // A follower at the tail is better told why nothing comes.
		if err := g.verifyExists(t, log, r.ByID && hasEntries && log.Chain.Recovery == nil); err != nil {
			return 0, 0, err
		}
	}
	from = log.Chain.Trim
	if r.From != nil {
		from = *r.From
	} else if r.Last != nil {
		from = r.lastBefore(log, min(to, tail))
	}
	switch {
	case from < log.Chain.Trim && r.After != nil && refuted(t, log.Chain, from, *r.After):
		return 0, 0, forkedOrTrimmed(t, log, from, *r.After)
	case from < log.Chain.Trim:
		return 0, 0, log.Chain.Trimmed(from)
	case r.From != nil && from > to:
		return 0, 0, api.Errorf(api.Error_INVALID, "the range from %d to %d runs backwards", from, to)
	case r.Follow:
		return from, to, nil
	case r.From != nil && from > tail && r.After != nil && *r.After != 0:
		return 0, 0, forked(t, log.Chain, from, *r.After)
	case r.From != nil && from > tail:
		return 0, 0, PastTail(log, from, tail)
	}
	return from, min(to, tail), nil
}

// PastTail is the error for a position that the log has not reached.
func PastTail(log *virtuallog.Log, p, tail batch.Position) *api.Error {
	return api.Errorf(api.Error_PAST_TAIL, "position %d is past the tail of log %q, which is %d", p, log.Name(), tail).
		With(uint64(tail))
}

// add takes the parcel's entries that follow the chunk and lie before to.
func (c *Chunk) add(p *virtuallog.Parcel, to batch.Position) {
	at, first, end := p.Start.Position, c.Position+batch.Position(c.Count), min(p.End.Position, to)
	if at > first {
		panic("gateway: a reader would skip entries")
	} else if first >= end {
		return
	}
	c.addTags(p.Tags.Slice(int(first-at), int(end-at)), int(end-first))
	if c.Count += int(end - first); p.Compressed() { // The reader wants all of it, or it would have been expanded.
		c.Frames = append(c.Frames, Frame{p.Frame, len(c.Pieces)})
		c.Bytes, c.shrunk = c.Bytes+len(p.Frame.Data), c.shrunk+p.Frame.Plain-len(p.Frame.Data)
	} else {
		_, entries := p.Entries.Cut(int(first - at))
		if end < p.End.Position {
			entries, _ = entries.Cut(int(end - first))
		}
		c.Pieces, c.Bytes, c.grown = append(c.Pieces, entries), c.Bytes+len(entries), c.grown+p.Saved*len(entries)/len(p.Entries)
	}
	if p.Buffer != nil {
		c.Refs = append(c.Refs, p.Buffer)
	}
	for _, span := range p.Spans {
		if from, to := max(at, first), min(at+batch.Position(span.Count), end); from < to {
			c.Spans = c.Spans.Add(from, int(to-from), span.Time, span.Attributes)
		}
		at += batch.Position(span.Count)
	}
}
