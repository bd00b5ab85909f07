package embedded

import (
	"context"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// Raft keeps a leader for as long as its heartbeats get through. They are small and have a connection of their own, so
// they do on an uplink that takes many seconds over an entry. Such a leader resigns: it moves to the next term, and
// for a while does not stand, since with the longest log it would win again.
//
// It counts rounds, and not time. A round ends at a tick by which enough others have answered to elect one of themselves.
// A member answers only between its syncs, so an entry that waits for slow disks, which no election would cure, takes two or three.

const (
	// stalledRounds is how many an entry may wait. They are about as long as a loglet may stall.
	stalledRounds = 6
	// abstainTicks outlasts the longest election timeout.
	abstainTicks = 15
	// settledTicks is how long another must lead to show that it does better.
	settledTicks = 50
)

// A tenure is what a gate knows of how its member leads.
type tenure struct {
	// began is when the member last became the leader, or zero if it is not that now.
	began time.Time
	// leader is the last that there has been, and ticks is for how many.
	leader uint64
	ticks  int
	// heard is when each member last answered this one as its leader.
	heard map[uint64]time.Time

	// commit is the last entry that is committed. awaited has waited for rounds, of which the next began at roundBegan.
	commit, awaited uint64
	rounds          int
	roundBegan      time.Time

	// resignations each double the rounds that an entry may wait. If every link is slow, some leader must be left to finish.
	resignations int
	abstaining   int // ticks
}

func (t *tenure) note(ready raft.Ready) {
	t.commit = max(t.commit, ready.HardState.GetCommit())
	if ready.SoftState == nil {
		return
	}
	if ready.Lead != raft.None && ready.Lead != t.leader {
		t.leader, t.ticks, t.awaited = ready.Lead, 0, 0
	}
	if ready.RaftState != raft.StateLeader {
		t.began = time.Time{}
	} else if t.began.IsZero() {
		t.began, t.heard = time.Now(), map[uint64]time.Time{}
	}
}

// hear reports whether Raft may have a message.
func (t *tenure) hear(m *raftpb.Message) (pass bool) {
	switch m.GetType() {
	case raftpb.MsgHeartbeatResp, raftpb.MsgAppResp:
		if !t.began.IsZero() {
			t.heard[m.GetFrom()] = time.Now()
		}
	case raftpb.MsgPreVoteResp:
		return t.abstaining == 0 || m.GetReject()
	}
	return true
}

// waits takes a tick, and reports whether the member leads and an entry has waited since an earlier one.
func (t *tenure) waits(last uint64) bool {
	t.ticks, t.abstaining = t.ticks+1, max(0, t.abstaining-1)
	if t.began.IsZero() {
		if t.ticks > settledTicks {
			t.resignations = 0
		}
		return false
	}
	if t.commit >= t.awaited {
		t.awaited, t.rounds, t.roundBegan = last, 0, time.Now()
		return false
	}
	return true
}

// resigns ends the round if it can, and reports whether that was the last.
func (t *tenure) resigns(voters map[uint64]struct{}) bool {
	answered := 0
	for id := range voters {
		if t.heard[id].After(t.roundBegan) {
			answered++
		}
	}
	if 2*answered <= len(voters) {
		return false
	}
	if t.rounds, t.roundBegan = t.rounds+1, time.Now(); t.rounds < stalledRounds<<t.resignations {
		return false
	}
	t.awaited, t.resignations, t.abstaining = 0, t.resignations+1, abstainTicks
	return true
}

// resignIfStalled is called at each of Raft's ticks.
func (g *gate) resignIfStalled() {
	g.mu.Lock()
	waits, term := g.tenure.waits(g.position.Last.Index), g.position.Term
	g.mu.Unlock()
	if !waits {
		return
	}
	voters := g.Status().Config.Voters[0]
	g.mu.Lock()
	resigns := g.tenure.resigns(voters)
	g.mu.Unlock()
	if resigns {
		g.logger.Warn("this node's etcd member gives up the lead, because the others get its heartbeats and not its entries; check its link")
		_ = g.raise(context.Background(), term+1)
	}
}

// Heard returns when the member became the leader, which is zero if it is not that, and when another has since last answered it.
func (m *Member) Heard(id uint64) (leadsSince, last time.Time) {
	m.gate.mu.Lock()
	defer m.gate.mu.Unlock()
	return m.gate.tenure.began, m.gate.tenure.heard[id]
}
