package keeper

import (
	"slices"

	"github.com/switchyard-log/switchyard/internal/zones"
	"github.com/switchyard-log/switchyard/loglet"
)

// A segment that was opened or repaired while a zone was away has two copies in another.
// Once the zone is back, one of those moves there, after any repair that is due.

// crowded returns the index of the member of a group that should move to another zone, or -1.
// A group with a copy out of reach waits for that copy or its repair.
func (k *Keeper) crowded(group []loglet.Member) int {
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
	return zones.Crowded(own, spares)
}

func (k *Keeper) spreadable(group []loglet.Member) bool { return k.view.zoned && k.crowded(group) >= 0 }

// spread moves one copy of each crowded group to the zone that has the fewest.
func (k *Keeper) spread(p loglet.Placement) loglet.Placement {
	p.Members, p.Children = slices.Clone(p.Members), slices.Clone(p.Children)
	for i, child := range p.Children {
		p.Children[i] = k.spread(child)
	}
	if i := k.crowded(p.Members); i >= 0 {
		if spares := k.candidates(k.staying(p.Members)...); len(spares) > 0 {
			p.Members[i] = loglet.Member{Node: spares[0].Node, Disk: spares[0].Disk, Copy: k.NewID()}
		}
	}
	return p
}
