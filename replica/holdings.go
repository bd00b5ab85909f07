package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/switchyard-log/switchyard/blob"
)

// A snapshotStore is a store as one database sees it.
type snapshotStore struct {
	blob.Store // nil if the replica has none
	logID      uint64
	lineage    *lineage
}

func (r *Replica[R]) store() snapshotStore {
	return snapshotStore{r.config.Snapshots, r.logID, r.lineage.Load()}
}

// holdings are the positions of a store's snapshots, newest first. They go by the snapshots' headers, so
// any of them may turn out to be damaged: see [snapshotStore.readBack].
//
// Another cluster may be a live one that needs its snapshots: see [lineage]. So a replica deletes,
// trims behind and builds on only its own cluster's, and restores from those first.
type holdings struct {
	own, foreign []uint64
	// headless are those of own whose header is damaged, so that nothing shows whose they really are.
	headless []uint64
	// inherited are those of foreign that the replica may restore.
	inherited []uint64
	// origins groups this log's foreign snapshots by the cluster that wrote them.
	origins []Origin
	// unplaced is set while the operator must say whose some of them are. It matches [ErrUnplacedSnapshots].
	unplaced error
	// unreadable may be anybody's, and may be intact. They are neither relied on nor deleted. failure says why for one of them.
	unreadable []uint64
	failure    error
	// stranger is the name of a snapshot of another log, if there is one.
	stranger string
	// afterCorrection is the position after the last correction that any of own has passed.
	afterCorrection uint64
}

func newestFirst(positions []uint64) []uint64 {
	return slices.SortedFunc(slices.Values(positions), func(a, b uint64) int { return cmp.Compare(b, a) })
}

// usable returns the snapshots that may be this database's, as far as their headers show.
func (h holdings) usable() []uint64 { return newestFirst(slices.Concat(h.own, h.inherited)) }

func (h holdings) newest() uint64 { return slices.Max(append(h.usable(), 0)) }

func (h holdings) errStranger() error {
	return fmt.Errorf("%w: %s comes from another log: give each database a store of its own", ErrWrongSnapshot, h.stranger)
}

func (r *Replica[R]) takeStock(ctx context.Context) (holdings, error) {
	return r.store().takeStock(ctx)
}

func (s snapshotStore) takeStock(ctx context.Context) (held holdings, _ error) {
	positions, err := s.snapshots(ctx)
	if err != nil {
		return held, err
	}
	for _, position := range positions {
		name := fmt.Sprintf(snapshotName, position)
		h, source, err := s.open(ctx, name)
		switch {
		case errors.Is(err, errDamaged), errors.Is(err, blob.ErrNotFound):
			held.own, held.headless = append(held.own, position), append(held.headless, position)
			continue
		case err != nil:
			held.unreadable, held.failure = append(held.unreadable, position), fmt.Errorf("look at %s: %w", name, err)
			if ctx.Err() != nil {
				return held, held.failure
			}
			continue
		}
		source.body.Close()
		if h.Point.LogID != s.logID {
			held.stranger = name
		}
		if h.Cluster == s.lineage.own {
			held.own, held.afterCorrection = append(held.own, position), max(held.afterCorrection, h.Point.AfterCorrection)
			continue
		}
		held.foreign = append(held.foreign, position)
		if h.Point.LogID == s.logID {
			held.noteOrigin(h.Cluster, position)
		}
	}
	err = s.placeOrigins(ctx, &held)
	return held, err
}

// snapshots lists the positions of the snapshots, newest first.
func (s snapshotStore) snapshots(ctx context.Context) ([]uint64, error) {
	if s.Store == nil {
		return nil, nil
	}
	objects, err := s.List(ctx, snapshotPrefix)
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
