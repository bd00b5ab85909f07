package repair

import (
	"cmp"
	"time"
)

// A node copies at its full rate unless the appends feel it. A copy loads the disks and links of three nodes, and the appends
// that it delays may have come in at a fourth. So every node reports the latency of its own clients' appends, and every node
// compares the worst of those with what it was before the copying began.
const (
	// Appends are strained once their p99 is so many times the calm one.
	strainFactor = 2
	// A machine that appends alone saturate must still be repaired, so copying is never more than so many times as slow as its rate.
	maxSlowdown = 2
	// Each second of strain adds slowdownStep, and each other second takes half of that away.
	slowdownStep = 0.25
	// The reports describe the appends of so long ago, at most.
	reportLag = 3 * time.Second
)

// A pace is how far a node holds back its copying.
type pace struct {
	// calm is the appends' usual p99, or zero if there have been none.
	calm time.Duration
	// extra is the time that is added to each second of copying, in seconds.
	extra float64
	// paidUntil is when the bytes copied so far will have been within the rate.
	paidUntil time.Time
}

// observe takes one second's p99, which is zero if nothing was appended.
func (p *pace) observe(latency time.Duration, copying bool) {
	if p.calm = cmp.Or(p.calm, latency); latency > 0 {
		excess := min(latency, 2*strainFactor*p.calm) - p.calm // One failover says little about what is usual.
		if !copying {
			p.calm += excess / 8
		} else if p.extra == maxSlowdown-1 { // Slowing down has not helped, so the load itself may have changed.
			p.calm += excess / 64
		}
	}
	if copying && latency > strainFactor*p.calm {
		p.extra = min(p.extra+slowdownStep, maxSlowdown-1)
	} else {
		p.extra = max(p.extra-slowdownStep/2, 0)
	}
}

// adjustPace is called once a second.
func (k *Repairer) adjustPace() {
	var worst time.Duration
	for _, name := range k.view.up {
		worst = max(worst, k.peers.Get(name).AppendP99)
	}
	k.pace.observe(worst, k.Since(k.pace.paidUntil) < reportLag)
}

// spend returns how long this node must wait to copy or scrub some more bytes. Idle time earns
// no credit, because it is the bursts that appends feel.
func (k *Repairer) spend(bytes uint64) time.Duration {
	wait := max(0, -k.Since(k.pace.paidUntil))
	k.pace.paidUntil = k.Now().Add(wait + time.Duration(float64(bytes)*float64(time.Second)/float64(k.options.Rate)*(1+k.pace.extra)))
	return wait
}
