package members

import (
	"errors"
	"slices"
	"strings"

	"github.com/switchyard-log/switchyard/internal/cluster/health"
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
//
// The fifth voter may be promoted without one of the four, which could otherwise be replaced only by way of three
// voters. That one's disk may then go back to before it heard of the fifth, or of several replacements in a row.
// So one of four or more voters also asks its partners which partners they know of, and needs word from those too.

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
	return loop.Each(t, h.toTell(membership, staying), func(t *loop.Task, _ int, name string) error {
		_, err := h.Kind.expectMethod().Call(t, h.Witness.Endpoint, name, &membership, changeTimeout)
		return err
	})
}

// toTell picks the voters that must hear of a change to a membership.
func (h *Host) toTell(changing etcd.Membership, voters []string) []string {
	down := slices.IndexFunc(voters, func(name string) bool {
		peer := h.Peers.Get(name)
		return name != h.Witness.Name && (peer.Down || peer.DiskState == health.DiskFailed)
	})
	if changing.Learner && len(voters) == keptVoters && down >= 0 {
		return slices.Delete(voters, down, down+1)
	}
	return voters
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
	return &rpc.Nothing{}, h.Witness.Publish(t, h.toTell(*membership, votersBut(memberships, membership.ID)))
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

// named returns the state with a name on the node's own membership, which a learner's gets only after it has started.
func (s State) named(self string) State {
	s.Memberships = slices.Clone(s.Memberships)
	for i, m := range s.Memberships {
		if m.ID == s.Own && m.Name == "" {
			s.Memberships[i].Name = self
		}
	}
	return s
}

// MayPair reports whether this node has a member which, with one other, is a majority or is about to be.
func (h *Host) MayPair() bool {
	return h != nil && h.State.Own != 0 && slices.ContainsFunc(h.State.groups(), func(g vouch.Group) bool { return g.Majority <= 2 })
}

// verdict vouches for the member's disk only if all those groups do.
func (h *Host) verdict() (v vouch.Verdict) {
	for _, g := range h.State.named(h.Witness.Name).groups() {
		v = h.Witness.Verdict(g)
		if !v.Vouched {
			break
		}
	}
	return v
}

func (k Kind) stateMethod() rpc.Method[rpc.Nothing, State] {
	return rpc.Method[rpc.Nothing, State]{Name: "members." + k.name + ".state"}
}

func (h *Host) tellState(t *loop.Task, _ string, _ *rpc.Nothing) (*State, error) {
	if h.saving {
		h.saved.WaitFor(t, changeTimeout/2)
	}
	return new(h.State), nil
}

// askState returns what another node remembers.
func (h *Host) askState(t *loop.Task, name string) (*State, error) {
	return h.Kind.stateMethod().Call(t, h.Witness.Endpoint, name, &rpc.Nothing{}, changeTimeout)
}

// verdictOnAFifth follows a good [Host.verdict]. It covers the voters that were promoted while this node was away.
func (h *Host) verdictOnAFifth(t *loop.Task) vouch.Verdict {
	if h.Witness.ByHand() {
		return vouch.Verdict{Vouched: true}
	}
	silent := h.State.named(h.Witness.Name).silentPartners(h.Witness.Name, func(name string) *State {
		if !h.Witness.Compared([]string{name}) {
			return nil
		}
		state, _ := h.askState(t, name)
		return state
	})
	if len(silent) > 0 {
		return vouch.Verdict{Why: "it waits for word from " + strings.Join(silent, " or ")}
	}
	return h.verdict()
}

// allGroups asks this node's partners for theirs, and those in turn. It returns its own groups, and any of theirs that it may have voted in.
func (s State) allGroups(self string, ask func(name string) *State) []vouch.Group {
	groups, asked := s.groups(), map[string]bool{self: true}
	unrelated := func(g vouch.Group) bool { return len(g.Members) < keptVoters || !slices.Contains(g.Members, self) }
	for i := 0; i < len(groups); i++ {
		for _, name := range groups[i].Members {
			if asked[name] || unrelated(groups[i]) {
				continue
			}
			asked[name] = true
			if told := ask(name); told != nil && !s.supersedes(*told) {
				groups = append(groups, slices.DeleteFunc(told.groups(), unrelated)...)
			}
		}
	}
	return groups
}

// silentPartners names any nodes of those groups that do not answer, and could have made a majority with this one.
func (s State) silentPartners(self string, ask func(name string) *State) []string {
	told := map[string]*State{self: &s}
	for _, g := range s.allGroups(self, func(name string) *State { told[name] = ask(name); return told[name] }) {
		silent := slices.DeleteFunc(slices.Clone(g.Members), func(name string) bool { return told[name] != nil })
		if len(g.Members) >= keptVoters && slices.Contains(g.Members, self) && 1+len(silent) >= g.Majority {
			return silent
		}
	}
	return nil
}

// supersedes reports whether another node's state is known to be the older. Its partners may be gone for good, and are not waited for.
func (s State) supersedes(other State) bool {
	return s.Own != 0 && !other.has(s.Own) || other.has(0) || slices.ContainsFunc(s.Removed, other.has)
}

func (s State) has(id uint64) bool {
	return slices.ContainsFunc(s.Memberships, func(m etcd.Membership) bool { return m.ID == id })
}

// keptRemovals bounds [State.Removed].
const keptRemovals = 32

// with returns the state after a read of the memberships.
func (s State) with(memberships []etcd.Membership) State {
	was := s.Memberships
	s.Memberships = memberships
	for _, m := range was {
		if m.ID != 0 && !s.has(m.ID) {
			s.Removed = slices.Concat(s.Removed[max(0, len(s.Removed)+1-keptRemovals):], []uint64{m.ID})
		}
	}
	return s
}
