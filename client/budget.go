package client

import (
	"context"
	"sync"
	"time"
)

// Suppose that a node refuses half of 10,000 reads a second. If each were retried until it
// passed, the node would soon be offered many times the load that overloaded it, and would
// stay overloaded after the cause had gone. So a retry after a refusal or a stall takes a
// credit, and waits while there is none. Retries after a node's failure are free.
//
// Credits come with time, so that a client which gets nothing through keeps probing, and with
// success. A retry that succeeds earns more than it took, so that once the overload has ended,
// the calls that are waiting go through at a rate that doubles with each round trip.
const (
	maxCredits       = 100
	creditsPerSecond = 10
	creditsPerCall   = 0.1
	creditsPerRetry  = 2
)

// A retryBudget is shared by calls of one kind on one log, so that a log that is stuck costs
// no other its retries. The zero value is full.
type retryBudget struct {
	mu      sync.Mutex
	missing float64 // credits
	counted time.Time
}

func (b *retryBudget) earn(credits float64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.missing = max(0, b.missing-credits)
}

func (b *retryBudget) spend(credits float64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	b.missing, b.counted = max(0, b.missing-creditsPerSecond*now.Sub(b.counted).Seconds()), now
	if b.missing+credits > maxCredits {
		return false
	}
	b.missing += credits
	return true
}

// delay returns how long to wait before asking again, or zero if the next attempt may go now.
func (r *retrier) delay(b *retryBudget) time.Duration {
	if r.owes && !b.spend(1) {
		return backoff(longestBackoff)
	}
	r.paid, r.owes = r.owes, false
	return 0
}

// await waits for as long as [retrier.failed] said, and then for the budget. It reports whether ctx outlasted that.
func (r *retrier) await(ctx context.Context, b *retryBudget, wait time.Duration) bool {
	for sleep(ctx, wait) {
		wait = r.delay(b)
		if wait == 0 {
			return true
		}
	}
	return false
}

// succeeded notes progress, after which the call has no failures.
func (r *retrier) succeeded(b *retryBudget) {
	if r.paid {
		b.earn(creditsPerRetry)
	} else {
		b.earn(creditsPerCall)
	}
	*r = retrier{}
}
