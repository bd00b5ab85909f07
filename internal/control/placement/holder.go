package placement

import (
	"cmp"
	"slices"

	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
)

// CommitsFast reports whether a layout's new segments are to commit without witnesses, where they have the copies for that.
//
// A cluster without witnesses waits for one fsync as it is. And a node from before cluster
// version 5 would seal a segment without asking its holder.
func (pl *Placer) CommitsFast(layout chain.Layout) bool {
	return !layout.Witnessed && layout.Replicas > 1 && pl.logs.Store.ClusterVersion() >= version.V5 && pl.HasWitnesses()
}

// holders returns the nodes that could hold a segment's fourth copy, best first.
//
// No zone or pin rules one out, since a log serves without its holder. Among the healthy it prefers
// this node, which is usually to be the sequencer, and then its zone, so that the copy crosses few links.
// Among equals it prefers those that are kept, whose rings have grown to the load already. Witness nodes come last, since they may be small.
func (pl *Placer) holders(kept []string) (holders []loglet.Member) {
	own, _ := pl.logs.Store.Node(pl.Name)
	distance := func(c Candidate) int {
		if c.Node == pl.Name {
			return 0
		} else if c.Zone == own.Zone {
			return 1
		}
		return 2
	}
	candidates := slices.DeleteFunc(pl.Candidates(), func(c Candidate) bool { return !c.Eligible() })
	slices.SortStableFunc(candidates, func(a, b Candidate) int {
		return cmp.Or(int(a.Health-b.Health), distance(a)-distance(b), slices.Index(kept, b.Node)-slices.Index(kept, a.Node))
	})
	for _, c := range candidates {
		holders = append(holders, c.Member)
	}
	for _, n := range pl.logs.Store.Nodes() {
		if p := pl.peers.Get(n.Name); n.Witness && pl.ownHealth(n.Name) <= Distrusted {
			holders = append(holders, loglet.Member{Node: n.Name, Incarnation: p.Incarnation, Disk: p.Disk})
		}
	}
	return holders
}
