package members

import (
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

func (k Kind) hurryMethod() rpc.Method[[]uint64, rpc.Nothing] {
	return rpc.Method[[]uint64, rpc.Nothing]{Name: "members." + k.name + ".hurry"}
}

// removalTimeout is how long a node that is stopping waits for a live majority to remove a voter. Giving up
// can leave the store waiting for an operator, so this is most of the time that a supervisor allows for a stop.
const removalTimeout = 20 * time.Second

// Leave prepares for a clean stop. If a voter is down now and never returns, this node's
// member could not be vouched for after its restart. So the node has the leader remove such
// voters at once, and waits until it has saved the result. Then it gives up the lead.
//
// It leaves no last count by which a peer could vouch for it. It might run again on one
// peer's word, be put back to the disk of this stop, and be vouched for by another.
func (h *Host) Leave(t *loop.Task, timeout time.Duration) {
	if h == nil || h.member == nil {
		return
	}
	absent := h.votersDown()
	for began := t.Now(); h.member != nil; {
		down := h.votersDown() // Those that have answered meanwhile keep their memberships.
		absent = slices.DeleteFunc(absent, func(id uint64) bool { return !slices.Contains(down, id) })
		if len(absent) == 0 && !h.saving || h.majorityGone(timeout) {
			break
		}
		if len(absent) == 0 && t.Since(began) > timeout {
			break // Only its own disk is left to wait for.
		}
		if t.Since(began) > removalTimeout {
			h.Logger.Warn("a " + h.Kind.Member + " that is down could not be removed; if it does not return, this node may need 'switchyard node vouch' after its restart")
			break
		}
		if leader := h.member.Leader(); leader != "" {
			h.Kind.hurryMethod().Go(h.Witness.Endpoint, leader, &absent, reviewEvery, func(*rpc.Nothing, error) {})
		}
		t.Sleep(reviewEvery / 5)
	}
	h.HandOver(t)
}

// votersDown lists the IDs of the voters whose nodes do not answer.
func (h *Host) votersDown() (ids []uint64) {
	for _, s := range h.State.Memberships {
		if !s.Learner && h.Peers.Get(s.Name).Down {
			ids = append(ids, s.ID)
		}
	}
	return ids
}

// majorityGone reports whether it is pointless to wait for a majority. A node on a busy machine is down
// for a moment now and then, so a voter is gone only if it was stopping, or has outlasted the timeout.
func (h *Host) majorityGone(timeout time.Duration) bool {
	gone, voters := 0, votersBut(h.State.Memberships, 0)
	for _, name := range voters {
		peer := h.Peers.Get(name)
		gone += count(peer.Down && (peer.Draining || h.loop.Since(peer.Since) > timeout))
	}
	return 2*gone >= len(voters)
}

// hurry cuts short the leader's wait for some memberships, if it finds them empty too.
func (h *Host) hurry(_ string, absent *[]uint64, reply func(*rpc.Nothing, error)) {
	for _, id := range *absent {
		h.missing[id] = h.loop.Now().Add(-h.ReplaceAfter)
	}
	reply(&rpc.Nothing{}, nil)
}
