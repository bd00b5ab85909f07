package main

import (
	"fmt"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// A Sample is what happened in some stretch of time.
type Sample struct {
	// The waits of puts and of linearizable reads, from when each was due. A probe's
	// wait is from its put until every replica has sent the event.
	Puts, Reads, Probes Waits
	Events              int64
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
	s.Events += other.Events
	s.Shed += other.Shed
	s.Moves += other.Moves
	s.Compacted += other.Compacted
	s.StaleReads += other.StaleReads
	s.MissedEvents += other.MissedEvents
	s.Violations = append(s.Violations, other.Violations[:min(len(other.Violations), 10-len(s.Violations))]...)
}

// Waits is a histogram of microseconds, in a form that can be sent. Its zero value is empty.
type Waits struct{ Counts []int64 }

const longestWait = 10 * time.Minute

func newHistogram() *hdrhistogram.Histogram {
	return hdrhistogram.New(1, longestWait.Microseconds(), 2)
}

func (w *Waits) add(other Waits) {
	if w.Counts == nil && other.Counts != nil {
		w.Counts = make([]int64, len(other.Counts))
	}
	for i, n := range other.Counts {
		w.Counts[i] += n
	}
}

func (w Waits) count() (total int64) {
	for _, n := range w.Counts {
		total += n
	}
	return total
}

// at is a percentile in milliseconds.
func (w Waits) at(percentile float64) float64 {
	if w.count() == 0 {
		return 0
	}
	snapshot := newHistogram().Export()
	snapshot.Counts = w.Counts
	return float64(hdrhistogram.Import(snapshot).ValueAtPercentile(percentile)) / 1000
}

func (w Waits) String() string {
	return fmt.Sprintf("%.1f / %.1f / %.0f", w.at(50), w.at(99), w.at(100))
}

// A meter gathers a sample.
type meter struct {
	mu                  sync.Mutex
	sample              Sample
	puts, reads, probes *hdrhistogram.Histogram
}

func newMeter() *meter {
	return &meter{puts: newHistogram(), reads: newHistogram(), probes: newHistogram()}
}

func (m *meter) since(h *hdrhistogram.Histogram, due time.Time, count int) {
	wait := min(time.Since(due), longestWait)
	m.mu.Lock()
	defer m.mu.Unlock()
	h.RecordValues(wait.Microseconds(), int64(count))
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
	for waits, h := range map[*Waits]*hdrhistogram.Histogram{&s.Puts: m.puts, &s.Reads: m.reads, &s.Probes: m.probes} {
		waits.Counts = h.Export().Counts
		h.Reset()
	}
	return s
}
