package recovery

import (
	"slices"
	"strings"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/lineage"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// A clone's first segment links back to the last one that it shared with the live cluster, just as the live cluster's next segment does.
// So a link from an archived segment to the disks proves nothing if the live segment is lost, and no manifest that is left had heard of it.
// Only a link in the other direction does: from a segment that the nodes know, back to the archived one.

// unlinkedSegments lists the archived segments of the disks' own history that a rebuild would take though no such link leads to them.
// Without all, it lists only those for which the whole restore waits: the ones beyond every manifest and, if two disks or more
// are gone, the ones below a segment of which nothing is left. The others disable their log: see [walk.doubtUnlinked].
// A log's first segment does not, since a clone has the same.
func (e *evidence) unlinkedSegments(l *logEvidence, all bool) (unlinked []*traces) {
	history := e.latestHistory(l)
	var reach *chain.Segment // the last segment that a manifest names
	named, trim := map[uint64]bool{}, batch.Position(0)
	for _, record := range l.ofHistory(history) {
		named[record.Open.ID], trim = true, max(trim, record.Trim)
		if record.Open.ID != 0 && (reach == nil || later(record.open(), reach)) {
			reach = record.open()
		}
	}
	if reach == nil && (!all || len(l.records) > 0) || l.deleted() && !all { // Disks of another history have had a question of their own.
		return nil
	}
	disksGone := len(slices.Compact(slices.Sorted(slices.Values(slices.Concat(e.silent, e.diskLost))))) > 1
	doubted := l.known != nil && strings.HasSuffix(l.known.Recovery.Disabled, mayBeAClones)
	inChain := func(s *chain.Segment) bool {
		return l.known != nil && !(all && doubted) && l.known.Segment(s.Number) != nil && l.known.Segment(s.Number).ID == s.ID
	}
	lastFirst := slices.SortedStableFunc(slices.Values(l.described), func(a, b *traces) int { return compareNumbers(&b.description.Segment, &a.description.Segment) })

	unnamed := l.unnamed()
	var link *chain.Link // from the earliest segment so far that is taken for the log's own
	for _, s := range lastFirst {
		d, own := s.description, &s.description.Segment
		if s.onlyArchived() && !named[own.ID] {
			unused := link != nil && (own.Number >= link.Number || link.End.Position <= trim)
			isUnnamed := slices.Contains(unnamed, s)
			if unused || !e.line[d.Restore] || isUnnamed && !slices.Contains(e.descent.From, lineage.Unnamed) {
				continue
			}
			// A segment of another history has had a question of its own, and so has whatever an earlier round has put in the chain.
			chosen := d.Restore != history || isUnnamed || inChain(own) && l.known.Recovery.Inventoried
			beyond := link == nil && reach != nil && compareNumbers(own, reach) >= 0
			if !chosen && (beyond || (all && own.Number > 0 || disksGone) && !inChain(own)) {
				unlinked = append(unlinked, s)
				continue
			}
		}
		if relink, relinked := l.relink(own); relinked {
			link = relink
		} else {
			link = d.Previous
		}
		if link == nil {
			link = new(chain.Link)
		}
		named[link.ID] = true
	}
	return unlinked
}

const mayBeAClones = "no disk or backup leads to some of its archived segments, which may be a clone's " +
	"(if copies of the disks were ever started without a restore, restore again with --ignore detached)"

// doubtUnlinked disables a log whose chain has an unlinked segment, until the operator has said that no clone wrote it.
// One damaged object is enough for that, so the other logs do not wait.
func (w *walk) doubtUnlinked() {
	if w.recovery.Confirmed || slices.Contains(w.e.descent.From, lineage.Detached) {
		return
	}
	unlinked := map[uint64]bool{}
	for _, s := range w.e.unlinkedSegments(w.logEvidence, true) {
		unlinked[s.description.Segment.ID] = true
	}
	if slices.ContainsFunc(w.segments, func(s *chain.Segment) bool { return unlinked[s.ID] }) {
		w.recovery.Disabled = strings.TrimPrefix(w.recovery.Disabled+", and "+mayBeAClones, ", and ")
	}
}
