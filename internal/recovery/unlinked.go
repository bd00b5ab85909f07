package recovery

import (
	"slices"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/lineage"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// A clone's first segment links back to the last one that it shared with the live cluster, just as the live cluster's next segment does.
// So a link from an archived segment to the disks proves nothing if the live segment is lost, and no manifest that is left had heard of it.
// Only a link in the other direction does: from a segment that the nodes know, back to the archived one.

// unlinkedSegments lists the archived segments of the disks' own history that a rebuild would take though no such link leads to them.
// Those are the ones beyond every manifest. If two disks or more are gone, they are also the ones below a segment of which nothing is left.
func (e *evidence) unlinkedSegments(l *logEvidence) (unlinked []*traces) {
	history := e.latestHistory(l)
	var reach *chain.Segment // the last segment that a manifest names
	named, trim := map[uint64]bool{}, batch.Position(0)
	for _, record := range l.ofHistory(history) {
		named[record.Open.ID], trim = true, max(trim, record.Trim)
		if record.Open.ID != 0 && (reach == nil || later(record.open(), reach)) {
			reach = record.open()
		}
	}
	if reach == nil || l.deleted() {
		return nil
	}
	disksGone := len(slices.Compact(slices.Sorted(slices.Values(slices.Concat(e.silent, e.diskLost))))) > 1
	inChain := func(s *chain.Segment) bool {
		return l.known != nil && l.known.Segment(s.Number) != nil && l.known.Segment(s.Number).ID == s.ID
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
			beyond := link == nil && compareNumbers(own, reach) >= 0
			if !chosen && (beyond || disksGone && !inChain(own)) {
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
