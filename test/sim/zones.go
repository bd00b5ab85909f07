package sim

import (
	"cmp"
	"maps"
	"slices"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
)

// inZone lists the machines of a zone.
func (w *world) inZone(zone string) []*machine {
	return slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.zone != zone })
}

// concentrated reports whether the loss of one zone would cost a segment, or one of its stripes, its majority.
func (w *world) concentrated(s *chain.Segment) bool {
	return !s.Empty() && slices.ContainsFunc(stripes(s.Placement), func(p loglet.Placement) bool {
		members := map[string]int{}
		for _, m := range p.Members {
			if zone := w.machine(m.Node).zone; zone != "" {
				if members[zone]++; members[zone] > len(p.Members)/2 {
					return true
				}
			}
		}
		return false
	})
}

// hasWitnesses reports whether the guarantees give some machines a quorum of
// witnesses: they are five or more, and are not three zones of which two have one each.
func hasWitnesses(machines []*machine) bool {
	sizes := map[string]int{}
	for _, m := range machines {
		sizes[cmp.Or(m.zone, m.name)]++
	}
	return len(machines) >= 5 && (len(sizes) != 3 || slices.Max(slices.Collect(maps.Values(sizes))) < len(machines)-2)
}
