package bench

import (
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Quantiles describe a distribution of times, in milliseconds.
type Quantiles struct {
	P50  float64 `json:"p50"`
	P99  float64 `json:"p99"`
	P999 float64 `json:"p999"`
	Max  float64 `json:"max"`
}

func (q Quantiles) String() string {
	return fmt.Sprintf("p50 %.2f  p99 %.2f  p99.9 %.2f  max %.2f ms", q.P50, q.P99, q.P999, q.Max)
}

// Worse returns the higher of each pair of quantiles, which bounds those of both distributions together.
func (q Quantiles) Worse(other Quantiles) Quantiles {
	return Quantiles{max(q.P50, other.P50), max(q.P99, other.P99), max(q.P999, other.P999), max(q.Max, other.Max)}
}

// Figures describe a stretch of a load. An append belongs to the moment at
// which it was answered.
type Figures struct {
	// From and Seconds give the stretch, counted from the start of the load.
	From    float64 `json:"from_seconds"`
	Seconds float64 `json:"seconds"`

	Appends            uint64  `json:"appends"` // acknowledged
	AppendsPerSecond   float64 `json:"appends_per_second"`
	MegabytesPerSecond float64 `json:"megabytes_per_second"`
	// Refused appends were not sent, because their writer's buffer was full.
	Refused uint64 `json:"refused"`
	// Dials counts the connections that the writers tried to open.
	Dials uint64 `json:"dials"`
	// Latency runs from when an append was due to its answer.
	Latency Quantiles `json:"wait_ms"`
	// ReaderLag runs from when an append was due to its arrival at a reader.
	ReaderLag Quantiles `json:"reader_lag_ms"`
	// LongestPause is the longest time in which appends were waiting and none was answered.
	LongestPause float64 `json:"longest_pause_ms"`
}

// A Point is a tenth of a second of the timeline. Its times are in milliseconds.
type Point struct {
	At    float64 `json:"t"` // seconds from the start of the load
	Rate  float64 `json:"rate"`
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	Max   float64 `json:"max"`
	Pause float64 `json:"pause"`
	// Lag and Tail are the worst lag of a reader, and the worst latency of a tail check.
	Lag  float64 `json:"lag,omitempty"`
	Tail float64 `json:"tail,omitempty"`
}

// Result describes a whole load, without its warm-up.
type Result struct {
	Figures
	// Unacknowledged appends were sent, and failed or were never answered. How
	// long they waited counts among the latencies.
	Unacknowledged uint64 `json:"unacknowledged"`
	// Failure is the first such append's error.
	Failure string `json:"failure,omitempty"`
	// Checked is how many entries were read back, the warm-up's included.
	Checked uint64 `json:"checked"`
	// Acknowledged is what a [Census] of the log must find, if the load left the reading to others.
	Acknowledged *Sum `json:"acknowledged,omitempty"`
	// Violations counts broken promises, once for each reader that saw one.
	Violations uint64   `json:"violations"`
	Examples   []string `json:"violation_examples,omitempty"`

	TailChecksPerSecond float64   `json:"tail_checks_per_second"`
	TailLatency         Quantiles `json:"tail_wait_ms"`
	// Lookups are reads of one old entry. One has failed if it was not answered within a second of when it was due.
	LookupsPerSecond float64   `json:"lookups_per_second"`
	LookupLatency    Quantiles `json:"lookup_latency_ms"`
	LookupsFailed    uint64    `json:"lookups_failed"`
	// SendDelay is how late this process was in sending. It is part of the latency,
	// so when it is large the load measures its own machine.
	SendDelay Quantiles `json:"send_delay_ms"`

	Started  time.Time `json:"started"`
	Timeline []Point   `json:"timeline"` // the warm-up included
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

// A histogram holds times, to some number of digits, and their exact maximum.
type histogram struct {
	*hdrhistogram.Histogram
	max time.Duration
}

const longestRecorded = time.Hour

func newHistogram(digits int) histogram {
	return histogram{Histogram: hdrhistogram.New(1, longestRecorded.Microseconds(), digits)}
}

func (h *histogram) record(d time.Duration) {
	h.max = max(h.max, d)
	_ = h.RecordValue(min(max(d, 0), longestRecorded).Microseconds()) // it is in range
}

func (h *histogram) quantiles() Quantiles {
	at := func(percentile float64) float64 {
		return min(float64(h.ValueAtPercentile(percentile))/1000, milliseconds(h.max))
	}
	return Quantiles{P50: at(50), P99: at(99), P999: at(99.9), Max: milliseconds(h.max)}
}

// Times is a histogram small enough to keep ten of for every second.
type Times struct {
	Bars []byte        `json:"bars"` // pairs of varints: microseconds, and a count
	Max  time.Duration `json:"max"`
}

func (t *Times) add(other Times) {
	t.Bars, t.Max = append(t.Bars, other.Bars...), max(t.Max, other.Max)
}

func (h *histogram) add(t Times) {
	h.max = max(h.max, t.Max)
	for rest := t.Bars; len(rest) > 0; {
		value, n := binary.Uvarint(rest)
		count, m := binary.Uvarint(rest[n:])
		rest = rest[n+m:]
		_ = h.RecordValues(int64(value), int64(count)) // it came from a histogram of the same range
	}
}

// A series is one kind of time, as a whole and since it was last taken.
type series struct {
	sync.Mutex
	whole  histogram
	recent tally
}

func newSeries() *series { return &series{whole: newHistogram(3)} }

// record is called with the lock held.
func (s *series) record(d time.Duration, warm bool) {
	s.recent.record(d)
	if warm {
		s.whole.record(d)
	}
}

func (s *series) take() Times {
	s.Lock()
	defer s.Unlock()
	return s.recent.take()
}
