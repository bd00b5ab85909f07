package recovery

import (
	"cmp"
	"slices"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/lineage"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
)

// Once the operator has chosen, all that is not on the parent's line is left out of the rebuild. That is whatever another history has
// written, and whatever an ancestor wrote after it had been restored from. A link still finds a segment that has been left out.

// restores lists those that the log has come through, by the nodes' records and the chain in the store.
func (l *logEvidence) restores() (ids []uint64) {
	if l.known != nil {
		ids = slices.Clone(l.known.Restores)
	}
	for _, record := range l.records {
		ids = append(ids, record.Restores...)
	}
	return ids
}

// pastRestores adds those that only its segments and its timelines name, and leaves out the one that is under way.
func (e *evidence) pastRestores(l *logEvidence) []uint64 {
	ids := l.restores()
	for _, s := range l.described {
		if s.description.Salvages == 0 {
			ids = append(ids, s.description.Restore)
		}
	}
	for _, timeline := range l.timelines {
		for _, id := range timeline.History.Written {
			ids = append(ids, lineage.Number(id))
		}
	}
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(ids))), func(id uint64) bool { return id == 0 || id == e.restore || !e.line[id] })
}

// leaveOut takes some segments from those of the log. It must never give out their positions after an accepted loss.
func (l *logEvidence) leaveOut(unwanted func(*traces) bool) {
	l.described = slices.DeleteFunc(l.described, func(s *traces) bool {
		out := unwanted(s)
		if out {
			l.leftOut, l.leftOutTo = append(l.leftOut, s), max(l.leftOutTo, s.description.Segment.Start)
		}
		return out
	})
}

// disown leaves out the segments, and the copies with fillers, of the histories that have been turned down.
func (e *evidence) disown(l *logEvidence) {
	var unnamed []*traces
	if !slices.Contains(e.descent.From, lineage.Unnamed) {
		unnamed = l.unnamed()
	}
	l.leaveOut(func(s *traces) bool {
		s.stored = slices.DeleteFunc(s.stored, func(p stored) bool { return !e.line[p.description.Restore] })
		if !e.line[s.description.Restore] && len(s.stored) > 0 {
			s.description = s.stored[0].description
		}
		return !e.line[s.description.Restore] || slices.Contains(unnamed, s)
	})
}

// unnamed lists the archived segments that do not say whose they are, and that no node or chain has got as far as. Version 0.1.0
// wrote such segments, both in a rehearsal and in a live cluster of which the disks here are older copies.
func (l *logEvidence) unnamed() []*traces {
	var seen []*chain.Segment
	for _, record := range l.records {
		if record.Open.ID != 0 {
			seen = append(seen, record.open())
		}
	}
	if len(seen) == 0 {
		return nil
	}
	if l.known != nil {
		seen = append(seen, l.known.Open())
	}
	named := func(s *traces) bool { // A later version names no restore only in the history that made the log, or after one by 0.1.0.
		return s.description.Restore != 0 || s.description.Lineage && slices.ContainsFunc(s.stored, func(p stored) bool { return !p.foreign })
	}
	for _, s := range l.described {
		if !s.onlyArchived() || named(s) && s.description.Restore == 0 {
			seen = append(seen, &s.description.Segment)
		}
	}
	furthest := slices.MaxFunc(seen, compareNumbers)
	return slices.DeleteFunc(slices.Clone(l.described), func(s *traces) bool {
		own := &s.description.Segment
		return named(s) || compareNumbers(own, furthest) < 0 || slices.ContainsFunc(seen, func(other *chain.Segment) bool { return other.ID == own.ID })
	})
}

// open returns as much of the open segment as orders it among the others.
func (n LogRecord) open() *chain.Segment {
	return &chain.Segment{Number: n.Open.Number, ID: n.Open.ID, Start: n.Open.End.Position}
}

// latestHistory returns the last restored history on the parent's line in which the log has gone on, or zero.
func (e *evidence) latestHistory(l *logEvidence) (latest uint64) {
	if parent := lineage.Number(e.descent.Parent()); slices.Contains(e.pastRestores(l), parent) {
		return parent
	}
	longest := 0
	for _, record := range l.records {
		if n := len(record.Restores); n > 0 && n >= longest {
			latest, longest = record.Restores[n-1], n
		}
	}
	return latest
}

// dropSuperseded leaves out what the ancestors of the log's latest history say of the time after that began.
// An ancestor's disks, backups and archives have such a time if it kept running, as a live cluster does beside its rehearsal.
func (e *evidence) dropSuperseded(l *logEvidence) {
	latest := e.latestHistory(l)
	if latest == 0 {
		return
	}
	current := slices.DeleteFunc(slices.Clone(l.records), func(record LogRecord) bool { return !slices.Contains(record.Restores, latest) })
	var first *chain.Segment // the earliest segment that the latest history is known to have opened
	for _, s := range l.described {
		if d := s.description; d.Restore == latest && d.Salvages == 0 && (first == nil || later(first, &d.Segment)) {
			first = &d.Segment
		}
	}
	var trim batch.Position
	for _, record := range current {
		trim = max(trim, record.Trim)
	}
	l.leaveOut(func(s *traces) bool {
		switch d := s.description; {
		case d.Restore == latest || d.Restore == e.restore || d.Restore == 0 && !d.Lineage:
			return false
		case first != nil:
			return later(&d.Segment, first)
		case len(current) == 0 || current[len(current)-1].Open.ID == 0:
			return false
		default: // The latest history may have stopped in an ancestor's segment, whose successor is then on the nodes.
			open := current[len(current)-1].open()
			return d.Segment.ID != open.ID && compareNumbers(&d.Segment, open) >= 0 && (s.onlyArchived() || e.segment(open.ID).description == nil)
		}
	})
	if len(current) > 0 {
		for _, record := range l.records {
			l.leftOutTo = max(l.leftOutTo, record.Resumes, record.Open.End.Position)
		}
		l.records = current
	}
	if c := l.known; c != nil && !slices.Contains(c.Restores, latest) {
		outran := first != nil && (compareNumbers(c.Open(), first) >= 0 || c.Open().Restored.Position > first.Start)
		if outran || len(current) > 0 && c.Trim > trim {
			l.known, l.leftOutTo = nil, max(l.leftOutTo, c.Open().Restored.Position, c.Recovery.Beyond)
		}
	}
}

// compareNumbers orders two segments of a log as [later] does, but for their attempts.
func compareNumbers(a, b *chain.Segment) int {
	return cmp.Or(cmp.Compare(a.Era(), b.Era()), cmp.Compare(a.Number, b.Number))
}

// heardAll reports whether every node has answered from the disk that it had, and every place has.
func (w *walk) heardAll() bool {
	return w.e.remembers && len(w.e.missing()) == 0 && len(w.silentPlaces()) == 0
}

// disownArchived leaves out the archived copies of a segment that can have had no successor. Only a sealed segment is archived. So a rehearsal on copies
// of the disks sealed this one, and its description is the live one. A copy stays if it has more than the nodes do, and they may have deleted theirs.
func (w *walk) disownArchived(s *traces) {
	var held loglet.Offset
	for _, a := range (&traces{copies: s.copies}).assemblies(endless, s.description.Segment.Placement) {
		held = max(held, a.tail(1))
	}
	own := &s.description.Segment
	undeleted := held > 0 && len(w.records) > 0 && !slices.ContainsFunc(w.records, func(record LogRecord) bool { return record.Open.ID != own.ID && record.Open.Number >= own.Number })
	s.stored = slices.DeleteFunc(s.stored, func(p stored) bool { return p.Protocol == api.ArchiveProtocol && (p.Tail <= held || undeleted) })
}
