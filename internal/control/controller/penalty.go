package controller

import (
	"math"
	"time"
)

// A node that has let a log down is likely to do so again. Whatever it did, it gets the same penalty,
// and the penalty is all that the controller remembers against it.
//
// The penalty is a backoff that decays. For probation after any fault the node takes nothing that
// another could, which keeps one that flaps from taking its logs with it. Until the backoff ends it is the
// last choice within its zone. A node that keeps failing is avoided for ever longer, and so tried ever
// more rarely. One that has been well for a while starts again at the shortest backoff.
const (
	probation = 2 * time.Second

	minBackoff    = 8 * time.Second
	maxBackoff    = 512 * time.Second
	backoffFactor = 4
	// Once a backoff has ended, it counts half as much towards the next after each penaltyHalfLife.
	penaltyHalfLife = 5 * time.Minute
)

// A fault is what earns a penalty.
type fault int

const (
	// interrupted is the fault of a node that was away, or whose copy failed for a reason other
	// than slowness. It earns only the probation, since most returns follow a deploy.
	interrupted fault = iota + 1
	// droppedOut is the fault of a replica that answered pings, and did not keep up with a sequencer on this node.
	droppedOut
	slowSequencer
	badDisk
)

// A penalty is the record of one node. The zero value is a clean one.
type penalty struct {
	// fault is the latest, and at is when it happened.
	fault fault
	at    time.Time
	// backoff is the length of the latest backoff, and until is its end.
	backoff time.Duration
	until   time.Time
}

// charge records a fault. One during a backoff does not lengthen it, since one bad moment fails many logs.
func (p *penalty) charge(f fault, at time.Time) {
	if at.Before(p.at) {
		return
	}
	p.fault, p.at = f, at
	if f != interrupted && !p.avoided(at) {
		p.backoff = p.next(at)
		p.until = at.Add(p.backoff)
	}
}

func (p *penalty) onProbation(now time.Time) bool { return now.Sub(p.at) < probation }

func (p *penalty) avoided(now time.Time) bool { return now.Before(p.until) }

// next is the backoff that another fault would earn, which measures how bad the record is.
func (p *penalty) next(now time.Time) time.Duration {
	halvings := float64(max(0, now.Sub(p.until))) / float64(penaltyHalfLife)
	next := time.Duration(backoffFactor * float64(p.backoff) * math.Exp2(-halvings))
	return min(max(next.Round(time.Second), minBackoff), maxBackoff)
}

// clean reports whether the record has decayed to nothing.
func (p *penalty) clean(now time.Time) bool { return p.next(now) == minBackoff }

// A nodePenalty belongs to one run of a node. A node that restarts may be another machine, and starts clean.
type nodePenalty struct {
	run uint64
	penalty
}

// penalty returns that of a node's present run.
func (c *Controller) penalty(name string) *penalty {
	if run := c.peers.Get(name).Run; c.penalties[name] == nil || c.penalties[name].run != run {
		c.penalties[name] = &nodePenalty{run: run}
	}
	return &c.penalties[name].penalty
}

// charge records a fault of a run, unless that run is over.
func (c *Controller) charge(name string, run uint64, f fault) {
	if c.peers.Get(name).Run == run {
		c.penalty(name).charge(f, c.Now())
	}
}

// notePeers turns what the pings have shown into penalties. A disk that is slow only under load
// recovers once its logs have left, and without a penalty they would come straight back.
func (c *Controller) notePeers() {
	for _, p := range c.peers.All() {
		if c.peers.DiskFailedFor(p.Name) > 0 {
			c.penalty(p.Name).charge(badDisk, c.Now())
		} else if p.Up && p.Returned {
			c.penalty(p.Name).charge(interrupted, p.Since)
		}
	}
}
