package repair

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// auditDelay lets suspects gather, since finding them takes a pass over every chain.
	auditDelay = time.Second
	auditAgain = 10 * time.Second
	// settleEvery bounds the extents that a node saves with each count to a few seconds' copies.
	settleEvery = 5 * time.Second
)

// A holding is one of this node's copies.
type holding struct {
	*logState
	segment *chain.Segment
	copy    uint64
}

// holdings lists those of this node's copies, under any identity, that keep accepts.
// A successor's count too: it takes appends before the chain shows it as open.
func (k *Repairer) holdings(t *loop.Task, keep func(copy uint64) bool) []holding {
	var found []holding
	seen := 0
	for _, w := range k.allLogStates() {
		for s := range w.Chain.All() {
			seen++
			t.Breathe(seen)
			for _, p := range s.Placements() {
				for _, m := range p.AllMembers() {
					if m.Node == k.Name && keep(m.Copy) {
						found = append(found, holding{w, s, m.Copy})
					}
				}
			}
		}
	}
	return found
}

// scrub reads each of this node's copies once in every period. It reads fast enough to get round in half of that, so it also makes up for lost time.
func (k *Repairer) scrub(t *loop.Task) {
	k.takeStock(t)
	k.resumeScrub(t)
	k.scrubRound.run(t, func(due func(id uint64) bool) {
		failed := map[uint64]error{}
		for _, h := range k.holdings(t, func(copy uint64) bool { return due(copy) || k.unscrubbed[copy] != nil }) {
			rate := 2 * float64(k.disk.Health().Used) / k.options.ScrubEvery.Seconds()
			_, err := loop.Await(t, func(done func(disk.Contents, error)) { k.disk.Scrub(h.copy, rate, done) }) // The audit sees what it found.
			if err != nil && !errors.Is(err, disk.ErrDeleted) && !errors.Is(err, loglet.ErrOverloaded) {
				failed[h.copy] = err
			}
			k.suspect(h.copy)
		}
		k.unscrubbed = failed
	})
}

// ScrubProblems describes the copies that the scrub could not read to their ends. Nothing shows
// that they are whole, or which batches they lack, so each is tried again in every slot.
func (k *Repairer) ScrubProblems() []finding.Finding {
	ids := slices.DeleteFunc(slices.Sorted(maps.Keys(k.unscrubbed)), func(id uint64) bool { return !k.disk.Has(id) })
	if len(ids) == 0 {
		return nil
	}
	return finding.CopiesUnreadable.Only(k.Name, len(ids), ids[0], k.unscrubbed[ids[0]])
}

// Unchecked is a problem until this node has compared its copies with the chains.
func (k *Repairer) Unchecked() []finding.Finding {
	if k.checked {
		return nil
	}
	return finding.NodeUnchecked.Only(k.Name)
}

// takeStock compares the disk with the chains, once after each start.
func (k *Repairer) takeStock(t *loop.Task) {
	// A copy is recorded before it is written, so one that was here before the
	// chains were read, and is not in them, never will be.
	copies := k.disk.Copies()
	k.logs.Store.AwaitLoaded(t)
	for i, h := range k.holdings(t, anyCopy) {
		for t.Breathe(i); !k.view.nodes[k.Name].up; {
			t.Sleep(auditDelay / 20) // Until then no copy counts as present.
		}
		// Its files may be gone, or have been put back from a backup. The rebuild of a log that is recovering lists them itself.
		if !h.Chain.Recovering() {
			_ = k.auditCopy(t, h) // It fails only if the log is gone.
		}
	}
	k.checked = true
	incomplete := func(t *loop.Task) bool { return k.logs.Store.Restoring() || k.logs.Store.Seeking(t) != "" }
	if !incomplete(t) {
		k.sweep(t, copies)
		return
	}
	// A restore lasts until every old node has answered or retired, which the scrub must not wait for.
	k.Go(func(t *loop.Task) {
		// The chains do not yet name all the copies that they need, but they may be done with some.
		for waiting := slices.Clone(copies); incomplete(t); t.Sleep(auditDelay) {
			due := slices.DeleteFunc(slices.Clone(waiting), func(id uint64) bool { return !k.Unsought(id) })
			if len(due) == 0 {
				continue
			} else if _, err := k.setAsideKept(t, due); err == nil {
				waiting = slices.DeleteFunc(waiting, func(id uint64) bool { _, done := slices.BinarySearch(due, id); return done })
			}
		}
		for _, h := range k.holdings(t, anyCopy) {
			k.suspect(h.copy)
		}
		k.sweep(t, copies)
	})
}

func anyCopy(uint64) bool { return true }

// setAsideKept sets aside those of some copies that are to be kept, and that no chain names. It returns the named ones.
func (k *Repairer) setAsideKept(t *loop.Task, copies []uint64) (named map[uint64]bool, err error) {
	var kept metastore.AllKept
	if store := k.logs.Store; store.Restoration().ID != 0 { // Their garbage went with the lost store.
		k.BeforeDelete(t) // The manifest decides which copies the disk keeps.
		if err := metastore.Persist(t, func() error { kept, err = store.Kept(t); return err }); err != nil {
			return nil, err
		}
	}
	named = map[uint64]bool{}
	for _, h := range k.holdings(t, anyCopy) {
		named[h.copy] = true
	}
	for _, s := range k.segments(t, func(_ *chain.Chain, s *chain.Segment) bool { return s.Remnant != nil }) {
		for _, m := range s.Remnant.AllMembers() {
			named[m.Copy] = true
		}
	}
	for _, id := range copies {
		if !named[id] && (k.disk.Keeps(id) || k.disk.Has(id) && kept.HasCopy(id)) {
			if err := t.Wait(func(done func(error)) { k.disk.SetAside(id, done) }); err != nil {
				return nil, err
			}
		}
	}
	return named, nil
}

// sweep deletes those of some copies that no chain names, if the directory has a new identity. In any case it sets aside those that the disk keeps.
func (k *Repairer) sweep(t *loop.Task, copies []uint64) {
	named, err := k.setAsideKept(t, copies)
	if err != nil {
		return // until the next start
	}

	// A directory that has been given a new identity may be an old one, with copies whose
	// deaths have been forgotten. In any other, an unnamed copy may be all that is left
	// of what a restored metadata store has forgotten, and it stays.
	self := k.awaitJoined(t)
	if self.Swept == self.Disk {
		return
	}
	var kept metastore.AllKept
	if metastore.Persist(t, func() (err error) { kept, err = k.logs.Store.Kept(t); return err }) != nil {
		return // until the next start
	}
	for _, id := range copies {
		if named[id] {
			continue
		}
		discard := k.disk.Delete
		alone := loglet.Placement{Protocol: salvageProtocol, ID: id, Members: []loglet.Member{{Node: k.Name, Disk: self.Disk, Copy: id}}}
		if k.logs.Store.Restoration().ID != 0 || k.checkCopy(t, kept, alone, id, true) != nil { // A restored store has forgotten what was to be kept.
			discard = k.disk.SetAside
		}
		if t.Wait(func(done func(error)) { discard(id, done) }) != nil {
			return // until the next start
		}
	}
	_ = k.logs.Store.UpdateNode(t, k.Name, func(n *metastore.Node) error {
		n.Swept = self.Disk
		return nil
	})
}

// settleExtents keeps the disk's extents to the copies of open segments. A copy is recorded
// before it is written, so one that was written before the chains were read, and is not
// open in them, never will be. That is not so while a restore holds any log: its last
// segment may be in no chain, and an extent may be all that is left to show it.
func (k *Repairer) settleExtents(t *loop.Task) {
	closed := func(copies []uint64) []uint64 {
		open := map[uint64]bool{}
		for i, c := range k.logs.Store.Chains() {
			t.Breathe(i)
			for _, m := range c.Open().Placement.AllMembers() {
				open[m.Copy] = true
			}
			if c.Successor != nil { // It is written before the chain shows it as open.
				for _, m := range c.Successor.Placement.AllMembers() {
					open[m.Copy] = true
				}
			}
		}
		return slices.DeleteFunc(copies, func(id uint64) bool { return open[id] })
	}
	var settled uint64 // the changes as of a look that found nothing to settle
	for {
		t.Sleep(t.UntilBeat(settleEvery))
		changes := k.logs.Changes() + k.disk.Writes()
		if changes == settled {
			continue
		}
		if copies := closed(k.disk.Unsettled()); len(copies) == 0 {
			settled = changes
		} else if k.logs.Store.Sync(t) == nil && !k.logs.Store.Holding() {
			for _, id := range closed(copies) {
				k.disk.Settled(id)
			}
		}
	}
}

// awaitJoined returns this node's record, once that has the identity of its directory.
func (k *Repairer) awaitJoined(t *loop.Task) metastore.Node {
	for backoff := (loop.Backoff{Min: 100 * time.Millisecond, Max: time.Minute}); ; backoff.Wait(t) {
		if self, ok := k.logs.Store.Node(k.Name); ok && self.Disk == k.peers.Get(k.Name).Disk {
			return self
		}
	}
}

func (k *Repairer) suspect(copy uint64) {
	k.suspects[copy] = true
	k.audit.Trigger()
}

func (k *Repairer) auditSuspects(t *loop.Task) error {
	k.logs.Store.AwaitLoaded(t)
	suspects := k.suspects
	k.suspects = map[uint64]bool{}
	for _, h := range k.holdings(t, func(copy uint64) bool { return suspects[copy] }) {
		_ = k.auditCopy(t, h) // It fails only if the log is gone.
	}
	return nil
}

var errLacking = errors.New("the copy lacks a batch")

// lacking is a source with which a Fill succeeds only if it has nothing to write.
func lacking(*loop.Task, loglet.Offset, loglet.Offset) ([][]byte, error) { return nil, errLacking }

// auditCopy says in the chain if a copy is not whole. Mending it is then like
// filling the holes of a fresh segment, and until then everyone can see the risk.
func (k *Repairer) auditCopy(t *loop.Task, h holding) error {
	s := h.Chain.Segment(h.segment.Number)
	if s == nil {
		return nil
	}
	own := s.Placement.Filter(func(m loglet.Member) bool { return m.Copy == h.copy && k.present(m) })
	if !hasMembers(own) {
		return nil
	}
	if s.End == nil {
		contents, _ := loop.Await(t, func(done func(disk.Contents, error)) { k.disk.Inspect(h.copy, done) })
		if !contents.Damaged {
			return nil
		}
		return k.roll(t, h.logState, s, "the copy on "+k.Name+" was damaged")
	}
	store, err := k.logs.Protocols.Store(own.Protocol)
	if err != nil || s.Empty() {
		return err
	}
	// Only the protocol knows what each copy should hold, and it asks for what is missing.
	err = store.Fill(t, own, s.End.Offset, lacking)
	if err == nil {
		return nil
	}
	if s.Whole {
		k.logger.Warn("a copy is damaged, and will be repaired", "log", h.Name(), "segment", s.Number, "error", err)
		k.revise(t, h.logState, []*chain.Segment{s.Revised(func(s *chain.Segment) { s.Whole = false })})
	} else if caretaker := k.caretaker(s); caretaker != "" {
		lacksMethod.Go(k.Endpoint, caretaker, &address{h.Name(), s.Number}, askTimeout, func(*rpc.Nothing, error) {})
	}
	// Look again until it is mended: whoever fills it may have asked before the damage was found.
	k.suspects[h.copy] = true
	k.audit.TriggerIn(auditAgain)
	return nil
}

// lacksMethod tells a segment's caretaker, which may be waiting for an absent node,
// that there is more to fill meanwhile. A new version would say so too, but would
// also overtake any move that is under way.
var lacksMethod = rpc.Method[address, rpc.Nothing]{Name: "repair.lacks"}

func (k *Repairer) takeLack(_ string, l *address, reply func(*rpc.Nothing, error)) {
	if w := k.logStates[k.logs.Get(l.Log)]; w != nil && w.retryStates[l.Segment].filledForNow() {
		w.retryStates[l.Segment].filled = false
		k.reviewSegment(w, l.Segment)
	}
	reply(&rpc.Nothing{}, nil)
}
