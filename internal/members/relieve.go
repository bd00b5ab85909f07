package members

import (
	"context"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/etcd"
	"github.com/switchyard-log/switchyard/loop"
)

// relieveAfter is how long the leader's node must have sequenced a busy log. Each
// later seat waits a second more, so that only one member asks.
const relieveAfter = 5 * time.Second

// relieve takes the lead from a node that also sequences a busy log, for the loss of
// that node would add an election to the failover. It is the new leader that asks:
// an offer to a member that does not answer would stop the store for a second.
//
// A leader with a slow disk is not asked. Each step of a handover would wait for that disk, and
// Raft gives a handover up after one election timeout. The others all stand on the same beat instead.
func (h *Host) relieve(t *loop.Task) {
	for since := t.Now(); ; t.Sleep(t.UntilBeat(time.Second)) {
		member := h.member
		seat := slices.IndexFunc(h.State.Seats, func(s etcd.Seat) bool { return member != nil && s.ID == member.ID() && !s.Learner })
		switch {
		case seat < 0 || !h.betterLeaderThan(member.Leader()):
			since = t.Now()
		case h.Peers.DiskFailedFor(member.Leader()) > 0 && t.Since(since) < relieveAfter:
			_ = t.Block(changeTimeout, func(context.Context) error { return member.Depose() })
		case t.Since(since) > relieveAfter+time.Duration(seat)*time.Second:
			err := t.Block(changeTimeout, func(context.Context) error { return member.TakeLead() })
			if since = t.Now(); err == nil {
				h.Logger.Info("took the lead of " + h.Kind.Cluster + " from a busy sequencer or a slow disk")
			}
		}
	}
}

func (h *Host) betterLeaderThan(leader string) bool {
	self := h.Peers.Get(h.Witness.Name)
	if n, _ := h.Store.Node(self.Name); h.lost || self.Draining || self.Sick != "" || h.place(n).unwanted != "" {
		return false
	}
	busy := map[string]bool{}
	for _, c := range h.Store.Chains() {
		if open := c.Open(); open.Placement.Busy {
			busy[open.Sequencer] = true
		}
	}
	return busy[leader] && !busy[self.Name] || h.Peers.DiskFailedFor(leader) > 0
}
