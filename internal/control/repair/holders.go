package repair

import (
	"slices"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
)

// holders asks a protocol that keeps its own copies, and repairs them itself, where they are.
func (k *Repairer) holders(p loglet.Placement) (h loglet.Holders, selfRepairing bool) {
	if store, ok := k.logs.Protocols[p.Protocol].(loglet.SelfRepairing); ok {
		return store.Holders(p), true
	}
	return h, false
}

// Nodes names the nodes that hold a segment's copies, whoever chose them.
func (k *Repairer) Nodes(s *chain.Segment) []string {
	if h, ok := k.holders(s.Placement); ok && !s.Empty() {
		return h.Nodes
	}
	return s.Placement.Nodes()
}

// heldBy returns a filter for the segments that such a protocol keeps on a node.
func (k *Repairer) heldBy(node string) func(*chain.Chain, *chain.Segment) bool {
	return func(_ *chain.Chain, s *chain.Segment) bool {
		h, _ := k.holders(s.Placement)
		return !s.Empty() && slices.Contains(h.Nodes, node)
	}
}

// holdersMissing is [Repairer.missing] for such a protocol.
func (k *Repairer) holdersMissing(s *chain.Segment, h loglet.Holders) bool {
	if s.End != nil {
		return !h.Majority && !slices.ContainsFunc(h.Nodes, func(name string) bool { return k.peers.Get(name).Up })
	}
	sequencer := k.peers.Get(s.Sequencer)
	return !h.Majority && (!sequencer.Up || sequencer.Incarnation != s.Incarnation)
}
