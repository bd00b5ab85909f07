package recovery

import (
	"slices"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/lineage"
	"github.com/switchyard-log/switchyard/loglet"
)

// A clone is a cluster that was started from copies of the disks without a restore. It has the live cluster's ID, so its backups and its
// archived segments pass for the live history's. If it has got further than the disks here, they look like its older copies.
//
// Only the links between segments tell the two apart. Whatever a backup or an archive has beyond the disks must lead back to the
// disks' last segment. If it does not, it goes by the ID [lineage.Detached], and the operator says whether to go on from it.

// ofHistory returns the records of the nodes that last saw the log in one history.
func (l *logEvidence) ofHistory(id uint64) []LogRecord {
	return slices.DeleteFunc(slices.Clone(l.records), func(record LogRecord) bool { return lastOf(record.Restores) != id })
}

func lastOf(restores []uint64) uint64 {
	if len(restores) == 0 {
		return 0
	}
	return restores[len(restores)-1]
}

// furthestOnNodes returns the last segment that the nodes know to have been written in a history, if any, and how many batches of it they know of.
func (e *evidence) furthestOnNodes(l *logEvidence, history uint64) (furthest *chain.Segment, length loglet.Offset) {
	consider := func(s *chain.Segment, batches loglet.Offset) {
		if furthest != nil && s.ID == furthest.ID {
			length = max(length, batches)
		} else if batches > 0 && (furthest == nil || later(s, furthest)) {
			furthest, length = s, batches
		}
	}
	for _, s := range l.described {
		if own := &s.description.Segment; s.description.Restore == history {
			for _, a := range s.assemblies(endless, own.Placement) {
				if a.stored == nil || a.stored.Protocol != api.ArchiveProtocol {
					consider(own, a.tail(1))
				}
			}
		}
	}
	for _, record := range l.ofHistory(history) {
		// A record's commit point may be seconds old. A copy shows that the segment was written, even if the stripe with its description is gone.
		batches := record.Open.End.Offset
		if record.Open.ID != 0 && slices.ContainsFunc(e.segment(record.Open.ID).copies, func(c foundCopy) bool { return c.size() > 0 }) {
			batches = max(batches, 1)
		}
		consider(record.open(), batches)
	}
	return furthest, length
}

// detachedSegments lists the archived segments of the disks' own history that lie beyond the disks, and do not lead back to them.
func (e *evidence) detachedSegments(l *logEvidence) []*traces {
	history := e.latestHistory(l)
	last, length := e.furthestOnNodes(l, history)
	if last == nil {
		return nil
	}
	unnamed := l.unnamed()
	beyond := slices.DeleteFunc(slices.Clone(l.described), func(s *traces) bool {
		d := s.description
		return !s.onlyArchived() || d.Restore != history || compareNumbers(&d.Segment, last) < 0 || d.Segment.ID == last.ID || slices.Contains(unnamed, s)
	})
	slices.SortStableFunc(beyond, func(a, b *traces) int { return compareNumbers(&a.description.Segment, &b.description.Segment) })
	for _, s := range beyond { // One stray segment puts them all in doubt, since two pasts may both go on from older disks.
		// One past never gives a number to two segments, even if the first was not written.
		displaces := slices.ContainsFunc(l.ofHistory(history), func(record LogRecord) bool {
			own := &s.description.Segment
			return record.Open.ID != 0 && record.Open.ID != own.ID && compareNumbers(record.open(), own) == 0
		})
		if link := s.description.Previous; displaces || link == nil || link.ID != last.ID || link.End.Offset < length {
			return beyond
		}
		last, length = &s.description.Segment, 0
	}
	return nil
}

// detachedBackup reports whether the log's chain in the store, which began as the backup's, is of another past than the disks.
func (e *evidence) detachedBackup(l *logEvidence) bool {
	history := e.latestHistory(l)
	records := l.ofHistory(history)
	if l.known == nil || len(records) == 0 || history != 0 && !slices.Contains(l.known.Restores, history) {
		return false
	}
	// An accepted loss replaces segments within one past.
	if l.known.Resumes() > 0 || slices.ContainsFunc(records, func(record LogRecord) bool { return record.LostTo != l.known.LostTo || record.Resumes > 0 }) {
		return false
	}
	var last *chain.Segment
	for s := range l.known.Segments.All() {
		if committed := s.End != nil && !s.Empty() || s.End == nil && s.Restored.Offset > 0; committed && !s.Unplaced() {
			last = s
		}
	}
	if last == nil {
		return false
	}
	// displaces reports whether the chain has another segment in the place of one that has committed. A stand-in does not count.
	displaces := func(own *chain.Segment) bool {
		s := l.known.Segment(own.Number)
		return s != nil && s.Number <= last.Number && s.ID != own.ID && s.ID != 0 && !s.Unplaced() && s.Era() == own.Era()
	}
	for _, record := range records {
		if record.Open.End.Offset > 0 && displaces(record.open()) {
			return true
		}
	}
	// Each stripe commits by itself, so only the one with the first batch speaks for the segment.
	begun := func(c foundCopy) bool { return c.Commit > 0 && len(c.Description) > 0 }
	for _, s := range l.described {
		if s.description.Restore == history && slices.ContainsFunc(s.copies, begun) && displaces(&s.description.Segment) {
			return true
		}
	}
	furthest, _ := e.furthestOnNodes(l, history)
	if furthest == nil {
		return false
	}
	// The nodes' earlier segments may have been archived since, which also shows that they had committed.
	for d := e.segment(furthest.ID).description; d != nil && d.Previous != nil; {
		before := e.segment(d.Previous.ID)
		if d = before.description; d != nil && len(before.stored) > 0 && displaces(&d.Segment) {
			return true
		}
	}
	// A node may have seen a segment open, and have heard of no commit there. A chain that leads to it is of the same past.
	for _, record := range records {
		s, before := l.known.Segment(record.Open.Number), l.known.Segment(record.Open.Number-1)
		if s != nil && s.ID == record.Open.ID && before != nil && !before.Unplaced() && !before.Empty() {
			return false
		}
	}
	// The chain may have trimmed all that the nodes know. A segment with one replica may just be on a missing machine.
	return compareNumbers(furthest, l.known.Segments.At(0)) < 0 && len(last.Nodes()) > 1
}

// dropDetached leaves out what does not follow from the disks, unless the operator has chosen to go on from that.
func (e *evidence) dropDetached(l *logEvidence) {
	if slices.Contains(e.descent.From, lineage.Detached) {
		return
	}
	if c := l.known; e.detachedBackup(l) {
		l.known, l.leftOutTo = nil, max(l.leftOutTo, c.Open().Restored.Position, c.Recovery.Beyond)
	}
	detached := e.detachedSegments(l)
	l.leaveOut(func(s *traces) bool { return slices.Contains(detached, s) })
	unlinked := e.unlinkedSegments(l, slices.Contains(e.descent.Ignore, lineage.Detached))
	l.leaveOut(func(s *traces) bool { return slices.Contains(unlinked, s) })
}
