package members

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
	"github.com/switchyard-log/switchyard/internal/meta/embedded"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/loop"
)

// sit looks after this node's own member. A member runs only on data that has been
// vouched for, or in a membership that has never had any.
func (h *Host) sit(t *loop.Task) {
	if h.State.Own != 0 || h.State.Founding {
		h.failure = h.checkLog(t)
	}
	for {
		own := h.membership(h.State.Memberships)
		switch {
		case h.member != nil:
			h.tend(t)
		case h.Witness.Rival() != "" && (h.State.Founding || h.State.Own != 0 || own.Peer != ""):
			h.held = h.Witness.Verdict(vouch.Group{}).Why // It keeps its membership and its data, for the history that is chosen.
			t.Sleep(t.UntilBeat(reviewEvery))
		case h.failure == nil && (h.State.Founding || h.owns(own)):
			h.resume(t)
		case own.Peer != "" || h.State.Own != 0:
			h.rejoin(t)
			t.Sleep(reviewEvery / 5)
		default:
			h.held = ""
			t.Sleep(t.UntilBeat(reviewEvery))
		}
	}
}

// membership finds this node's membership, or returns a zero one.
func (h *Host) membership(memberships []etcd.Membership) etcd.Membership {
	// The ID comes first, because another node may have had this one's address, and not yet been found at its new one.
	i := slices.IndexFunc(memberships, func(s etcd.Membership) bool { return s.ID != 0 && s.ID == h.State.Own })
	if i < 0 {
		i = slices.IndexFunc(memberships, func(s etcd.Membership) bool { return h.where(s) == h.Member.AdvertisePeer })
	}
	if i < 0 {
		return etcd.Membership{}
	}
	return memberships[i]
}

// owns reports whether the data directory holds the data of a membership. The initial members' memberships
// have no IDs until they have first been read.
func (h *Host) owns(s etcd.Membership) bool {
	return h.State.Own != 0 && (s.ID == h.State.Own || s.ID == 0) && h.where(s) == h.Member.AdvertisePeer
}

// resume starts the member once its disk is vouched for. If that takes long and
// the others can do without it, it gives up its membership and starts afresh.
func (h *Host) resume(t *loop.Task) {
	began, said := t.Now(), false
	for h.Witness.Rival() == "" && (h.State.Founding || h.owns(h.membership(h.State.Memberships))) {
		if h.State.Moved && !h.Witness.ByHand() {
			if h.held, h.unvouched = hasMoved, hasMoved; h.giveUp(t) {
				return
			}
			h.Witness.Changed.WaitFor(t, reviewEvery)
			continue
		}
		verdict := h.verdict()
		if h.byMemo {
			verdict = h.Witness.Verdict(vouch.Group{})
		} else if verdict.Vouched {
			verdict = h.verdictOnAFifth(t)
		}
		if verdict.Vouched && h.publishStart(t) != nil {
			verdict = vouch.Verdict{Why: "it waits for the other members to save its count"}
		}
		if verdict.Vouched {
			h.start(t, h.Member)
			return
		}
		h.held, h.unvouched = verdict.Why, verdict.Why
		if !said && t.Since(began) > 4*reviewEvery {
			said = true
			h.Logger.Warn("this node's "+h.Kind.Member+" is held back", "why", h.held, "action", finding.DiskUnverified.With(h.Witness.Name, h.Kind.Member, h.held).Action)
		}
		if t.Since(began) > h.ReplaceAfter && h.giveUp(t) {
			return
		}
		h.Witness.Changed.WaitFor(t, reviewEvery)
	}
}

// giveUp reports whether a majority has removed this node's membership.
func (h *Host) giveUp(t *loop.Task) bool {
	memberships, err := h.read(t)
	if own := h.membership(memberships); err != nil || own.Peer != "" && h.remove(t, own, "nobody can vouch for its disk") != nil {
		return false
	}
	h.State.Founding, h.failure = false, errors.New("it has given up its membership")
	return true
}

// rejoin gets a node whose data directory does not match its membership one step closer. It
// acts only on the word of a live majority: until that has removed the membership,
// even data that must not vote may be the last copy.
func (h *Host) rejoin(t *loop.Task) {
	h.held = "its data directory does not hold its data, and only a majority of the other members can give it a new membership" +
		" (if most members say so just after a restore, their disks were older copies: restore once more)"
	if h.failure != nil {
		h.held = fmt.Sprintf("%v; only a majority of the other members can give it a new membership", h.failure)
	}
	memberships, err := h.read(t)
	switch own := h.membership(memberships); {
	case err != nil:
		h.retry(t)
	case h.failure == nil && h.owns(own):
	case own.Peer == "":
		_ = h.discard(t) // A failure is met again before any new membership is taken.
	case own.Learner && own.Name == "" && own.ID != h.State.Own:
		if err := h.discard(t); err != nil {
			h.held = err.Error()
			return
		}
		h.State.Own = own.ID
		config := h.Member
		config.Existing, config.Peers = true, map[string]string{}
		for _, s := range memberships {
			config.Peers[cmp.Or(s.Name, config.Name)] = s.Peer
		}
		if h.start(t, config); embedded.PeerLags(h.failure) { // A new membership would be just as unknown to it.
			_ = h.discard(t)
			t.Sleep(reviewEvery)
		}
	default:
		_ = h.remove(t, own, "its data directory does not hold its data")
	}
}

func (h *Host) discard(t *loop.Task) error {
	h.State.Own, h.State.Founding, h.State.Moved, h.failure = 0, false, false, nil
	h.consultMemo(embedded.Position{})
	h.trust()
	if err := h.save(t); err != nil {
		return err
	}
	return t.Block(diskTimeout, func(context.Context) error { return os.RemoveAll(h.Member.Dir) })
}

func (h *Host) start(t *loop.Task, config embedded.MemberConfig) {
	if h.State.Own != 0 && !config.Existing {
		// etcd finds its peers in its data. If it ever found none, it must not found a cluster.
		config.Existing, config.Peers = true, map[string]string{config.Name: config.AdvertisePeer}
	}
	h.opened, config.CheckFirst, config.Shut, config.Synced = true, h.Check, true, h.noteSynced
	// A start reads the whole database, and cannot be cut short.
	member, err := loop.Block(t, scrubTimeout, func(context.Context) (*embedded.Member, error) {
		h.starting.Lock()
		defer h.starting.Unlock()
		if h.closed {
			return nil, loop.ErrStopped
		}
		member, err := embedded.StartMember(config)
		if err == nil {
			h.started = member
		}
		return member, err
	})
	if err != nil {
		h.fail(err)
		return
	}
	h.member, h.held, h.startedAt = member, "", t.Now()
	h.report = func() (r LogReport) {
		r.Position, r.SyncedTerm = member.Position()
		return r
	}
	h.applyFloor()
	h.scrubber.wanted.Broadcast()
	h.route()
	h.State.Founding, h.State.Renewed, h.State.Moved, h.State.Own = false, false, false, member.ID()
	if err := h.save(t); err != nil {
		h.stop(t, err)
	}
}

// tend waits a moment, and stops the member if it has failed or lost its membership.
func (h *Host) tend(t *loop.Task) {
	t.Sleep(t.UntilBeat(reviewEvery))
	select {
	case err := <-h.member.Err():
		h.stop(t, err)
	default:
		if err := h.checkRoom(); err != nil {
			h.stop(t, err)
		} else if h.Witness.Rival() != "" { // Any other refutation ends the incarnation.
			h.stop(t, errors.New("its disk is of one of two histories"))
		} else if !h.memberNodes(h.State.Memberships) {
			if memberships, err := h.read(t); err == nil && !h.memberNodes(memberships) {
				h.stop(t, errors.New("its membership has been removed"))
			}
		}
	}
}

func (h *Host) memberNodes(memberships []etcd.Membership) bool {
	return slices.ContainsFunc(memberships, h.owns)
}

func (h *Host) stop(t *loop.Task, cause error) {
	member, report := h.member, h.report
	h.member, h.report = nil, nil // It can be neither fenced nor relied on to stand still.
	h.route()
	h.fail(cause)
	_ = t.Block(diskTimeout, func(context.Context) error { member.Close(); return nil })
	h.report = report
}

func (h *Host) fail(err error) {
	h.failure, h.failed = err, h.loop.Now()
	h.Logger.Warn("this node's "+h.Kind.Member+" has stopped", "reason", err)
}
