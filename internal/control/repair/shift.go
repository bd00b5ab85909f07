package repair

import (
	"slices"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A shift is a move of one sound copy to another node, which the balancer asks for. It only records the
// new placement. The segment's caretaker then finishes that like any move, or calls it off if the new node is lost.

// Shifting reports whether a segment is moving to other members of the same placement, for balance or for repair.
func Shifting(s *chain.Segment) bool { return replacing(s) }

// MayShift reports whether a segment is whole and at rest, and has no other move coming. A single copy stays where its log is.
func (k *Repairer) MayShift(c *chain.Chain, s *chain.Segment) bool {
	return s.End != nil && s.Whole && s.Moving == nil && s.Salvager == nil && c.Recovery == nil && !c.Seeks(s) && replicated(s.Placement) &&
		!anyMember(s.Placement, func(m loglet.Member) bool { return !k.fillable(m) || k.unwanted(m) }) &&
		k.destination(c, s) == chain.Destination{} && !k.spreadable(c, s)
}

func replicated(p loglet.Placement) bool {
	return anyGroup(p, func(group []loglet.Member) bool { return len(group) > 1 })
}

// Share is how many of a segment's bytes each of its nodes holds. A striped segment's groups have a part each, and its nodes share them about evenly.
func Share(p loglet.Placement, bytes uint64) uint64 {
	if len(p.Children) == 0 {
		return bytes
	}
	return bytes * uint64(len(p.Children[0].Members)) / uint64(len(p.Nodes()))
}

// shifted gives all of one node's places to another, which has none.
func (k *Repairer) shifted(p loglet.Placement, from, to string) loglet.Placement {
	p.Members, p.Children = slices.Clone(p.Members), slices.Clone(p.Children)
	for i, child := range p.Children {
		p.Children[i] = k.shifted(child, from, to)
	}
	if i := slices.IndexFunc(p.Members, func(m loglet.Member) bool { return m.Node == from }); i >= 0 {
		p.Members[i] = loglet.Member{Node: to, Disk: k.view.nodes[to].disk, Copy: k.NewID()}
	}
	return p
}

// Shift begins to move the copies of some of a cohort's segments from one node to another, up to so many bytes, and returns those segments.
// It takes the newest, which a trim will reach last.
func (k *Repairer) Shift(t *loop.Task, log string, cohort Cohort, from, to string, bytes uint64) (begun []*chain.Segment) {
	w := k.logStates[k.logs.Get(log)]
	if w == nil || !k.view.nodes[to].target || k.cramped(to, bytes) {
		return nil
	}
	c, key := w.Chain, cohortKey(cohort.Sample)
	for i := c.Segments.Len() - 1; i >= 0 && len(begun) < min(chain.MaxRevised, cohort.Count); i-- {
		t.Breathe(i)
		s := c.Segments.At(i)
		held := anyMember(s.Placement, func(m loglet.Member) bool { return m.Node == from })
		if !held || s.End == nil || Share(s.Placement, s.End.Bytes) > bytes || cohortKey(s) != key || !k.MayShift(c, s) {
			continue
		}
		target := k.shifted(s.Placement, from, to)
		begun, bytes = append(begun, s.Revised(func(s *chain.Segment) { s.Moving = &target })), bytes-Share(s.Placement, s.End.Bytes)
	}
	k.revise(t, w, begun)
	return begun
}

// verifyShift reads back the new copy of a segment that needed no move, before a sound one is given up for it.
func (k *Repairer) verifyShift(t *loop.Task, w *logState, s *chain.Segment) error {
	fresh := s.Moving.Filter(func(m loglet.Member) bool { return !s.Placement.Has(m) })
	if err := k.evict(t, fresh); err != nil {
		return err
	}
	// A striped segment's other groups are read from the copies that they keep.
	return k.verify(t, w, s, s.Moving.Filter(func(m loglet.Member) bool {
		return fresh.Has(m) || !anyGroup(*s.Moving, func(group []loglet.Member) bool {
			return slices.Contains(group, m) && slices.ContainsFunc(group, fresh.Has)
		})
	}))
}

// isShift reports whether a segment is moving only for balance.
func (k *Repairer) isShift(c *chain.Chain, s *chain.Segment) bool {
	return replacing(s) && replicated(s.Placement) && !k.spreadable(c, s) &&
		!anyMember(s.Placement, func(m loglet.Member) bool { return !s.Moving.Has(m) && (!k.fillable(m) || k.unwanted(m)) }) &&
		anyMember(*s.Moving, func(m loglet.Member) bool { return !s.Placement.Has(m) })
}
