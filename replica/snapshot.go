package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/client"
)

var (
	// ErrNoSnapshot means that the log has been trimmed past every snapshot in the store.
	ErrNoSnapshot = errors.New("no snapshot reaches the log's trim point")
	// ErrWrongSnapshot means that a snapshot is intact, but cannot be this database's.
	ErrWrongSnapshot = errors.New("the snapshot does not fit")
)

const (
	snapshotPrefix = "snapshot-"
	snapshotName   = snapshotPrefix + "%020d"
	snapshotFormat = 1
	// kept is two so that a damaged snapshot has one to fall back on, and so that a
	// trim overtakes only the replicas that are a whole snapshot behind.
	kept = 2
)

// A snapshot is a header and then the state machine's bytes, all in frames.
type header struct {
	Format uint64
	Point  point
	Digest uint64
}

// Snapshot writes a snapshot now, moves the cursor, and returns the first position
// that the snapshot does not cover. Commands go on meanwhile.
func (r *Replica[R]) Snapshot(ctx context.Context) (position uint64, err error) {
	if r.config.Snapshots == nil {
		return 0, errors.New("the replica has no store for snapshots")
	}
	began := time.Now()
	r.mu.Lock()
	h, write := header{snapshotFormat, r.point, r.machine.Digest()}, r.machine.Snapshot()
	r.mu.Unlock()

	from, to := io.Pipe()
	written := make(chan struct{})
	go func() {
		defer close(written)
		frames := newFrameWriter(to)
		err := errors.Join(binary.Write(frames, binary.LittleEndian, h), write(frames))
		if err == nil {
			err = frames.Close()
		}
		to.CloseWithError(err)
	}()
	err = r.config.Snapshots.Put(ctx, fmt.Sprintf(snapshotName, h.Point.Position), from)
	from.Close()
	<-written
	if err != nil {
		return 0, fmt.Errorf("write a snapshot: %w", err)
	}
	r.config.Logger.Info("wrote a snapshot", "position", h.Point.Position, "took", time.Since(began))
	return h.Point.Position, r.release(ctx)
}

// release lets go of the snapshots, and of the log, before the oldest snapshot kept.
func (r *Replica[R]) release(ctx context.Context) error {
	positions, err := r.snapshots(ctx)
	if err != nil {
		return err
	}
	oldest := oldestKept(positions)
	if err := r.setCursor(ctx, oldest); err != nil {
		return err
	}
	if len(positions) < kept {
		return nil
	}
	if r.config.Trim {
		_, err = r.config.Log.Trim(ctx, oldest)
	}
	for _, position := range positions[kept:] {
		err = errors.Join(err, r.config.Snapshots.Delete(ctx, fmt.Sprintf(snapshotName, position)))
	}
	return err
}

// setCursor may race with another replica's and set the cursor back, which only
// holds the trim a little longer.
func (r *Replica[R]) setCursor(ctx context.Context, position uint64) error {
	if err := r.config.Log.SetCursor(ctx, r.config.Cursor, position); err != nil && !errors.Is(err, client.ErrTrimmed) {
		return fmt.Errorf("set the cursor: %w", err)
	}
	return nil
}

func oldestKept(positions []uint64) uint64 {
	if len(positions) == 0 {
		return 0
	}
	return positions[min(len(positions), kept)-1]
}

// snapshots lists the positions of the snapshots, newest first.
func (r *Replica[R]) snapshots(ctx context.Context) ([]uint64, error) {
	if r.config.Snapshots == nil {
		return nil, nil
	}
	objects, err := r.config.Snapshots.List(ctx, snapshotPrefix)
	if err != nil {
		return nil, fmt.Errorf("list the snapshots: %w", err)
	}
	var positions []uint64
	for _, object := range slices.Backward(objects) {
		var position uint64
		if _, err := fmt.Sscanf(object.Name, snapshotName, &position); err == nil && object.Name == fmt.Sprintf(snapshotName, position) {
			positions = append(positions, position)
		}
	}
	return positions, nil
}

// resume restores the newest snapshot that it can, and makes sure of the cursor.
func (r *Replica[R]) resume(ctx context.Context) error {
	bounds, err := r.config.Log.Bounds(ctx)
	if err != nil {
		return err
	}
	if err := r.restore(ctx, bounds.TrimPoint); err != nil {
		if bounds.TrimPoint > 0 || errors.Is(err, ErrWrongSnapshot) {
			return err
		}
		if !errors.Is(err, ErrNoSnapshot) {
			r.config.Logger.Warn("cannot restore a snapshot; replaying the whole log", "error", err)
		}
	}
	positions, err := r.snapshots(ctx)
	if err != nil {
		return err
	}
	return r.setCursor(ctx, min(r.Position, oldestKept(positions)))
}

// restore restores the newest snapshot that it can read, of those at or after least.
func (r *Replica[R]) restore(ctx context.Context, least uint64) error {
	positions, err := r.snapshots(ctx)
	if err != nil {
		return err
	}
	err = fmt.Errorf("%w, %d: give this replica the snapshots that the log was trimmed behind", ErrNoSnapshot, least)
	for _, position := range positions {
		if position < least {
			break
		}
		name := fmt.Sprintf(snapshotName, position)
		if err = r.restoreFrom(ctx, name); err == nil {
			r.config.Logger.Info("restored a snapshot", "position", position)
			return nil
		}
		if errors.Is(err, blob.ErrNotFound) {
			if now, _ := r.snapshots(ctx); !slices.Equal(now, positions) { // Newer ones have replaced it.
				return r.restore(ctx, least)
			}
		}
		if err = fmt.Errorf("restore %s: %w", name, err); errors.Is(err, ErrWrongSnapshot) {
			break
		}
		r.config.Logger.Warn("cannot read a snapshot", "error", err)
	}
	return err
}

func (r *Replica[R]) restoreFrom(ctx context.Context, name string) error {
	body, err := r.config.Snapshots.Get(ctx, name)
	if err != nil {
		return err
	}
	defer body.Close()
	frames := newFrameReader(body)
	var h header
	if err := binary.Read(frames, binary.LittleEndian, &h); err != nil {
		return err
	}
	if h.Format != snapshotFormat {
		return fmt.Errorf("%w: its format is %d, which needs a newer version", ErrWrongSnapshot, h.Format)
	}
	if err := r.checkOrigin(ctx, h.Point); err != nil {
		return err
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	if err := r.machine.Restore(frames); err != nil {
		return err
	}
	if r.machine.Digest() != h.Digest {
		return fmt.Errorf("%w: the state machine has restored a state with another digest than the one it saved", ErrWrongSnapshot)
	}
	r.point = h.Point
	r.restores++
	r.checks.oldest = r.Position
	r.checks.remember(r.point)
	r.turn = turn{since: time.Now()}
	r.proposals.skipTo(r.Position)
	r.progress.advance(r.Position)
	return nil
}

// checkOrigin refuses a snapshot of another log, or of an earlier one with the
// same name, provided that the last entry it covers is not trimmed.
func (r *Replica[R]) checkOrigin(ctx context.Context, p point) error {
	if p.Position == 0 {
		return nil
	}
	for e, err := range r.config.Log.Read(ctx, client.From(p.Position-1), client.To(p.Position)) {
		switch {
		case errors.Is(err, client.ErrTrimmed), err == nil && xxhash.Sum64(e.Data) == p.LastEntry:
			return nil
		case err != nil && !errors.Is(err, client.ErrPastTail):
			return err
		}
	}
	return fmt.Errorf("%w: it was taken of another log", ErrWrongSnapshot)
}
