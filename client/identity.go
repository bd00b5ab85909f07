package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"math"
	"time"

	"github.com/switchyard-log/switchyard/api"
)

// ensureEpoch gives the writer an identity if it has none, or if the log may have forgotten it.
func (w *writer) ensureEpoch() error {
	w.mu.Lock()
	stale, queued := w.stale(time.Now()), len(w.queue.batches)
	w.mu.Unlock()
	if w.identity != nil && !stale {
		return nil
	}
	began := time.Now()
	bounds, err := w.log.checkTail(w.calls)
	if err = cmp.Or(err, w.ctx.Err()); err != nil {
		return err
	}
	// A pipeline never goes on in a copy of its log, where a deposed leader's fence would count in the new generation.
	// A copy does not know all the logs that it descends from, so any copy counts.
	replaced := w.logID != bounds.LogId && w.logID != 0 && !w.independent || w.onlyLog != bounds.LogId && w.onlyLog != 0
	if replaced && bounds.Copy != nil {
		w.dropIdentity()
		return api.Errorf(api.Error_EXPIRED, "log %q is a copy, perhaps of the log in which this writer began; use a new writer", w.log.name).With(1)
	}
	if replaced {
		w.dropIdentity()
		return api.Errorf(api.Error_NO_SUCH_LOG, "log %q has been deleted, and another has its name", w.log.name)
	}
	identity := &api.Writer{Name: w.name, Epoch: w.epoch, LogId: bounds.LogId, Replays: w.named}
	if identity.Epoch == nil && !w.mayReplay(bounds.LogId) {
		identity.Epoch = &bounds.Epoch
	}
	var used uint64
	// A writer that only needs a new epoch keeps its name, and so its one place in the log's table.
	keepsName := !w.named && w.identity != nil && w.logID == bounds.LogId
	if keepsName {
		identity.Name = w.identity.Name
	} else if !w.named {
		identity.Name = api.RandomWriter + rand.Text()
	} else if used, err = w.nextSequence(identity); err != nil {
		return err
	} else if err = w.useUpExpired(identity, used); err != nil {
		return err
	}

	w.mu.Lock()
	defer w.mu.Unlock()
	// An earlier run may have sent the next token late. Only a log that still knows how far the name went can say that it has not landed.
	if w.named && (used == 0 || used > w.queue.sequence) {
		identity.Epoch = w.epoch
	}
	if !w.queue.generation.set && !w.independent {
		w.queue.generation = generation{bounds.Generation, true}
	}
	w.identity, w.logID, w.binds, w.takesTags = identity, bounds.LogId, bounds.BindsStreams, bounds.TakesTags
	w.lastUse, w.window = began, time.Duration(bounds.DedupWindowMs)*time.Millisecond
	w.queue.replayEnd, w.queue.covered = used, queued
	if !w.named && !keepsName {
		w.queue.sequence, w.queue.pipelineStart = 0, 0
		for _, b := range w.queue.batches {
			b.attempts = 0
		}
	}
	w.renewedAt = w.queue.sequence
	return nil
}

// dropIdentity has the writer take a new one, and so a new name unless the caller chose that.
func (w *writer) dropIdentity() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.identity = nil
}

// needsNewName reports whether the only attempt at the oldest batch has failed for the name's sake alone.
// Besides expiry, a restore may have set a name's count back while its writer was idle. The lock is held.
func (w *writer) needsNewName(e *api.Error) bool {
	setBack := e.GetCode() == api.Error_OUT_OF_SEQUENCE && w.renewedAt > 0 && w.renewedAt == w.queue.sequence
	return (e.GetAttemptDidNotLand() || setBack) && w.queue.batches[0].attempts == 1 && !w.named
}

// An accepted loss makes a log forget its writers. It takes an outage of leastLossOutage.
const leastLossOutage = 2 * time.Second

// wasAway reports whether a loss may have been accepted since the log last knew the writer, which should then ask before it sends
// a new batch. If that had to be sent twice, it would be EXPIRED like one that may have landed before the loss. The lock is held.
func (w *writer) wasAway(now time.Time) bool {
	return !w.named && min(now.Sub(w.lastUse), now.Sub(w.checked)) >= leastLossOutage
}

// mayReplay reports whether an earlier run of the program may have used the writer's next token. An epoch
// would then be the writer's false word that the token is new, and a log that has forgotten the name would take it again.
func (w *writer) mayReplay(logID uint64) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.named && (w.logID != logID || w.queue.sequence < w.queue.replayEnd)
}

// nextSequence asks the log how many tokens a named writer has used, by sending one that is out of sequence.
func (w *writer) nextSequence(identity *api.Writer) (uint64, error) {
	request := &api.AppendRequest{Log: w.log.name, Writer: identity, Batch: &api.Batch{Sequence: math.MaxUint64}, NextAsPosition: true}
	response, err := query(w.calls, w.log.client, func(ctx context.Context, to *conn) (*api.AppendResponse, error) {
		return api.NewLogClient(to).Append(ctx, request)
	})
	return response.GetPosition(), err
}

// useUpExpired uses the tokens of a named writer's batches that have expired without landing, since the log takes only the next number.
// To give them to later batches would upset a program that counts its own. Each is used by a batch that
// fails its condition, which stops any late attempt of the old pipeline from landing behind the hole.
func (w *writer) useUpExpired(identity *api.Writer, used uint64) error {
	w.mu.Lock()
	confirmed, next := w.queue.confirmed, w.queue.sequence
	w.mu.Unlock()
	if used == 0 || used < confirmed { // The gap is not of this writer's making.
		return nil
	}
	for sequence := used; sequence < next; sequence++ {
		request := &api.AppendRequest{Log: w.log.name, Writer: identity, Settled: sequence, Batch: &api.Batch{Sequence: sequence, Generation: new(uint64(noGeneration))}}
		_, err := query(w.ctx, w.log.client, func(ctx context.Context, to *conn) (*api.AppendResponse, error) {
			return api.NewLogClient(to).Append(ctx, request)
		})
		if err != nil && !errors.Is(err, ErrFenced) && !errors.Is(err, ErrTokenReused) {
			return err
		}
	}
	return nil
}

// stale reports whether the writer should take a new epoch before it sends more. The lock is held.
//
// Suppose that the log has forgotten an idle writer, and its next append is sent twice
// because of a failover. The second attempt is EXPIRED, and nobody can tell whether the
// first one landed. So the writer renews its epoch first, while nothing is unresolved.
// A wrong clock here can cause that error again, but never a wrong answer.
func (w *writer) stale(now time.Time) bool {
	return len(w.queue.batches) > 0 && !w.queue.unresolved() && w.aged(now)
}

// aged reports whether half of the window has passed since the writer's last use. The lock is held.
func (w *writer) aged(now time.Time) bool {
	return w.window != 0 && w.epoch == nil && w.idle(now) > w.window/2
}

// idle is the time since the writer's last use. The lock is held.
func (w *writer) idle(now time.Time) time.Duration {
	// The monotonic clock stands still while a machine is suspended, and the wall clock does not.
	return max(now.Sub(w.lastUse), now.Sub(w.lastUse.Round(0)))
}
