package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/switchyard-log/switchyard/api"
)

// A ReadOption configures a read.
type ReadOption func(*reader)

// From starts the read at a position. By default it starts at the trim point.
func From(position uint64) ReadOption {
	return func(r *reader) { r.next, r.placed = position, true }
}

// AfterSegment makes a read fail with [ErrForked] unless the entry before [From] has this [Entry.SegmentID]. Save that with
// your position, and give both when you go on reading. A read that resumes on another node does so by itself. Zero checks nothing.
func AfterSegment(id uint64) ReadOption {
	return func(r *reader) { r.after = id }
}

// Since starts the read at the first entry whose time is t or later. If some such
// entries have been trimmed, it starts at the trim point. A read has at most one of From, Since and Last.
func Since(t time.Time) ReadOption {
	return func(r *reader) { r.since = timestamppb.New(t) }
}

// Last starts the read n entries before the tail, or before [To] if that comes first. There
// are fewer if the others are trimmed or lost. With [Follow], Last(0) reads only what is new.
func Last(n uint64) ReadOption {
	return func(r *reader) { r.last = &n }
}

// Limit ends the read after n entries, even with [Follow].
func Limit(n uint64) ReadOption {
	return func(r *reader) { r.limit = &n }
}

// To ends the read before a position. Without [Follow] it ends at the tail, if
// that comes first.
func To(position uint64) ReadOption {
	return func(r *reader) { r.to = position }
}

// Follow waits at the tail for more entries, instead of ending there.
func Follow() ReadOption {
	return func(r *reader) { r.follow = true }
}

// Borrow makes what the read yields valid only until the loop's next turn. That
// spares a fast reader nearly all its garbage.
//
// The gain in speed was not measured. It is off because an entry that the caller keeps is overwritten. Use it in a reader that
// copies or decodes each entry at once. See journal/entry-api.md.
func Borrow() ReadOption {
	return func(r *reader) { r.response.borrow = true }
}

// Read yields the log's entries in order, each once and without gaps. If a node
// fails, it resumes on another. Without [Follow] it ends at the tail, having
// covered every append that was acknowledged before it began.
//
// An error is the last thing yielded: [ErrTrimmed] if the next position is
// trimmed, for instance, or one that matches ctx's error. Breaking out of the
// loop ends the read. The loop may take as long as it likes over an entry.
//
// A read that takes more than about 16 MB a second, or is far behind, is spread over several
// nodes, so give the client every endpoint. With [InOrder], those in the zone of the client's own node are
// preferred. Any other read has one connection, as does every read by gRPC.
//
// The caller owns the data, unless it asked to [Borrow]. Neighbouring entries
// share memory, so copy one that is to be kept for long.
func (l *Log) Read(ctx context.Context, opts ...ReadOption) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		for chunk, err := range l.ReadChunks(ctx, opts...) {
			if err != nil {
				yield(Entry{}, err)
				return
			}
			for entry := range chunk.All() {
				if !yield(entry, nil) {
					return
				}
			}
		}
	}
}

// ReadChunks is [Log.Read] for callers that do better with entries in bulk. A read [WithTags] also yields chunks
// without entries: one that says where it starts, unless it has [Since], and then one whenever it has passed entries of other tags.
func (l *Log) ReadChunks(ctx context.Context, opts ...ReadOption) iter.Seq2[Chunk, error] {
	return func(yield func(Chunk, error) bool) {
		r := &reader{log: l, yield: yield, to: math.MaxUint64}
		r.response.logID = l.id
		for _, opt := range opts {
			opt(r)
		}
		if err := r.run(ctx); err != nil {
			yield(Chunk{}, err)
		}
	}
}

type reader struct {
	log    *Log
	yield  func(Chunk, error) bool
	follow bool
	to     uint64
	// These are dropped once the read is placed.
	since       *timestamppb.Timestamp
	last, limit *uint64
	// tags is nil unless the read is filtered. Such a read keeps what is left of its limit.
	tags []uint64

	next     uint64
	placed   bool   // whether next is known
	started  bool   // whether the caller has had a chunk
	after    uint64 // the segment of the entry before next, if it is known
	response readResponse
	retry    retrier
	patience patience
	readOnly *readOnly     // nil without [StopIfReadOnly]
	tail     atomic.Uint64 // the highest that a check has shown
}

func (r *reader) run(ctx context.Context) error {
	c := r.log.client
	if r.tags != nil && len(r.tags) == 0 {
		return api.Errorf(api.Error_INVALID, "a read with tags must name at least one")
	}
	for {
		from, err := c.router.acquire(ctx)
		if ctx.Err() != nil {
			return c.gaveUp(ctx)
		} else if err != nil {
			return err
		}
		err = r.stream(ctx, from)
		if err == errSwitch {
			err = r.readStripes(ctx, from.node, *r.response.stripes)
		}
		switch refusal := r.noteReadOnly(err); {
		case refusal != nil:
			return refusal
		case err == nil:
			return nil
		case err == errMoving, err == errSwitch:
		case expired(ctx):
			return c.gaveUp(ctx)
		case final(err) != nil:
			return final(err)
		case !r.retry.await(ctx, &r.log.readRetries, r.retry.failed(from, err)):
			return c.gaveUp(ctx)
		}
	}
}

// stream reads from one node, and returns nil when the read is over.
func (r *reader) stream(ctx context.Context, from *conn) error {
	var checks sync.WaitGroup
	defer checks.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	dog := watchdog{conn: from, cancel: cancel, mayIdle: true}
	defer dog.stop()

	request := &api.ReadRequest{
		Log: r.log.name, Follow: r.follow, LogId: r.response.logID, Since: r.since, Last: r.last, Limit: r.limit, Tags: r.tags, KnowsTags: true, AcceptsZstd: true,
	}
	if request.AfterSegmentId = new(r.after); r.placed {
		request.From = new(r.next)
	}
	if r.to != math.MaxUint64 {
		request.To = &r.to
	}
	if err := checkRequest(request); err != nil {
		return err
	}
	dog.start(stretch(silence, r.retry.timeouts))
	stream, err := api.NewLogClient(from).Read(ctx, request)
	if err != nil {
		return reason(ctx, err)
	}
	r.response.end = r.to   // unless the node names one
	var idleSince time.Time // of the first empty response in a row
	for first := true; ; first = false {
		dog.start(r.patience.timeout())
		err := stream.RecvMsg(&r.response)
		if err == nil {
			dog.stop()
			from.hear(r.response.routing)
		}
		switch {
		case first: // It has no entries.
		case err != nil:
			r.patience.ended(reason(ctx, err))
		case r.patience.doublings > 0:
			r.patience.answered(dog.waited())
		}
		chunk := r.response.Chunk
		switch {
		case errors.Is(err, io.EOF) && (r.next >= r.response.end || r.limit != nil && *r.limit == 0):
			return nil // A proxy may end a stream cleanly, so only the position shows that the read is whole.
		case errors.Is(err, io.EOF) && !first && !r.follow && r.response.end == math.MaxUint64:
			return nil // The node is too old to name an end.
		case err != nil:
			return reason(ctx, err)
		case chunk.filtered != (r.tags != nil):
			return api.TooOldForTags()
		case r.placed && chunk.Position != r.next:
			return fmt.Errorf("the node sent position %d instead of %d", chunk.Position, r.next)
		case !chunk.described():
			return errors.New("the node sent spans that do not describe its entries")
		}
		r.next = chunk.Next()
		advanced := r.next > chunk.Position
		if advanced || chunk.SegmentID != 0 {
			r.after = chunk.SegmentID
		}
		starts := chunk.filtered && r.since == nil && !r.started
		if advanced || r.last != nil || starts {
			r.place(chunk.Position)
		}
		if r.tags != nil && r.limit != nil {
			r.limit = new(*r.limit - min(*r.limit, uint64(len(chunk.Entries))))
		}

		if advanced || starts {
			chunk.SegmentID, r.started = r.after, true
			r.retry.succeeded(&r.log.readRetries)
			idleSince = time.Time{}
			if !r.yield(chunk, nil) {
				return nil
			}
			if r.next >= r.to || r.limit != nil && *r.limit == 0 {
				defer time.AfterFunc(linger, func() { cancel(nil) }).Stop()
				_ = stream.RecvMsg(&r.response) // The status is next, and a connection left before it is hung up.
				return nil
			}
			if advice := r.response.stripes; advice != nil && advice.Batches > 0 && !from.nodes.onlyGRPC {
				return errSwitch
			}
		} else if idleSince.IsZero() {
			idleSince = time.Now()
		} else if time.Since(idleSince) > stretch(silence, r.retry.timeouts) {
			// A node that has fallen behind without knowing it looks just like an idle log.
			// A tail check, which any node may answer, tells them apart.
			if !r.follow || r.tail.Load() > r.next {
				return errStalled
			}
			r.retry.succeeded(&r.log.readRetries)
			idleSince = time.Now()
			checks.Go(func() { r.checkTail(ctx) })
		}
	}
}

// place fixes both ends of the read, given the position of its first entry. If each node took the tail anew, a reader
// slower than the log might never reach it, and a follower of the last entries would miss those that came as it failed over.
func (r *reader) place(first uint64) {
	if r.tags == nil {
		if r.limit != nil && first < r.response.end {
			r.response.end = first + min(*r.limit, r.response.end-first)
		}
		r.limit = nil
	}
	r.placed, r.to, r.since, r.last = true, r.response.end, nil, nil
}

func (r *reader) checkTail(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, stall)
	defer cancel()
	if tail, err := r.log.Tail(ctx); err == nil {
		r.tail.Store(tail)
	}
}
