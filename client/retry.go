package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/switchyard-log/switchyard/api"
)

// A retrier follows the failures of one call since it last made progress.
type retrier struct {
	failures, timeouts, refusals int
	starting                     int // how many of its nodes were out of touch: see [conn.awaitStart]
	// owes is set if the next attempt needs a token of a [retryBudget], and paid if the last had one.
	owes, paid bool
}

// failed blames the node as far as it deserves, and returns how long to wait
// before the next attempt: nothing while there is another node to try.
func (r *retrier) failed(at *conn, why error) time.Duration {
	refused := errors.Is(api.AsError(why), ErrRefused)
	r.owes = refused || errors.Is(why, errStalled)
	if refused {
		// An overloaded node is likely as good as any. If it goes on refusing, it is refusing its other clients too.
		at.hear(nil)
		at.nodes.noteFailure(at.node, why)
		r.refusals++
		if r.refusals > 1 {
			return backoff(r.refusals) + rand.N(at.nodes.currentSpread()+1)
		}
		return backoff(r.refusals)
	}
	news := at.fail(why)
	if errors.Is(why, errSilent) || errors.Is(why, errStalled) {
		r.timeouts++
		return 0
	}
	r.failures++
	if !news { // The router paces the moves.
		return 0
	}
	return backoff(r.failures - len(at.nodes.all) + 1)
}

// longestBackoff is where the series of waits stops growing.
const longestBackoff = 8

// backoff is the nth of a series of waits that grows to about half a second.
func backoff(n int) time.Duration {
	if n <= 0 {
		return 0
	}
	limit := 2 * time.Millisecond << min(n, longestBackoff)
	return limit/2 + rand.N(limit/2)
}

// sleep reports whether ctx outlasted the wait.
func sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
