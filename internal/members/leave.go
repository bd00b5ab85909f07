package members

import (
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/etcd"
	"github.com/switchyard-log/switchyard/internal/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

func (k Kind) hurryMethod() rpc.Method[[]uint64, rpc.Nothing] {
	return rpc.Method[[]uint64, rpc.Nothing]{Name: "members." + k.name + ".hurry"}
}

// Leave prepares for a clean stop. If a voter is down now and never returns, this node's
// member could not be vouched for after its restart. So the node has the leader remove such
// voters at once, and waits until it has saved the result. Then it gives up the lead.
//
// It leaves no last count by which a peer could vouch for it. It might run again on one
// peer's word, be put back to the disk of this stop, and be vouched for by another.
func (h *Host) Leave(t *loop.Task, patience time.Duration) {
	if h == nil || h.member == nil {
		return
	}
	var absent []uint64
	for _, s := range h.State.Seats {
		if !s.Learner && h.Peers.Get(s.Name).Down {
			absent = append(absent, s.ID)
		}
	}
	seated := func(s etcd.Seat) bool { return slices.Contains(absent, s.ID) }
	for began := t.Now(); t.Since(began) < patience && h.member != nil && (h.saving || slices.ContainsFunc(h.State.Seats, seated)); {
		voters := votersBut(h.State.Seats, 0)
		if down := slices.DeleteFunc(slices.Clone(voters), func(name string) bool { return !h.Peers.Get(name).Down }); 2*len(down) >= len(voters) {
			break // There is no majority to remove them.
		}
		if leader := h.member.Leader(); leader != "" {
			h.Kind.hurryMethod().Go(h.Witness.Endpoint, leader, &absent, reviewEvery, func(*rpc.Nothing, error) {})
		}
		t.Sleep(reviewEvery / 5)
	}
	h.HandOver(t)
}

// hurry ends the leader's patience with some seats, if it finds them empty too.
func (h *Host) hurry(_ string, absent *[]uint64, reply func(*rpc.Nothing, error)) {
	for _, id := range *absent {
		h.missing[id] = h.loop.Now().Add(-h.ReplaceAfter)
	}
	reply(&rpc.Nothing{}, nil)
}
