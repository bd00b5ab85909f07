package members

import (
	"context"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/loop"
)

// relieveAfter is how long the members try to depose a leader before they ask it for
// the lead. Each later membership waits a second more, so that only one member asks.
const relieveAfter = 5 * time.Second

// relieve takes the lead from a node whose disk is slow, since every write to the store would wait for that disk.
// A node that is drained gives the lead up.
//
// At first the leader is not asked. Each step of a transfer would wait for its disk too, and Raft
// gives a transfer up after one election timeout. The others all stand on the same beat instead.
func (h *Host) relieve(t *loop.Task) {
	for since := t.Now(); ; t.Sleep(t.UntilBeat(time.Second)) {
		member := h.member
		membership := slices.IndexFunc(h.State.Memberships, func(s etcd.Membership) bool { return member != nil && s.ID == member.ID() && !s.Learner })
		switch {
		case h.Leads() && h.Store.Drained(h.Witness.Name):
			h.HandOver(t)
		case membership < 0 || !h.betterLeaderThan(member.Leader()):
			since = t.Now()
		case t.Since(since) < relieveAfter:
			_ = t.Block(changeTimeout, func(context.Context) error { return member.Depose() })
		case t.Since(since) > relieveAfter+time.Duration(membership)*time.Second:
			err := t.Block(changeTimeout, func(context.Context) error { return member.TakeLead() })
			since = t.Now()
			if err == nil {
				h.Logger.Info("took the lead of " + h.Kind.Cluster + " from a slow disk")
			}
		}
	}
}

// Leads reports whether this node's member, if it has one, is the leader.
func (h *Host) Leads() bool {
	return h != nil && h.member != nil && h.member.Leader() == h.Witness.Name
}

// betterLeaderThan does not ask whether the store answers this node, since every read waits for the slow leader too.
// A member that is cut off may stand in vain, and Raft's pre-vote keeps that from disturbing the others.
func (h *Host) betterLeaderThan(leader string) bool {
	self := h.Peers.Get(h.Witness.Name)
	if n, _ := h.Store.Node(self.Name); self.Draining || self.Degraded != "" || h.place(n).unwanted != "" {
		return false
	}
	return h.Peers.DiskFailedFor(leader) > 0
}
