package recovery

import (
	"slices"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/lineage"
)

// The operator names a rehearsal as the parent, and a live disk joins after the logs have gone on. No rebuild then compares its copies with
// the chains, as unchosen.go does, and a trim or a repair may have condemned one that ran on beyond the point where the rehearsal ended it.
//
// So a disk that missed the chosen history deletes none of the copies that it brought. Each is set aside when its time comes. The manifest
// lists those copies from the very save in which the disk takes on the new history, so neither a crash nor a later restore forgets them.

// recordBrought keeps [Manifest.Brought] up to date. The node flushes its manifest before it deletes garbage, so this comes first.
func (b *Recorder) recordBrought() {
	brought := slices.Clone(b.manifest.Brought)
	if len(b.copiesAtStart) > 0 && b.missedChosenHistory() {
		b.copies.Keep(b.copiesAtStart)
		brought = b.copiesAtStart
	}
	b.copiesAtStart = nil
	b.manifest.Brought = slices.DeleteFunc(brought, func(id uint64) bool { return !b.copies.Keeps(id) })
}

// missedChosenHistory reports whether this disk is entering a restore whose named parent has gone on without it.
func (b *Recorder) missedChosenHistory() bool {
	store, seen := b.logs.Store, b.manifest.Written()
	descent := store.Restoration().Descent
	unseen := func(id string) bool { return !slices.Contains(seen, id) }
	if len(descent.From) == 0 || !unseen(descent.Parent()) || !unseen(lineage.ID(store.Restoration().ID)) {
		return false
	}
	if descent.LostParent() { // Every disk has missed the parent, and the logs are rebuilt from those that come in time.
		return slices.ContainsFunc(store.Chains(), func(c *chain.Chain) bool { return c.Recovery == nil })
	}
	return slices.ContainsFunc(descent.Inputs, func(in lineage.Input) bool { return in.Disk && slices.ContainsFunc(in.Written, unseen) })
}
