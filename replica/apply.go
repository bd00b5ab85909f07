package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/sleep"
)

// follow applies the log until the replica stops or cannot go on. It is the only
// goroutine that changes the state.
func (r *Replica[R]) follow() error {
	for {
		err := r.replay()
		trimmed, _ := errors.AsType[*api.Error](err)
		if !errors.Is(err, client.ErrTrimmed) {
			return err
		}
		r.config.Logger.Info("the log is trimmed past this replica", "position", r.Position, "trim_point", trimmed.Value)
		err = r.restore(r.ctx, max(trimmed.Value, r.Position+1))
		if errors.Is(err, ErrNoSnapshot) || errors.Is(err, ErrWrongSnapshot) {
			return err
		}
		if err != nil && r.ctx.Err() == nil {
			r.config.Logger.Warn("cannot restore a snapshot; trying again", "error", err)
			sleep.For(r.ctx, time.Second)
		}
	}
}

func (r *Replica[R]) replay() error {
	for chunk, err := range r.config.Log.ReadChunks(r.ctx, client.From(r.Position), client.Follow(), client.Borrow()) {
		if err == nil {
			err = r.applyAll(chunk.Entries)
		}
		if err != nil {
			return err
		}
		r.progress.advance(r.Position)
	}
	return ErrStopped
}

func (r *Replica[R]) applyAll(entries [][]byte) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, raw := range entries {
		hash := xxhash.Sum64(raw)
		switch e := parseEntry(raw); e.kind {
		case kindCommand:
			r.apply(e)
			r.Checksum = fold(r.Checksum, hash, r.machine.Digest())
			r.turn.bytes += int64(len(raw))
		case kindReport:
			r.compare(string(e.data), e.a, e.b)
		case kindClaim:
			if string(e.data) == r.config.Cursor {
				r.turn.claimed(r.Position, e.a)
			}
		case kindForeign:
		default:
			return fmt.Errorf("the entry at %d is of kind %d, which needs a newer version", r.Position, e.kind)
		}
		r.Position, r.LastEntry = r.Position+1, hash
		r.checks.remember(r.point)
	}
	return nil
}

func (r *Replica[R]) apply(e entry) {
	var p *proposal[R]
	if e.a == r.proposals.proposer {
		p = r.proposals.take(e.b)
	}
	result := r.machine.Apply(Command{Position: r.Position, Data: e.data, Awaited: p != nil})
	if p != nil {
		p.result = result
		close(p.done)
	}
}
