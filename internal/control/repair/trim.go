package repair

import (
	"cmp"
	"time"

	"github.com/switchyard-log/switchyard/internal/log/sequencer"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// retainEvery is how often a log's policy is applied.
	retainEvery = time.Second
	// A segment that waits to be deleted or archived rolls at idleAge, if nothing says
	// otherwise. One that is worth freeing rolls at trimmedAge.
	idleAge, trimmedAge = 10 * time.Minute, 2 * time.Second
	worthFreeing        = 1 << 20
)

// reviewTrim is cheap, because every node calls it at every change of every chain.
func (k *Repairer) reviewTrim(w *logState) {
	c := w.Chain
	if k.trims(w) && (k.watchful(w) || c.Drop(c.Open().Number) != nil) {
		w.trimming.Trigger()
	}
	if c.NeedsDate() && k.trims(w) {
		w.dating.Trigger()
	}
}

// trims reports whether it falls to this node to trim a log. That is its sequencer,
// but a log that has none must still be able to free the disks that keep it so.
func (k *Repairer) trims(w *logState) bool {
	if w.Chain.Recovery != nil {
		return false
	}
	open := w.Chain.Open()
	return k.sequencers.Sequencer(w.Log) != nil ||
		k.peers.Lost(open.Sequencer, open.Incarnation, w.Opened) && k.caretaker(open) == k.Name
}

// watchful reports whether appends, cursors or time alone can call for a trim or a roll.
func (k *Repairer) watchful(w *logState) bool {
	return w.Chain.Policy != chain.Policy{} || w.Chain.Trim > w.Chain.Open().Start || w.Chain.TrimTarget > w.Chain.Trim
}

func (k *Repairer) trim(t *loop.Task, w *logState) error {
	applied, elapsed, age := w.Chain, k.Elapsed(w.Chain), k.Since(w.Opened)
	measured := k.measure(t, w)
	store, keptBelow := k.logs.Store, uint64(0)
	if change := k.drop(w, w.Chain); change != nil {
		keptBelow = change.Head.First
		if err := store.Keep(t, store.Unheard(w.Chain, keptBelow)...); err != nil {
			return err
		}
	}
	err := k.update(t, w, func(c *chain.Chain) *chain.Change {
		if change := k.drop(w, c); change != nil {
			if change.Head.First > keptBelow && len(store.Unheard(c, change.Head.First)) > 0 {
				w.trimming.TriggerIn(retainEvery) // That run writes the records.
				return nil
			}
			return change
		}
		return c.Retain(k.Elapsed(c), w.CommitPoint(), k.counted(w))
	})
	// Each change to the chain brings another run, so cursors that never rest would have it written all the time.
	if err == nil && t.Since(w.followed) >= retainEvery {
		w.followed = t.Now()
		err = k.followCursors(t, w)
	}
	if own := k.sequencers.Sequencer(w.Log); err == nil && own != nil {
		if reason := k.overdue(w, own); reason != "" {
			err = k.roll(t, w, own.Segment, reason)
		}
	}
	if w.Deleted {
		return nil
	}
	// A sequencer that is starting will soon be able to drop one more.
	own := k.sequencers.Sequencer(w.Log)
	if own != nil && own.Dormant() && measured && k.watchful(w) && k.drop(w, w.Chain) == nil {
		k.awaitDeadline(w, own, applied, elapsed, age)
	} else if k.trims(w) && k.watchful(w) || own != nil && own.Err == nil && !own.CommitPoint().Checkpointed() {
		w.trimming.TriggerIn(retainEvery)
	}
	return err
}

// followCursors trims a log as far as its cursors have moved. It asks this node's mirror
// first, so that a trim which a cursor holds back for days costs the store nothing.
func (k *Repairer) followCursors(t *loop.Task, w *logState) error {
	c := w.Chain
	if !k.cursorsMoved(w) {
		return nil
	}
	floor, err := k.logs.Store.RaiseFloor(t, c)
	if err != nil {
		return err
	}
	return k.update(t, w, func(c *chain.Chain) *chain.Change { return c.TrimBefore(min(floor, c.TrimTarget)) }) // The policy may have changed meanwhile.
}

// cursorsMoved reports whether the cursors allow more of a pending trim.
func (k *Repairer) cursorsMoved(w *logState) bool {
	c := w.Chain
	return c.TrimTarget > c.Trim && !c.TrimPaused && k.logs.Store.Cursors.Reach(c) > c.Trim
}

// drop removes the segments that trimming has passed, but for the newest committed
// checkpoint. Only a sequencer knows whether that is its own.
func (k *Repairer) drop(w *logState, c *chain.Chain) *chain.Change {
	var checkpoint uint64
	if own := k.sequencers.Sequencer(w.Log); own != nil && own.CommitPoint().Checkpointed() {
		checkpoint = own.Segment.Number
	} else {
		checkpoint, _ = c.LastCheckpoint()
	}
	return c.BeginMarks(c.Drop(checkpoint))
}

// overdue says why the open segment should be sealed before it is full, if it
// should. Only sealed segments are deleted or archived, and an idle one never fills.
func (k *Repairer) overdue(w *logState, own *sequencer.Sequencer) string {
	c, start, commitPoint, age := w.Chain, own.Segment.Start, own.CommitPoint(), k.Since(w.Opened)
	// One that ends before its checkpoint does lets none of those before it go.
	if commitPoint.Position == start || age < retainEvery || !commitPoint.Checkpointed() {
		return ""
	}
	footprint := lessCheckpoint(own.Segment.Footprint(commitPoint), commitPoint, own.LargeCheckpoint()) // The next segment would have one too.
	trimmed := c.Trim > start && c.Trim-start >= (commitPoint.Position-start+1)/2
	if trimmed && (age >= idleAge || age >= trimmedAge && (footprint >= worthFreeing || own.HasStoredQuota())) {
		return "most of the segment was trimmed"
	}
	limits := []chain.Limit{c.Policy.Retain}
	if c.TrimTarget > c.Trim {
		limits = append(limits, c.Policy.Cursors)
	}
	// A log holds its limit, the segment that straddles it, and an open segment that has yet to roll.
	for _, l := range limits {
		if l.Bytes > 0 && footprint >= l.Bytes/4 || l.Age > 0 && age >= l.Age/2 {
			return "retention"
		}
	}
	if c.Policy.Archive.Protocol != "" && age >= cmp.Or(c.Policy.ArchiveAfter, idleAge) && !k.logs.Store.OverShare(c) {
		return "archiving"
	}
	return ""
}

// roll asks for a segment to be sealed, if it is still open.
func (k *Repairer) roll(t *loop.Task, w *logState, open *chain.Segment, reason string) error {
	request := chain.SwapRequest{ID: t.NewID(), By: k.Name, Reason: reason}
	return k.update(t, w, func(c *chain.Chain) *chain.Change { return c.Roll(open.ID, request) })
}
