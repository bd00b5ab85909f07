package recovery

import (
	"cmp"
	"slices"

	"github.com/switchyard-log/switchyard/internal/meta/lineage"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// The operator names a rehearsal as the parent, and a live disk joins after the logs have gone on. No rebuild then compares its copies with
// the chains, as unchosen.go does, and a trim or a repair may have condemned one that ran on beyond the point where the rehearsal ended it.
//
// So a disk that missed the chosen history deletes none of the copies that it brought. Each is set aside when its time comes. The manifest
// lists those copies from the very save in which the disk takes on the new history, so neither a crash nor a later restore forgets them.
//
// A live disk may also join the rehearsal itself, if its counts do not tell it from a disk that is just late for a real restore.
// So any other disk that comes after a log has gone on keeps those of its copies that have batches which the chains lack.

// recordBrought keeps [Manifest.Brought] up to date. The node flushes its manifest before it deletes garbage, so this comes first.
func (b *Recorder) recordBrought(t *loop.Task) {
	brought := slices.Clone(b.manifest.Brought)
	if restore := b.logs.Store.Restoration().ID; len(b.copiesAtStart) > 0 && restore != 0 && b.unseen(lineage.ID(restore)) {
		if !b.missedChosenHistory() {
			b.copiesAtStart = b.beyondChains(t, b.copiesAtStart)
		}
		b.copies.Keep(b.copiesAtStart)
		brought = slices.Compact(slices.Sorted(slices.Values(append(brought, b.copiesAtStart...))))
	}
	b.copiesAtStart = nil
	b.manifest.Brought = slices.DeleteFunc(brought, func(id uint64) bool { return !b.copies.Keeps(id) })
}

// unseen reports whether no log on this disk has gone on in a history.
func (b *Recorder) unseen(history string) bool {
	return !slices.Contains(b.manifest.Written(), history)
}

// missedChosenHistory reports whether the restore's named parent has gone on without this disk.
func (b *Recorder) missedChosenHistory() bool {
	descent := b.logs.Store.Restoration().Descent
	wentOn := func(in lineage.Input) bool { return in.Disk && slices.ContainsFunc(in.Written, b.unseen) }
	return len(descent.From) > 0 && b.unseen(descent.Parent()) && (descent.LostParent() || slices.ContainsFunc(descent.Inputs, wentOn))
}

// beyondChains returns those of some copies that may hold batches which no chain has. That is none before any
// log has gone on, since the witnesses and the rebuild then still compare this disk with the others.
func (b *Recorder) beyondChains(t *loop.Task, copies []uint64) []uint64 {
	ends, late := map[uint64]loglet.Offset{}, false // by the segments' IDs
	for _, c := range slices.Clone(b.logs.Store.Chains()) {
		late = late || c.Recovery == nil
		for s := range c.Segments.All() {
			t.Breathe(len(ends))
			if end := cmp.Or(s.End, s.Restored); end == nil || c.Recovery != nil {
				ends[s.ID] = endless
			} else if !c.Seeks(s) { // Or else the chain may never name the copy.
				ends[s.ID] = end.Offset
			}
		}
	}
	if !late {
		return nil
	}
	return slices.DeleteFunc(copies, func(id uint64) bool {
		found := foundCopy{copyReport: examine(t, b.copies, id)}
		return !found.mayPass(ends[found.Segment])
	})
}
