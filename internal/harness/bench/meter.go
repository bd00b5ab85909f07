package bench

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A meter turns answers into figures. All its times count from start.
type meter struct {
	start  time.Time
	warmup time.Duration

	// Writers drop samples here, and the collector does the rest.
	trays                                              [16]tray
	refused, refusedWarm                               atomic.Uint64
	latency, lag, tailLatency, lookupLatency, lateness *series

	// observe, if set, fills in what a slot says of the clients as it ends.
	observe func(*Slot)

	// The collector's own.
	samples    []sample
	lastAnswer time.Duration

	mu       sync.Mutex
	grew     *sync.Cond
	slots    Timeline
	finished bool
	// When the load stopped sending, and what was acknowledged between the warm-up and then.
	end      time.Duration
	measured Slot
}

type tray struct {
	sync.Mutex
	samples []sample
	_       [32]byte // a cache line to each
}

type sample struct {
	due, at time.Duration
	bytes   int // 0 if it was not acknowledged
}

func newMeter(start time.Time, warmup, end time.Duration) *meter {
	m := &meter{
		start: start, warmup: warmup, end: end,
		latency: newSeries(), lag: newSeries(), tailLatency: newSeries(), lookupLatency: newSeries(), lateness: newSeries(),
	}
	m.grew = sync.NewCond(&m.mu)
	return m
}

func (m *meter) now() time.Duration { return time.Since(m.start) }

// answer notes that an append is answered now. The clock is read under the lock,
// so once the collector has emptied the trays it has every earlier answer.
func (m *meter) answer(writer int, due time.Duration, bytes int) (at time.Duration) {
	t := &m.trays[writer%len(m.trays)]
	t.Lock()
	defer t.Unlock()
	at = m.now()
	t.samples = append(t.samples, sample{due, at, bytes})
	return at
}

func (m *meter) refuse(due time.Duration) {
	m.refused.Add(1)
	if due >= m.warmup {
		m.refusedWarm.Add(1)
	}
}

// since records in a series how long ago each of the times was.
func (m *meter) since(s *series, now time.Duration, dues ...time.Duration) {
	s.Lock()
	defer s.Unlock()
	for _, due := range dues {
		s.record(now-due, due >= m.warmup)
	}
}

// stopAt notes that nothing due after end is sent.
func (m *meter) stopAt(end time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.end = min(m.end, end)
}

// collect closes every slot that ends by the given time.
func (m *meter) collect(upTo time.Duration) {
	for i := range m.trays {
		t := &m.trays[i]
		t.Lock()
		m.samples = append(m.samples, t.samples...)
		t.samples = t.samples[:0]
		t.Unlock()
	}
	slices.SortFunc(m.samples, func(a, b sample) int { return cmp.Compare(a.at, b.at) })

	m.mu.Lock()
	defer m.mu.Unlock()
	rest := m.samples
	for end := time.Duration(len(m.slots)+1) * SlotLength; end <= upTo; end += SlotLength {
		n, _ := slices.BinarySearchFunc(rest, end, func(s sample, end time.Duration) int { return cmp.Compare(s.at, end) })
		m.closeSlot(rest[:n])
		rest = rest[n:]
	}
	m.samples = append(m.samples[:0], rest...)
	m.grew.Broadcast()
}

func (m *meter) closeSlot(samples []sample) {
	s := Slot{Start: m.start.Add(time.Duration(len(m.slots)) * SlotLength), Refused: m.refused.Swap(0)}
	// Going backwards gives, at each gap between answers, the oldest append that
	// was waiting. The gap is a pause only from when that one was due.
	oldest := forever
	for i, sample := range slices.Backward(samples) {
		previous := m.lastAnswer
		if i > 0 {
			previous = samples[i-1].at
		}
		oldest = min(oldest, sample.due)
		pause := sample.at - max(previous, oldest)
		s.count(sample.bytes, pause)
		m.latency.record(sample.at-sample.due, sample.due >= m.warmup)
		if sample.at >= m.end {
			sample.bytes = 0 // A backlog adds to the latencies, but not to the rate.
		}
		if sample.at >= m.warmup {
			m.measured.count(sample.bytes, pause)
		}
	}
	if len(samples) > 0 {
		m.lastAnswer = samples[len(samples)-1].at
	}
	s.Latency, s.Lag, s.Tail, s.SendDelay = m.latency.take(), m.lag.take(), m.tailLatency.take(), m.lateness.take()
	if m.observe != nil {
		m.observe(&s)
	}
	if s.Start.Sub(m.start) >= m.warmup {
		m.measured.Dials += s.Dials
	}
	m.slots = append(m.slots, s)
}

// count takes an answer, which is an acknowledgement if it has any bytes.
func (s *Slot) count(bytes int, pause time.Duration) {
	if bytes > 0 {
		s.Appends, s.Bytes = s.Appends+1, s.Bytes+uint64(bytes)
	}
	s.Pause = max(s.Pause, pause)
}

// finish closes the last slot.
func (m *meter) finish() {
	m.collect(m.now() + SlotLength)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.finished = true
	m.grew.Broadcast()
}

// between returns the slots that overlap [from, to), once they are closed.
func (m *meter) between(from, to time.Duration) Timeline {
	m.mu.Lock()
	defer m.mu.Unlock()
	for time.Duration(len(m.slots))*SlotLength < to && !m.finished {
		m.grew.Wait()
	}
	return m.slots.Between(m.start.Add(from), m.start.Add(to))
}

// window is the figures of those slots.
func (m *meter) window(from, to time.Duration) Figures {
	f := m.between(from, to).Figures()
	f.From = max(from, 0).Truncate(SlotLength).Seconds()
	return f
}

// result is called after finish, when nothing records any more.
func (m *meter) result() *Result {
	m.mu.Lock()
	defer m.mu.Unlock()
	r := &Result{
		Figures: Figures{
			From: m.warmup.Seconds(), Seconds: max(m.end-m.warmup, 0).Seconds(),
			Appends: m.measured.Appends, Refused: m.refusedWarm.Load(), Dials: m.measured.Dials,
			Latency: m.latency.whole.quantiles(), ReaderLag: m.lag.whole.quantiles(), LongestPause: milliseconds(m.measured.Pause),
		},
		LookupLatency: m.lookupLatency.whole.quantiles(),
		TailLatency:   m.tailLatency.whole.quantiles(),
		SendDelay:     m.lateness.whole.quantiles(),
		Started:       m.start,
		Timeline:      m.slots.Points(),
	}
	if r.Seconds > 0 {
		r.AppendsPerSecond, r.MegabytesPerSecond = float64(r.Appends)/r.Seconds, float64(m.measured.Bytes)/1e6/r.Seconds
		r.LookupsPerSecond = float64(m.lookupLatency.whole.TotalCount()) / r.Seconds
		r.TailChecksPerSecond = float64(m.tailLatency.whole.TotalCount()) / r.Seconds
	}
	return r
}
