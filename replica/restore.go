package replica

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

var (
	// ErrNoSnapshot means that the store has no snapshot from which the replica can go on.
	ErrNoSnapshot = errors.New("no snapshot reaches the log's trim point")
	// ErrWrongSnapshot means that a snapshot is intact, but cannot be this database's.
	ErrWrongSnapshot = errors.New("the snapshot does not fit")

	errDropped     = fmt.Errorf("%w: it has dropped its state to restore a snapshot", ErrRecovering)
	errWrongDigest = fmt.Errorf("%w: the state machine has restored a state with another digest than the one it saved", ErrWrongSnapshot)
)

// resume finds the state to start from, and makes sure of the cursor.
func (r *Replica[R]) resume(ctx context.Context, trimPoint uint64) error {
	reopened, err := r.reopen(ctx)
	if err == nil && !reopened {
		err = r.restoreOrReset(ctx, trimPoint)
	}
	if err != nil || r.config.Snapshots == nil {
		return err
	}
	if !reopened {
		return r.guardSnapshots(ctx)
	}
	// A replica with its own state needs nothing from the store, and its last life has left a cursor.
	if err := r.guardSnapshots(blob.WithPatience(ctx, restartPatience)); errors.Is(err, ErrUnplacedSnapshots) {
		return err
	} else if err != nil {
		r.config.Logger.Warn("cannot look at the snapshots; starting from the replica's own state", "error", err)
	}
	return nil
}

// restartPatience is how long a call that has stalled delays the restart of a durable replica.
const restartPatience = 5 * time.Second

// guardSnapshots sets the cursor behind the store's snapshots and this replica.
func (r *Replica[R]) guardSnapshots(ctx context.Context) error {
	held, err := r.takeStock(ctx)
	if err != nil {
		return err
	}
	if positions := slices.Concat(held.own, held.inherited); len(positions) > 0 {
		r.saved.Store(positions[0])
		r.expectObjects()
	}
	lags, err := r.guard(ctx, held)
	if lags || len(held.headless) > 0 {
		r.reviewDue.Store(true)
	}
	return cmp.Or(err, held.unplaced)
}

// rebuild replaces the state with one at or after least from which the plan can be
// carried out. It waits for a store that is down.
func (r *Replica[R]) rebuild(least uint64) error {
	for {
		bounds, err := r.bounds(r.ctx)
		if err == nil {
			err = r.restoreOrReset(r.ctx, max(least, bounds.TrimPoint))
		} else if !lockedOut(err) {
			return err
		}
		if err == nil || errors.Is(err, ErrNoSnapshot) || errors.Is(err, ErrWrongSnapshot) {
			return err
		}
		r.config.Logger.Warn("cannot restore a snapshot; trying again", "error", err)
		if !sleep.For(r.ctx, time.Second) {
			return r.Err()
		}
	}
}

// restoreOrReset falls back on the initial state, if the log is whole.
func (r *Replica[R]) restoreOrReset(ctx context.Context, least uint64) error {
	err := r.restore(ctx, least)
	if err == nil || least > 0 || ctx.Err() != nil || errors.Is(err, ErrUnplacedSnapshots) || errors.Is(err, ErrWrongSnapshot) && !errors.Is(err, errWrongDigest) {
		return err
	}
	if !errors.Is(err, ErrNoSnapshot) {
		r.config.Logger.Warn("cannot restore a snapshot; replaying the whole log", "error", err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.Position == 0 && r.corrupt == nil {
		return nil
	}
	if err := r.machine.Reset(); err != nil {
		r.corrupt = err
		return fmt.Errorf("reset the state machine: %w", err)
	}
	r.startFrom(point{LogID: r.logID})
	return nil
}

// restore restores the newest snapshot that it can, of those at or after least that fit the plan.
func (r *Replica[R]) restore(ctx context.Context, least uint64) error {
	held, err := r.takeStock(ctx)
	if err != nil {
		return err
	}
	_, err = r.restoreAmong(ctx, held, least, r.restoreFrom)
	return err
}

// restoreAmong also returns the furthest snapshot that it has failed to use.
func (r *Replica[R]) restoreAmong(ctx context.Context, held holdings, least uint64, from func(context.Context, string) error) (failed uint64, err error) {
	if held.unplaced != nil {
		return 0, held.unplaced
	}
	err = fmt.Errorf("%w, %d: give this replica the snapshots that the log was trimmed behind", ErrNoSnapshot, least)
	if held.stranger != "" {
		err = held.errStranger()
	} else if len(held.foreign) > len(held.inherited) {
		err = fmt.Errorf("%w; the store has some of a cluster that this one was not restored from", err)
	}
	wanted := func(position uint64) bool { return position >= least && r.Plan.fits(position) }
	var passing error // A failure that may pass outweighs the others, on which a replica gives up.
	if i := slices.IndexFunc(held.unreadable, wanted); i >= 0 {
		failed, passing = held.unreadable[i], held.failure
	}
	for _, position := range slices.Concat(held.own, held.inherited) {
		if !wanted(position) {
			continue
		}
		name := fmt.Sprintf(snapshotName, position)
		failure := from(ctx, name)
		if errors.Is(failure, blob.ErrStalled) { // A bucket makes a new connection, which is usually all that it takes.
			r.config.Logger.Warn("the download of a snapshot has stalled; trying again", "position", position, "error", failure)
			failure = from(ctx, name)
		}
		if failure == nil {
			r.config.Logger.Info("restored a snapshot", "position", position)
			return 0, nil
		}
		if errors.Is(failure, blob.ErrNotFound) {
			if now, err := r.takeStock(ctx); err == nil && !slices.Contains(now.usable(), position) { // Newer ones have replaced it.
				return r.restoreAmong(ctx, now, least, from)
			}
		}
		failed, failure = max(failed, position), fmt.Errorf("restore %s: %w", name, failure)
		switch {
		case errors.Is(failure, errDamaged), errors.Is(failure, errWrongDigest):
			err = failure
			r.reviewDue.Store(true)
		case !errors.Is(failure, ErrWrongSnapshot):
			passing = failure
		case slices.Contains(held.own, position), slices.Contains(held.with(Chosen), position):
			return failed, failure
		}
		r.config.Logger.Warn("cannot use a snapshot", "error", failure)
	}
	return failed, cmp.Or(passing, err)
}

// open reads a snapshot up to the state machine's bytes. The caller closes the source's body.
func (s snapshotStore) open(ctx context.Context, name string) (h header, _ *Source, err error) {
	body, err := s.Get(ctx, name)
	if err != nil {
		return h, nil, err
	}
	source := &Source{ctx: ctx, store: s.Store, body: body, stream: newFrameReader(body)}
	if err = binary.Read(source, binary.LittleEndian, &h); err == nil && h.Format != snapshotFormat {
		err = fmt.Errorf("%w: its format is %d, and this version knows only %d", ErrWrongSnapshot, h.Format, snapshotFormat)
	}
	var list []byte
	if err == nil {
		list, err = io.ReadAll(io.LimitReader(source, int64(h.ListBytes)))
	}
	if err = cmp.Or(err, json.Unmarshal(list, &source.files)); err != nil {
		body.Close()
		return h, nil, err
	}
	source.Position = h.Point.Position
	return h, source, nil
}

func (r *Replica[R]) restoreFrom(ctx context.Context, name string) error {
	if r.misfits[name] { // To try again would corrupt the state again.
		return errWrongDigest
	}
	r.catchingUp.Add(1)
	defer r.catchingUp.Add(-1)
	r.beforeRestore.Store(new(r.Status()))
	defer r.beforeRestore.Store(nil)
	h, source, err := r.store().open(ctx, name)
	if err != nil {
		return err
	}
	defer source.body.Close()
	if err := r.checkOrigin(ctx, h.Point, ErrWrongSnapshot); err != nil {
		return err
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	// A replica restores only when it has no more use for its state. One in memory goes
	// first, or a replica that the log was trimmed past would need room for two.
	if _, durable := r.machine.(Durable); !durable && r.Position > 0 {
		r.corrupt = errDropped
		if err := r.machine.Reset(); err != nil {
			return fmt.Errorf("reset the state machine: %w", err)
		}
	}
	if err := r.machine.Restore(source); err != nil {
		return err
	}
	if digest := r.machine.Digest(); digest.Version == h.Digest.Version && digest != h.Digest {
		// A durable machine would resume from the wrong state at its next start.
		r.corrupt = errors.Join(errWrongDigest, r.machine.Reset())
		r.misfits[name] = true
		return r.corrupt
	}
	r.restores++
	r.startFrom(h.Point)
	r.proposals.skipTo(r.Position, ErrResultLost)
	return r.saveAppliedPosition() // in place of that of the replica which wrote the snapshot
}

// startFrom notes that the machine's state has been replaced. The lock is held for writing.
func (r *Replica[R]) startFrom(p point) {
	r.appliedPosition = appliedPosition{point: p, Plan: r.Plan.from(p.Position), SnapshotSize: r.SnapshotSize, Stored: r.Stored}
	r.resetVersions(versions{}) // A snapshot's writer tells them in the log, once it is written.
	r.digest, r.corrupt, r.unchecked = r.machine.Digest(), nil, true
	r.turn = turn{since: time.Now()}
	r.vouched.Store(false)
	clear(r.diverged)
	r.publish()
}
