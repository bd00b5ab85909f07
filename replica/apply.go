package replica

import (
	"errors"
	"fmt"
	"runtime/debug"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

// follow applies the log until the replica stops or cannot go on. It is the only
// goroutine that changes the state.
func (r *Replica[R]) follow() error {
	for {
		obstacle := r.replay()
		if r.ctx.Err() != nil {
			return nil
		}
		if err := r.overcome(obstacle); err != nil {
			return err
		}
	}
}

// overcome deals with whatever ended a replay, or returns why the replica must stop.
func (r *Replica[R]) overcome(obstacle error) error {
	failure, failed := errors.AsType[*EntryError](obstacle)
	boundary, _ := errors.AsType[*api.Error](obstacle)
	var step func() error
	switch {
	case failed:
		step = func() error { return r.lookForSkip(failure) }
	case errors.Is(obstacle, errUnplanned):
		step = r.obeyCorrection
	case errors.Is(obstacle, client.ErrLost):
		step = r.crossGap
	case errors.Is(obstacle, client.ErrTrimmed):
		r.config.Logger.Info("the log is trimmed past this replica", "position", r.Position, "trim_point", boundary.Value)
		step = func() error { return r.rebuild(max(boundary.Value, r.Position+1)) }
	default:
		return obstacle
	}
	r.mu.Lock()
	r.recovering = true
	r.judge()
	r.mu.Unlock()

	err := step()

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
	for chunk, err := range r.config.Log.ReadChunks(r.ctx, client.From(r.Position), client.Follow(), client.Borrow()) {
		if err == nil {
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
		if k != kindForeign && k != kindCommand && k != kindReport {
			if err := r.flush(); err != nil {
				return err
			}
		}
		err := r.step(k, body, xxhash.Sum64(entry.Data), entry.Time)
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
func (r *Replica[R]) step(k kind, body []byte, hash uint64, at time.Time) error {
	position := r.Position
	switch {
	case k == kindCorrection:
		return r.passCorrection(body, hash)
	case k > kindBehind:
		return &EntryError{position, position + 1, fmt.Errorf("it is of kind %d, which needs a newer version", k)}
	}
	r.Position, r.LastEntry = position+1, hash
	if k == kindCommand {
		proposer, sequence, data := parseCommand(body)
		awaited := proposer == r.proposals.proposer && len(r.Plan) == 0 && r.proposals.awaited(sequence)
		r.batch.commands = append(r.batch.commands, Command[R]{Position: position, Time: at, Data: data, Awaited: awaited, sequence: sequence})
		r.History, r.unchecked = fold(r.History, hash), true
		r.turn.bytes += int64(len(body))
	} else if len(r.Plan) == 0 { // The messages before a correction are about states that it has replaced.
		r.hear(k, body)
	}
	return nil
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
		if message, ok := parseMessage[saved](body); ok && message.Size > 0 {
			r.SnapshotSize = message.Size
		}
	case kindBehind:
		if message, ok := parseMessage[behind](body); ok {
			r.hearBehind(message)
		}
	case kindStuck:
		if message, ok := parseMessage[stuck](body); ok && r.Position > r.startTail {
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
