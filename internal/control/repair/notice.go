package repair

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// Someone may start a second cluster from copies of this one's disks, without a restore. Neither cluster can tell which is
// the copy, and each would delete archived segments that the other still has. So a cluster gives notice in the archive, and
// deletes only after [Options.ArchiveDeleteAfter]. Every node reads the notices regularly, and objects to any that names a
// segment which is still in one of its chains. An objection stops both clusters from writing and deleting that log's
// segments there, until an operator has chosen between them. See journal/archive-owners.md.

const (
	// A node reads the notices looksPerNotice times while one runs, and at least every maxLookGap.
	looksPerNotice, maxLookGap = 8, 5 * time.Minute
	// disputeCheckEvery is how often a node that reports a dispute asks whether an operator has ended it.
	disputeCheckEvery = time.Second
)

// errNotDue means that garbage stays for now, because the notice of its deletion is still running.
var errNotDue = errors.New("the notice of the deletion has not run out")

// A wait is what a node remembers of archived garbage, so that it need not ask the archive about all of it in every pass.
type wait struct {
	// until is when to ask the archive again, by this node's clock.
	until time.Time
	// notices are those that this node has found, by location.
	notices map[string]sighting
	// waived is set once an operator has asked for the deletion to be made at once.
	waived bool
	// withheld is set if the notice has run out, and this cluster may be a clone. See original.go.
	withheld bool
}

// A sighting is the date of a notice, and when this node first found it. The date only tells one notice from the next. The
// clocks may have been wrong then or be wrong now, so a notice has run only for as long as this node has measured.
type sighting struct{ given, seen time.Time }

// A waitKey names archived garbage. A restore condemns each location of a placement by itself, so the ID is not enough.
type waitKey struct {
	chain.Destination
	id uint64
}

func keyOf(p loglet.Placement) waitKey { return waitKey{chain.DestinationOf(p), p.ID} }

func (k *Repairer) lookGap() time.Duration {
	return max(min(k.options.ArchiveDeleteAfter/looksPerNotice, maxLookGap), 100*time.Millisecond)
}

// deleteGarbage deletes a placement. In an archive it gives notice first, and returns errNotDue until that has run out.
func (k *Repairer) deleteGarbage(t *loop.Task, store loglet.Store, p loglet.Placement, kept metastore.AllKept, stale bool) error {
	archive, shared := store.(chain.Archive)
	if !shared {
		if stale && !hasMembers(p) {
			if err := k.checkShared(t, kept, p, p, stale); err != nil {
				return err
			}
		}
		return store.Delete(t, p)
	}
	w, began := k.waits[keyOf(p)], t.Now()
	now, agreed := k.peers.Agreed()
	if !agreed && !w.waived {
		return errNoDate // A node of 0.2.1 goes by the notice's date.
	} else if !w.waived && began.Before(w.until) {
		return errNotDue
	} else if w.notices == nil {
		w.notices = map[string]sighting{}
	}
	var (
		failures []error
		until    time.Time
	)
	for _, site := range chain.Sites(p) {
		if !w.waived {
			given, err := archive.GiveNotice(t, site, now.Add(t.Since(began)))
			if errors.Is(err, chain.ErrNotMounted) { // This is no failure, since an operator may have closed the archive.
				until = later(until, began.Add(k.lookGap()))
				continue
			} else if err != nil || given.IsZero() {
				failures = append(failures, err)
				continue
			}
			if !w.notices[site.Location].given.Equal(given) {
				w.notices[site.Location] = sighting{given, t.Now()}
			}
			if due := w.notices[site.Location].seen.Add(k.options.ArchiveDeleteAfter); t.Now().Before(due) {
				until = later(until, due)
				continue
			} else if w.withheld = !k.original; w.withheld {
				until = later(until, began.Add(k.lookGap()))
				continue
			}
		}
		err := k.checkShared(t, kept, p, site, stale || w.waived)
		if err == errNotDue {
			delete(k.waits, keyOf(p))
			return err
		} else if err == nil {
			err = store.Delete(t, site)
		}
		failures = append(failures, err)
	}
	err := errors.Join(failures...)
	if err == nil && until.IsZero() {
		delete(k.waits, keyOf(p))
		return nil
	} else if err == nil {
		w.until, err = until, errNotDue
	}
	// An operator's word does not outlast an objection.
	_, refused := errors.AsType[*chain.NotOwnerError](err)
	w.waived = k.waits[keyOf(p)].waived && !refused
	k.waits[keyOf(p)] = w
	return err
}

// creditNotices lets the notices that are running count from their dates. Only an operator's word
// that no other cluster needs the segments makes up for the proof that a restart has lost.
func (k *Repairer) creditNotices() {
	reached, now := k.peers.Reached(), k.Now()
	for key, w := range k.waits {
		for location, n := range w.notices {
			// Both clusters may have been down since the notice was given, so the other still gets time to read it.
			age := min(reached.Sub(n.given), k.options.ArchiveDeleteAfter-2*k.lookGap())
			if age > now.Sub(n.seen) {
				w.notices[location], w.until = sighting{n.given, now.Add(-age)}, time.Time{}
			}
		}
		k.waits[key] = w
	}
	k.sharedGarbage.Trigger()
}

func later(a, b time.Time) time.Time { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }

// planDeletions forgets the waits of whatever is no longer garbage, and has the bin emptied again when the first of the rest ends.
func (k *Repairer) planDeletions(garbage []metastore.Garbage) {
	waiting, next := map[waitKey]bool{}, maxLookGap
	for _, g := range garbage {
		if w, ok := k.waits[keyOf(g.Placement)]; ok {
			waiting[keyOf(g.Placement)], next = true, min(next, w.until.Sub(k.Now()))
		}
	}
	maps.DeleteFunc(k.waits, func(key waitKey, w wait) bool { return !waiting[key] && !w.waived }) // A purge may have listed the bin later.
	if len(waiting) > 0 {
		k.sharedGarbage.TriggerIn(max(next, k.lookGap()))
	}
}

// sharedGarbageDelay spaces the passes over the shared bin by its size, since each pass lists a whole day's garbage.
func (k *Repairer) sharedGarbageDelay() time.Duration {
	return k.peers.InTurn() + time.Duration(len(k.waits))*time.Millisecond
}

// ArchivedGarbage lists the placements that are yet to be deleted from archives. What was given up is not among them until it is purged.
func (k *Repairer) ArchivedGarbage(t *loop.Task) (placements []loglet.Placement, _ error) {
	garbage, _, err := k.archivedGarbage(t)
	for _, g := range garbage {
		placements = append(placements, g.Placement)
	}
	return placements, err
}

func (k *Repairer) archivedGarbage(t *loop.Task) ([]metastore.Garbage, metastore.AllKept, error) {
	if err := k.logs.Store.SortGarbage(t); err != nil {
		return nil, nil, err
	}
	garbage, err := k.logs.Store.Garbage(t, metastore.Shared)
	if err != nil || len(garbage) == 0 {
		return nil, nil, err
	}
	kept, err := k.logs.Store.Kept(t)
	return slices.DeleteFunc(garbage, func(g metastore.Garbage) bool { return !k.inArchive(g.Placement) || kept.Has(g.Placement) }), kept, err
}

// Purge deletes archived garbage without waiting for objections. It goes on if the caller is cancelled.
func (k *Repairer) Purge(t *loop.Task, placements []loglet.Placement) error {
	for _, p := range placements {
		k.waits[keyOf(p)] = wait{waived: true}
	}
	err := t.Wait(func(done func(error)) { k.Go(func(t *loop.Task) { done(k.empty(t, metastore.Shared)) }) })
	if other, ok := errors.AsType[*chain.NotOwnerError](err); ok {
		return api.Errorf(api.Error_INVALID, "some segments stay, because %v: %s", other, ownerAdvice(other))
	} else if errors.Is(err, chain.ErrNotMounted) || errors.Is(err, errStillNeeded) {
		return api.Errorf(api.Error_INVALID, "some segments stay: %v", err)
	}
	return err
}

// An objection is to the deletion of one of a log's segments from one location.
type objection struct {
	log  string
	site loglet.Placement
	// failure is set if the objection could not be written.
	failure error
}

// watchNotices reads the notices as soon as the node has started, and then regularly.
func (k *Repairer) watchNotices(t *loop.Task, archive chain.Archive) {
	k.logs.Store.AwaitLoaded(t)
	for {
		k.objections = k.object(t, archive)
		for looked := t.Now(); t.Since(looked) < k.lookGap(); {
			if len(k.objections) == 0 {
				t.Sleep(k.lookGap() - t.Since(looked))
				break
			}
			t.Sleep(min(disputeCheckEvery, k.lookGap()))
			if first := k.objections[0]; first.failure == nil && archive.Claim(t, first.site, "") == nil {
				break
			}
		}
	}
}

// object objects to the notices that name segments of this cluster's chains, once for each log at each location.
func (k *Repairer) object(t *loop.Task, archive chain.Archive) (made []objection) {
	sites := func(visit func(*chain.Chain, loglet.Placement)) {
		for c, s := range k.Segments(t) {
			for _, p := range s.Placements() {
				if p.Protocol == api.ArchiveProtocol {
					for _, site := range chain.Sites(p) {
						visit(c, site)
					}
				}
			}
		}
	}
	notices, some := map[string]map[uint64]bool{}, false
	sites(func(_ *chain.Chain, site loglet.Placement) { notices[site.Location] = nil })
	for _, location := range slices.Sorted(maps.Keys(notices)) {
		notices[location], _ = archive.Notices(t, location) // The scrub reports a location that does not answer.
		some = some || len(notices[location]) > 0
	}
	// The chains must be later than the notices, or this node would object to its own cluster's trims.
	if !some || k.logs.Store.Sync(t) != nil {
		return nil
	}
	tried := map[logPlace]bool{}
	sites(func(c *chain.Chain, site loglet.Placement) {
		place := logPlace{chain.DestinationOf(site), c.ID}
		if !notices[site.Location][site.ID] || tried[place] {
			return
		}
		tried[place] = true
		err := archive.Object(t, site)
		if _, ok := errors.AsType[*chain.NotOwnerError](err); ok {
			made = append(made, objection{c.Name, site, nil})
		} else if err != nil {
			made = append(made, objection{c.Name, site, err})
		}
	})
	return made
}

func (o objection) describe() finding.Finding {
	if o.failure != nil {
		return finding.ObjectionUnwritten.With(o.log, o.site.Location, o.failure)
	}
	return finding.ArchiveDisputed.With(o.log, o.site.Location)
}
