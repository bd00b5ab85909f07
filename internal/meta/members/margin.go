package members

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

func (k Kind) votingMethod() rpc.Method[rpc.Nothing, uint64] {
	return rpc.Method[rpc.Nothing, uint64]{Name: "members." + k.name + ".voting"}
}

// CheckMargin fails, saying why, unless the cluster has finished changing its members and
// would keep a majority without any one machine, or without all that are drained. It takes no node's silence for health:
// a voter counts only if its member has passed a scrub, and has just served a linearizable read.
func (h *Host) CheckMargin(t *loop.Task) error {
	if h == nil {
		return nil
	}
	memberships, err := h.read(t)
	if err != nil {
		return fmt.Errorf("%s does not answer", h.Kind.Cluster)
	}
	voting := make([]bool, len(memberships))
	_ = loop.Each(t, memberships, func(t *loop.Task, i int, s etcd.Membership) error {
		if !s.Learner && !h.Peers.Get(s.Name).Down {
			id, err := h.Kind.votingMethod().Call(t, h.Witness.Endpoint, s.Name, &rpc.Nothing{}, changeTimeout)
			voting[i] = err == nil && *id == s.ID
		}
		return nil
	})
	var sure, down []string
	for i, s := range memberships {
		if voting[i] {
			sure = append(sure, s.Name)
		} else if !s.Learner && h.Peers.Get(s.Name).Down {
			down = append(down, s.Name)
		}
	}
	voters := len(votersBut(memberships, 0))
	if len(sure)-1 <= voters/2 {
		err := fmt.Errorf("%s cannot lose another member: it has %d voters, and those that have just answered are %s", h.Kind.Cluster, voters, strings.Join(sure, ", "))
		if voters == keptVoters && len(down) == 1 {
			err = fmt.Errorf("%w; bring back %s, or run 'switchyard node retire %[2]s'", err, down[0])
		}
		return err
	}
	if staying := slices.DeleteFunc(sure, h.Store.Drained); len(staying) <= voters/2 {
		return fmt.Errorf("%s cannot do without all its drained nodes: it has %d voters, and the others that have just answered are %s", h.Kind.Cluster, voters, strings.Join(staying, ", "))
	}
	if next, _ := h.plan(h.listMemberships(memberships)); next != rest || voters < len(memberships) {
		return fmt.Errorf("%s is still changing its members", h.Kind.Cluster)
	}
	return nil
}

// Fillable is how many of the memberships should have a member that is up. One of three, or of the
// last four of five, keeps its membership while there is no node to take its place, so no repair will come.
func (h *Host) Fillable() int {
	up, away := 0, 0
	for _, n := range h.Kind.nodes(h.Store) {
		up += count(h.Peers.Get(n.Name).Up)
	}
	for _, s := range h.State.Memberships {
		peer := h.Peers.Get(s.Name)
		away += count(peer.Down && h.loop.Since(peer.Since) > h.ReplaceAfter)
	}
	if n := len(h.State.Memberships); (n == fewVoters || n == keptVoters) && up == n-1 && away == 1 {
		return up
	}
	return len(h.State.Memberships)
}

// confirmVoting answers with the ID of this node's membership.
func (h *Host) confirmVoting(t *loop.Task, _ string, _ *rpc.Nothing) (*uint64, error) {
	member := h.member
	if member == nil {
		return nil, errors.New("no member runs here")
	}
	if damage, err := h.awaitScrub(t); damage != nil || err != nil {
		return nil, cmp.Or(damage, err)
	}
	_, err := loop.Block(t, changeTimeout, member.Synced)
	if err == nil { // It has now applied the last change of members, and may still be syncing that.
		_, err = loop.Block(t, changeTimeout, member.Synced)
	}
	if err == nil && h.Kind.name == MetadataStore.name {
		err = h.awaitWitnesses(t)
	}
	if isolated := h.checkCalls(0); err == nil && len(isolated) > 0 {
		err = errors.New(isolated[0].String())
	}
	return new(member.ID()), err
}

// awaitWitnesses covers a fourth voter that has just been promoted. Until this node has heard of
// that and saved its witnesses, its reboot beside a dead node would need an operator, as on three.
func (h *Host) awaitWitnesses(t *loop.Task) error {
	if h.MayPair() {
		if _, err := h.read(t); err != nil {
			return err
		} else if h.State.awaitsRemoval() {
			return errors.New("a removal is unfinished")
		}
	}
	return t.Within(changeTimeout/2, func(t *loop.Task) error { h.Witness.AwaitWitnesses(t); return nil })
}
