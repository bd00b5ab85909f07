package members

import (
	"errors"
	"slices"

	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// A member that restarts is vouched for by those with whom it may have made a majority, and it
// reads who they are from the very disk that is in question. Say that a and b vote, c is promoted,
// and a and c go on without b. If a's disk then goes back to before the promotion, it asks only
// b, which knows no better, and a and b undo what a and c decided.
//
// So a change that makes a new majority is announced first. Each voter saves it, and has the
// others keep a count that follows. A disk from before that is refuted by any of them, and a disk
// from after it asks the partners of both configurations. Two kinds of change need this: a
// promotion, and going from four voters to three, when two become a majority.

func (k Kind) expectMethod() rpc.Method[etcd.Membership, rpc.Nothing] {
	return rpc.Method[etcd.Membership, rpc.Nothing]{Name: "members." + k.name + ".expect"}
}

// votersBut names the voters, other than that of one membership.
func votersBut(memberships []etcd.Membership, id uint64) []string {
	var names []string
	for _, s := range memberships {
		if !s.Learner && s.ID != id {
			names = append(names, s.Name)
		}
	}
	return names
}

// announce returns once a learner may be promoted, or a voter removed. The caller has just read the memberships.
func (h *Host) announce(t *loop.Task, id uint64, promoting bool) error {
	i := slices.IndexFunc(h.State.Memberships, func(s etcd.Membership) bool { return s.ID == id })
	if i < 0 {
		return errors.New("the membership is gone")
	}
	membership, staying := h.State.Memberships[i], votersBut(h.State.Memberships, id)
	if !promoting && (membership.Learner || len(staying) != fewVoters) {
		return nil
	}
	return loop.Each(t, staying, func(t *loop.Task, _ int, name string) error {
		_, err := h.Kind.expectMethod().Call(t, h.Witness.Endpoint, name, &membership, changeTimeout)
		return err
	})
}

func (h *Host) expect(t *loop.Task, _ string, membership *etcd.Membership) (*rpc.Nothing, error) {
	memberships, err := h.read(t)
	if err != nil {
		return nil, err
	}
	if !slices.Contains(memberships, *membership) {
		return nil, errors.New("the membership has changed already")
	}
	h.State.Changing = *membership
	if err := h.save(t); err != nil {
		return nil, err
	}
	if !membership.Learner && h.Kind.name == MetadataStore.name {
		// If the third voter died just after the removal, the other two could no longer give up their witnesses.
		if err := h.Witness.AwaitAlone(t); err != nil {
			return nil, err
		}
	}
	return &rpc.Nothing{}, h.Witness.Publish(t, votersBut(memberships, membership.ID))
}

// groups lists the configurations in which this node's member may have voted. If it is a
// learner, it may have been promoted since the node last heard.
func (s State) groups() []vouch.Group {
	group := func(votes func(etcd.Membership) bool) vouch.Group {
		var g vouch.Group
		for _, membership := range s.Memberships {
			if votes(membership) || membership.ID == s.Own {
				g.Members = append(g.Members, membership.Name)
			}
		}
		// More than five can shrink unannounced to a size at which three are a majority.
		g.Majority = min(len(g.Members), manyVoters)/2 + 1
		return g
	}
	groups := []vouch.Group{group(func(membership etcd.Membership) bool { return !membership.Learner })}
	changing := func(membership etcd.Membership) bool { // Its address may have changed since.
		return membership.ID != 0 && membership.ID == s.Changing.ID && membership.Learner == s.Changing.Learner
	}
	if slices.ContainsFunc(s.Memberships, changing) {
		groups = append(groups, group(func(membership etcd.Membership) bool { return membership.Learner == changing(membership) }))
	}
	return groups
}

// MayPair reports whether this node has a member which, with one other, is a majority or is about to be.
func (h *Host) MayPair() bool {
	return h != nil && h.State.Own != 0 && slices.ContainsFunc(h.State.groups(), func(g vouch.Group) bool { return g.Majority <= 2 })
}

// verdict vouches for the member's disk only if all those groups do.
func (h *Host) verdict() (v vouch.Verdict) {
	for _, g := range h.State.groups() {
		v = h.Witness.Verdict(g)
		if !v.Vouched {
			break
		}
	}
	return v
}
