package members

import (
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

// The leader judges a member by its node's link, but Raft has ports of its own. Those may be
// cut while the node answers, and they may come back from a cut before the node's link does.

const (
	// muteAfter is how long a voter may leave the leader's heartbeats unanswered.
	muteAfter = 5 * time.Second
	// shunFor is how long a node whose member could not be reached is the last choice for a new one.
	shunFor = 10 * time.Minute
	// linksReturn is how long all of a node's links may take to follow the first.
	linksReturn = 2 * timeouts.Reconnect
)

// justBack reports whether this node has only just been elected, or resumed from a pause. The cause of that may have kept it from the others too.
func (h *Host) justBack() bool {
	if h.member == nil {
		return false
	}
	elected, _ := h.heard(0)
	return min(h.loop.Since(elected), h.loop.Since(h.Peers.Resumed())) < min(linksReturn, h.ReplaceAfter)
}

// heard is [embedded.Member.Heard] by the loop's clock, which a test may have set wrong.
func (h *Host) heard(id uint64) (leadsSince, last time.Time) {
	onLoop := func(at time.Time) time.Time {
		if at.IsZero() {
			return at
		}
		return h.loop.Now().Add(-time.Since(at))
	}
	leadsSince, last = h.member.Heard(id)
	return onLoop(leadsSince), onLoop(last)
}

// A start is when this node first heard of another's incarnation.
type start struct {
	incarnation uint64
	at          time.Time
}

func (h *Host) startOf(name string) time.Time {
	if incarnation := h.Peers.Get(name).Incarnation; h.starts[name].incarnation != incarnation {
		h.starts[name] = start{incarnation, h.loop.Now()}
	}
	return h.starts[name].at
}

// muteFor is positive if this node leads, and a voter whose node is up has been silent for too long. It is by how much.
func (h *Host) muteFor(s etcd.Membership) time.Duration {
	if h.member == nil || s.Learner || s.ID == h.member.ID() {
		return 0
	}
	elected, heard := h.heard(s.ID)
	if elected.IsZero() {
		return 0
	}
	since := []time.Time{elected, heard, h.Peers.Resumed()}
	if started := h.startOf(s.Name); heard.Before(started) {
		since = append(since, started.Add(startTimeout))
	}
	return h.loop.Since(slices.MaxFunc(since, time.Time.Compare)) - h.Peers.Stretch(muteAfter)
}

// replaceMute gives the membership of a voter that stays mute to another node, if there is one. Otherwise
// it stays: its node still vouches for the others, and it votes again as soon as its ports are mended.
func (h *Host) replaceMute(places []place) {
	shunned := func(p place) bool { return h.loop.Since(h.shunned[p.node]) < shunFor }
	if !slices.ContainsFunc(places, func(p place) bool { return p.id == 0 && p.up && p.unwanted == "" && !shunned(p) }) {
		return
	}
	for i, p := range places {
		if p.id == 0 && shunned(p) {
			places[i].up = false
		} else if p.mute > h.ReplaceAfter && p.unwanted == "" {
			places[i].unwanted = "it does not answer at its ports"
		}
	}
}

// checkCalls returns a problem if, for at least so long, this node's member has been unable to call any other voter whose node is up.
// Such a member still votes over the connections that the others make, so a rolling restart could spread the fault to all unnoticed.
func (h *Host) checkCalls(lasting time.Duration) (problems []finding.Finding) {
	if h.member == nil {
		return nil
	}
	for _, s := range h.member.Memberships() {
		if s.ID == h.member.ID() || s.Learner || !h.Peers.Get(s.Name).Up {
			continue
		}
		failure, failed := h.member.CallFailure(s)
		if !failed || min(time.Since(failure.Since), h.loop.Since(h.Peers.Get(s.Name).Since)) < lasting {
			return nil
		}
		problems = finding.MemberIsolated.Only(h.Witness.Name, h.Kind.Member, s.Name, failure.Err)
	}
	return problems
}
