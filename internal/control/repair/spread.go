package repair

import (
	"slices"

	"github.com/switchyard-log/switchyard/internal/control/zones"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
)

// A segment that was opened or repaired while a zone was away has two copies in another.
// Once the zone is back, one of those moves there, after any repair that is due.

// concentrated returns the index of the member of a group that should move to another zone, or -1.
// A group with a copy out of reach waits for that copy or its repair.
func (k *Repairer) concentrated(group []loglet.Member) int {
	var own, spares []string
	for _, m := range group {
		if !k.present(m) || k.unwanted(m) {
			return -1
		}
		own = append(own, k.view.nodes[m.Node].zone)
	}
	for _, name := range k.view.targets {
		if !slices.ContainsFunc(group, func(m loglet.Member) bool { return m.Node == name }) {
			spares = append(spares, k.view.nodes[name].zone)
		}
	}
	return zones.Concentrated(own, spares)
}

func (k *Repairer) spreadable(c *chain.Chain, s *chain.Segment) bool {
	return k.thinnable(c, s) || anyGroup(s.Placement, func(group []loglet.Member) bool {
		return k.short(c, group) || k.view.zoned && k.concentrated(group) >= 0
	})
}

// spread moves one copy of each concentrated group to the zone that has the fewest, and adds two to one that is short.
func (k *Repairer) spread(c *chain.Chain, p loglet.Placement) loglet.Placement {
	p.Members, p.Children = slices.Clone(p.Members), slices.Clone(p.Children)
	for i, child := range p.Children {
		p.Children[i] = k.spread(c, child)
	}
	spares := k.candidates(k.staying(p.Members)...)
	spare := func(i int) loglet.Member {
		return loglet.Member{Node: spares[i].Node, Disk: spares[i].Disk, Copy: k.NewID()}
	}
	if k.short(c, p.Members) && len(spares) >= 2 {
		p.Members = append(p.Members, spare(0), spare(1))
	} else if i := k.concentrated(p.Members); i >= 0 && len(spares) > 0 {
		p.Members[i] = spare(0)
	}
	return p
}
