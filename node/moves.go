package node

import (
	"cmp"

	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
	"github.com/switchyard-log/switchyard/internal/meta/members"
	"github.com/switchyard-log/switchyard/loop"
)

// A data directory that turns up at a new address may be a copy, whose original still runs where
// this node cannot reach it. The two must never both count. So the directory notes the move before
// it says anything, and from then on does not speak for the old machine: its members of etcd take
// new memberships (package members), and its open copies help to seal a segment only once the
// witnesses have shut the old machine out (package vouch). An operator's vouch ends both waits.

// noteMove records a move, if the directory last ran at another address.
func (r *incarnation) noteMove() error {
	c, self, own := &r.config, r.dataDir.get(), r.dataDir.recorded().Own
	registered := self.Address
	if registered == moving {
		registered = ""
	}
	if cmp.Or(self.RanAt, registered, self.Nodes[c.Name]) == c.Advertise {
		return nil
	}
	return r.dataDir.update(func(m *memory) {
		// A restored directory has left its cluster on an operator's word, and a lone node has no peer to mislead.
		if m.RanAt = c.Advertise; m.Cluster == "" || len(m.Nodes) <= 1 || len(own) == 0 {
			m.Moves = nil
			return
		}
		m.Moves = vouch.WithMove(m.Moves, vouch.Move{Incarnation: own[len(own)-1].Incarnation, Nodes: m.Nodes})
		for _, state := range []*members.State{&m.Members, &m.Etcd.Members} {
			state.Moved = state.Own != 0 || state.Founding
		}
	})
}

// forgetMoves makes an operator's word that the old machines are off outlast this incarnation.
func (r *incarnation) forgetMoves(t *loop.Task) {
	for len(r.dataDir.get().Moves) > 0 {
		if r.witness.ByHand() {
			r.remember(t, func(m *memory) { m.Moves = nil })
		} else {
			r.witness.Changed.Wait(t)
		}
	}
}
