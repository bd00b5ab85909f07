package members

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/embedded"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// etcd never checks its database, and gives a new member a copy of the leader's. So each member is scrubbed: when it
// starts, before it gets its vote, once a period, and when any member turns out to be damaged. A damaged one goes on
// running, since it may have the last good copy of everything else, but answers only if most voters are damaged and no other is up.
// Only a leader that has since been found intact removes it. Its node then gets a new copy, like any spare.

const (
	defaultScrubEvery = 24 * time.Hour
	scrubTimeout      = 24 * time.Hour
)

// A scrubber is what a host knows of the state of its member's database.
type scrubber struct {
	// member is the one that was last scrubbed, at that time and with that outcome.
	member *embedded.Member
	at     time.Time
	embedded.Scrub
	// heeded has the memberships that were known to be damaged when that scrub began.
	heeded []uint64

	summing      *loop.Task
	wanted, done loop.Signal
}

// scrub runs for as long as the host does.
func (h *Host) scrub(t *loop.Task) {
	for s := &h.scrubber; ; s.wanted.WaitFor(t, t.UntilBeat(time.Second)) {
		member := h.member
		if member == nil {
			continue
		}
		if len(h.Damaged()) == 0 && (!h.intact() || member.Suspect() || t.Since(s.at) > cmp.Or(h.ScrubEvery, defaultScrubEvery)) {
			heeded := h.damagedMemberships()
			outcome, err := loop.Block(t, scrubTimeout, func(ctx context.Context) (embedded.Scrub, error) { return member.Scrub(ctx, h.Check) })
			if err != nil {
				continue
			}
			s.member, s.at, s.Scrub, s.heeded = member, t.Now(), outcome, heeded
			s.done.Broadcast()
			if outcome.Damage != nil {
				h.Logger.Warn("the database of this node's "+h.Kind.Member+" is damaged", "damage", outcome.Damage)
				h.Peers.Refresh()
			}
		}
		if s.Unsummed && s.Damage == nil && !s.summing.Running() {
			s.summing = t.Go(h.addChecksums)
		}
		if s.Damage == nil {
			member.Pass()
		} else {
			member.Withhold(!h.onlyDamagedCanAnswer())
		}
		if h.intact() && slices.ContainsFunc(h.State.Memberships, func(m etcd.Membership) bool { return m.Name == member.Leader() && h.damaged(m) }) &&
			!h.membership(h.State.Memberships).Learner {
			_ = t.Block(changeTimeout, func(context.Context) error { return member.TakeLead() })
		}
	}
}

func (h *Host) addChecksums(t *loop.Task) {
	if h.Store.Loaded() && h.Store.AddChecksums(t) == nil {
		h.scrubber.Unsummed = false
		h.scrubber.wanted.Broadcast() // The member may have differed from the others.
	}
}

// Damaged returns the ID of this node's membership if its database is. The host may be nil.
func (h *Host) Damaged() []uint64 {
	if h == nil || h.member == nil || h.scrubber.member != h.member || h.scrubber.Damage == nil {
		return nil
	}
	return []uint64{h.member.ID()}
}

func (h *Host) damaged(s etcd.Membership) bool {
	return slices.Contains(h.Peers.Get(s.Name).Damaged, s.ID)
}

// onlyDamagedCanAnswer is for a node whose own member is damaged. That the sound voters are down is not enough. If the
// damaged ones are no majority, what this one takes on meanwhile waits for a sound one's return, and is then answered from here.
func (h *Host) onlyDamagedCanAnswer() bool {
	voters, damaged := 0, 0
	for _, s := range h.State.Memberships {
		voters += count(!s.Learner)
		damaged += count(!s.Learner && (s.Name == h.Witness.Name || h.damaged(s)))
	}
	return 2*damaged > voters && !slices.ContainsFunc(h.State.Memberships, h.canAnswer)
}

// canAnswer reports whether a membership is another voter's, which is not known to be down or damaged.
func (h *Host) canAnswer(s etcd.Membership) bool {
	return !s.Learner && s.Name != h.Witness.Name && !h.Peers.Get(s.Name).Down && !h.damaged(s)
}

func (h *Host) damagedMemberships() (ids []uint64) {
	for _, s := range h.State.Memberships {
		if h.damaged(s) {
			ids = append(ids, s.ID)
		}
	}
	return ids
}

// intact reports whether this node's member has passed a scrub that began after it heard of the others' damage, which it might share.
func (h *Host) intact() bool {
	s := &h.scrubber
	return h.member != nil && s.member == h.member && s.Damage == nil &&
		!slices.ContainsFunc(h.damagedMemberships(), func(id uint64) bool { return !slices.Contains(s.heeded, id) })
}

// awaitScrub waits a while for the outcome of a scrub of the database that the member has now.
func (h *Host) awaitScrub(t *loop.Task) (damage, err error) {
	s := &h.scrubber
	for end := t.Now().Add(changeTimeout / 2); t.Now().Before(end); s.done.WaitFor(t, end.Sub(t.Now())) {
		if member, outcome := h.member, s.Scrub; member != nil && s.member == member {
			covers, err := loop.Block(t, changeTimeout, func(context.Context) (bool, error) { return member.Covers(outcome), nil })
			if covers || err != nil {
				return outcome.Damage, err
			}
			s.member = nil
		}
		s.wanted.Broadcast()
	}
	return nil, errors.New("its database has not been scrubbed yet")
}

func (k Kind) scrubbedMethod() rpc.Method[rpc.Nothing, bool] {
	return rpc.Method[rpc.Nothing, bool]{Name: "members." + k.name + ".scrubbed"}
}

// tellScrubbed answers whether the member is intact.
func (h *Host) tellScrubbed(t *loop.Task, _ string, _ *rpc.Nothing) (*bool, error) {
	damage, err := h.awaitScrub(t)
	return new(damage == nil), err
}

// checkLearner fails until a learner has passed a scrub. If every voter is damaged, a copy of one is the best that can be had.
func (h *Host) checkLearner(t *loop.Task, name string) error {
	intact, err := h.Kind.scrubbedMethod().Call(t, h.Witness.Endpoint, name, &rpc.Nothing{}, changeTimeout)
	switch {
	case err != nil:
		return err
	case !*intact && slices.ContainsFunc(h.State.Memberships, func(s etcd.Membership) bool { return !s.Learner && !h.damaged(s) }):
		return fmt.Errorf("the database of %s is damaged", name)
	}
	return nil
}
