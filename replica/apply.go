package replica

import (
	"errors"
	"fmt"
	"runtime/debug"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// follow applies the log until the replica stops or cannot go on. It is the only
// goroutine that changes the state.
func (r *Replica[R]) follow() error {
	for obstacle := r.skippedLately(); r.ctx.Err() == nil; obstacle = r.replay() {
		if obstacle == nil {
			continue
		}
		if err := r.overcome(obstacle); err != nil {
			return err
		}
	}
	return nil
}

// lockedOut reports whether the cluster refuses the replica's credentials, or lacks its log.
func lockedOut(err error) bool {
	return errors.Is(err, client.ErrUnauthenticated) || errors.Is(err, client.ErrForbidden) || errors.Is(err, client.ErrNoSuchLog)
}

// awaitAccess keeps the state until the cluster lets the replica in again. A restore of the metadata can void its access
// token, and the nodes may answer before they have found the log, just when its memory has the only copy of what the log has lost.
func (r *Replica[R]) awaitAccess(refusal error) error {
	for tries := 0; lockedOut(refusal); tries++ {
		if tries%60 == 0 && errors.Is(refusal, client.ErrNoSuchLog) {
			r.config.Logger.Error("the cluster lacks the log, so this replica keeps its state and answers nothing; restore the log, or stop the replica if it has been deleted", "error", refusal)
		} else if tries%60 == 0 {
			r.config.Logger.Error("the cluster refuses this replica, which keeps its state and answers nothing; put a valid access token in its token file", "error", refusal)
		}
		if !sleep.For(r.ctx, time.Second) {
			return r.Err()
		}
		_, refusal = r.bounds(r.ctx)
	}
	return refusal
}

// overcome deals with whatever ended a replay, or returns why the replica must stop.
func (r *Replica[R]) overcome(obstacle error) error {
	failure, failed := errors.AsType[*EntryError](obstacle)
	boundary, _ := errors.AsType[*api.Error](obstacle)
	var step func() error
	switch {
	case failed:
		step = func() error { return r.afterFailure(failure) }
	case errors.Is(obstacle, errUnplanned):
		step = r.obeyCorrection
	case errors.Is(obstacle, errDoubted):
		step = r.settleDoubt
	case errors.Is(obstacle, client.ErrLost):
		step = r.crossGap
	case errors.Is(obstacle, client.ErrTrimmed):
		r.config.Logger.Info("the log is trimmed past this replica", "position", r.Position, "trim_point", boundary.Value)
		step = func() error { return r.rebuild(max(boundary.Value, r.Position+1)) }
	case lockedOut(obstacle):
		step = func() error { return obstacle }
	default:
		return obstacle
	}
	r.mu.Lock()
	r.recovering = true
	r.judge()
	r.mu.Unlock()

	err := step()
	if lockedOut(err) && r.corrupt == nil {
		err = r.awaitAccess(err)
	}
	if fatal, ok := errors.AsType[*EntryError](err); ok {
		r.recordHalt(fatal)
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	r.recovering = false
	if err != nil {
		r.corrupt = err
	}
	r.publish()
	return err
}

func (r *Replica[R]) replay() error {
	for chunk, err := range r.config.Log.ReadChunks(r.ctx, client.From(r.Position), client.AfterSegment(r.segmentBefore(r.Position)), client.Follow(), client.Borrow()) {
		if err == nil {
			r.lastRead.Store(&readPoint{chunk.Position + uint64(len(chunk.Entries)), chunk.SegmentID})
			err = r.applyAll(chunk)
		}
		if err != nil {
			return err
		}
	}
	return ErrStopped
}

// applyAll gathers commands into batches. A batch ends with the chunk, or at an
// entry that needs the state as it is there. Meanwhile the applied position runs ahead of
// the machine, which nobody sees, since the lock is held throughout.
func (r *Replica[R]) applyAll(chunk client.Chunk) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	defer r.publish()
	for entry := range chunk.All() {
		k, body := parseEntry(entry.Data)
		if k != kindCorrection && r.Plan.omits(r.Position) {
			k = kindForeign
		}
		displaced := r.Plan.displaces(r.Position)
		if k != kindForeign && k != kindCommand && k != kindReport || r.singly.From <= r.Position && r.Position <= r.singly.To || displaced != r.batch.Displaced {
			if err := r.flush(); err != nil {
				return err
			}
		}
		r.batch.Displaced = displaced && (k == kindCommand || len(r.batch.commands) > 0)
		err := r.step(k, body, entry)
		if err == nil && k == kindClaim { // The log may soon be trimmed to here.
			err = r.saveAppliedPosition()
		}
		if err != nil {
			return err
		}
	}
	return r.flush()
}

// step moves past one entry.
func (r *Replica[R]) step(k kind, body []byte, entry client.Entry) error {
	position, hash := r.Position, xxhash.Sum64(entry.Data)
	switch {
	case k == kindCorrection:
		return r.passCorrection(body, hash, entry.Time)
	case k > kindBehind:
		return &EntryError{position, position + 1, fmt.Errorf("it is of kind %d, which needs a newer version", k)}
	}
	r.Position, r.LastEntry = position+1, hash
	if k == kindCommand {
		r.gather(entry, hash, len(r.Plan) == 0)
	} else if len(r.Plan) == 0 && position >= r.singly.To {
		// The messages before a correction are about states that it has replaced, and those before a failed batch have been heard.
		r.hear(k, body)
	}
	return nil
}

// gather adds a command to the batch. Its proposer gets a result only if that is final.
func (r *Replica[R]) gather(entry client.Entry, hash uint64, final bool) {
	_, body := parseEntry(entry.Data)
	proposer, sequence, data := parseCommand(body)
	awaited := final && proposer == r.proposals.proposer && r.proposals.awaited(sequence)
	r.batch.commands = append(r.batch.commands, Command[R]{Position: entry.Position, Time: entry.Time, Data: data, Awaited: awaited, sequence: sequence})
	r.Recent = r.Recent.with(entry, r.History)
	r.History, r.unchecked = fold(r.History, hash), true
	r.turn.bytes += int64(len(body))
}

// hear acts on a message from a replica, which may be this one.
func (r *Replica[R]) hear(k kind, body []byte) {
	switch k {
	case kindCheck:
		r.openCheck()
	case kindReport:
		if message, ok := parseMessage[report](body); ok {
			r.count(message)
		}
	case kindClaim:
		if message, ok := parseMessage[claim](body); ok {
			r.hearClaim(message)
		}
	case kindSaved:
		if message, ok := parseMessage[saved](body); ok {
			r.learnVersions(message.versions, message.Position)
			r.hearSaved(message)
		}
	case kindBehind:
		if message, ok := parseMessage[behind](body); ok {
			r.hearBehind(message)
		}
	case kindStuck:
		if message, ok := parseMessage[stuck](body); ok && r.heardLive() {
			r.help(message)
		}
	}
}

// flush applies the commands that have been gathered, if there are any.
func (r *Replica[R]) flush() error {
	if len(r.batch.commands) == 0 {
		return nil
	}
	return r.applyBatch()
}

// saveAppliedPosition has a durable machine save its applied position, with no command to apply.
func (r *Replica[R]) saveAppliedPosition() error {
	if _, durable := r.machine.(Durable); !durable {
		return nil
	}
	r.batch.Displaced = r.Plan.displaces(r.Position)
	return r.applyBatch()
}

func (r *Replica[R]) applyBatch() error {
	b := &r.batch
	defer func() {
		clear(b.commands)
		*b = Batch[R]{commands: b.commands[:0]}
	}()
	b.applied, r.SinceSnapshot = &r.appliedPosition, r.turn.bytes
	if err := r.callApply(b); err != nil {
		failure := &EntryError{max(r.Position, 1) - 1, r.Position, err}
		if n := len(b.commands); n > 0 {
			failure.From, failure.To = b.commands[0].Position, b.commands[n-1].Position+1
			if b.started && b.finished < n {
				failure.From, failure.To = b.commands[b.finished].Position, b.commands[b.finished].Position+1
			}
			r.Position = b.commands[0].Position
		}
		r.corrupt = failure
		return failure
	}
	r.digest = r.machine.Digest()
	uncertainty := r.distrust()
	for i := range b.commands {
		if c := &b.commands[i]; c.Awaited {
			r.proposals.finish(c.sequence, c.Result, uncertainty)
		}
	}
	return nil
}

// callApply turns a panic into an error. A command that makes the machine panic
// would otherwise crash every replica at every start, with no word of its position.
func (r *Replica[R]) callApply(b *Batch[R]) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			r.config.Logger.Error("the state machine has panicked", "panic", cause, "stack", string(debug.Stack()))
			err = fmt.Errorf("panic: %v", cause)
		}
	}()
	if err := r.machine.Apply(b); err != nil {
		return err
	}
	if b.finished < len(b.commands) {
		return errors.New("the state machine returned before the end of the batch")
	}
	return nil
}
