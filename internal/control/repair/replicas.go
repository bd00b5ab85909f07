package repair

import (
	"cmp"
	"slices"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A swap may change a log's number of replicas, and its sealed segments then follow. They gain copies by themselves.
// They give copies up, which is called thinning, only if the operator has confirmed that.

// short reports whether a group has fewer copies than its log wants, and there are nodes for two more.
// A group with a copy out of reach waits for that copy or its repair.
func (k *Repairer) short(c *chain.Chain, group []loglet.Member) bool {
	if len(group) == 0 || len(group) >= c.Layout.Replicas || slices.ContainsFunc(group, func(m loglet.Member) bool { return !k.present(m) || k.unwanted(m) }) {
		return false
	}
	spares := len(k.view.targets)
	for _, m := range group {
		if k.view.nodes[m.Node].target {
			spares--
		}
	}
	return spares >= 2
}

// behindLayout reports whether a sealed segment has several copies, but fewer than its log has replicas.
func behindLayout(c *chain.Chain, s *chain.Segment) bool {
	return s.End != nil && anyGroup(s.Placement, func(group []loglet.Member) bool { return len(group) > 1 && len(group) < c.Layout.Replicas })
}

// mayThin reports whether an operator has agreed that a log's sealed segments give copies up.
// A restore may have brought back an older layout, so a restored log keeps its copies until an operator has confirmed the log.
func mayThin(c *chain.Chain) bool {
	return c.Layout.Thin && c.Layout.Replicas == minCopies && !c.TrimPaused
}

// replicasAfterMove is how many copies a sealed segment gets in another protocol. A move must not thin it unasked.
// The migration of a log with one replica has been confirmed by itself.
func replicasAfterMove(c *chain.Chain, s *chain.Segment) int {
	replicas := c.Layout.Replicas
	if replicas >= minCopies && !mayThin(c) {
		replicas = max(replicas, s.CopiesOwed())
	}
	return replicas
}

// thinnable reports whether a segment has too many copies, and enough of them are fit to stay.
func (k *Repairer) thinnable(c *chain.Chain, s *chain.Segment) bool {
	return mayThin(c) &&
		anyGroup(s.Placement, func(group []loglet.Member) bool { return len(group) > minCopies }) && !anyMember(k.thin(s.Placement), k.unfit)
}

// unfit reports whether a copy cannot be counted on to stay.
func (k *Repairer) unfit(m loglet.Member) bool { return !k.fillable(m) || !k.view.nodes[m.Node].target }

// thinsUnsafely reports whether a target gives up copies although the log wants them again, or one of those that it keeps is no longer fit.
func (k *Repairer) thinsUnsafely(c *chain.Chain, s *chain.Segment, target loglet.Placement) bool {
	return thins(s, target) && (!k.thinnable(c, s) || anyMember(target, k.unfit))
}

// thins reports whether a target is the segment's placement with fewer copies.
func thins(s *chain.Segment, target loglet.Placement) bool {
	return target.ID == s.Placement.ID && len(target.AllMembers()) < len(s.Placement.AllMembers())
}

// thin leaves out first the copies that are unfit, then those that share their zone with most others, and then those on the fullest nodes.
func (k *Repairer) thin(p loglet.Placement) loglet.Placement {
	p.Members, p.Children = slices.Clone(p.Members), slices.Clone(p.Children)
	for i, child := range p.Children {
		p.Children[i] = k.thin(child)
	}
	neighbours := func(m loglet.Member) (n int) {
		for _, other := range p.Members {
			if zone := k.view.nodes[m.Node].zone; zone != "" && zone == k.view.nodes[other.Node].zone {
				n++
			}
		}
		return n
	}
	for len(p.Members) > minCopies {
		surplus := slices.MaxFunc(p.Members, func(a, b loglet.Member) int {
			return cmp.Or(neighbours(a)-neighbours(b), cmp.Compare(k.peers.Get(a.Node).Used, k.peers.Get(b.Node).Used))
		})
		if i := slices.IndexFunc(p.Members, k.unfit); i >= 0 {
			surplus = p.Members[i]
		}
		p.Members = slices.DeleteFunc(p.Members, func(m loglet.Member) bool { return m == surplus })
	}
	return p
}

// verifyEach reads all of a segment from each copy of a thinned placement by itself. A striped one is read once for each place in its groups.
func (k *Repairer) verifyEach(t *loop.Task, w *logState, s *chain.Segment, p loglet.Placement) error {
	if err := k.evict(t, p); err != nil {
		return err
	}
	for place := range minCopies {
		alone := p.Filter(func(m loglet.Member) bool {
			return anyGroup(p, func(group []loglet.Member) bool { return group[min(place, len(group)-1)] == m })
		})
		if err := k.verify(t, w, s, alone); err != nil {
			return err
		}
	}
	return nil
}
