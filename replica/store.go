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

// A store holds only snapshots that were confirmed before they were written. So any of them may be
// restored from. Once it has been read back, it may also be trimmed to, and take an older one's place.
const (
	snapshotPrefix = "snapshot-"
	snapshotName   = snapshotPrefix + "%020d"
	// kept is two so that a damaged snapshot has one to fall back on, and so that a
	// trim overtakes only the replicas that are a whole snapshot behind.
	kept = 2
)

// keepFrom returns the position before which snapshots and log are no longer needed, and how many intact snapshots
// there are from there on. It returns zeros while everything must stay.
func (r *Replica[R]) keepFrom(ctx context.Context, held holdings, justRead uint64) (oldest uint64, count int, _ error) {
	intact, err := r.findIntact(ctx, held, justRead)
	if err != nil || len(intact) == 0 || len(intact) < min(kept, len(held.own)+len(held.unreadable)) {
		return 0, 0, err
	}
	// A snapshot's writer may not have got as far as the sync. One that is gone has been replaced by newer ones.
	if err := blob.Confirm(ctx, r.config.Snapshots, fmt.Sprintf(snapshotName, intact[0])); errors.Is(err, blob.ErrNotFound) {
		return 0, 0, nil
	} else if err != nil {
		return 0, 0, err
	}
	// Reading them has taken a while, in which a skip may have come to need an older one.
	if err := r.reachTail(ctx); err != nil {
		return 0, 0, err
	}
	r.mu.RLock()
	defer r.mu.RUnlock()
	// A snapshot from before a correction may have applied what that leaves out. So nothing goes until there are two after it.
	if oldest = intact[len(intact)-1]; oldest < r.AfterCorrection {
		return 0, 0, nil
	}
	return oldest, len(intact), nil
}

// release lets go of the snapshots, and of the log, before the oldest snapshot kept. The one at justRead has just been written and read back.
func (r *Replica[R]) release(ctx context.Context, justRead uint64) error {
	held, err := r.ownSnapshots(ctx)
	if err != nil {
		return err
	}
	oldest, count, err := r.keepFrom(ctx, held, justRead)
	if err != nil {
		return err
	} else if count == 0 {
		_, err := r.guard(ctx, held)
		return err
	}
	// The trim is asked for at once, since the cursor may take seconds to move. If this replica stops
	// meanwhile, the next one to start moves the cursor, and the log carries the trim out.
	if r.config.Trim && count == kept {
		var asking sync.WaitGroup
		defer asking.Wait()
		asking.Go(func() { _, _ = r.config.Log.Trim(ctx, oldest) }) // It is asked for again below.
	}
	if err := r.setCursor(ctx, oldest); err != nil {
		return err
	}
	if count < kept {
		return nil
	}
	if r.config.Trim {
		err = insist(ctx, func() error {
			_, err := r.config.Log.Trim(ctx, oldest)
			return err
		})
	}
	staying := slices.Index(held.own, oldest) + 1
	for _, position := range held.own[staying:] {
		if len(held.foreign) == 0 || !slices.Contains(held.headless, position) { // A headless one may be the other cluster's.
			err = errors.Join(err, r.config.Snapshots.Delete(ctx, fmt.Sprintf(snapshotName, position)))
		}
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
	return errors.Join(err, r.collect(ctx, held.own[:staying]))
}

// guard makes sure that the cursor exists, and is not ahead of the snapshots or of this replica. It has not read the
// snapshots back, so it never moves the cursor on. Instead it reports whether [Replica.review] might.
func (r *Replica[R]) guard(ctx context.Context, held holdings) (lags bool, _ error) {
	positions := held.own
	if len(positions) == 0 {
		positions = held.inherited
	}
	wanted := min(r.Status().Position, held.oldestKept(positions))
	cursors, _ := r.config.Log.Cursors(ctx, r.config.Cursor)
	// It is usually in place. To set it all the same would have every start wait for the nodes' disks.
	if at, exists := cursors[r.config.Cursor]; exists && at <= wanted {
		return at < wanted, nil
	} else if at > held.newest() {
		r.expectObjects()
		// The store's volume may not be mounted. After a loss the cursor may be all that tells of its snapshots.
		if bounds, err := r.bounds(ctx); err != nil || bounds.LostTo > held.newest() {
			return false, err
		}
	}
	oldest := slices.Min(append([]uint64{wanted}, positions...))
	return oldest < wanted, r.setCursor(ctx, oldest)
}

// review reads the snapshots back, has a damaged one replaced, and moves the cursor on if their writer did not get that far.
func (r *Replica[R]) review(ctx context.Context) error {
	held, err := r.ownSnapshots(ctx)
	if err != nil {
		return err
	}
	oldest, _, err := r.keepFrom(ctx, held, 0)
	if err != nil {
		return err
	}
	cursors, err := r.config.Log.Cursors(ctx, r.config.Cursor)
	if err != nil || cursors[r.config.Cursor] >= oldest {
		return err
	}
	return r.setCursor(ctx, oldest)
}

// sweep removes what replicas that crashed have left of their uploads.
func (r *Replica[R]) sweep(ctx context.Context) {
	if bucket, ok := r.config.Snapshots.(blob.Sweeper); ok {
		if err := bucket.Sweep(ctx, snapshotPrefix, blob.AbandonedAfter); err != nil && ctx.Err() == nil {
			r.config.Logger.Warn("cannot remove interrupted uploads from the store; allow listing and aborting multipart uploads", "error", err)
		}
	}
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

// oldestKept is what [Replica.keepFrom] comes to if every snapshot is intact.
func (h holdings) oldestKept(positions []uint64) uint64 {
	if len(positions) == 0 {
		return 0
	} else if h.lacksFallback() {
		return positions[len(positions)-1]
	}
	return positions[min(len(positions), kept)-1]
}

// watchSnapshots makes a snapshot urgent while no replica could start from those in the store, because the
// log after them has been lost or trimmed. The running replicas then hold the only copies, and nothing else shows it.
func (r *Replica[R]) watchSnapshots() {
	var newest uint64
	for cluster := r.lineage.Load().id; sleep.For(r.ctx, max(r.config.RecoveryDelay/recoveryRounds, time.Second)); {
		_ = r.followMount(r.ctx) // A write to the store tries again, and reports the failure.
		bounds, err := r.bounds(r.ctx)
		if err != nil {
			continue
		}
		if cluster != bounds.ClusterId { // A restore may have lost the cursor.
			err := r.guardSnapshots(r.ctx)
			if errors.Is(err, ErrUnplacedSnapshots) {
				r.config.Logger.Error("this replica writes no snapshot and crosses no gap until you answer", "error", err)
			}
			if err == nil || errors.Is(err, ErrUnplacedSnapshots) {
				cluster = bounds.ClusterId
			}
		}
		if r.reviewDue.Swap(false) {
			if err := r.review(r.ctx); err != nil && r.ctx.Err() == nil {
				r.config.Logger.Warn("cannot check the snapshots; the next one's writer will", "error", err)
			}
		}
		needed := max(bounds.TrimPoint, bounds.LostTo)
		if newest >= needed || r.progress.position.Load() < needed {
			continue
		}
		held, err := r.takeStock(r.ctx)
		if err != nil {
			continue
		}
		reaching := slices.DeleteFunc(held.usable(), func(position uint64) bool { return position < needed })
		// If only one reaches, everything rests on that one.
		if len(reaching) > 1 || len(reaching) == 1 && !errors.Is(r.store().readBack(r.ctx, reaching[0]), errDamaged) {
			newest = reaching[0]
			continue
		}
		r.mu.Lock()
		// Another replica may be writing one, which takes a while.
		urgent := !r.turn.urgent && (r.turn.began < needed || time.Since(r.turn.since) >= r.config.SnapshotInterval)
		r.turn.urgent = r.turn.urgent || urgent
		r.mu.Unlock()
		if urgent {
			r.config.Logger.Error("the log no longer reaches back to the newest snapshot; keep the replicas running until they have written another",
				"snapshot", held.newest(), "log_is_whole_from", needed)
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
	return held, cmp.Or(err, held.unplaced)
}
