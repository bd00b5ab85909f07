package quorum

import (
	"errors"
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A commit waits only for a majority, so another member may fall behind, and what is kept for it must have a bound.
//
// If the majority is coping, that member is the slow one. It drops out, since waiting for it would let one
// slow disk pause the log. But when the load is too much for all of them, one is always last, and its
// replacement would do no better. New batches then wait for it. That takes the load off the
// majority, so if the member is slow after all, the saturation ends and it drops out a moment later.
const (
	maxLagBytes = 40 << 20
	// saturationLasts is how long the majority counts as saturated after its batches were last queueing.
	saturationLasts = time.Second
)

var errLagging = errors.New("a replica fell too far behind")

// A pacer holds new batches back for a member that lags.
type pacer struct {
	// released is the first batch that has been sent to no member.
	released loglet.Offset
	// saturated is when the majority's batches were last queueing.
	saturated time.Time
	recheck   loop.Alarm
}

// admit releases the batches that have been appended, as far as they need not wait for a member.
func (a *appender) admit() {
	limit := a.appendedBytes
	for _, s := range a.streams {
		switch {
		case s.err != nil:
		case a.endpoint.Since(a.saturated) < saturationLasts && a.endpoint.Since(s.progress) < timeouts.Silence+a.usual:
			limit = min(limit, s.syncedBytes+maxLagBytes)
		case a.committedBytes-s.syncedBytes > maxLagBytes:
			a.drop(s, errLagging)
		}
	}
	for _, b := range a.from(a.released) {
		if b.endBytes > limit {
			a.recheck.Set(a.endpoint.Loop, relayTick, a.flush)
			return
		}
		b.appended = a.endpoint.Now() // The wait is no part of the majority's latency.
		a.chooseRule(b)
		a.released++
	}
}
