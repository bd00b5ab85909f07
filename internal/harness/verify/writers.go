package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

const (
	pipelinedWriters = 8
	maxBatch         = 8
	// maxSize lets a batch of entries of twice the mean size fit the API's limit.
	maxSize = api.MaxBatchBytes / maxBatch / 2
)

// draw returns the shape of an append: mostly one entry, and sometimes an atomic batch.
func (w *workload) draw(rng *rand.Rand) (entries, size int) {
	if entries = 1; oneIn(rng, 32) {
		entries = 2 + rng.IntN(maxBatch-1)
	}
	return entries, rng.IntN(2 * w.Size)
}

// writePipelined keeps to its share of the rate without waiting for answers.
func (w *workload) writePipelined(g *gateway, named bool, rng *rand.Rand) {
	t, number := w.orders, w.writers.Add(1)
	var options []client.WriterOption
	if named {
		options = append(options, client.Named(fmt.Sprint("pipelined-", number), 0))
	}
	writer := g.client.Log(t.name).NewWriter(options...)
	defer writer.Close()

	interval := pipelinedWriters * time.Second / time.Duration(w.Rate)
	for due := w.now(); sleep.For(w.loading, max(time.Millisecond, due-w.now())); {
		// Time spent blocked is not made up for, or the load would depend on the faults.
		now := w.now()
		for due = max(due, now-100*time.Millisecond); due <= now; due += interval {
			entries, size := w.draw(rng)
			id := t.BeginAppend(w.now(), checker.Batch{Writer: number, Entries: entries})
			err := writer.Send(w.waiting, t.batch(id, entries, size), func(position uint64, err error) {
				w.endUnboundedAppend(t, id, position, err)
			})
			if !w.insist(err, "sending for writer %d", number) {
				return
			}
		}
	}
	w.insist(writer.Flush(w.waiting), "flushing writer %d", number)
}

// endUnboundedAppend records the answer to an append whose client never gives up,
// and which can therefore fail only by its conditions.
func (w *workload) endUnboundedAppend(t *target, id checker.AppendID, position uint64, err error) {
	if w.gaveUp() {
		return
	}
	t.EndAppend(id, w.now(), position, err)
	if err != nil && !failedCondition(err) && !errors.Is(err, client.ErrStopped) {
		w.history.Violate(checker.NoSilentDrop, w.now(), "append %d to %s failed with %v: %v", id, t.name, api.AsError(err).GetCode(), err)
	}
}

func failedCondition(err error) bool {
	e := api.AsError(err)
	return errors.Is(e, client.ErrWrongTail) || errors.Is(e, client.ErrFenced)
}

// contend acts as one of the would-be leaders of a database: it appends at the
// tail that it expects, and when it is fenced off it tries again, joins the new
// leader, or takes over.
func (w *workload) contend(rng *rand.Rand) {
	t, number := w.leaders, w.writers.Add(1)
	writer := oneOf(rng, w.gateways).client.Log(t.name).NewWriter()
	defer writer.Close()
	var tail, fence uint64
	for sleep.For(w.loading, between(rng, time.Millisecond, 50*time.Millisecond)) {
		b := checker.Batch{Writer: number, Entries: 1 + rng.IntN(2)}
		if oneIn(rng, 20) {
			fence++
			b.Entries = rng.IntN(2)
		}
		if b.Fence = fence; !oneIn(rng, 3) {
			b.ExpectTail = new(tail)
		}
		id := t.BeginAppend(w.now(), b)
		position, err := writer.Append(w.waiting, client.Batch{Entries: t.Entries(id, b.Entries, w.Size), ExpectTail: b.ExpectTail, Fence: b.Fence})
		w.endUnboundedAppend(t, id, position, err)
		writer = writer.Resume()
		switch {
		case err == nil:
			tail = position + uint64(b.Entries)
		case errors.Is(err, client.ErrWrongTail):
			tail = api.AsError(err).GetValue()
		case errors.Is(err, client.ErrFenced) && oneIn(rng, 2):
			fence = api.AsError(err).GetValue()
		}
	}
}

// writeAhead keeps a write-ahead log among rivals: it sends several appends at once, each of
// which expects the tail that the one before it leaves. When one fails, none behind it may land.
func (w *workload) writeAhead(rng *rand.Rand) {
	t, number := w.leaders, w.writers.Add(1)
	writer := oneOf(rng, w.gateways).client.Log(t.name).NewWriter()
	defer writer.Close()
	var fence uint64
	for sleep.For(w.loading, between(rng, 10*time.Millisecond, 100*time.Millisecond)) {
		tail, known := t.tail.Load(), fence
		var failure error // of the first batch that fails
		for i := range uint64(2 + rng.IntN(4)) {
			b := checker.Batch{Writer: number, Entries: 1, ExpectTail: new(tail + i), Fence: known, Pipelined: i > 0}
			id := t.BeginAppend(w.now(), b)
			batch := client.Batch{Entries: t.Entries(id, 1, w.Size), ExpectTail: b.ExpectTail, Fence: b.Fence}
			err := writer.Send(w.waiting, batch, func(position uint64, err error) {
				failure = cmp.Or(failure, err)
				if w.endUnboundedAppend(t, id, position, err); errors.Is(err, client.ErrFenced) {
					fence = api.AsError(err).GetValue()
				}
			})
			if err != nil {
				w.endUnboundedAppend(t, id, 0, err)
			}
		}
		switch err := writer.Flush(w.waiting); {
		case !failedCondition(err) && !w.insist(err, "flushing writer %d", number):
			return
		case (err == nil) != (failure == nil):
			w.violate(checker.NoSilentDrop, "a flush of writer %d returned %v, and its first failure was %v", number, err, failure)
		}
		writer = writer.Resume()
	}
}

func (w *workload) appendTokenless(g *gateway, t *target, rng *rand.Rand) {
	ctx, cancel := w.briefly(rng)
	defer cancel()
	entries, size := w.draw(rng)
	id := t.BeginAppend(w.now(), checker.Batch{Entries: entries})
	answer, err := g.Append(ctx, &api.AppendRequest{Log: t.name, Batch: t.withTags(id, &api.Batch{Entries: t.Entries(id, entries, size)})})
	t.EndAppend(id, w.now(), answer.GetPosition(), err)
}

// streamTokenless pipelines a few appends on a stream that names no writer.
func (w *workload) streamTokenless(rng *rand.Rand) {
	ctx, cancel := context.WithTimeout(w.waiting, between(rng, 10*time.Millisecond, time.Second))
	defer cancel()
	stream, err := oneOf(rng, w.gateways).AppendStream(ctx)
	t, number := w.orders, w.writers.Add(1)
	var unanswered []checker.AppendID
	for ; err == nil && len(unanswered) < 8; sleep.For(ctx, time.Millisecond) {
		entries, size := w.draw(rng)
		id := t.BeginAppend(w.now(), checker.Batch{Writer: number, Entries: entries})
		unanswered = append(unanswered, id)
		err = stream.Send(&api.AppendStreamRequest{Log: t.name, Batches: []*api.Batch{t.withTags(id, &api.Batch{Entries: t.Entries(id, entries, size)})}})
	}
	for err == nil && len(unanswered) > 0 {
		var answer *api.AppendStreamResponse
		answer, err = stream.Recv()
		if len(answer.GetOutcomes()) > len(unanswered) {
			w.violate(checker.AtMostOnce, "a stream with %d appends unanswered got %d answers", len(unanswered), len(answer.GetOutcomes()))
			break
		}
		for _, outcome := range answer.GetOutcomes() {
			var failure error
			if outcome.GetError() != nil {
				failure = outcome.GetError()
			}
			t.EndAppend(unanswered[0], w.now(), outcome.GetPosition(), failure)
			unanswered = unanswered[1:]
		}
	}
	// Whatever the stream failed with, what it left unanswered is unknown.
	for _, id := range unanswered {
		t.EndAppend(id, w.now(), 0, context.Canceled)
	}
}
