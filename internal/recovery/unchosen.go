package recovery

import (
	"slices"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loglet"
)

// An operator may name the wrong parent, such as a rehearsal. The live disks then join as those of an ancestor. They may hold entries that the
// chosen history never had or has trimmed, so such a copy is never deleted. It goes under given-up/, as after an accepted loss.

// unchosenCopies returns a record for each copy that may hold entries which a chain lacks, on a node that never saw the log in its latest history.
func (w *walk) unchosenCopies(c *chain.Chain) (records []metastore.Kept) {
	latest, behind := w.e.latestHistory(w.logEvidence), map[string]bool{}
	if latest == 0 || len(w.e.descent.From) == 0 {
		return nil
	}
	for name, found := range w.e.answered {
		behind[name] = !slices.ContainsFunc(found.manifest.Logs, func(record LogRecord) bool {
			return record.ID == w.id && slices.Contains(record.Restores, latest)
		})
	}
	for i, found := range slices.Concat(w.described, w.leftOut) {
		w.t.Breathe(i)
		own := found.description.Segment
		var inLog loglet.Offset // The chain has every entry of so many batches.
		if s := c.Segment(own.Number); s != nil && s.ID == own.ID && s.End != nil && s.Start >= c.Trim {
			inLog = s.End.Offset
		}
		for _, held := range found.copies {
			if behind[held.node] && held.mayPass(inLog) {
				member := loglet.Member{Node: held.node, Disk: w.e.answered[held.node].disk, Copy: held.ID}
				placement := loglet.Placement{Protocol: replicated, ID: held.ID, Members: []loglet.Member{member}}
				records = append(records, metastore.Kept{Log: w.name, Number: own.Number, ID: own.ID, Placement: placement})
			}
		}
	}
	return records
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
