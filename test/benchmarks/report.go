package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/bench"
)

// A report is what one run of a case leaves behind.
type report struct {
	Case     string        `json:"case"`
	Lines    []line        `json:"phases"`
	Events   []event       `json:"events"`
	Started  time.Time     `json:"started"`
	Timeline []bench.Point `json:"timeline"`
}

// A line is the figures of one phase.
type line struct {
	Phase   string   `json:"phase"`
	Figures []figure `json:"figures"`
}

// A figure has one value, or one for each of the phase's events.
type figure struct {
	Name   string    `json:"name"`
	Values []float64 `json:"values"`
}

// An event is a swap, a fault or a change of the rate.
type event struct {
	At   time.Time `json:"at"`
	What string    `json:"what"`
}

// begin starts a phase's line, and end prints it.
func (r *report) begin(phase string) { r.Lines = append(r.Lines, line{Phase: phase}) }

func (r *report) end() {
	last := r.Lines[len(r.Lines)-1]
	if len(last.Figures) == 0 {
		r.Lines = r.Lines[:len(r.Lines)-1]
		return
	}
	var text strings.Builder
	for _, f := range last.Figures {
		fmt.Fprintf(&text, " %s=%s", f.Name, f)
	}
	fmt.Printf("  %s:%s\n", last.Phase, &text)
}

func (r *report) phase() string { return r.Lines[len(r.Lines)-1].Phase }

func (r *report) add(name string, values []float64) {
	l := &r.Lines[len(r.Lines)-1]
	if i := slices.IndexFunc(l.Figures, func(f figure) bool { return f.Name == name }); i >= 0 {
		l.Figures[i].Values = append(l.Figures[i].Values, values...)
	} else {
		l.Figures = append(l.Figures, figure{name, values})
	}
}

func (r *report) mark(what string) { r.Events = append(r.Events, event{time.Now(), what}) }

// when says how long after the latest event, or else after the load's start, something happened.
func (r *report) when(at time.Time) string {
	last := event{r.Started, "the start"}
	for _, e := range r.Events {
		if e.At.Before(at) {
			last = e
		}
	}
	return fmt.Sprintf("%.1f s after %s", at.Sub(last.At).Seconds(), last.What)
}

func (r *report) plot(slots bench.Timeline) {
	if len(slots) > 0 {
		r.Started, r.Timeline = slots[0].Start, slots.Points()
	}
}

// The summary has these figures of a phase that has a p99, and these of any other.
var (
	ofSteady = strings.Fields("rate p50 p99 lag_p99 node_us load_us node_wait_us load_wait_us node_bytes load_bytes node_cores idle_cores stolen_cores")
	ofOthers = strings.Fields("worst whole rate drained_s unasked violations unacknowledged")
)

// summary is the run in one line.
func (r *report) summary() string {
	var phases []string
	for _, l := range r.Lines {
		text, wanted := l.Phase, ofOthers
		if slices.ContainsFunc(l.Figures, func(f figure) bool { return f.Name == "p99" }) {
			wanted = ofSteady
		}
		for _, f := range l.Figures {
			if slices.Contains(wanted, f.Name) {
				text += fmt.Sprintf(" %s=%s", f.Name, f)
			}
		}
		phases = append(phases, text)
	}
	return "summary of " + r.Case + ": " + strings.Join(phases, "; ")
}

// String gives the value, or of several the median and the highest.
func (f figure) String() string {
	if len(f.Values) == 1 {
		return rounded(f.Values[0])
	}
	return rounded(median(f.Values)) + "/" + rounded(slices.Max(f.Values))
}

// rounded keeps three digits, or the whole number if that has more.
func rounded(value float64) string {
	unit := 1.0
	for unit < 100 && math.Abs(value)*unit < 100 {
		unit *= 10
	}
	return strconv.FormatFloat(math.Round(value*unit)/unit, 'f', -1, 64)
}

func (r *report) save(dir string, run int) error {
	text, err := json.Marshal(r)
	return errors.Join(err, os.MkdirAll(dir, 0o755), os.WriteFile(filepath.Join(dir, fmt.Sprintf("%s-%d.json", r.Case, run)), text, 0o644))
}
