package verify

import (
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/checker"
)

// A Result is the verdict on a run.
type Result struct {
	*checker.Report
	Faults int `json:"faults"`
	// Swaps counts those asked for and confirmed. Failovers and rolls are among the seals.
	Swaps int `json:"swaps"`
	// LongestWaitMillis includes the times when faults left no majority.
	LongestWaitMillis int64 `json:"longest_wait_ms"`
}

// Judge checks the history of a run.
func Judge(h *checker.History) Result {
	r := Result{Report: h.Check()}
	for _, e := range h.Events() {
		if e.Kind == swapEvent {
			r.Swaps++
		} else {
			r.Faults++
		}
	}
	h.Waits(func(_, wait time.Duration) { r.LongestWaitMillis = max(r.LongestWaitMillis, wait.Milliseconds()) })
	return r
}
