package certs

import (
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"
)

const (
	complaintPeriod = 10 * time.Second
	maxComplaints   = 64
)

// complaints logs each failure once in a period, and only so many: a peer with a
// bad certificate tries hundreds of times a second, and a stranger as often as it likes.
type complaints struct {
	logger *slog.Logger

	mu    sync.Mutex
	since time.Time
	made  map[[3]string]bool
}

func (c *complaints) add(what, where string, why error) {
	if op, ok := errors.AsType[*net.OpError](why); ok && op.Source != nil {
		why = op.Err // without the caller's port, which differs each time
	}
	key := [3]string{what, where, why.Error()}
	c.mu.Lock()
	if time.Since(c.since) > complaintPeriod {
		c.since, c.made = time.Now(), map[[3]string]bool{}
	}
	fresh := !c.made[key] && len(c.made) < maxComplaints
	if fresh {
		c.made[key] = true
	}
	c.mu.Unlock()
	if fresh {
		c.logger.Warn(what, "at", where, "reason", why)
	}
}
