package verify

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// A token is an append that can be sent again.
type token struct {
	id      checker.AppendID
	request *api.AppendRequest
}

// repeatTokens is a writer that retries far more than it needs to: through two
// nodes at once, long after swaps and trims, and with other bytes.
func (w *workload) repeatTokens(t *target, withEpoch bool, rng *rand.Rand) {
	number := w.writers.Add(1)
	writer := &api.Writer{Name: fmt.Sprint("repeater-", number)}
	if withEpoch {
		writer.Epoch = new(uint64(0))
	}
	var used []token
	var fence, failedBelow uint64
	for sleep.For(w.loading, between(rng, time.Millisecond, 50*time.Millisecond)) {
		b := checker.Batch{Writer: number, Entries: 1 + rng.IntN(2), Fence: fence}
		if t == w.leaders && oneIn(rng, 2) {
			b.ExpectTail = new(t.tail.Load())
		}
		id := t.BeginAppend(w.now(), b)
		next := token{id, &api.AppendRequest{Log: t.name, Writer: writer, Batch: &api.Batch{
			Entries: t.Entries(id, b.Entries, 0), Sequence: uint64(len(used)), ExpectTail: b.ExpectTail, Fence: b.Fence,
		}}}
		t.withTags(id, next.request.Batch)
		err := w.useToken(t, next, rng)
		if e := api.AsError(err); e.GetCode() == api.Error_FENCED {
			fence = e.GetValue()
		} else if !failedCondition(err) && !w.insist(err, "append %d to %s, with its token", id, t.name) {
			return
		}
		if used = append(used, next); failedCondition(err) {
			failedBelow = uint64(len(used))
		}

		// Recent tokens have answers to compare, and old ones have been through more.
		old := oneOf(rng, used)
		if oneIn(rng, 2) {
			old = oneOf(rng, used[max(0, len(used)-20):])
		}
		// The log cannot say whether one has landed if it has forgotten the answer, and a condition has failed since.
		sequence := old.request.Batch.Sequence
		doubtful := sequence < failedBelow && sequence+api.MaxUnanswered < uint64(len(used))
		if oneIn(rng, 8) {
			w.reuseToken(t, old, rng)
		} else if err := w.resend(t, old, rng); api.AsError(err).GetCode() == api.Error_EXPIRED && !doubtful {
			w.insist(err, "a retry by a writer in constant use")
		}
	}
}

// churnWindow is the deduplication window of the log whose table is too small.
const churnWindow = 2 * time.Second

// writeOnce is a careless client that makes a writer for one append, and sends that twice.
// It may be refused, but within the window the others cannot take its answer away.
func (w *workload) writeOnce(rng *rand.Rand) {
	t, began := w.churn, w.now()
	ctx, cancel := w.briefly(rng)
	defer cancel()
	bounds, err := oneOf(rng, w.gateways).Tail(ctx, &api.TailRequest{Log: t.name})
	if err != nil {
		return
	}
	number := w.writers.Add(1)
	id := t.BeginAppend(w.now(), checker.Batch{Writer: number, Entries: 1})
	only := token{id, &api.AppendRequest{
		Log: t.name, Writer: &api.Writer{Name: fmt.Sprint(api.RandomWriter, number), Epoch: &bounds.Epoch}, Batch: &api.Batch{Entries: t.Entries(id, 1, 0)},
	}}
	position, err := w.send(only.request, rng)
	if t.EndAppend(id, w.now(), position, err); err == nil {
		w.churned.Add(1)
	}
	w.clients.Add(1)
	pause, rng := between(rng, time.Millisecond, 2*churnWindow), fork(rng)
	go func() {
		defer w.clients.Done()
		if !sleep.For(w.loading, pause) {
			return
		}
		code := api.AsError(w.resend(t, only, rng)).GetCode()
		if age := w.now() - began; code == api.Error_ALREADY_LANDED || code == api.Error_EXPIRED && age < churnWindow {
			w.violate(checker.NoSilentDrop, "append %d to %s was answered %v after %v, and the window is %v", id, t.name, code, age, churnWindow)
		}
	}()
}

// useToken sends an append until it has an answer that is not worth retrying.
func (w *workload) useToken(t *target, next token, rng *rand.Rand) error {
	var race sync.WaitGroup
	defer race.Wait()
	if rng := fork(rng); oneIn(rng, 2) {
		race.Go(func() { _ = w.resend(t, next, rng) })
	}
	position, err := w.send(next.request, rng)
	t.EndAppend(next.id, w.now(), position, err)
	for api.AsError(err).Retryable() && sleep.For(w.waiting, time.Millisecond) {
		err = w.resend(t, next, rng)
	}
	return err
}

func (w *workload) resend(t *target, old token, rng *rand.Rand) error {
	began := w.now()
	position, err := w.send(old.request, rng)
	t.Retried(old.id, began, w.now(), position, err)
	return err
}

func (w *workload) reuseToken(t *target, old token, rng *rand.Rand) {
	was, began := old.request.GetBatch(), w.now()
	position, err := w.send(&api.AppendRequest{Log: t.name, Writer: old.request.GetWriter(), Batch: &api.Batch{
		Entries: [][]byte{[]byte("other bytes!")}, Sequence: was.GetSequence(), ExpectTail: was.ExpectTail, Fence: was.GetFence(),
	}}, rng)
	t.Reused(old.id, began, w.now(), position, err)
}

func (w *workload) send(request *api.AppendRequest, rng *rand.Rand) (uint64, error) {
	ctx, cancel := w.briefly(rng)
	defer cancel()
	answer, err := oneOf(rng, w.gateways).Append(ctx, request)
	return answer.GetPosition(), err
}
