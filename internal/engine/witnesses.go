package engine

import (
	"fmt"
	"maps"
	"slices"

	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
	"github.com/switchyard-log/switchyard/internal/control/zones"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loglet"
)

// manyNodes is the size from which no two nodes are a majority, so that two need never serve alone.
const manyNodes = 5

// Witnesses is for [vouch.Config]. It names every other node that has not been given up.
//
// A replica acknowledges nothing without two of them, which must not stop a log while the metadata
// store has a majority. So a member of the store is a witness for as long as it has its membership, and
// there are no witnesses while the store is so small that two are a majority.
func (e *Engine) Witnesses() vouch.Witnesses {
	if !e.Store.Loaded() {
		return nil
	}
	// After a restore, the store names nodes that have not joined it. No disk would ever answer for such a witness.
	nodes, memberCount := slices.DeleteFunc(e.Store.Nodes(), func(n metastore.Node) bool { return n.Disk == 0 }), 0
	for _, n := range nodes {
		if n.Metadata {
			memberCount++
		}
	}
	serving := slices.DeleteFunc(slices.Clone(nodes), func(n metastore.Node) bool { return n.State != metastore.Serving })
	chosen := slices.DeleteFunc(nodes, func(n metastore.Node) bool { return !n.Metadata && e.Repairer.Leaving(n.Name) })
	if memberCount == 0 && len(chosen) < manyNodes {
		chosen = serving // The store is an operator's own, and says nothing of which nodes must serve.
	}
	if memberCount == 0 && (len(chosen) < manyNodes || lopsided(serving)) || memberCount > 0 && memberCount < manyNodes-1 {
		return nil
	}
	witnesses := vouch.Witnesses{}
	for _, n := range chosen {
		if n.Name != e.Name {
			witnesses[n.Name] = n.Disk
		}
	}
	return witnesses
}

// WitnessNames is [Engine.Witnesses] as a sorted list.
func (e *Engine) WitnessNames() []string { return slices.Sorted(maps.Keys(e.Witnesses())) }

// Away is for [vouch.Config]. It reports whether a node is lost or out of reach, or has a disk that
// counts as failed.
func (e *Engine) Away(name string) bool {
	return e.Peers.Get(name).Absent() || e.Peers.DiskFailedFor(name) > 0
}

// lopsided reports whether some nodes span three zones, of which one has all but two of them. Those two must
// serve alone when that zone is lost. An embedded store stays at three members in such a cluster, to the same effect.
func lopsided(nodes []metastore.Node) bool {
	var all []string
	for _, n := range nodes {
		all = append(all, n.Zone)
	}
	return zones.Count(all) >= 3 && zones.Survivors(all) < 3
}

// ExposedCopies lists the copies to which this incarnation may still append together with a node that does not answer.
func (e *Engine) ExposedCopies() (own []loglet.Member) {
	absent := func(m loglet.Member) bool { return m.Incarnation != 0 && m.Node != e.Name && !e.Peers.Get(m.Node).Up }
	for _, c := range e.Store.Chains() {
		placements := []loglet.Placement{c.Open().Placement}
		if c.Successor != nil {
			placements = append(placements, c.Successor.Placement)
		}
		for _, p := range placements {
			if slices.ContainsFunc(p.AllMembers(), absent) {
				own = append(own, p.Filter(func(m loglet.Member) bool { return m.Incarnation == e.Incarnation }).AllMembers()...)
			}
		}
	}
	return own
}

// checkRole fails unless this node may take the role that its settings give it, given its record.
func (e *Engine) checkRole(n metastore.Node) error {
	switch witness := e.config.Self.Witness; {
	case witness && e.Store.ClusterVersion() < version.V5 && len(e.Store.Nodes()) > 0: // The first to join sets the version.
		return fmt.Errorf("a witness needs cluster version %d: upgrade every node, and run 'switchyard upgrade confirm'", version.V5)
	case n.Name == "" || n.Witness == witness:
		return nil
	}
	return OtherRole(n.Name, n.Witness)
}

// OtherRole is the error of a node whose settings do not give it the role in which it has joined.
func OtherRole(name string, wasWitness bool) error {
	if wasWitness {
		return fmt.Errorf("node %s has joined as a witness: start it with --witness, or retire it and add a node under a new name", name)
	}
	return fmt.Errorf("node %s has joined to hold segments: start it without --witness, or retire it and add a witness under a new name", name)
}

// describeWitnesses warns of a fourth node that is of no use as a witness, because the store does not grow to four voters in three zones.
func (e *Engine) describeWitnesses(s *ClusterStatus) {
	nodes := slices.DeleteFunc(e.Store.Nodes(), func(n metastore.Node) bool { return n.State != metastore.Serving })
	var all []string
	for _, n := range nodes {
		all = append(all, n.Zone)
	}
	for _, n := range nodes {
		if n.Witness && !n.Metadata && len(nodes) == manyNodes-1 && zones.Count(all) >= 3 && zones.Survivors(all) < 3 {
			s.add(finding.WitnessUnused.With(n.Name))
		}
	}
}
