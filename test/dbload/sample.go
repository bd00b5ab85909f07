package main

import (
	"fmt"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// A Sample is what happened in some stretch of time.
type Sample struct {
	// The latencies of puts and of linearizable reads, from when each was due. A probe's
	// wait is from its put until every replica has sent the event.
	Puts, Reads, Probes Latencies
	// EventLags are from when a put was sent until a service's watch had it.
	EventLags Latencies
	Events    int64
	// Shed counts the puts and reads that were due, and dropped because too many were waiting.
	Shed int64
	// Moves counts the watches that went to another replica. Compacted counts those
	// that were then told that history had moved on, and so read their key again.
	Moves, Compacted int64
	// Violations describes the first few stale reads and missed events.
	StaleReads, MissedEvents int64
	Violations               []string
}

func (s *Sample) add(other Sample) {
	s.Puts.add(other.Puts)
	s.Reads.add(other.Reads)
	s.Probes.add(other.Probes)
	s.EventLags.add(other.EventLags)
	s.Events += other.Events
	s.Shed += other.Shed
	s.Moves += other.Moves
	s.Compacted += other.Compacted
	s.StaleReads += other.StaleReads
	s.MissedEvents += other.MissedEvents
	s.Violations = append(s.Violations, other.Violations[:min(len(other.Violations), 10-len(s.Violations))]...)
}

// Latencies is a histogram of microseconds that can be sent. Its zero value is empty.
type Latencies struct{ h *hdrhistogram.Histogram }

const longestLatency = 10 * time.Minute

func (w *Latencies) histogram() *hdrhistogram.Histogram {
	if w.h == nil {
		w.h = hdrhistogram.New(1, longestLatency.Microseconds(), 2)
	}
	return w.h
}

func (w Latencies) MarshalBinary() ([]byte, error) {
	return w.histogram().Encode(hdrhistogram.V2CompressedEncodingCookieBase)
}

func (w *Latencies) UnmarshalBinary(encoded []byte) (err error) {
	w.h, err = hdrhistogram.Decode(encoded)
	return err
}

func (w *Latencies) record(wait time.Duration, count int) {
	w.histogram().RecordValues(min(wait, longestLatency).Microseconds(), int64(count))
}

func (w *Latencies) add(other Latencies) {
	if other.h != nil {
		w.histogram().Merge(other.h)
	}
}

func (w Latencies) count() int64 { return w.histogram().TotalCount() }

// at is a percentile in milliseconds.
func (w Latencies) at(percentile float64) float64 {
	return float64(w.histogram().ValueAtPercentile(percentile)) / 1000
}

func (w Latencies) String() string {
	return fmt.Sprintf("%.1f / %.1f / %.0f", w.at(50), w.at(99), w.at(100))
}

// A meter gathers a sample.
type meter struct {
	mu     sync.Mutex
	sample Sample
}

// since records, in one of the sample's Latencies, count requests that were due then.
func (m *meter) since(latencies *Latencies, due time.Time, count int) {
	wait := time.Since(due)
	m.mu.Lock()
	defer m.mu.Unlock()
	latencies.record(wait, count)
}

func (m *meter) add(s Sample) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.sample.add(s)
}

func (m *meter) take() (s Sample) {
	m.mu.Lock()
	defer m.mu.Unlock()
	s, m.sample = m.sample, Sample{}
	return s
}
