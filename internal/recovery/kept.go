package recovery

import (
	"slices"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// RecordKept returns once two manifests have the store's [metastore.Kept] records, so that a restore has them even without one of the two.
// A node that is left alone with an operator's own store makes do with its own manifest. The log cannot be deleted until a second node is up, and that reads the records too.
func (b *Recorder) RecordKept(t *loop.Task) error {
	request := flushRequest{Kept: true}
	alone := !slices.ContainsFunc(b.peers.All(), func(p *health.Peer) bool { return p.Name != b.Name && !p.Down })
	if alone && !b.recordedBy(t, 1, []string{b.Name}, request, maxRecordTimeout) || !alone && !b.recordOnTwo(t, request) {
		return api.Errorf(api.Error_REFUSED, "nothing was given up, since too few nodes can record on their disks which copies must be kept: ask again")
	}
	return nil
}

// refillBin ends a restore. An archived copy that was given up waits in the bin for its purge, and the bin was lost
// with the store. No walk finds the copy if its log has been deleted, so a purge would leave its objects for ever. So it is with the strays.
func (r *Rebuilder) refillBin(t *loop.Task, e *evidence) error {
	store, strays := r.logs.Store, r.strays(t, e)
	kept, err := store.Kept(t)
	archived := slices.DeleteFunc(kept, func(k metastore.Kept) bool { return k.Placement.Protocol != api.ArchiveProtocol })
	if len(archived)+len(strays) == 0 {
		return err
	}
	// The chains are read before the garbage, which is the order in which a placement passes through them.
	known := map[uint64]bool{}
	if err := store.Sync(t); err != nil {
		return err
	}
	for _, c := range store.Chains() {
		for s := range c.All() {
			t.Breathe(len(known))
			for _, p := range s.Placements() {
				known[p.ID] = true
			}
		}
	}
	if err := store.SortGarbage(t); err != nil {
		return err
	}
	garbage, err := store.Garbage(t, metastore.Shared)
	for _, g := range garbage {
		known[g.Placement.ID] = true
	}
	for _, k := range archived {
		if err == nil && !known[k.Placement.ID] {
			err = store.CondemnAgain(t, k.Placement)
		}
	}
	if err != nil {
		return err
	}
	for _, k := range archived {
		known[k.Placement.ID] = true
	}
	return store.CondemnUnchecked(t, slices.DeleteFunc(strays, func(p loglet.Placement) (seen bool) {
		seen, known[p.ID] = known[p.ID], true
		return seen
	}))
}
