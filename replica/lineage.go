package replica

import (
	"context"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

// A lineage says whose snapshots a replica may use, by the hashes in their headers.
//
// A restore of the metadata keeps a log's ID and makes a new cluster, whose database starts from the
// snapshots of the clusters before. But a rehearsal makes a new cluster too, and nothing that its
// database has written may reach the live one. Where the log is trimmed or lost, only this tells them apart.
type lineage struct {
	id  string
	own uint64
	// ancestors is empty only if the cluster was never restored. It has the hash of "" if some are unknown.
	ancestors []uint64
	// ignored are the clusters that a restore was told to leave out.
	ignored []uint64
	// named counts the clusters that the tail check named. More can come while the logs are being rebuilt.
	named int
}

// bounds is a tail check, from which a replica that runs through a restore learns of its new cluster.
func (r *Replica[R]) bounds(ctx context.Context) (*api.TailResponse, error) {
	bounds, err := r.config.Log.Bounds(ctx)
	if err != nil {
		return nil, err
	}
	// A replica that was cut off may hear the new log's short tail before it hears of the deletion.
	if bounds.LogId != r.logID {
		if bounds.ClusterId != r.lineage.Load().id { // That proves no deletion.
			return nil, fmt.Errorf("%w: the nodes are of another cluster, in which another log has its name", client.ErrNoSuchLog)
		}
		r.stop(fmt.Errorf("%w: %w: the log has been deleted, and another has its name", ErrStopped, client.ErrNoSuchLog))
		return nil, r.Err()
	}
	if bounds.ClusterId != r.lineage.Load().id {
		if err := r.checkFork(ctx); err != nil {
			return nil, err
		}
	}
	if err := refuseStandby(r.config.Log, bounds); err != nil { // A restore can undo a promotion.
		return nil, err
	}
	r.learnLineage(bounds)
	return bounds, nil
}

func lineageOf(bounds *api.TailResponse) *lineage {
	l := &lineage{id: bounds.ClusterId, own: xxhash.Sum64String(bounds.ClusterId), named: len(bounds.AncestorIds) + len(bounds.IgnoredIds)}
	for _, id := range bounds.AncestorIds {
		l.ancestors = append(l.ancestors, xxhash.Sum64String(id))
	}
	for _, id := range bounds.IgnoredIds {
		l.ignored = append(l.ignored, xxhash.Sum64String(id))
	}
	return l
}

func (r *Replica[R]) learnLineage(bounds *api.TailResponse) {
	old := r.lineage.Load()
	if old != nil && old.id == bounds.ClusterId && old.named >= len(bounds.AncestorIds)+len(bounds.IgnoredIds) {
		return
	}
	l := lineageOf(bounds)
	if old != nil { // The replica's own state comes from there.
		l.ancestors = slices.DeleteFunc(slices.Concat(l.ancestors, old.ancestors, []uint64{old.own}), func(cluster uint64) bool { return cluster == l.own })
	}
	r.lineage.CompareAndSwap(old, l)
}
