package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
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
	oldest := held.oldestKept(positions)
	if held.lacksFallback() {
		return r.setCursor(ctx, oldest)
	}
	// The trim is asked for at once, since the cursor may take seconds to move. If this replica stops
	// meanwhile, the next one to start moves the cursor, and the log carries the trim out.
	if r.config.Trim && len(positions) >= kept {
		var asking sync.WaitGroup
		defer asking.Wait()
		asking.Go(func() { _, _ = r.config.Log.Trim(ctx, oldest) }) // It is asked for again below.
	}
	if err := r.setCursor(ctx, oldest); err != nil {
		return err
	}
	if len(positions) < kept {
		return nil
	}
	if r.config.Trim {
		err = insist(ctx, func() error {
			_, err := r.config.Log.Trim(ctx, oldest)
			return err
		})
	}
	for _, position := range positions[kept:] {
		err = errors.Join(err, r.config.Snapshots.Delete(ctx, fmt.Sprintf(snapshotName, position)))
	}
	if held.failure != nil {
		r.config.Logger.Warn("the store has a snapshot that cannot be read, so no files are deleted from it; if that lasts, delete the snapshot", "error", held.failure)
		return err
	}
	if len(held.foreign) > 0 { // Their cluster may be in the middle of writing another.
		r.config.Logger.Warn("the store has snapshots of another cluster, so no files are deleted from it; if that cluster is gone, delete its snapshots",
			"positions", held.foreign)
		return err
	}
	return errors.Join(err, r.collect(ctx, positions[:kept]))
}

// setCursor may race with another replica's and set the cursor back, which only holds the trim a little longer.
// If the position is trimmed, the cursor may not exist yet, so it goes to the trim point and guards what is left.
func (r *Replica[R]) setCursor(ctx context.Context, position uint64) error {
	err := insist(ctx, func() error { return r.config.Log.SetCursor(ctx, r.config.Cursor, position) })
	if trimmed, _ := errors.AsType[*api.Error](err); errors.Is(err, client.ErrTrimmed) && trimmed.Value > position {
		return r.setCursor(ctx, trimmed.Value)
	} else if err != nil {
		return fmt.Errorf("set the cursor: %w", err)
	}
	return nil
}

// insist repeats a change that had no answer, and that another replica's has overtaken.
func insist(ctx context.Context, change func() error) error {
	for {
		if err := change(); !errors.Is(err, client.ErrUnknown) || ctx.Err() != nil {
			return err
		}
	}
}

// lacksFallback reports whether a correction lies between the two newest snapshots. The older may have applied
// what that leaves out, so all the others stay, with their log, until there are two after it.
func (h holdings) lacksFallback() bool {
	return len(h.own) >= kept && h.own[kept-1] < h.afterCorrection
}

func (h holdings) oldestKept(positions []uint64) uint64 {
	if len(positions) == 0 {
		return 0
	} else if h.lacksFallback() {
		return positions[len(positions)-1]
	}
	return positions[min(len(positions), kept)-1]
}

// holdings are the positions of a store's snapshots, newest first.
//
// Another cluster may be a live one that needs its snapshots: see [lineage]. So a replica deletes,
// trims behind and builds on only its own cluster's, and restores from those first.
type holdings struct {
	own, foreign []uint64
	// inherited are those of foreign that the replica may restore.
	inherited []uint64
	// unreadable may be anybody's, and may be intact. They are neither relied on nor deleted. failure says why for one of them.
	unreadable []uint64
	failure    error
	// stranger is the name of a snapshot of another log, if there is one.
	stranger string
	// afterCorrection is the position after the last correction that any of own has passed.
	afterCorrection uint64
}

// usable returns the snapshots that may be this database's, as far as their headers show.
func (h holdings) usable() []uint64 {
	return slices.SortedFunc(slices.Values(slices.Concat(h.own, h.inherited)), func(a, b uint64) int { return cmp.Compare(b, a) })
}

func (h holdings) newest() uint64 { return slices.Max(append(h.usable(), 0)) }

func (r *Replica[R]) takeStock(ctx context.Context) (held holdings, _ error) {
	positions, err := r.snapshots(ctx)
	lineage, others := r.lineage.Load(), map[uint64]bool{}
	for _, position := range positions {
		name := fmt.Sprintf(snapshotName, position)
		h, source, err := r.open(ctx, name)
		switch {
		case errors.Is(err, errDamaged), errors.Is(err, blob.ErrNotFound), errors.Is(err, ErrWrongSnapshot):
			held.own = append(held.own, position) // No database can restore it.
			continue
		case err != nil:
			held.unreadable, held.failure = append(held.unreadable, position), fmt.Errorf("look at %s: %w", name, err)
			if ctx.Err() != nil {
				return held, held.failure
			}
			continue
		}
		source.body.Close()
		if h.Point.LogID != r.logID {
			held.stranger = name
		}
		if h.Cluster == lineage.own {
			held.own, held.afterCorrection = append(held.own, position), max(held.afterCorrection, h.Point.AfterCorrection)
			continue
		}
		held.foreign, others[h.Cluster] = append(held.foreign, position), true
		if slices.Contains(lineage.ancestors, h.Cluster) {
			held.inherited = append(held.inherited, position)
		}
	}
	if lineage.incomplete && len(others) == 1 && len(held.usable()) == 0 { // There is no choice to get wrong.
		held.inherited = held.foreign
	}
	return held, err
}

// watchSnapshots makes a snapshot urgent while no replica could start from those in the store, because the
// log after them has been lost or trimmed. The running replicas then hold the only copies, and nothing else shows it.
func (r *Replica[R]) watchSnapshots() {
	var newest uint64
	for cluster := r.lineage.Load().id; sleep.For(r.ctx, max(r.config.RecoveryDelay/recoveryRounds, time.Second)); {
		bounds, err := r.bounds(r.ctx)
		if err != nil {
			continue
		}
		if cluster != bounds.ClusterId && r.guardSnapshots(r.ctx) == nil { // A restore may have lost the cursor.
			cluster = bounds.ClusterId
		}
		needed := max(bounds.TrimPoint, bounds.LostTo)
		if newest >= needed || r.progress.position.Load() < needed {
			continue
		}
		held, err := r.takeStock(r.ctx)
		if newest = held.newest(); err != nil || newest >= needed {
			continue
		}
		r.mu.Lock()
		// Another replica may be writing one, which takes a while.
		urgent := !r.turn.urgent && (r.turn.began < needed || time.Since(r.turn.since) >= r.config.SnapshotInterval)
		r.turn.urgent = r.turn.urgent || urgent
		r.mu.Unlock()
		if urgent {
			r.config.Logger.Error("the log no longer reaches back to the newest snapshot; keep the replicas running until they have written another",
				"snapshot", newest, "log_is_whole_from", needed)
		}
	}
}

// ownSnapshots is takeStock for a replica that is about to change the store, or to trim.
//
// Two databases that are given one empty store both start. Each would then delete the
// other's snapshots, and trim its log behind snapshots that it cannot restore. So a
// store that has any snapshot of another log is left alone.
func (r *Replica[R]) ownSnapshots(ctx context.Context) (holdings, error) {
	held, err := r.takeStock(ctx)
	if err == nil && held.stranger != "" {
		err = held.errStranger()
	}
	return held, err
}

func (h holdings) errStranger() error {
	return fmt.Errorf("%w: %s comes from another log: give each database a store of its own", ErrWrongSnapshot, h.stranger)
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
