package placement

import (
	"slices"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
)

// ChooseStandby names the best standby for a segment, or none.
//
// The standby is what lets a log fail over while the metadata store is down, so it is best
// no member of that store. Among equals it is one that has the deduplication table already.
func (pl *Placer) ChooseStandby(s *chain.Segment, warm ...string) string {
	own, _ := pl.logs.Store.Node(s.Sequencer)
	holders := s.Placement.Nodes()
	rank := func(n Candidate) (demerits int) {
		node, _ := pl.logs.Store.Node(n.Node)
		for _, bad := range []bool{
			n.Health >= Stranded, n.Health >= Degraded, n.Zone != "" && n.Zone == own.Zone, !n.Eligible(),
			slices.Contains(holders, n.Node), node.Metadata, pl.peers.Get(n.Node).Contended, !slices.Contains(warm, n.Node),
		} {
			demerits *= 2
			if bad {
				demerits++
			}
		}
		return demerits
	}
	candidates := slices.DeleteFunc(pl.Candidates(holders...), func(n Candidate) bool { return n.Node == s.Sequencer || n.Health == Down })
	if len(candidates) == 0 {
		return ""
	}
	return slices.MinFunc(candidates, func(a, b Candidate) int { return rank(a) - rank(b) }).Node
}

// SpareStandby reorders candidates so that a log's standby is not among the replicas, if another would do as well.
//
// A standby that is given a copy is replaced, and its replacement has to fetch the deduplication table. A failover
// meanwhile replays up to a whole segment, which takes seconds. At peak a log rolls every few seconds, so its standby
// is passed over until it has a quarter more free space than any node that could take its place.
func SpareStandby(candidates []Candidate, replicas int, standby string) {
	i := slices.IndexFunc(candidates, func(c Candidate) bool { return c.Node == standby })
	if i < 0 || i >= replicas {
		return
	}
	for j := replicas; j < len(candidates); j++ {
		if standsIn(candidates[j], candidates[i], candidates[:replicas]) {
			candidates[i], candidates[j] = candidates[j], candidates[i]
			return
		}
	}
}

// standsIn reports whether a candidate could take the place of one of the chosen, at no cost but up to a fifth of the free space.
func standsIn(c, own Candidate, chosen []Candidate) bool {
	spreads := c.Zone == own.Zone || c.Zone != "" && !slices.ContainsFunc(chosen, func(r Candidate) bool { return r.Zone == c.Zone })
	return spreads && c.Health <= own.Health && c.Pinned >= own.Pinned && c.Free >= own.Free/5*4
}
