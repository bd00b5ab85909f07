package health

import (
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/silence"
)

// A node is down when it has left a ping unanswered for the timeout that a [silence.Estimator] gives.
//
// Silence is counted in ticks, not read off the clock, so that a node which
// was itself paused does not wake up to suspect everyone.
const (
	tick       = 20 * time.Millisecond
	minTimeout = silence.Floor
	// A standby watches a busy sequencer closely. A false alarm costs that log about as much as the silence did.
	closeTick       = 2 * time.Millisecond
	minCloseTimeout = 8 * time.Millisecond
	// A node on a starved machine could not keep to that. So it is first observed for a while, and earns its timeout with no alarm.
	closeTrial = 500 * time.Millisecond
)
