package members

import (
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/transport/rpc"
)

// The removal of one of four voters is announced first (partners.go), and the leader may then drop
// it: the voter returns, or the lead changes. A node that has saved the announcement cannot take it
// back, since the removal may be proposed late. Until it happens, that node must reckon with three
// voters. It has no witnesses, and its reboot beside a dead node needs an operator.
//
// So such a node keeps reminding the leader, which finishes the removal. The voter then joins again.

// A reminder names a membership whose removal has been announced.
type reminder struct {
	id   uint64
	when time.Time
}

func (k Kind) remindMethod() rpc.Method[uint64, rpc.Nothing] {
	return rpc.Method[uint64, rpc.Nothing]{Name: "members." + k.name + ".remind"}
}

// awaitsRemoval reports whether the node has saved that one of four voters is to go, and it has not.
func (s State) awaitsRemoval() bool {
	voters := len(votersBut(s.Memberships, 0))
	return s.Own != 0 && s.Changing.ID != 0 && !s.Changing.Learner && voters == keptVoters && len(votersBut(s.Memberships, s.Changing.ID)) < voters
}

func (h *Host) remind() {
	if h.member == nil || !h.State.awaitsRemoval() {
		return
	}
	if leader := h.member.Leader(); leader != "" {
		h.Kind.remindMethod().Go(h.Witness.Endpoint, leader, new(h.State.Changing.ID), reviewEvery, func(*rpc.Nothing, error) {})
	}
}

func (h *Host) noteReminder(_ string, id *uint64, reply func(*rpc.Nothing, error)) {
	h.reminder = reminder{*id, h.loop.Now()}
	reply(&rpc.Nothing{}, nil)
}

// finishRemoval is the plan when there is no other. It waits until all four voters are up, so that the rest can spare one.
func (h *Host) finishRemoval(places []place) (action, place) {
	members := slices.DeleteFunc(slices.Clone(places), func(p place) bool { return p.id == 0 })
	i := slices.IndexFunc(members, func(p place) bool { return p.id == h.reminder.id })
	if i < 0 || h.loop.Since(h.reminder.when) > changeTimeout || len(members) != keptVoters ||
		slices.ContainsFunc(members, func(p place) bool { return !p.up || p.learner || p.unwanted != "" }) {
		return rest, place{}
	}
	members[i].unwanted = "its removal was announced and not finished"
	return remove, members[i]
}
