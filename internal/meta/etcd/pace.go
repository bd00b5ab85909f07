package etcd

import (
	"sync"
	"time"
)

// A pace learns how long answers take, and so how long a silence is worth acting on.
type pace struct {
	floor, ceiling time.Duration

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

// limit is the longest wait that is normal.
func (p *pace) limit() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.limitLocked()
}

func (p *pace) limitLocked() time.Duration {
	if time.Since(p.learnt) > memory {
		p.typical = 0
	}
	return min(max(p.floor, tolerance*p.typical), p.ceiling)
}

// observe learns from one wait. It is clipped, so that one failure does not
// delay noticing the next.
func (p *pace) observe(wait time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	wait = min(wait, p.limitLocked())
	p.typical, p.learnt = p.typical+(wait-p.typical)/8, time.Now()
}

// relax doubles the limit. It lasts a few seconds, or until quick answers undo it.
func (p *pace) relax() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.typical, p.learnt = 2*p.limitLocked()/tolerance, time.Now()
}
