package main

import (
	"context"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/bench"
)

// A Report is what one machine saw of a run.
type Report struct {
	Plan    *Plan   `json:"plan"`
	Machine Machine `json:"machine"`
	// Run tells the reports of one run from those of another with the same plan.
	Run time.Duration `json:"run"`
	// Failure says why the machine could not do all its part.
	Failure string `json:"failure,omitempty"`

	Usage    []Usage       `json:"usage,omitempty"`
	Events   []Event       `json:"events,omitempty"`
	Load     *bench.Result `json:"load,omitempty"`
	Counts   []bench.Count `json:"counts,omitempty"`
	Segments []Segment     `json:"segments,omitempty"`
}

// An Event is something that the plan did to the cluster.
type Event struct {
	At   float64 `json:"at_seconds"`
	Kind string  `json:"kind"`
	Node string  `json:"node"`
}

const (
	eventSwap       = "swap"
	eventFailedSwap = "failed swap"
	eventRestart    = "restart"
	eventKill       = "kill"
	// eventNone stands for as long a time in which the plan did nothing, to compare the others with.
	eventNone = "without an event"
)

// A Segment is one that the log had during the run.
type Segment struct {
	// SeenAt is within a second after the segment was opened.
	SeenAt    float64  `json:"seen_at_seconds"`
	Reason    string   `json:"reason"`
	Sequencer string   `json:"sequencer"`
	Nodes     []string `json:"nodes"`
	Pause     float64  `json:"pause_ms"`
}

func (r *Run) note(kind, node string) {
	r.report.Events = append(r.report.Events, Event{time.Since(r.start).Seconds(), kind, node})
}

// conduct does this machine's part, and returns a report even if that fails.
func (r *Run) conduct(ctx context.Context, part func(context.Context) error) (*Report, error) {
	adjourn, err := r.open()
	if err == nil {
		defer adjourn()
		err = part(ctx)
	}
	if err != nil {
		r.report.Failure = err.Error()
	}
	return &r.report, err
}
