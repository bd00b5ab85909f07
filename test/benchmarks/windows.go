package main

import (
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/bench"
)

// A window is the slots [first, end) of a load's timeline. An append belongs to the slot in which
// it was answered, so a window that lasts until the backlog is gone holds all that an event delayed.
type window struct{ first, end int }

// longestCalm bounds a calm window, in slots, so that it fits in the rest before an event.
const longestCalm = 7

// A timeline is what one process of a fleet saw.
type timeline struct {
	*bench.Result
	// rate is appends a second, and backlog how many seconds' worth are unanswered when all is calm.
	rate, backlog float64
}

func newTimeline(result *bench.Result) timeline {
	var rates, p99s []float64
	for _, p := range result.Timeline {
		rates, p99s = append(rates, p.Rate), append(p99s, p.P99)
	}
	return timeline{result, median(rates), median(p99s) / 1000}
}

func (t timeline) slot(at time.Time) int {
	return min(max(int(at.Sub(t.Started)/bench.SlotLength), 0), len(t.Timeline)-1)
}

// during covers two moments and what lies between.
func (t timeline) during(from, to time.Time) window { return window{t.slot(from), t.slot(to) + 1} }

// untilDrained covers two moments, and goes on until the answers have caught up with the appends that are due.
func (t timeline) untilDrained(from, to time.Time) window {
	w, behind := t.during(from, to), 0.0
	for i := w.first; i < w.end; i++ {
		behind += (1 - t.Timeline[i].Rate/t.rate) * bench.SlotLength.Seconds()
		if i == w.end-1 && behind > t.backlog && w.end < len(t.Timeline) {
			w.end++
		}
	}
	return w
}

// calmBefore returns the latest window of the same length as w that ends a slot before w and
// has no handover in it. If the last second has none, it returns the nearest in any case.
func (t timeline) calmBefore(w window, handovers []time.Time) window {
	length := min(w.end-w.first, longestCalm)
	nearest := window{max(w.first-1-length, 0), max(w.first-1, 1)}
	for calm := nearest; calm.first >= max(w.first-10, 0); calm = (window{calm.first - 1, calm.end - 1}) {
		if !slices.ContainsFunc(handovers, func(at time.Time) bool {
			return t.slot(at.Add(handoverMargin)) >= calm.first && t.slot(at.Add(-handoverMargin)) < calm.end
		}) {
			return calm
		}
	}
	return nearest
}

// handoverMargin is how far from the time that the chain records a handover may be felt.
const handoverMargin = 20 * time.Millisecond

// worst returns the highest of one of a window's figures.
func (t timeline) worst(w window, figure func(bench.Point) float64) (worst float64) {
	for _, p := range t.Timeline[w.first:w.end] {
		worst = max(worst, figure(p))
	}
	return worst
}

func latency(p bench.Point) float64   { return p.Max }
func readerLag(p bench.Point) float64 { return p.Lag }
func tailCheck(p bench.Point) float64 { return p.Tail }

func median(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }
