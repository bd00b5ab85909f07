package chain

import "time"

// An Origin is the history of a handover. No position or entry depends on it.
type Origin struct {
	Time time.Time `json:"time"`
	// Kind is for programs, and Reason for people. A log's first segment has no kind.
	Kind   Kind   `json:"kind,omitempty"`
	Reason string `json:"reason"`
	By     string `json:"by"`
	// Swap is the ID of the swap request that the segment fulfilled.
	Swap uint64 `json:"swap,omitempty"`
	// Retry is set if an earlier attempt at this handover failed, or the segment before committed nothing.
	Retry bool `json:"retry,omitempty"`
	// Pause is how long the log stood still, as the new sequencer saw it. The gateways' metrics have what clients felt.
	Pause time.Duration `json:"pause,omitempty"`
}

// A Kind is a class of handover.
type Kind string

const (
	ForSwap     Kind = "swap"
	ForUpkeep   Kind = "upkeep" // requested, but not as a swap
	ForFull     Kind = "full"
	ForStopping Kind = "stopping"
	ForRetiring Kind = "retiring"
	ForTakeover Kind = "takeover" // the sequencer was lost
	ForSlow     Kind = "slow"     // the sequencer's machine could not keep up
	ForFailure  Kind = "failure"  // anything else went wrong
)

// Kinds lists every kind.
var Kinds = []Kind{ForSwap, ForUpkeep, ForFull, ForStopping, ForRetiring, ForTakeover, ForSlow, ForFailure}
