package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/client"
)

// ErrUnplacedSnapshots means that a restored cluster's database has found snapshots of a cluster that it knows nothing of.
//
// They may be a rehearsal's, and must then never be used. Or the backup may be older than an earlier restore, and they
// are then all that is left of the database. Both leave the same bytes, so an operator must say: see [PlaceOrigin].
var ErrUnplacedSnapshots = errors.New("the store has snapshots of a cluster that this one is not known to be restored from")

// An Origin is another cluster that has written snapshots of this database's log.
type Origin struct {
	// Snapshots has their positions, newest first.
	Snapshots []uint64 `json:"snapshots"`
	Standing  Standing `json:"standing"`
	// cluster is the hash in their headers.
	cluster uint64
}

// A Standing says what the replicas do with an [Origin]'s snapshots.
type Standing string

const (
	// Unplaced snapshots are of an unknown cluster. See [ErrUnplacedSnapshots].
	Unplaced Standing = "unplaced"
	// Inherited snapshots are of a cluster that this one was restored from. They are used unless others are Chosen.
	Inherited Standing = "inherited"
	// Chosen snapshots are those from which an operator has told the database to go on.
	Chosen Standing = "chosen"
	// Ignored snapshots are those that an operator has turned down.
	Ignored Standing = "ignored"
)

// The operator's answer is an empty object beside the snapshots. Its name has the hash of the cluster
// for which the answer was given, the hash of the origin, and the standing.
const (
	answerPrefix = "origins/"
	answerName   = answerPrefix + "%016x-%016x.%s"
)

func (h *holdings) noteOrigin(cluster, position uint64) {
	i := slices.IndexFunc(h.origins, func(o Origin) bool { return o.cluster == cluster })
	if i < 0 {
		i, h.origins = len(h.origins), append(h.origins, Origin{cluster: cluster})
	}
	h.origins[i].Snapshots = append(h.origins[i].Snapshots, position)
}

// with returns the foreign snapshots that have a standing.
func (h holdings) with(standing Standing) (positions []uint64) {
	for _, o := range h.origins {
		if o.Standing == standing {
			positions = append(positions, o.Snapshots...)
		}
	}
	return newestFirst(positions)
}

// settled reports whether the cluster has a snapshot of its own. Replicas write none while any are unplaced,
// so whatever has turned up since was written later, and cannot be what the database should have started from.
func (h holdings) settled() bool { return len(h.own) > len(h.headless) }

// placeOrigins decides which of the foreign snapshots may be restored, and whether the operator must be asked.
func (s snapshotStore) placeOrigins(ctx context.Context, held *holdings) error {
	// A cluster that was never restored has made its log itself, so all other clusters with that log came after it.
	mayAsk := len(s.lineage.ancestors) > 0 && !held.settled()
	if mayAsk && held.failure != nil {
		held.unplaced = fmt.Errorf("%w, or it may have: %v; try again, or move that snapshot out of the store", ErrUnplacedSnapshots, held.failure)
	}
	if len(held.origins) == 0 {
		return nil
	}
	answers, err := s.List(ctx, answerPrefix)
	if err != nil {
		return fmt.Errorf("list the store's %s: %w", answerPrefix, err)
	}
	for i, o := range held.origins {
		held.origins[i].Standing = s.lineage.standing(o.cluster, answers)
	}
	if held.inherited = held.with(Chosen); len(held.inherited) == 0 {
		held.inherited = held.with(Inherited)
	}
	if unplaced := held.with(Unplaced); mayAsk && len(unplaced) > 0 {
		held.unplaced = fmt.Errorf("%w, at positions %v. Say whose they are with 'switchyard db snapshots LOG --snapshots URL': "+
			"add --use %d if that was the live cluster, or --ignore %[3]d if it was a rehearsal", ErrUnplacedSnapshots, unplaced, unplaced[0])
	}
	return nil
}

func (l *lineage) standing(origin uint64, answers []blob.Object) Standing {
	said := func(standing Standing, clusters ...uint64) bool {
		return slices.ContainsFunc(clusters, func(cluster uint64) bool {
			name := fmt.Sprintf(answerName, cluster, origin, standing)
			return slices.ContainsFunc(answers, func(o blob.Object) bool { return o.Name == name })
		})
	}
	switch chosen, ignored := said(Chosen, l.own), said(Ignored, l.own); {
	case chosen && ignored: // A change of the answer was cut short.
		return Unplaced
	case chosen:
		return Chosen
	case ignored:
		return Ignored
	}
	// Otherwise the answers that were given to a restore itself, or after earlier ones, still hold.
	switch chosen, ignored := said(Chosen, l.ancestors...), said(Ignored, l.ancestors...) || slices.Contains(l.ignored, origin); {
	case chosen && ignored:
		return Unplaced
	case ignored:
		return Ignored
	case chosen, slices.Contains(l.ancestors, origin):
		return Inherited
	}
	return Unplaced
}

// Origins lists the other clusters whose snapshots of a database's log are in a store.
func Origins(ctx context.Context, log *client.Log, store blob.Store) ([]Origin, error) {
	_, held, err := takeStockOf(ctx, log, store)
	return held.origins, err
}

// PlaceOrigin records in a store that the snapshot at a position, and all others of the cluster that wrote it, are
// [Chosen] or [Ignored]. No snapshot is deleted. Replicas that are waiting for the answer go on by themselves.
func PlaceOrigin(ctx context.Context, log *client.Log, store blob.Store, position uint64, standing Standing) error {
	opposite, valid := map[Standing]Standing{Chosen: Ignored, Ignored: Chosen}[standing]
	if !valid {
		return fmt.Errorf("snapshots can be %s or %s, but not %q", Chosen, Ignored, standing)
	}
	s, held, err := takeStockOf(ctx, log, store)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(held.origins, func(o Origin) bool { return slices.Contains(o.Snapshots, position) })
	if i < 0 {
		return fmt.Errorf("the store has no readable snapshot of this log at position %d that another cluster has written", position)
	}
	origin := held.origins[i]
	if standing == Chosen && origin.Standing != Chosen {
		if held.settled() {
			return errors.New("the database has gone on without those snapshots, and has written its own: restore the cluster again to go back to them")
		}
		if others := held.with(Chosen); len(others) > 0 {
			return fmt.Errorf("the snapshots at positions %v are chosen already: ignore those first", others)
		}
	}
	if err := s.Put(ctx, fmt.Sprintf(answerName, s.lineage.own, origin.cluster, standing), strings.NewReader("")); err != nil {
		return err
	}
	return s.Delete(ctx, fmt.Sprintf(answerName, s.lineage.own, origin.cluster, opposite))
}

// takeStockOf looks at a store from outside any replica.
func takeStockOf(ctx context.Context, log *client.Log, store blob.Store) (snapshotStore, holdings, error) {
	bounds, err := log.Bounds(ctx)
	if err != nil {
		return snapshotStore{}, holdings{}, err
	}
	s := snapshotStore{store, bounds.LogId, lineageOf(bounds)}
	held, err := s.takeStock(ctx)
	if err == nil && held.stranger != "" {
		err = held.errStranger()
	}
	return s, held, err
}
