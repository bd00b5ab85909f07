package recovery

import (
	"slices"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
)

// A rehearsal is restored from a backup of the live cluster, so it has the same logs, and may move its own segments of them to an archive
// that the live cluster lists. Those may look later than any other. But each names the restore that it followed, which no live node has heard of.

// restores lists those that the log has come through, by the word of anything but an archive.
func (l *logEvidence) restores() (ids []uint64) {
	if l.known != nil {
		ids = append(ids, l.known.Restores...)
	}
	for _, record := range l.records {
		ids = append(ids, record.Restores...)
	}
	for _, s := range l.described {
		if !s.onlyArchived() && s.description.Restore != 0 {
			ids = append(ids, s.description.Restore)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(ids)))
}

// disown leaves out the archived segments, and the archived copies with fillers, that followed some other restore. If no node remembers
// the log, that may have been a real restore whose machines are all gone, so they stay.
func (l *logEvidence) disown() {
	if len(l.records) == 0 {
		return
	}
	own := l.restores()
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

// disownArchived leaves out the archived copies of a segment that can have had no successor, unless they have more than the nodes do.
// Only a sealed segment is archived. So a rehearsal on copies of the disks sealed this one, and its description is the live one.
func (s *traces) disownArchived() {
	var held loglet.Offset
	for _, a := range (&traces{copies: s.copies}).assemblies(endless, s.description.Segment.Placement) {
		held = max(held, a.tail(1))
	}
	s.stored = slices.DeleteFunc(s.stored, func(p stored) bool { return p.Protocol == api.ArchiveProtocol && p.Tail <= held })
}
