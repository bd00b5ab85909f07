package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/process/buffer"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// A writer gives appends their tokens.
type writer struct {
	*client
	number uint32
	// token has the writer's identity and its next sequence number.
	token batch.Record
	// sent has every append, and those from settled on have no final answer.
	sent    []*appending
	settled int
	// forgetful is set if the writer lets the log forget its settled answers.
	forgetful bool
	expired   bool
	// pipelined is set if a failure stops the appends that were sent behind it.
	pipelined bool
	// remembered is a time after which the log must not forget the writer for a whole window.
	remembered time.Duration
	// lapsedBelow is the last append to land after a whole window in which none did. The log may have forgotten the earlier ones.
	lapsedBelow uint64
}

// An appending is one append, through all its attempts.
type appending struct {
	id       checker.AppendID
	record   batch.Record
	attempts int
	began    time.Duration
	// answer is set once it is final.
	answer *dedup.Answer
	// noRoom is set once the sequencer has refused it because the deduplication table is full.
	noRoom bool
}

// newWriter returns one that has the latest epoch seen so far, or that gives none.
func (c *client) newWriter(hasEpoch bool) *writer {
	c.writers++
	w := &writer{client: c, number: c.writers, token: batch.Record{Writer: batch.NameWriter(fmt.Sprint(c.writers%2), fmt.Sprint(c.writers))}}
	if w.token.Named = !hasEpoch; hasEpoch {
		w.token.Epoch, w.token.HasEpoch, w.remembered = c.epoch, true, c.epochTime
	}
	return w
}

// add makes the writer's next append, which must be sent at once.
func (w *writer) add(b checker.Batch, entryBytes int) *appending {
	if b.Writer, b.Pipelined = w.number, w.pipelined && w.settled < len(w.sent); !b.Pipelined {
		w.token.PipelineStart = w.token.Sequence
	}
	a := &appending{id: w.record.BeginAppend(w.now, b), record: w.token, began: w.now}
	w.token.Sequence++
	r := &a.record
	r.Count, r.Entries, r.Fence = b.Entries, batch.PackEntries(w.record.Entries(a.id, b.Entries, entryBytes)), b.Fence
	r.Tags = batch.PackTags(w.record.Tags(a.id, b.Entries))
	if b.ExpectTail != nil {
		r.Conditional, r.ExpectTail = true, batch.Position(*b.ExpectTail)
	}
	r.Sign()
	w.sent = append(w.sent, a)
	return a
}

// flush sends all that has no final answer through one machine, and reports whether none is left.
func (w *writer) flush(t *loop.Task, m *machine, timeout time.Duration) bool {
	w.send(t, m, timeout, w.sent[w.settled:]...)
	for w.settled < len(w.sent) && (w.sent[w.settled].answer != nil || w.expired) {
		w.settled++
	}
	if w.settled == len(w.sent) { // Stopped appends leave their sequence numbers free.
		stopped := func(a *appending) bool { return a.answer != nil && a.answer.Code == api.Error_STOPPED }
		w.sent = append(w.sent[:1], slices.DeleteFunc(w.sent[1:], stopped)...)
		w.settled, w.token.Sequence = len(w.sent), uint64(len(w.sent))
	}
	return w.settled == len(w.sent)
}

// send makes one attempt at each of the appends, in order and without waiting for answers in between.
func (w *writer) send(t *loop.Task, m *machine, timeout time.Duration, appends ...*appending) {
	began, first := w.now, make([]bool, len(appends))
	records := make([]batch.Record, len(appends))
	for i, a := range appends {
		records[i], first[i] = a.record, a.attempts == 0
		a.attempts++
		if w.forgetful {
			records[i].Settled = min(uint64(w.settled), a.record.Sequence)
		}
	}
	tailBefore := w.tail
	w.submit(t, m, timeout, records, func(i int, answer dedup.Answer, err error) {
		a := appends[i]
		if first[i] {
			w.record.EndAppend(a.id, w.now, answer.Value, err)
		} else {
			w.record.Retried(a.id, began, w.now, answer.Value, err)
		}
		w.tracef(Calls, w.name, "append %d (writer %d, sequence %d) at %s: %d, error %v", a.id, w.number, a.record.Sequence, m.name, answer.Value, err)
		code := api.AsError(err).GetCode()
		if code == api.Error_EXPIRED && (!first[i] || answer.Value == 0) && w.mayHaveFailedUnremembered(a) {
			code = api.Error_ALREADY_LANDED // The same limits hold for both ways to say that an answer is forgotten.
		}
		switch code {
		case api.Error_CODE_UNSPECIFIED:
			if w.now-w.remembered >= w.plan.Limits.Window {
				w.lapsedBelow = max(w.lapsedBelow, a.record.Sequence)
			}
			w.remembered = max(w.remembered, a.began)
			w.reachIf(RetryAnswered, a.answer == nil && batch.Position(answer.Value) < tailBefore)
			w.tail = max(w.tail, batch.Position(answer.Value)+batch.Position(a.record.Count))
		case api.Error_WRONG_TAIL:
			w.reach(WrongTail)
		case api.Error_FENCED:
			w.reach(Fenced)
			w.fence = max(w.fence, answer.Value)
		case api.Error_STOPPED:
			w.reach(Stopped)
		case api.Error_ALREADY_LANDED:
			w.reach(Forgotten)
			if answer.Code == api.Error_ALREADY_LANDED && a.answer != nil && a.answer.Err().FailedCondition() {
				w.violate("append %d failed its condition, and was later said to have landed", a.id)
			}
			if a.answer == nil && len(w.sent)-int(a.record.Sequence) <= w.plan.Limits.Answers {
				w.violate("append %d never learned its position, though its writer kept within its limit", a.id)
			}
		case api.Error_EXPIRED:
			w.reach(Expired)
			if idle := w.now - w.remembered; idle < w.plan.Limits.Window && a.record.Sequence >= w.lapsedBelow && w.chain().LostTo == 0 {
				w.violate("writer %d was forgotten after %v, and the window is %v", w.number, idle, w.plan.Limits.Window)
			}
			w.expired = true
		case api.Error_REFUSED:
			w.reach(TableFull)
			a.noRoom = a.noRoom || answer.Code == api.Error_REFUSED
			return
		default:
			return
		}
		a.answer = &answer
	})
}

// mayHaveFailedUnremembered reports whether the log may still know the writer, and yet be unable to say that an append has landed: its answer
// may be forgotten, and it or another since the start of its pipeline may have failed a condition.
func (w *writer) mayHaveFailedUnremembered(a *appending) bool {
	forgettable := a.answer != nil || len(w.sent)-int(a.record.Sequence) > w.plan.Limits.Answers
	return forgettable && w.plan.Conditions && slices.ContainsFunc(w.sent[min(int(a.record.PipelineStart), len(w.sent)):], func(b *appending) bool {
		return b.answer == nil || b.answer.Failed() && b.answer.Code != api.Error_ALREADY_LANDED
	})
}

// reuse sends other bytes under the token of an append that has used it up.
func (w *writer) reuse(t *loop.Task, m *machine, timeout time.Duration, a *appending) (err error) {
	began, record := w.now, a.record
	switch other := [][]byte{[]byte("other bytes")}; {
	case len(record.Tags) == 0:
		record.Count, record.Entries = 1, batch.PackEntries(other)
	case a.id%2 == 0: // The same entries, but for other shards.
		record.Tags = nil
	default:
		record.Entries = batch.PackEntries(slices.Repeat(other, record.Count))
	}
	record.Sign()
	w.submit(t, m, timeout, []batch.Record{record}, func(_ int, answer dedup.Answer, failure error) {
		err = failure
		w.reachIf(TokenReused, answer.Code == api.Error_TOKEN_REUSED)
		w.record.Reused(a.id, began, w.now, answer.Value, err)
	})
	return err
}

// submit gives records to a gateway, a few at a time, and calls answered once for each, in order.
func (c *client) submit(t *loop.Task, m *machine, timeout time.Duration, records []batch.Record, answered func(int, dedup.Answer, error)) {
	if c.badClientLinks > 0 && c.chance(0.3) {
		c.overBadLink(t, m, timeout, records, answered)
	} else {
		c.deliver(t, m, timeout, records, answered)
	}
}

func (c *client) deliver(t *loop.Task, m *machine, timeout time.Duration, records []batch.Record, answered func(int, dedup.Answer, error)) {
	heard, refused := 0, false
	_, err := askLog(t, c, m, timeout, func(t *loop.Task, n *node, log *virtuallog.Log) (any, error) {
		var news loop.Signal
		out := 0
		account := n.engine.Gateway.Credit.Patient(c.name, nil)
		defer account.Close()
		var refusal error
		size := 1 + c.IntN(max(2, len(records)/4))
		for part := range slices.Chunk(records, min(size, cmp.Or(c.perRequest, size))) {
			cost := gateway.Cost(part)
			if refusal = account.Await(t, cost); refusal != nil {
				refused = true
				break
			}
			out++
			n.owed++
			n.engine.Gateway.Submit(log, pooledRequest(part, func(answers []dedup.Answer, err error) {
				account.Give(cost)
				out--
				n.owed--
				refused = refused || errors.Is(err, api.Errorf(api.Error_REFUSED, ""))
				c.reachIf(GaveUp, errors.Is(err, api.Errorf(api.Error_UNKNOWN, "")))
				for i := 0; i < len(part) && heard < len(records); i, heard = i+1, heard+1 {
					if err != nil {
						answered(heard, dedup.Answer{}, err)
					} else if failure := answers[i].Err(); failure != nil {
						answered(heard, answers[i], failure)
					} else {
						answered(heard, answers[i], nil)
					}
				}
				news.Broadcast()
			}))
			if len(part) < len(records) && c.chance(0.7) {
				t.Sleep(c.around(c.plan.Latency))
			}
		}
		for out > 0 {
			news.Wait(t)
		}
		return nil, refusal
	})
	for ; heard < len(records); heard++ {
		answered(heard, dedup.Answer{}, err)
	}
	if refused { // A refusal takes no time, and clients back off after one.
		c.reach(NoRoom)
		t.Sleep(5 * time.Millisecond)
	}
}

// pooledRequest copies records into a buffer that is released, and so poisoned, as soon as they are answered, as a node's server does.
func pooledRequest(records []batch.Record, done func([]dedup.Answer, error)) *gateway.Request {
	r := &gateway.Request{Records: slices.Clone(records), Buffer: buffer.Get(gateway.Cost(records))}
	for i, rest := 0, r.Buffer.B; i < len(records); i++ {
		n := copy(rest, records[i].Entries)
		r.Records[i].Entries, rest = rest[:n:n], rest[n:]
	}
	r.Caller = gateway.CallerFunc(func(answers []dedup.Answer, err error) {
		r.Buffer.Release()
		done(answers, err)
	})
	return r
}

// overBadLink is submit for a client whose link has failed. The client gives up, and the
// records reach the gateway all the same, perhaps long after it has sent them elsewhere.
func (c *client) overBadLink(t *loop.Task, m *machine, timeout time.Duration, records []batch.Record, answered func(int, dedup.Answer, error)) {
	c.reach(LateRequest)
	delay := c.between(time.Millisecond, time.Second)
	c.outside.loop.Go(func(t *loop.Task) {
		t.Sleep(delay)
		c.deliver(t, m, time.Second, records, func(int, dedup.Answer, error) {})
	})
	t.Sleep(min(timeout, c.around(20*time.Millisecond)))
	for i := range records {
		answered(i, dedup.Answer{}, loop.ErrTimeout)
	}
}
