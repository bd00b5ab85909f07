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
			slices.Contains(holders, n.Node), node.Metadata, !slices.Contains(warm, n.Node),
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
