// Package stall ends a call to a store once it has stopped making progress. It is the
// one place where the directory and the bucket tell a stalled call from a slow one.
package stall

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// ErrStalled is the cause with which a [Watch] ends its context.
var ErrStalled = errors.New("the store has stalled")

// DefaultPatience is the [Patience] of a context that was given none.
const DefaultPatience = 30 * time.Second

type patienceKey struct{}

// WithPatience sets the [Patience] of a context.
func WithPatience(ctx context.Context, patience time.Duration) context.Context {
	return context.WithValue(ctx, patienceKey{}, patience)
}

// Patience is how long a call with this context may go without progress.
func Patience(ctx context.Context) time.Duration {
	if patience, _ := ctx.Value(patienceKey{}).(time.Duration); patience > 0 {
		return patience
	}
	return DefaultPatience
}

// A Watch times the gaps in one call's progress. It is safe for concurrent use.
type Watch struct {
	patience time.Duration
	timer    *time.Timer
	cancel   context.CancelCauseFunc
}

// Start returns a context that ends with [ErrStalled] once the call has gone for its [Patience] without progress.
func Start(ctx context.Context) (context.Context, *Watch) {
	patience := Patience(ctx)
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(patience, func() { cancel(fmt.Errorf("%w: no progress for %v", ErrStalled, patience)) })
	return ctx, &Watch{patience, timer, cancel}
}

// Progress starts the wait afresh.
func (w *Watch) Progress() { w.timer.Reset(w.patience) }

// Pause stops the clock until the next [Watch.Progress], for a time in which the store is not being waited for.
func (w *Watch) Pause() { w.timer.Stop() }

// Stop ends the watch and its context.
func (w *Watch) Stop() {
	w.timer.Stop()
	w.cancel(nil)
}
