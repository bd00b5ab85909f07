package health

import (
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
)

// Storage that all nodes share slows down, until a commit takes longer than a stall. Each segment would be given up just
// before it committed, for one that is no faster. So the timeouts that wait for disks grow with the fsyncs that the nodes measure.

// stretchEvery is how long the typical fsync is remembered, since each append asks.
const stretchEvery = timeouts.Silence

// Stretch returns a timeout that waits for disks, made longer if most nodes' fsyncs are slower than [timeouts.Fsync].
// A minority of slow disks changes nothing: those are for the timeout to find.
func (t *Table) Stretch(timeout time.Duration) time.Duration {
	if fsync := t.TypicalFsync(); fsync > timeouts.Fsync {
		return time.Duration(float64(timeout) * float64(fsync) / float64(timeouts.Fsync))
	}
	return timeout
}

// CommitTime is how long a commit may wait for typical disks: three fsyncs in series, each behind another.
func (t *Table) CommitTime() time.Duration { return 6 * t.TypicalFsync() }

// TypicalFsync is how long the fsyncs of a majority take.
func (t *Table) TypicalFsync() time.Duration {
	if now := t.endpoint.Now(); now.Sub(t.typicalAt).Abs() >= stretchEvery {
		t.typicalFsync, t.typicalAt = typicalFsync(t.peers), now
	}
	return t.typicalFsync
}

// typicalFsync goes by the nodes' own measure or by their embedded members', whichever is slower.
func typicalFsync(nodes []*Peer) time.Duration {
	return max(typical(nodes, func(p *Peer) time.Duration { return p.Fsync }), typical(nodes, func(p *Peer) time.Duration { return p.MemberSync }))
}

// typical is the latency of the slowest disk in the fastest majority of those that have been measured.
func typical(nodes []*Peer, latency func(*Peer) time.Duration) time.Duration {
	var measured []time.Duration
	for _, p := range nodes {
		if p.Up && latency(p) > 0 {
			measured = append(measured, latency(p))
		}
	}
	if len(measured) == 0 {
		return 0
	}
	slices.Sort(measured)
	return measured[len(measured)/2]
}
