package controller

import (
	"fmt"
	"slices"

	"github.com/switchyard-log/switchyard/internal/control/placement"
	"github.com/switchyard-log/switchyard/internal/log/sequencer"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
)

// limping is the cause for replacing a follower or a holder that slows every commit, if a better segment can be had.
//
// That follower still holds a good copy. So it goes only if it is not pinned, and if the next segment would leave it out, which zones may prevent,
// and would take in only nodes with no penalty. Each node that limps earns one, so two of them take turns ever more rarely.
func (s *logState) limping(own *sequencer.Sequencer) *cause {
	names := slices.DeleteFunc(own.Limping(), func(name string) bool {
		return name == s.Name || slices.Contains(s.log.Chain.Layout.Pin.Nodes(), name)
	})
	if len(names) == 0 {
		return nil
	}
	for _, m := range append(own.Segment.Placement.AllMembers(), own.Segment.Placement.AllHolders()...) {
		if slices.Contains(names, m.Node) && !s.placer.Penalty(m.Node).Avoided(s.Now()) {
			s.placer.Charge(m.Node, m.Incarnation, placement.Limped)
		}
	}
	why := &cause{Kind: chain.ForUpkeep, Reason: fmt.Sprintf("replica %s was slow", names[0])}
	if !s.leavesOut(names[0], own.Segment, why) {
		return nil
	}
	return why
}

// leavesOut reports whether the next segment would do without a node, and would take in only healthy replicas.
func (s *logState) leavesOut(slow string, open *chain.Segment, why *cause) bool {
	members := open.Placement.Nodes()
	next, err := s.planNext(why, nil)
	return err == nil && !next.Placement.HeldBy(slow) && !slices.ContainsFunc(next.Placement.Nodes(), func(name string) bool {
		return name == slow || !slices.Contains(members, name) && s.placer.Health(name) != placement.Healthy
	})
}
