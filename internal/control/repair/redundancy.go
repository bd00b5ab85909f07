package repair

import (
	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/control/zones"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// Redundancy is what the cluster could lose, beyond the repairs that [Repairer.Repair] counts.
type Redundancy struct {
	// SingleCopies are the problems of logs that one disk would destroy, and Exposures those that one zone would stop.
	SingleCopies, Exposures, Warnings []finding.Finding
}

// Redundancy finds the logs that the loss of one machine or one zone would stop.
func (k *Repairer) Redundancy(t *loop.Task) Redundancy {
	var r Redundancy
	var members []string
	for _, n := range k.logs.Store.Nodes() {
		if n.Metadata {
			members = append(members, n.Zone)
		}
	}
	// With fewer than three zones no placement survives the loss of each, so there is nothing to wait for.
	count := k.servingZones()
	if count == 2 {
		r.Warnings = append(r.Warnings, finding.TwoZones.With())
	} else if zone := zones.Fatal(members); zone != "" && count > 2 {
		r.Exposures = append(r.Exposures, finding.StoreInOneZone.With(zone))
	}

	var single, short []string
	fewer := map[string]int{} // how many of a log's segments have yet to get its number of replicas
	concentrated, fatal := 0, ""
	for c, cohort := range k.Doubtful(t) {
		if cohort.Sample.Empty() {
			continue
		}
		if behindLayout(c, cohort.Sample) {
			if fewer[c.Name] == 0 {
				short = append(short, c.Name)
			}
			fewer[c.Name] += cohort.Count
		}
		exposed := false
		for _, group := range k.groups(cohort.Sample) {
			if len(group.zones) == 1 && group.placed && (len(single) == 0 || single[len(single)-1] != c.Name) {
				single = append(single, c.Name)
			}
			if zone := zones.Fatal(group.zones); zone != "" && count > 2 {
				exposed, fatal = true, zone
			}
		}
		if exposed {
			concentrated += cohort.Count
		}
	}
	for _, name := range single {
		r.SingleCopies = append(r.SingleCopies, finding.SingleCopy.With(name))
	}
	for _, name := range short {
		r.Warnings = append(r.Warnings, finding.FewerCopies.With(name, fewer[name]))
	}
	if concentrated > 0 {
		r.Exposures = append(r.Exposures, finding.SegmentsInOneZone.With(concentrated, fatal))
	}
	return r
}

// A group is nodes that hold copies of the same batches.
type group struct {
	zones     []string
	reachable int
	// placed is set if the log's layout chose their number, and not a protocol that repairs itself.
	placed bool
}

func (k *Repairer) groups(s *chain.Segment) (groups []group) {
	if h, ok := k.holders(s.Placement); ok {
		var g group
		for _, name := range h.Nodes {
			n := k.view.nodes[name]
			g.zones = append(g.zones, n.zone)
			if n.up && !n.failed {
				g.reachable++
			}
		}
		return []group{g}
	}
	anyGroup(s.Placement, func(members []loglet.Member) bool {
		g := group{placed: true}
		for _, m := range members {
			writes := m.Incarnation != 0 && m.Incarnation == k.peers.Get(m.Node).Incarnation
			g.zones = append(g.zones, k.view.nodes[m.Node].zone)
			if k.present(m) && (s.End != nil || writes) {
				g.reachable++
			}
		}
		if g.reachable == len(members) && k.UnderReplicated(s) && s.End != nil {
			g.reachable-- // All answer, but one has holes.
		}
		groups = append(groups, g)
		return false
	})
	return groups
}
