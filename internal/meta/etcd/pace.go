package etcd

import (
	"sync"
	"time"
)

// A Pace learns how long answers take, and so how long a silence is worth acting on.
type Pace struct {
	Floor, Ceiling time.Duration

	mu      sync.Mutex
	typical time.Duration
	learnt  time.Time
}

const (
	// tolerance is how many times the typical wait is still normal.
	tolerance = 4
	// memory is how long a lesson lasts if nothing confirms it.
	memory = 2 * time.Second
)

// Limit is the longest wait that is normal.
func (p *Pace) Limit() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.limitLocked()
}

func (p *Pace) limitLocked() time.Duration {
	if time.Since(p.learnt) > memory {
		p.typical = 0
	}
	return min(max(p.Floor, tolerance*p.typical), p.Ceiling)
}

// Observe learns from one wait. It is clipped, so that one failure does not
// delay noticing the next.
func (p *Pace) Observe(wait time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	wait = min(wait, p.limitLocked())
	p.typical, p.learnt = p.typical+(wait-p.typical)/8, time.Now()
}

// Relax doubles the limit. It lasts a few seconds, or until quick answers undo it.
func (p *Pace) Relax() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.typical, p.learnt = 2*p.limitLocked()/tolerance, time.Now()
}
