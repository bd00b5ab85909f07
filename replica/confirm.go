package replica

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/switchyard-log/switchyard/client"
)

// ErrUnconfirmed means that no snapshot was written, because the other replicas
// have not confirmed this one's state.
var ErrUnconfirmed = errors.New("the state is not confirmed")

// confirmTimeout is how long a replica holds on to an image for want of reports,
// beyond the ReportInterval that it may have to wait in any case.
const confirmTimeout = 10 * time.Second

// A tally is a copy of the checks, with the reports before a position counted.
type tally struct {
	checks
	position uint64
	// stale is closed once there may be more to count.
	stale <-chan struct{}
}

// ownTally is the tally of the goroutine that applies the log. It takes the lock.
func (r *Replica[R]) ownTally() tally {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return tally{r.Checks.clone(), r.Position, r.progress.reached(r.Position + 1)}
}

// awaitConfirmation waits until other replicas have confirmed a captured state, and returns
// the position after the last report that it counted.
//
// Suppose that a command lies between the claim and the reports, and that Apply waits there
// for the image's release. The replica would never come to the reports. So the snapshot
// reads ahead in the log, and counts them in a tally of its own.
func (r *Replica[R]) awaitConfirmation(ctx, trust context.Context, a *attempt) (confirmedAt uint64, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	var reading sync.WaitGroup
	defer reading.Wait()
	defer cancel(nil)

	var mu sync.Mutex
	var counted progress
	counted.advance(a.Point.Position)
	reading.Go(func() {
		cancel(r.readReports(ctx, a.Point.Position, func(position uint64, other report) {
			mu.Lock()
			defer mu.Unlock()
			r.countIn(a.checks, other)
			counted.advance(position + 1)
		}))
	})
	ahead := func() tally {
		mu.Lock()
		defer mu.Unlock()
		confirmedAt = counted.position.Load()
		return tally{a.checks.clone(), confirmedAt, counted.reached(confirmedAt + 1)}
	}
	// Two wrong replicas may agree before two right ones have spoken, so it takes a
	// majority of the most replicas that have reported lately. If some of those have
	// gone, they get a ReportInterval, and then those that did report decide. That holds
	// for a SingleReplica too, whose operator may have added others and forgotten the setting.
	err = r.awaitReports(ctx, trust, ahead, func(t tally, waited bool) bool {
		c := t.checks[len(t.checks)-1]
		return c.reported && (c.For > 1 || r.config.SingleReplica) && (waited || 2*c.For > t.turnout())
	})
	return confirmedAt, err
}

// readReports follows the log from a position until that fails, and says why it did.
func (r *Replica[R]) readReports(ctx context.Context, from uint64, hear func(position uint64, other report)) error {
	for entry, err := range r.config.Log.Read(ctx, client.From(from), client.Follow(), client.Borrow()) {
		if err != nil {
			return err
		}
		if k, body := parseEntry(entry.Data); k == kindReport {
			if other, ok := parseMessage[report](body); ok {
				hear(entry.Position, other)
			}
		}
	}
	return ErrStopped
}

// mayWrite says why a replica with these checks must not write a snapshot or trim,
// if it has had any reason for distrust since it took the trust.
func (cs checks) mayWrite(trust context.Context) error {
	switch dispute := cs.dispute(); {
	case trust.Err() != nil:
		return context.Cause(trust)
	case dispute.outvoted():
		return ErrDiverged
	case dispute != nil:
		return ErrTied
	}
	return nil
}

// awaitReports waits until the replica may write and the reports are enough, and
// fails if it may not. A tie is no failure while the reports to break it may yet come.
func (r *Replica[R]) awaitReports(ctx, trust context.Context, count func() tally, enough func(t tally, waited bool) bool) error {
	interval := r.config.ReportInterval
	if r.config.SingleReplica { // It may be set to check seldom, having nobody to compare with.
		interval = min(interval, DefaultReportInterval)
	}
	stragglers, timeout := time.NewTimer(interval), (<-chan time.Time)(nil)
	defer stragglers.Stop()
	for waited := false; ; {
		t := count()
		err, tie := t.mayWrite(trust), t.dispute()
		if r.vouched.Load() && (err == nil || errors.Is(err, ErrUnconfirmed)) {
			return nil
		}
		undecided := errors.Is(err, ErrUnconfirmed) && !waited && tie.For+tie.Against < t.turnout()
		if !undecided && (err != nil || enough(t, waited)) {
			return err
		}
		select {
		case <-t.stale:
		case <-trust.Done():
		case <-stragglers.C:
			waited, timeout = true, time.After(confirmTimeout)
		case <-timeout:
			return fmt.Errorf("%w: no other replica has reported its checksum; start another, or set this one to be the single replica", ErrUnconfirmed)
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", ErrUnconfirmed, context.Cause(ctx))
		case <-r.ctx.Done():
			return r.Err()
		}
	}
}
