package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/client"
)

// A store holds only snapshots that were confirmed before they were written. So any
// of them may be restored from, be trimmed to, and take an older one's place.
const (
	snapshotPrefix = "snapshot-"
	snapshotName   = snapshotPrefix + "%020d"
	// kept is two so that a damaged snapshot has one to fall back on, and so that a
	// trim overtakes only the replicas that are a whole snapshot behind.
	kept = 2
)

// release lets go of the snapshots, and of the log, before the oldest snapshot kept.
func (r *Replica[R]) release(ctx context.Context) error {
	held, err := r.ownSnapshots(ctx)
	if err != nil {
		return err
	}
	positions := held.own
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
	if len(held.foreign) > 0 { // Their cluster may be in the middle of writing another.
		r.config.Logger.Warn("the store has snapshots of another cluster, so no files are deleted from it; if that cluster is gone, delete its snapshots",
			"positions", held.foreign)
		return err
	}
	return errors.Join(err, r.collect(ctx, positions[:kept]))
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

// holdings are the positions of a store's snapshots, newest first.
//
// A restore of the metadata keeps a log's ID, so the restored database starts from the snapshots of the
// cluster before. But the restore may be a rehearsal, beside a live cluster that needs them. So a replica
// deletes, trims behind and builds on only its own cluster's snapshots, and restores from those first.
type holdings struct {
	own, foreign []uint64
	// stranger is the name of a snapshot of another log, if there is one.
	stranger string
}

func (r *Replica[R]) takeStock(ctx context.Context) (held holdings, _ error) {
	positions, err := r.snapshots(ctx)
	for _, position := range positions {
		name := fmt.Sprintf(snapshotName, position)
		h, source, err := r.open(ctx, name)
		switch {
		case errors.Is(err, errDamaged), errors.Is(err, blob.ErrNotFound), errors.Is(err, ErrWrongSnapshot):
			held.own = append(held.own, position) // No database can restore it.
			continue
		case err != nil:
			return held, fmt.Errorf("look at %s: %w", name, err)
		}
		source.body.Close()
		if h.Point.LogID != r.logID {
			held.stranger = name
		}
		if h.Cluster == r.cluster {
			held.own = append(held.own, position)
		} else {
			held.foreign = append(held.foreign, position)
		}
	}
	return held, err
}

// ownSnapshots is takeStock for a replica that is about to change the store, or to trim.
//
// Two databases that are given one empty store both start. Each would then delete the
// other's snapshots, and trim its log behind snapshots that it cannot restore. So a
// store that has any snapshot of another log is left alone.
func (r *Replica[R]) ownSnapshots(ctx context.Context) (holdings, error) {
	held, err := r.takeStock(ctx)
	if err == nil && held.stranger != "" {
		err = fmt.Errorf("%w: %s comes from another log: give each database a store of its own", ErrWrongSnapshot, held.stranger)
	}
	return held, err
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
