package recovery

import (
	"slices"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

// A rehearsal's backup has the live logs, with the rehearsal's trims and losses. It also names the rehearsal's restore, of which no live node has
// a trace. The nodes record a restore as soon as a log goes on in it, and a backup waits for two of them. So if nodes remember a log and none
// remembers the backup's restore, then that was a rehearsal, or all its disks are missing or older copies. No clock or segment tells those apart if
// the log has been idle. So the log is disabled until a node that does remember has answered, or an operator has confirmed it.
//
// A restore that had only rebuilt the log when the backup was taken has changed nothing in it, and no node need remember it. It is tentative,
// and the backup is as good as one from before it.

// unattested lists the restores that the backup alone speaks for.
func (l *logEvidence) unattested() []uint64 {
	if l.known == nil || l.known.Recovery.Confirmed {
		return nil
	}
	attested := l.attested()
	return slices.DeleteFunc(l.withRevived(l.known.Recovery.Unattested), func(id uint64) bool { return slices.Contains(attested, id) })
}

// mayBeRehearsed reports whether the chain in the store may be of another history than the nodes' records.
func (l *logEvidence) mayBeRehearsed() bool { return len(l.records) > 0 && len(l.unattested()) > 0 }

// leaveAsBackedUp disables such a chain, in the place of a rebuild that would mix the two histories.
func (r *Rebuilder) leaveAsBackedUp(t *loop.Task, c *chain.Chain) error {
	if c.Recovery.Disabled == chain.Unattested {
		return nil
	}
	next := *c
	next.Recovery = new(*c.Recovery)
	next.Recovery.Disabled = chain.Unattested
	return r.logs.Store.Replace(t, c, &next, nil)
}

// revived lists the tentative restores that some segment names, perhaps in an archive. Those did go on, after the backup.
func (l *logEvidence) revived() []uint64 {
	if l.known == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(l.known.Recovery.Tentative), func(id uint64) bool {
		return !slices.ContainsFunc(l.described, func(s *traces) bool { return s.description.Restore == id })
	})
}

func (l *logEvidence) withRevived(restores []uint64) []uint64 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(restores, l.revived()))))
}
