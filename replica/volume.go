package replica

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/switchyard-log/switchyard/blob"
)

// Snapshots that are written while a directory's volume is away are hidden once it is back, and the log has been trimmed behind
// them. Package blob refuses a bare mount point. But a replica may have used the mount point before the volume was first mounted,
// and then that looks like a store. So a directory has a mark, which says how far its snapshots have come, and stays if they are deleted.
// One whose mark is behind what the log says is not where the last snapshot went.

// The position is in the mark's name, so that a slow writer cannot set it back.
const markPrefix = "reached-"

// A storedSnapshot is one that the log says a store was given.
type storedSnapshot struct {
	Cursor   string
	Position uint64
	// MarkedBy is its writer's cluster, or zero if that writer left no mark. A restored cluster may well have an older copy of the store.
	MarkedBy uint64 `json:",omitempty"`
}

// A volume is what a replica knows of the place where its snapshots go.
type volume struct {
	// newest is never nil.
	newest atomic.Pointer[storedSnapshot]
	// marked is the last mark that the replica has seen. One that starts from the newest snapshot hears nothing of that in the log.
	marked atomic.Uint64
	// used says that the store has had a snapshot.
	used atomic.Bool

	mu sync.Mutex
	// mounts is the most that [blob.Directory.Mounts] has given, if counted is set.
	mounts  int
	counted bool
}

// noteStored needs the lock held for writing. It passes over another store's snapshot, and one of the log from which this one was copied.
func (r *Replica[R]) noteStored(s storedSnapshot) {
	if s.Cursor == r.config.Cursor && (r.forkedAt == nil || s.Position > *r.forkedAt) {
		r.Stored = s
		r.volume.newest.Store(&s)
		r.expectObjects()
	}
}

// expectObjects is for a store that has had snapshots. If it is an empty directory, its volume may not be mounted.
func (r *Replica[R]) expectObjects() {
	r.volume.used.Store(true)
	if dir, ok := r.config.Snapshots.(blob.Directory); ok {
		dir.NoteInUse()
	}
}

// followMount begins the store again on a volume that was mounted after the replica had started, and before the first snapshot.
func (r *Replica[R]) followMount(ctx context.Context) error {
	dir, ok := r.config.Snapshots.(blob.Directory)
	if !ok || r.volume.used.Load() {
		return nil
	}
	v := &r.volume
	v.mu.Lock()
	defer v.mu.Unlock()
	mounts, err := dir.Mounts(ctx)
	if err == nil && v.counted && mounts > v.mounts {
		err = dir.Begin(ctx)
	}
	if err == nil {
		v.mounts, v.counted = max(v.mounts, mounts), true
	}
	return err
}

// marks lists the positions of a directory's marks.
func marks(ctx context.Context, dir blob.Directory) (positions []uint64, _ error) {
	objects, err := dir.List(ctx, markPrefix)
	for _, object := range objects {
		if position, err := strconv.ParseUint(object.Name[len(markPrefix):], 10, 64); err == nil {
			positions = append(positions, position)
		}
	}
	return positions, err
}

// markStore comes before anything is written. It moves a directory's mark on to a position, or fails if that directory is not the store.
func (r *Replica[R]) markStore(ctx context.Context, position uint64) error {
	dir, ok := r.config.Snapshots.(blob.Directory)
	if !ok {
		return nil
	}
	if err := r.followMount(ctx); err != nil {
		return err
	}
	expected := r.volume.marked.Load()
	if s := r.volume.newest.Load(); s.MarkedBy == r.lineage.Load().own {
		expected = max(expected, s.Position)
	}
	marked, err := marks(ctx, dir)
	reached := marked
	if err == nil && len(marked) == 0 {
		reached, err = r.store().snapshots(ctx)
	}
	if err != nil {
		return err
	} else if slices.Max(append(reached, 0)) < expected {
		return fmt.Errorf("%s was never given the snapshot at %d, as if not mounted; mount its volume, or if that is lost for good, run 'mkdir -p %[1]s && touch %[1]s/%[3]s%[2]d' as the replica's user", dir, expected, markPrefix)
	}
	position = max(position, expected)
	if len(marked) > 0 && slices.Max(marked) >= position {
		r.volume.marked.Store(slices.Max(marked))
		return nil
	}
	if err := dir.Put(ctx, fmt.Sprint(markPrefix, position), strings.NewReader("")); err != nil {
		return err
	}
	r.volume.marked.Store(position)
	for _, old := range marked {
		_ = dir.Delete(ctx, fmt.Sprint(markPrefix, old)) // Only the furthest counts.
	}
	return nil
}
