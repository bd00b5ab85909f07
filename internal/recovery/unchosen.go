package recovery

import (
	"cmp"
	"maps"
	"slices"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// An operator may name the wrong parent, such as a rehearsal. The live disks then join as those of an ancestor. They may hold entries that the
// chosen history never had or has trimmed, so such a copy is never deleted. It goes under given-up/, as after an accepted loss.

// unchosenCopies returns a record for each copy that may hold entries which a chain lacks, on a node that never saw the log in its latest history.
func (w *walk) unchosenCopies(c *chain.Chain) (records []metastore.Kept) {
	latest, behind := w.e.latestHistory(w.logEvidence), map[string]bool{}
	allBehind := w.outrunsNodes(c)
	if !allBehind && (latest == 0 || len(w.e.descent.From) == 0) {
		return nil
	}
	for name, found := range w.e.answered {
		behind[name] = allBehind || !slices.ContainsFunc(found.manifest.Logs, func(record LogRecord) bool {
			return record.ID == w.id && slices.Contains(record.Restores, latest)
		})
	}
	for i, found := range slices.Concat(w.described, w.leftOut) {
		w.t.Breathe(i)
		own := found.description.Segment
		var inLog loglet.Offset // The chain has every entry of so many batches.
		if s := c.Segment(own.Number); s != nil && s.ID == own.ID && s.End != nil && s.Start >= c.Trim && s.Salvages == 0 {
			inLog = s.End.Offset
		}
		for _, held := range found.copies {
			if behind[held.node] && held.mayPass(inLog) {
				records = append(records, metastore.Kept{Log: w.name, Number: own.Number, ID: own.ID, Placement: w.e.alone(held)})
			}
		}
	}
	return records
}

// outrunsNodes reports whether every node has answered, and only a backup or an archive knows of a chain's last segment. That may be a clone's.
func (w *walk) outrunsNodes(c *chain.Chain) bool {
	last := c.Open()
	return len(w.unanswered()) == 0 && w.e.segment(last.ID).onlyArchived() && !slices.ContainsFunc(w.records, func(record LogRecord) bool { return record.Open.ID == last.ID })
}

// unchosenArchived returns a record for each archived segment that a chain lacks, unless it was trimmed and its deletion announced.
// Only a segment that has committed is archived, so any other may be all that is left of a clone's past, or of the live one.
func (w *walk) unchosenArchived(c *chain.Chain) (records []metastore.Kept) {
	for i, found := range w.described {
		w.t.Breathe(i)
		own := found.description.Segment
		if s := c.Segment(own.Number); s != nil && s.ID == own.ID || compareNumbers(&own, c.Open()) > 0 {
			continue
		}
		for _, p := range found.stored {
			if moved := p.ID != own.Placement.ID; moved && p.Protocol == api.ArchiveProtocol && !(p.noticed && own.Number < c.First) {
				records = append(records, metastore.Kept{Log: w.name, Number: own.Number, ID: own.ID, Placement: p.Placement})
			}
		}
	}
	return records
}

// setAsideUnclaimed ends a restore that has done without some disks. Only a segment's first batch names its log, and most stripes lack that.
// So no walk finds a stripe whose fellows are lost, or were left out with their history. It also moves the unchosen copies of a log
// that went on by an accepted loss, for which no walk has listed the leftovers.
func (r *Rebuilder) setAsideUnclaimed(t *loop.Task, e *evidence) error {
	if len(e.missing()) <= 1 && len(e.descent.From) == 0 {
		return nil
	}
	store := r.logs.Store
	kept, err := store.Kept(t)
	if err = cmp.Or(err, store.Sync(t)); err != nil { // A copy is recorded before it is written, so the mirror then has each that was listed.
		return err
	}
	claimed := map[uint64]bool{0: true} // IDs of segments and of copies
	claim := func(id uint64, placements ...loglet.Placement) {
		claimed[id] = true
		for _, p := range placements {
			for _, m := range p.AllMembers() {
				claimed[m.Copy] = true
			}
		}
	}
	for i, c := range slices.Clone(store.Chains()) {
		t.Breathe(i)
		if c.Successor != nil {
			claim(c.Successor.ID, c.Successor.Placement)
		}
		for s := range c.Segments.All() {
			if !s.Empty() {
				claim(s.ID, s.Placements()...)
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(e.segments)) {
		for _, held := range e.segments[id].copies {
			if ofALog := claimed[id] || e.segments[id].description != nil; claimed[held.ID] || ofALog && !kept.HasCopy(held.ID) {
				continue
			}
			if !kept.HasCopy(held.ID) {
				if err := store.Keep(t, metastore.Kept{Placement: e.alone(held)}); err != nil {
					return err
				}
			}
			if err := store.CondemnAgain(t, e.alone(held)); err != nil {
				return err
			}
		}
	}
	return nil
}

// alone returns a placement that has just one copy.
func (e *evidence) alone(c foundCopy) loglet.Placement {
	return loglet.Placement{Protocol: replicated, ID: c.ID, Members: []loglet.Member{{Node: c.node, Disk: e.answered[c.node].disk, Copy: c.ID}}}
}

// mayPass reports whether the copy may hold a batch from some offset of its segment on.
func (c foundCopy) mayPass(offset loglet.Offset) bool {
	if len(c.Stored) == 0 || c.Damaged {
		return c.Damaged
	}
	return max(c.Lone, (c.Stored[len(c.Stored)-1].To-1)*c.Width+c.Index) >= offset
}

// withLeftOut adds to the leftovers those of the unchosen copies whose segments were left out, so that their nodes move them at once.
func (w *walk) withLeftOut(leftovers []loglet.Placement, c *chain.Chain, unchosen []metastore.Kept) []loglet.Placement {
	for _, k := range unchosen {
		if s := c.Segment(k.Number); (s == nil || s.ID != k.ID) && slices.Contains(w.leftOut, w.e.segment(k.ID)) {
			leftovers = append(leftovers, k.Placement)
		}
	}
	return leftovers
}
