package health

import (
	"slices"
	"time"
)

// A node must be missed at once if somebody waits for it: if it is a sequencer, or a gateway whose clients append, check
// tails or follow. The rest are bystanders, and in a calm cluster they send their heartbeats less often. Votes
// are sent as they are cast, so that delays no verdict on the others. Each heartbeat says when the next is due.
//
// The heartbeats also measure the links. So any node asks all others to hurry, which is to keep the fast pace, while its
// traffic is heavy, and after one of its links has stalled, gone down or come up.
const (
	bystanderEvery = 20 * time.Millisecond
	// Traffic is heavy once heavyBytes have come and gone within heavyWithin, which is 5 MiB a second.
	heavyBytes  = 512 << 10
	heavyWithin = 100 * time.Millisecond
	// unsteadyShare is the share of the time for which a link may stall in a calm cluster.
	unsteadyShare = lossyShare / 10
)

// A pacer is what decides the pace of a node's heartbeats.
type pacer struct {
	// bytes is the total to and from all other nodes, as of counted.
	bytes   uint64
	counted time.Time
	// This node asks the others to hurry until askUntil, and itself hurries until hurryUntil.
	askUntil, hurryUntil time.Time
}

// reviewPace looks for a reason to hurry.
func (t *Table) reviewPace(now time.Time) {
	if elapsed := now.Sub(t.counted); elapsed.Abs() >= heavyWithin {
		bytes := t.carried(Sending, "") + t.carried(Receiving, "")
		if bytes > t.bytes && float64(bytes-t.bytes) > heavyBytes*float64(elapsed)/float64(heavyWithin) {
			t.askToHurry(now)
		}
		t.bytes, t.counted = bytes, now
	}
	if slices.ContainsFunc(t.peers, func(p *Peer) bool {
		return t.awaitsBeat(p) && p.stalled > unsteadyShare || now.Sub(p.Since).Abs() < heavyWithin
	}) {
		t.askToHurry(now)
	}
}

func (t *Table) askToHurry(now time.Time) {
	t.askUntil = now.Add(useLasts)
	t.hurry(now)
}

func (t *Table) hurry(now time.Time) {
	t.hurryUntil = now.Add(useLasts)
	t.catchUpPace(now)
}

// catchUpPace tells the others at once if this node's heartbeats are to come sooner than it has promised.
func (t *Table) catchUpPace(now time.Time) {
	if t.self.said.Next > t.beatPace(now) {
		t.broadcast(false)
		t.roused.Broadcast()
	}
}

// Hurried reports whether a node's links are busy or unsteady, by its own word.
func (p *Peer) Hurried() bool { return p.said.Hurry }

// beatPace is the time between this node's heartbeats, while it sends any.
func (t *Table) beatPace(now time.Time) time.Duration {
	pace := bystanderEvery
	if now.Before(t.usedUntil) || now.Before(t.hurryUntil) || !t.Relaxes {
		pace = beatEvery
	}
	return max(pace, time.Duration(len(t.peers)-1)*beatCost)
}
