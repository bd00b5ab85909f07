package repair

import (
	"errors"
	"maps"
	"slices"

	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A holder's ring may have the last copy of entries that were given up: the holder was away when the loss was accepted, or a restore could
// not tell whose they are. So before a ring forgets such batches, its node writes them to a copy of their own, and sets that aside like any other.

var errStillRestoring = errors.New("a restore may still need the ring")

// rescueAfterRestore sets aside all that the logs lack and that is not known to be trimmed or deleted, once
// after each restore that may have given anything up. The ring must forget nothing until it succeeds.
func (k *Repairer) rescueAfterRestore(t *loop.Task) error {
	store := k.logs.Store
	self, _ := store.Node(k.Name)
	restore := store.Restoration().ID
	joined := self.Swept != 0 && self.Disk == k.peers.Get(k.Name).Disk
	if k.Ring == nil || restore == 0 || joined && self.Rescued == restore || store.ClusterVersion() < version.V5 {
		return nil
	} else if !joined || store.Holding() || store.Sync(t) != nil || store.Holding() || !k.SearchedHere(t) {
		return errStillRestoring
	}
	gaveUp, err := k.mayHaveGivenUp(t)
	if err == nil && gaveUp {
		var kept metastore.AllKept
		if kept, err = store.Kept(t); err == nil {
			err = k.rescue(t, func(id, segment uint64) bool { return !k.Spent(id) || len(kept.Of(segment)) > 0 })
		}
	}
	if err != nil {
		return err
	}
	return store.UpdateNode(t, k.Name, func(n *metastore.Node) error {
		n.Rescued = restore
		return nil
	})
}

// mayHaveGivenUp reports whether an accepted loss or a restore may have taken entries out of some log.
func (k *Repairer) mayHaveGivenUp(t *loop.Task) (bool, error) {
	store := k.logs.Store
	kept, err := store.Kept(t)
	return len(kept) > 0 || len(store.Restoration().Descent.From) > 0 || slices.ContainsFunc(store.Chains(), func(c *chain.Chain) bool { return c.LostTo > 0 }), err
}

// awaitsRescue reports whether a retiring node may yet set something aside, which its operator would miss in given-up/.
// Only that node can tell, so it finishes such a retirement itself. One that is down, or whose disk or ring has failed, has nothing to offer.
func (k *Repairer) awaitsRescue(t *loop.Task, name string) (bool, error) {
	if k.Ring == nil && !k.logs.Store.Restoring() || k.view.nodes[name].failed || k.unheard(name) {
		return false, nil
	} else if gaveUp, err := k.mayHaveGivenUp(t); err != nil || !gaveUp || name != k.Name {
		return gaveUp, err
	}
	if k.Ring == nil {
		return false, nil
	}
	held, _ := loop.Await(t, k.Ring.List)
	for _, id := range slices.Sorted(maps.Keys(held.Copies)) {
		if stored := held.Copies[id].Stored; len(stored) > 0 {
			raw, err := loop.Await(t, func(done func([][]byte, error)) { k.Ring.Read(id, stored[0].From, stored[0].To, 1, done) })
			if err != nil {
				return true, nil
			} else if _, err := batch.Intact(raw[0]); err == nil { // A saved notice is no batch, and stays while its segment is open.
				return true, nil
			}
		}
	}
	return false, nil
}

// rescueEnded does the same as [Repairer.rescueAfterRestore] for those of some copies whose segments an accepted loss has touched.
func (k *Repairer) rescueEnded(t *loop.Task, copies []uint64) error {
	if k.Ring == nil || len(copies) == 0 {
		return nil
	}
	kept, err := k.logs.Store.Kept(t)
	if err != nil || len(kept) == 0 {
		return err
	}
	return k.rescue(t, func(id, segment uint64) bool { return slices.Contains(copies, id) && len(kept.Of(segment)) > 0 })
}

// rescue sets aside the batches of the chosen copies that no log has.
func (k *Repairer) rescue(t *loop.Task, chosen func(id, segment uint64) bool) error {
	held, err := loop.Await(t, k.Ring.List)
	if err != nil {
		return err
	}
	type place struct {
		*chain.Segment
		trim batch.Position
	}
	places := map[uint64]place{}
	// A segment with fillers has holes, and nothing reads a stand-in but through its remnant.
	named := func(_ *chain.Chain, s *chain.Segment) bool { return s.Salvages == 0 && !s.Remains().Unplaced() }
	for c, s := range k.segments(t, named) {
		places[s.ID] = place{s, c.Trim}
		if s.End == nil && c.Successor != nil {
			places[c.Successor.ID] = place{&c.Successor.Segment, c.Trim}
		}
	}
	mayBeWrongHistory := len(k.logs.Store.Restoration().Descent.From) > 0 // Its trims may not be this disk's.
	inLog := func(b batch.Batch) bool {
		p, ok := places[b.Segment()]
		return ok && (p.End == nil || b.Start().Offset < p.End.Offset) && (b.Start().Position >= p.trim || !mayBeWrongHistory)
	}
	for _, id := range slices.Sorted(maps.Keys(held.Copies)) {
		if err := k.rescueCopy(t, id, held.Copies[id].Stored, chosen, inLog); err != nil {
			return err
		}
	}
	return nil
}

func (k *Repairer) rescueCopy(t *loop.Task, id uint64, stored []disk.Range, chosen func(id, segment uint64) bool, inLog func(batch.Batch) bool) error {
	written := false
	for _, r := range stored {
		for at := r.From; at < r.To; {
			raw, err := loop.Await(t, func(done func([][]byte, error)) { k.Ring.Read(id, at, r.To, chunkBytes, done) })
			if errors.Is(err, disk.ErrAbsent) || errors.Is(err, disk.ErrDamaged) { // It has been covered meanwhile, or is of no use.
				at++
				continue
			} else if err != nil {
				return err
			}
			first := slices.IndexFunc(raw, func(raw []byte) bool {
				b, err := batch.Intact(raw) // A saved notice is no batch.
				return err == nil && b.Start().Position < b.End().Position && chosen(id, b.Segment()) && !inLog(b)
			})
			if first >= 0 {
				if err := t.Wait(func(done func(error)) { k.disk.Write(id, at+loglet.Offset(first), raw[first:], 0, done) }); err != nil {
					return err
				}
				written = true
			}
			at += loglet.Offset(len(raw))
		}
	}
	if !written {
		return nil
	}
	k.logger.Warn("this node's ring has entries that no log has, and sets them aside")
	return t.Wait(func(done func(error)) { k.disk.SetAside(id, done) })
}
