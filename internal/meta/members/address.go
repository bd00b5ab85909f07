package members

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loop"
)

// A membership's address is in the Raft log, so changing it takes a majority, and a majority takes
// addresses that work. When every machine returns with a new one, neither can come first. So a member
// belongs to its node's name, and is called wherever that node is now. The leader then brings the
// log up to date. No vote is added, removed or forced, so nothing that was committed can be lost.
//
// That is safe only if the old machines are off, since Raft would count a member and its copy in
// different majorities. So a member that has moved keeps its vote only on an operator's word.
// Until then it asks a majority of the others for a new membership, as an empty disk does.

// hasMoved is why such a member is held back.
const hasMoved = "its data comes from another address, where the old machine may still run, and no majority of the others has replaced it"

// where returns the peer port at which a membership's member is to be found.
func (h *Host) where(s etcd.Membership) string {
	if address := h.Address(s.Name); address != "" {
		return h.Peer(address)
	}
	return s.Peer
}

// peerOf returns the peer port of a node, whose record may be behind its move.
func (h *Host) peerOf(n metastore.Node) string { return h.Peer(cmp.Or(h.Address(n.Name), n.Address)) }

// holds reports whether a membership is at a node.
func (h *Host) holds(n metastore.Node, s etcd.Membership) bool { return h.where(s) == h.peerOf(n) }

// endpoints is [Endpoints] for where the members are now.
func (h *Host) endpoints(memberships []etcd.Membership) []string {
	memberships = slices.Clone(memberships)
	for i, s := range memberships {
		memberships[i].Peer = h.where(s)
	}
	return Endpoints(memberships, h.Endpoint)
}

// Absent lists the endpoints of the members whose nodes are not up.
func (h *Host) Absent() []string {
	return h.endpoints(slices.DeleteFunc(slices.Clone(h.State.Memberships), func(s etcd.Membership) bool { return h.Peers.Get(s.Name).Up }))
}

// moved has, by ID, the peer port of each membership whose member is not where the membership says.
func (h *Host) moved(memberships []etcd.Membership) map[uint64]string {
	moved := map[uint64]string{}
	for _, s := range memberships {
		if peer := h.where(s); peer != s.Peer {
			moved[s.ID] = peer
		}
	}
	return moved
}

// followMoves keeps the client and the member calling the right addresses.
func (h *Host) followMoves(t *loop.Task) {
	for routed := map[uint64]string(nil); ; t.Sleep(t.UntilBeat(reviewEvery)) {
		before, now := routed, h.moved(h.State.Memberships)
		routed = now
		if !maps.Equal(before, now) {
			h.route()
		}
		member := h.member
		if member == nil {
			continue
		}
		memberships := member.Memberships()
		if moved := h.moved(memberships); len(moved) > 0 || member.Redirected() {
			_ = t.Block(changeTimeout, func(context.Context) error { member.Redirect(moved); return nil })
			if id, peer := nextMove(memberships, moved); id != 0 && member.Leads() {
				if t.Block(changeTimeout, func(ctx context.Context) error { return h.Client.Move(ctx, id, peer) }) == nil {
					h.Logger.Info("recorded the new address of a "+h.Kind.Member, "address", peer)
				}
			}
		}
	}
}

// nextMove picks an address to record, or returns a zero ID. etcd refuses one that another membership has, so
// when two machines have traded addresses, one membership first gets an address that leads nowhere. A learner is
// left alone, since etcd would take it for a voter afterwards.
func nextMove(memberships []etcd.Membership, moved map[uint64]string) (id uint64, peer string) {
	for _, s := range memberships {
		to := moved[s.ID]
		if to == "" || s.Learner {
			continue
		}
		i := slices.IndexFunc(memberships, func(other etcd.Membership) bool { return other.Peer == to })
		if i < 0 {
			return s.ID, to
		}
		if other := memberships[i]; moved[other.ID] != "" && !other.Learner {
			id, peer = other.ID, fmt.Sprintf("%x.invalid:1", other.ID)
		}
	}
	return id, peer
}
