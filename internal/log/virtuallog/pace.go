package virtuallog

import (
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
)

// Gateways, readers and standbys all keep asking a sequencer that has failed them. With hundreds of logs
// doing so, the questions alone would fill the loop, and leave no time for the handovers that end them.
// So the more of a node's logs are retrying, the longer each one pauses. News of a handover ends the pause.
const (
	// unpacedLogs is how many logs may retry at their usual pace.
	unpacedLogs = 16
	// longestPause is shorter than timeouts.Resend, at which a gateway would begin its pause again.
	longestPause = 2 * timeouts.Resend / 3
	// A log counts as retrying during the period in which it last paused, and the next.
	retryPeriod = 2 * longestPause
)

// A retryCount counts the logs that have paused in the current period, and in the one before.
type retryCount struct {
	began             time.Time
	current, previous int
}

// Pace returns how long to pause before asking again about a log whose sequencer has failed, given the usual pause.
func (l *Log) Pace(usual time.Duration) time.Duration {
	count, now := &l.logs.retrying, l.logs.Now()
	if age := now.Sub(count.began); age > 2*retryPeriod {
		*count = retryCount{began: now}
	} else if age > retryPeriod {
		*count = retryCount{began: now, previous: count.current}
	}
	if l.paced.Before(count.began) {
		count.current++
	}
	l.paced = now
	return max(usual, min(usual*time.Duration(max(count.current, count.previous))/unpacedLogs, longestPause))
}
