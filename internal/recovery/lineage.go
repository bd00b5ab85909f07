package recovery

import (
	"cmp"
	"slices"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
)

// A rehearsal is restored from a backup of the live cluster, so it has the same logs, and may move its own segments of them to an archive
// that the live cluster lists. Those may look later than any other. But each names the restore that it followed, which no live node has heard of.

// restores lists those that the log has come through, by the word of anything but an archive.
func (l *logEvidence) restores() (ids []uint64) {
	if l.known != nil {
		ids = l.known.Restores
	}
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(ids, l.attested()))))
}

// attested lists those of them that the nodes have a trace of.
func (l *logEvidence) attested() (ids []uint64) {
	for _, record := range l.records {
		ids = append(ids, record.Restores...)
	}
	for _, s := range l.described {
		if !s.onlyArchived() && s.description.Restore != 0 {
			ids = append(ids, s.description.Restore)
		}
	}
	return ids
}

// disown leaves out the archived segments, and the archived copies with fillers, that followed some other restore. If no node remembers
// the log, that may have been a real restore whose machines are all gone, so they stay.
func (l *logEvidence) disown() {
	if len(l.records) == 0 {
		return
	}
	own := slices.Concat(l.restores(), l.revived())
	foreign := func(d *chain.Description) bool { return d.Restore != 0 && !slices.Contains(own, d.Restore) }
	l.described = slices.DeleteFunc(l.described, func(s *traces) bool {
		s.stored = slices.DeleteFunc(s.stored, func(p stored) bool { return p.Protocol == api.ArchiveProtocol && foreign(p.description) })
		if foreign(s.description) && len(s.stored) > 0 {
			s.description = s.stored[0].description
		}
		if foreign(s.description) {
			l.disownedTo = max(l.disownedTo, s.description.Segment.Start)
		}
		return foreign(s.description)
	})
}

// A restored cluster may be lost too, and the next restore may share no machine with it. If one of its machines returns, the log seems to have two histories, and the
// numbers of their segments say nothing. But a later restore goes on at higher positions. So whatever lies below the furthest history, and followed a restore which that
// has not come through, is neither its past nor its future.

// dropAbandoned leaves out the segments, the records and the chain of such a history. A link still finds a segment that has been left out.
func (e *evidence) dropAbandoned(l *logEvidence) {
	var furthest LogRecord
	if len(l.records) > 0 {
		furthest = l.records[len(l.records)-1]
	}
	var past []uint64 // the restores of the chain in the store, before this one
	if c := l.known; c != nil {
		past = slices.DeleteFunc(slices.Clone(c.Restores), func(id uint64) bool { return id == e.restore })
		if c.Recovery.Disabled == "" && c.Open().Restored.Position > furthest.Open.End.Position {
			furthest = LogRecord{Open: chain.Link{ID: c.Open().ID, End: *c.Open().Restored}, Restores: past}
		}
	}
	// A later restore may have gone on with the furthest segment itself, and know less of how far that has got.
	abandoned := func(segment uint64, p batch.Position, restores ...uint64) bool {
		return len(furthest.Restores) > 0 && segment != furthest.Open.ID && p < furthest.Open.End.Position &&
			len(restores) > 0 && restores[len(restores)-1] != 0 && !slices.Contains(furthest.Restores, restores[len(restores)-1])
	}
	describesOne := func(d *chain.Description) bool {
		return d != nil && abandoned(d.Segment.ID, d.Segment.Start, d.Restore)
	}
	l.described = slices.DeleteFunc(l.described, func(s *traces) bool { return describesOne(s.description) })
	l.records = slices.DeleteFunc(l.records, func(r LogRecord) bool { return abandoned(r.Open.ID, r.Open.End.Position, r.Restores...) })
	if slices.ContainsFunc(past, func(id uint64) bool {
		return abandoned(l.known.Open().ID, l.known.Open().Start, id) && !slices.ContainsFunc(l.records, func(r LogRecord) bool { return slices.Contains(r.Restores, id) })
	}) {
		l.known = nil
	}
}

// A rehearsal by version 0.1.0 named no restore. But a segment is only in an archive once it has been sealed, and its copies have been deleted.
// Whoever deleted one had first recorded a later segment. So if the nodes that could have held it have answered, and none has got beyond
// it, it is not the log's. Until then it may be either, and no chain must have it: an entry that has been shown cannot be taken back.

// withhold leaves out the archived segments that name no restore, and that no node or chain has got as far as.
// It does not if an operator has just said that they are the log's own.
func (l *logEvidence) withhold() {
	var seen []*chain.Segment
	for _, record := range l.records {
		if record.Open.ID != 0 {
			seen = append(seen, &chain.Segment{Number: record.Open.Number, ID: record.Open.ID, Start: record.Open.End.Position})
		}
	}
	if len(seen) == 0 || l.known != nil && l.known.Recovery.Withheld && l.known.Recovery.Disabled == "" {
		return
	}
	if l.known != nil {
		seen = append(seen, l.known.Open())
	}
	for _, s := range l.described {
		if !s.onlyArchived() || s.description.Restore != 0 || l.provesOwn(s) {
			seen = append(seen, &s.description.Segment)
		}
	}
	furthest, ids := slices.MaxFunc(seen, compareNumbers), map[uint64]bool{}
	for _, s := range seen {
		ids[s.ID] = true
	}
	l.described = slices.DeleteFunc(l.described, func(s *traces) bool {
		own := &s.description.Segment
		if ids[own.ID] || compareNumbers(own, furthest) < 0 {
			return false
		}
		l.withheld, l.disownedTo = true, max(l.disownedTo, own.Start)
		return true
	})
}

// provesOwn reports whether an archived segment that names no restore is the log's, whatever the nodes remember. Their disks may all be older copies.
func (l *logEvidence) provesOwn(s *traces) bool {
	restored := slices.ContainsFunc(l.records, func(r LogRecord) bool { return len(r.Restores) > 0 })
	return s.description.Lineage && !restored && slices.ContainsFunc(s.stored, func(p stored) bool { return !p.foreign })
}

// compareNumbers orders two segments of a log as [later] does, but for their attempts.
func compareNumbers(a, b *chain.Segment) int {
	return cmp.Or(cmp.Compare(a.Era(), b.Era()), cmp.Compare(a.Number, b.Number))
}

// heardAll reports whether every node has answered from the disk that it had, and every place has.
func (w *walk) heardAll() bool {
	return w.e.remembers && len(w.e.missing()) == 0 && len(w.silentPlaces()) == 0
}

// askAboutWithheld disables the log if the segments that have been withheld may be its own, since an accepted loss would give them up.
func (w *walk) askAboutWithheld() {
	if w.withheld && w.recovery.Undecided != "" && !w.recovery.Sealable && !w.heardAll() {
		w.recovery.Withheld, w.recovery.Disabled = true, cmp.Or(w.recovery.Disabled, "an archive has later segments of it than any node that has answered remembers")
	}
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
