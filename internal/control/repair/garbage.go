package repair

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/background"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loop"
)

// deletesAtOnce is how many placements are deleted together.
const deletesAtOnce = 16

// collectGarbage has each node delete its own dead copies. So those of a node that
// is away cost nobody anything, and go when it returns.
func (k *Repairer) collectGarbage() {
	own := metastore.NodeBin(k.Name)
	empty := func(bin metastore.Bin) func(*loop.Task) error {
		return func(t *loop.Task) error { return k.empty(t, bin) }
	}
	k.sharedGarbage = k.newJob("deleting garbage", k.sharedGarbageDelay, empty(metastore.Shared))
	jobs := map[metastore.Bin]*background.Job{
		metastore.Unsorted: k.newJob("sorting garbage", k.peers.InTurn, k.logs.Store.SortGarbage),
		metastore.Shared:   k.sharedGarbage,
		own:                k.newJob("deleting garbage", background.After(100*time.Millisecond), empty(own)),
	}
	k.logs.Store.OnGarbage(func(bin metastore.Bin) {
		if c := jobs[bin]; c != nil {
			c.Trigger()
		}
	})
}

// empty deletes what is in a bin. It tries a place that fails no further, since
// there may be thousands of items for it and each may cost a timeout.
func (k *Repairer) empty(t *loop.Task, bin metastore.Bin) error {
	garbage, failure := k.logs.Store.Garbage(t, bin)
	listed := t.Now()
	var kept metastore.AllKept
	if len(garbage) > 0 {
		if kept, failure = k.logs.Store.Kept(t); failure != nil {
			return failure
		}
	}
	if bin == metastore.Shared { // What is kept waits in the bin until it is purged.
		garbage = slices.DeleteFunc(garbage, func(g metastore.Garbage) bool { return kept.Has(g.Placement) })
	}
	if len(garbage) > 0 {
		if err := k.logs.Store.BeforeDeletion(t); err != nil {
			return err
		}
	}
	if len(garbage) > 0 && bin == metastore.Shared {
		if err := k.BeforeSharedDelete(t); err != nil {
			return err
		}
	} else if len(garbage) > 0 {
		k.BeforeDelete(t)
	}
	t.Rand.Shuffle(len(garbage), func(i, j int) { garbage[i], garbage[j] = garbage[j], garbage[i] })
	// Fresh garbage goes on the word of the move that replaced it, so it must not wait for hours behind the reads that stale garbage needs.
	isStale := func(g metastore.Garbage) bool { return listed.Sub(g.Condemned()).Abs() > staleAfter }
	fresh := slices.DeleteFunc(slices.Clone(garbage), isStale)
	queue := slices.Concat(fresh, slices.DeleteFunc(slices.Clone(garbage), func(g metastore.Garbage) bool { return !isStale(g) }))
	failing := map[logPlace]bool{}
	var notOwned *chain.NotOwnerError
	if bin == metastore.Shared {
		defer func() { k.notOwned = notOwned }()
		if failure == nil {
			defer k.planDeletions(garbage)
		}
	}
	for some := range slices.Chunk(queue, deletesAtOnce) {
		var deleted []metastore.Garbage
		err := loop.Each(t, some, func(t *loop.Task, _ int, g metastore.Garbage) error {
			place := chain.DestinationOf(g.Placement)
			if failing[logPlace{place, 0}] || failing[logPlace{place, chain.ArchivedOf(g.Placement).Log}] {
				return nil
			}
			store, err := k.logs.Protocols.Store(place.Protocol)
			stale := isStale(g)
			for _, m := range g.Placement.AllMembers() {
				if err == nil {
					err = k.checkCopy(t, kept, g.Placement, m.Copy, stale)
				}
				if err == errSetAside {
					err = t.Wait(func(done func(error)) { k.disk.SetAside(m.Copy, done) })
				}
			}
			if err == nil {
				err = k.deleteGarbage(t, store, g.Placement, kept, stale)
			}
			if err == errNotDue {
				return nil
			} else if errors.Is(err, errStillNeeded) { // The place has not failed.
				return err
			}
			if other, ok := errors.AsType[*chain.NotOwnerError](err); ok {
				failing[logPlace{place, chain.ArchivedOf(g.Placement).Log}], notOwned = true, other
			} else if err != nil {
				failing[logPlace{place, 0}] = true
			} else {
				deleted = append(deleted, g)
			}
			return err
		})
		failure = cmp.Or(failure, err)
		if err := k.logs.Store.Collected(t, deleted); err != nil {
			return err
		}
	}
	return failure
}
