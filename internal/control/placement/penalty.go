package placement

import (
	"math"
	"time"
)

// A node that has let a log down is likely to do so again. Whatever it did, it gets the same penalty,
// and the penalty is all that is remembered against it.
//
// The penalty is a backoff that decays. For Probation after any fault the node takes nothing that
// another could, which keeps one that flaps from taking its logs with it. Until the backoff ends it is the
// last choice within its zone. A node that keeps failing is avoided for ever longer, and so tried ever
// more rarely. One that has been well for a while starts again at the shortest backoff.
const (
	Probation = 2 * time.Second

	MinBackoff    = 8 * time.Second
	MaxBackoff    = 512 * time.Second
	backoffFactor = 4
	// Once a backoff has ended, it counts half as much towards the next after each penaltyHalfLife.
	penaltyHalfLife = 5 * time.Minute
)

// A Fault is what earns a penalty.
type Fault int

// The faults.
const (
	// Interrupted is the fault of a node that was away, or whose copy failed for a reason other
	// than slowness. It earns only the probation, since most returns follow a deploy.
	Interrupted Fault = iota + 1
	// DroppedOut is the fault of a replica that answered pings, and did not keep up with a sequencer on this node.
	DroppedOut
	SlowSequencer
	BadDisk
	// Limped is the fault of a replica that kept up, but answered much later than the others.
	Limped
)

// A Penalty is the record of one node. The zero value is a clean one.
type Penalty struct {
	// Fault is the latest, and At is when it happened.
	Fault Fault
	At    time.Time
	// backoff is the length of the latest backoff, and until is its end.
	backoff time.Duration
	until   time.Time
}

// Charge records a fault. One during a backoff does not lengthen it, since one bad moment fails many logs.
func (p *Penalty) Charge(f Fault, at time.Time) {
	if at.Before(p.At) {
		return
	}
	p.Fault, p.At = f, at
	if f != Interrupted && !p.Avoided(at) {
		p.backoff = p.Next(at)
		p.until = at.Add(p.backoff)
	}
}

func (p *Penalty) onProbation(now time.Time) bool { return now.Sub(p.At) < Probation }

// Avoided reports whether the backoff is still running.
func (p *Penalty) Avoided(now time.Time) bool { return now.Before(p.until) }

// Next is the backoff that another fault would earn, which measures how bad the record is.
func (p *Penalty) Next(now time.Time) time.Duration {
	halvings := float64(max(0, now.Sub(p.until))) / float64(penaltyHalfLife)
	next := time.Duration(backoffFactor * float64(p.backoff) * math.Exp2(-halvings))
	return min(max(next.Round(time.Second), MinBackoff), MaxBackoff)
}

// Clean reports whether the record has decayed to nothing.
func (p *Penalty) Clean(now time.Time) bool { return p.Next(now) == MinBackoff }

// A nodePenalty belongs to one incarnation of a node. A node that restarts may be another machine, and starts clean.
type nodePenalty struct {
	incarnation uint64
	Penalty
}

// Penalty returns that of a node's present run.
func (pl *Placer) Penalty(name string) *Penalty {
	if incarnation := pl.peers.Get(name).Incarnation; pl.penalties[name] == nil || pl.penalties[name].incarnation != incarnation {
		pl.penalties[name] = &nodePenalty{incarnation: incarnation}
	}
	return &pl.penalties[name].Penalty
}

// Charge records a fault of an incarnation, unless that incarnation is over.
func (pl *Placer) Charge(name string, incarnation uint64, f Fault) {
	if pl.peers.Get(name).Incarnation == incarnation {
		pl.Penalty(name).Charge(f, pl.Now())
	}
}

// NotePeers turns what the pings have shown into penalties. A disk that is slow only under load
// recovers once its logs have left, and without a penalty they would come straight back.
func (pl *Placer) NotePeers() {
	for _, p := range pl.peers.All() {
		if pl.peers.DiskFailedFor(p.Name) > 0 {
			pl.Penalty(p.Name).Charge(BadDisk, pl.Now())
		} else if p.Up && p.Returned {
			pl.Penalty(p.Name).Charge(Interrupted, p.Since)
		}
	}
}
