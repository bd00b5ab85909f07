package replica

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/switchyard-log/switchyard/client"
)

// ErrWrongState means that the state which a [Durable] machine has kept cannot have
// come from this log.
var ErrWrongState = errors.New("the state machine's own state does not fit the log")

// A point says how far a state has come. It is the same on all replicas that are
// at one position.
type point struct {
	// LogID tells the log from all others, and from an earlier one with its name.
	LogID uint64
	// Position is the first that has not been applied.
	Position uint64
	// History is a rolling hash of the commands and corrections before it.
	History uint64
	// LastEntry is the hash of the entry before it.
	LastEntry uint64
	// AfterCorrection is the position after the last correction entry, or zero.
	AfterCorrection uint64
}

func fold(a, b uint64) uint64 {
	var data [16]byte
	binary.LittleEndian.PutUint64(data[0:], a)
	binary.LittleEndian.PutUint64(data[8:], b)
	return xxhash.Sum64(data[:])
}

// An appliedPosition is what a replica knows about its state beyond the state itself. A
// durable machine saves it, so a restart does not make a replica forget that it
// was outvoted, or that it is half way through a correction.
type appliedPosition struct {
	point
	Plan   plan   `json:",omitempty"`
	Checks checks `json:",omitempty"`
	// SnapshotSize is that of the last snapshot that any replica has announced.
	SnapshotSize int64 `json:",omitempty"`
	// SinceSnapshot is the bytes of commands since then. Without it, replicas that restart
	// more often than a snapshot falls due would never take one, and never trim.
	SinceSnapshot int64  `json:",omitempty"`
	Recent        recent `json:",omitempty"`
	// Stored is the last snapshot that the log has told of.
	Stored storedSnapshot `json:",omitzero"`
	versions
}

func (b *appliedPosition) encode() []byte {
	encoded, _ := json.Marshal(appliedPosition{b.point, b.Plan, b.Checks.essential(), b.SnapshotSize, b.SinceSnapshot, b.Recent.last(durableBytes), b.Stored, b.versions})
	return encoded
}

// reopen takes up the state that a durable machine has kept, and reports whether
// there is one.
func (r *Replica[R]) reopen(ctx context.Context) (bool, error) {
	durable, ok := r.machine.(Durable)
	if !ok {
		return false, nil
	}
	r.mu.Lock()
	encoded, err := durable.AppliedPosition()
	r.mu.Unlock()
	if err != nil || len(encoded) == 0 {
		return false, err
	}
	var mark appliedPosition
	if err := json.Unmarshal(encoded, &mark); err != nil {
		return false, fmt.Errorf("%w: its applied position is malformed: %w", ErrWrongState, err)
	}
	if err := r.checkOrigin(ctx, mark.point, ErrWrongState); err != nil {
		return false, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.appliedPosition, r.digest, r.corrupt, r.turn.bytes = mark, r.machine.Digest(), nil, mark.SinceSnapshot
	r.resetVersions(mark.versions)
	r.noteStored(mark.Stored)
	r.publish()
	return true, nil
}

// checkOrigin refuses a state of another log. It also refuses one that ends with
// another entry than the log has there, if the log still has any.
func (r *Replica[R]) checkOrigin(ctx context.Context, p point, refusal error) error {
	if p.Position == 0 {
		return nil
	}
	if p.LogID != r.logID {
		return fmt.Errorf("%w: it comes from another log", refusal)
	}
	for e, err := range r.config.Log.Read(ctx, client.From(p.Position-1), client.To(p.Position)) {
		switch {
		case errors.Is(err, client.ErrTrimmed), errors.Is(err, client.ErrLost):
			return nil
		case err == nil && xxhash.Sum64(e.Data) == p.LastEntry:
			r.lastRead.CompareAndSwap(nil, &readPoint{p.Position, e.SegmentID}) // An idle log may give it no other entry.
			return nil
		case err != nil && !errors.Is(err, client.ErrPastTail):
			return err
		}
	}
	return fmt.Errorf("%w: it comes from another log", refusal)
}
