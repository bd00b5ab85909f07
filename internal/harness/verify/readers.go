package verify

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// A reader makes a read, and hands over the entries as they come.
type reader func(ctx context.Context, request *api.ReadRequest, got func(delivery)) error

// A delivery is the entries from a position on. That of a read which names tags has those before next, at their positions.
type delivery struct {
	position, next uint64
	positions      []uint64
	entries        [][]byte
	spans          []checker.Span
}

// readHere reads from this node alone.
func (g *gateway) readHere(ctx context.Context, request *api.ReadRequest, got func(delivery)) error {
	request.KnowsTags = true
	stream, err := g.Read(ctx, request)
	for err == nil {
		var response *api.ReadResponse
		if response, err = stream.Recv(); len(response.GetEntries()) > 0 || response.GetNext() > response.GetPosition() {
			var spans []checker.Span
			tags := response.Tags
			for _, s := range response.Spans {
				spans = append(spans, checker.Span{Count: int(s.Count), Time: s.Time.AsTime(), Fence: s.Fence, BatchStart: s.BatchStart, BatchSize: uint64(s.BatchSize)})
				count := min(int(s.Count), len(tags))
				spans[len(spans)-1].Tags, tags = tags[:count], tags[count:]
			}
			next := response.Position + uint64(len(response.Entries))
			if response.Next != nil {
				next = response.GetNext()
			}
			got(delivery{response.Position, next, response.Positions, response.Entries, spans})
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// readAnywhere reads through package client.
func (g *gateway) readAnywhere(ctx context.Context, request *api.ReadRequest, got func(delivery)) error {
	var options []client.ReadOption
	if request.From != nil {
		options = append(options, client.From(request.GetFrom()))
	}
	if request.To != nil {
		options = append(options, client.To(request.GetTo()))
	}
	if request.Since != nil {
		options = append(options, client.Since(request.Since.AsTime()))
	}
	if request.Last != nil {
		options = append(options, client.Last(request.GetLast()))
	}
	if request.Limit != nil {
		options = append(options, client.Limit(request.GetLimit()))
	}
	if request.GetFollow() {
		options = append(options, client.Follow())
	}
	if request.Tags != nil {
		options = append(options, client.WithTags(request.Tags...))
	}
	for chunk, err := range g.client.Log(request.GetLog()).ReadChunks(ctx, options...) {
		if err != nil {
			return err
		}
		spans := make([]checker.Span, 0, len(chunk.Entries))
		for e := range chunk.All() {
			spans = append(spans, checker.Span{Count: 1, Time: e.Time, Fence: e.Fence, BatchStart: e.BatchStart, BatchSize: e.BatchEnd - e.BatchStart, Tags: []uint64{e.Tag}})
		}
		got(delivery{chunk.Position, chunk.Next(), chunk.Positions, chunk.Entries, spans})
	}
	return nil
}

// read makes and records a read, and keeps reached at the next position due.
func (w *workload) read(ctx context.Context, t *target, read reader, request *api.ReadRequest, reached *atomic.Uint64) error {
	request.Log = t.name
	id := t.BeginRead(w.now(), request)
	err := read(ctx, request, func(d delivery) {
		if request.Tags != nil {
			t.GotFiltered(id, w.now(), d.position, d.next, d.positions, d.entries, d.spans)
		} else {
			t.Got(id, w.now(), d.position, d.entries, d.spans)
		}
		if len(d.spans) > 0 {
			t.lastTime.Store(d.spans[len(d.spans)-1].Time.UnixMicro())
		}
		reached.Store(d.next)
	})
	if !w.gaveUp() {
		t.EndRead(id, w.now(), err)
	}
	return err
}

// startFollowers follows the log at every node, whatever happens to it, since
// that is where an entry would be shown too early. One more follower moves on
// when its node fails. A log with tags also has two shards, one of which no entry is for.
func (w *workload) startFollowers(t *target) {
	follow := func(name string, read reader, tags ...uint64) {
		reached := new(atomic.Uint64)
		t.followed[name] = reached
		w.followers.Go(func() {
			for sleep.For(w.following, 5*time.Millisecond) {
				err := w.read(w.following, t, read, &api.ReadRequest{From: new(reached.Load()), Follow: true, Tags: tags}, reached)
				if e := api.AsError(err); e.GetCode() == api.Error_TRIMMED {
					reached.Store(e.GetValue())
				}
			}
		})
	}
	for _, g := range w.gateways {
		follow(g.name, g.readHere)
	}
	follow("any node", oneOf(w.seeds, w.gateways).readAnywhere)
	if t == w.orders {
		follow("a shard at any node", w.gateways[0].readAnywhere, checker.TagChoices[1:4]...)
		follow("an idle shard", w.gateways[len(w.gateways)-1].readAnywhere, 12345)
	}
}

// readTags reads all that some tags have, or a part of that.
func (w *workload) readTags(t *target, rng *rand.Rand) {
	trimmed, tail := t.trimmed.Load(), t.tail.Load()
	request := &api.ReadRequest{Tags: []uint64{oneOf(rng, checker.TagChoices[3:]), oneOf(rng, checker.TagChoices)}[:1+rng.IntN(2)]}
	if from := trimmed + rng.Uint64N(max(tail, trimmed)-trimmed+1); oneIn(rng, 2) {
		request.From, request.To = &from, new(from+rng.Uint64N(20_000))
	}
	if oneIn(rng, 3) {
		request.Limit = new(rng.Uint64N(100))
	}
	g := oneOf(rng, w.gateways)
	ctx, cancel := w.briefly(rng)
	defer cancel()
	_ = w.read(ctx, t, oneOf(rng, []reader{g.readHere, g.readAnywhere}), request, new(atomic.Uint64))
}

// catchUp reads a short range, most often across the trim point or the tail, or since a time, or the last entries.
func (w *workload) catchUp(t *target, rng *rand.Rand) {
	trimmed, tail := t.trimmed.Load(), t.tail.Load()
	from := oneOf(rng, []uint64{trimmed, tail, trimmed + rng.Uint64N(max(tail, trimmed)-trimmed+1)})
	from = max(from+rng.Uint64N(20), 10) - 10
	request := &api.ReadRequest{From: &from, To: new(from + 1 + rng.Uint64N(2000))}
	if oneIn(rng, 8) {
		request = &api.ReadRequest{To: new(trimmed + 2000)}
	} else if oneIn(rng, 8) {
		request = &api.ReadRequest{Last: new(rng.Uint64N(100))}
	} else if oneIn(rng, 4) {
		// The time is at or just beside that of an entry, or some way back.
		back := oneOf(rng, []int64{-1, 0, 1, rng.Int64N(w.now().Microseconds() + 1)})
		request = &api.ReadRequest{Since: timestamppb.New(time.UnixMicro(t.lastTime.Load() - back)), Limit: new(rng.Uint64N(100))}
	}
	g := oneOf(rng, w.gateways)
	if oneIn(rng, 4) {
		_ = w.read(w.waiting, t, g.readAnywhere, request, new(atomic.Uint64))
		return
	}
	ctx, cancel := w.briefly(rng)
	defer cancel()
	_ = w.read(ctx, t, g.readHere, request, new(atomic.Uint64))
}

func (w *workload) checkTailAt(g *gateway, t *target, rng *rand.Rand) {
	ctx, cancel := w.briefly(rng)
	defer cancel()
	_, _ = w.checkTail(ctx, g, t)
}

func (w *workload) checkTail(ctx context.Context, g *gateway, t *target) (uint64, error) {
	id := t.BeginTail(w.now())
	answer, err := g.Tail(ctx, &api.TailRequest{Log: t.name})
	t.EndTail(id, w.now(), answer, err)
	if err == nil {
		t.tail.Store(answer.GetTail())
	}
	return answer.GetTail(), err
}
