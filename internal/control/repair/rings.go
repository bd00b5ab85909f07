package repair

import (
	"slices"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A Holder keeps fourth copies of other nodes' segments, and notices of them, until they have ended.
type Holder interface {
	Remembered() []uint64
	Forget(copyID uint64)
}

// settleRing has this node forget, as a holder and as a listener, the segments that have ended. A
// copy is recorded before it is written, so one that was remembered before the chains were read, and
// is not open in them, never will be. That is not so while a restore holds any log.
func (k *Repairer) settleRing(t *loop.Task) {
	var settled struct {
		changes uint64
		copies  []uint64
	}
	for {
		t.Sleep(t.UntilBeat(settleEvery))
		if k.Holder == nil || k.rescueAfterRestore(t) != nil {
			continue
		}
		if k.Ring != nil {
			k.Ring.Erase()
		}
		changes, copies := k.logs.Changes(), k.Holder.Remembered()
		if len(copies) == 0 || changes == settled.changes && slices.Equal(copies, settled.copies) {
			continue
		}
		if ended := k.ended(t, copies); len(ended) == 0 {
			settled.changes, settled.copies = changes, copies
		} else if k.logs.Store.Sync(t) == nil && !k.logs.Store.Holding() {
			if ended = k.ended(t, ended); k.rescueEnded(t, ended) == nil {
				for _, id := range ended {
					k.Holder.Forget(id)
				}
			}
		}
	}
}

// ended returns those of some copies that no seal will ask about, and from which repair has nothing to read.
func (k *Repairer) ended(t *loop.Task, copies []uint64) []uint64 {
	needed := map[uint64]bool{}
	need := func(members []loglet.Member) {
		for _, m := range members {
			needed[m.Copy] = true
		}
	}
	for i, c := range k.logs.Store.Chains() {
		t.Breathe(i)
		need(c.Open().Placement.AllMembers())
		need(c.Open().Placement.AllHolders())
		if c.Successor != nil { // It is written before the chain shows it as open.
			need(c.Successor.Placement.AllMembers())
			need(c.Successor.Placement.AllHolders())
		}
		if salvaged(c) {
			for s := range c.All() {
				need(lastResorts(c, s))
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(copies), func(id uint64) bool { return needed[id] })
}

// salvaged reports whether a log may have segments that an operator has ended, or a restore has put together.
func salvaged(c *chain.Chain) bool { return c.LostTo > c.Trim || len(c.Restores) > 0 }

// lastResorts lists the copies that are no replicas of such a segment, and yet may be the only ones with some of its batches:
// its holders' rings, and a stand-in's remnant. A ring must not forget them, nor their nodes retire, until the segment is whole.
func lastResorts(c *chain.Chain, s *chain.Segment) []loglet.Member {
	if !salvaged(c) || s.Whole || s.Empty() {
		return nil
	} else if s.Remnant == nil {
		return s.Placement.AllHolders()
	}
	// A member whose copy has the segment's own ID only fills a place in the remnant.
	found := s.Remnant.Filter(func(m loglet.Member) bool { return m.Copy != s.ID })
	return slices.Concat(s.Remnant.AllHolders(), found.AllMembers())
}

// isLastResort reports whether a node has one of a segment's [lastResorts].
func isLastResort(name string, c *chain.Chain, s *chain.Segment) bool {
	return slices.ContainsFunc(lastResorts(c, s), func(m loglet.Member) bool { return m.Node == name })
}
