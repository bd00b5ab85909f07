package bench

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// SlotLength is the timeline's resolution.
const SlotLength = 100 * time.Millisecond

// A meter turns answers into figures. All its times count from start.
type meter struct {
	start  time.Time
	warmup time.Duration

	// Writers drop samples here, and the collector does the rest.
	trays                                        [16]tray
	refused, refusedWarm                         atomic.Uint64
	wait, lag, tailWait, lookupLatency, lateness *series

	// The collector's own.
	samples    []sample
	lastAnswer time.Duration

	mu       sync.Mutex
	grew     *sync.Cond
	slots    []slot
	finished bool
	// When the load stopped sending, and what was acknowledged between the warm-up and then.
	end      time.Duration
	measured tally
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

type tally struct {
	appends, bytes, refused uint64
	pause                   time.Duration
}

func (t *tally) add(other tally) {
	t.appends += other.appends
	t.bytes += other.bytes
	t.refused += other.refused
	t.pause = max(t.pause, other.pause)
}

func (t tally) figures(from, to time.Duration, wait, lag *histogram) Figures {
	f := Figures{
		From: from.Seconds(), Seconds: (to - from).Seconds(), Appends: t.appends, Refused: t.refused,
		Wait: wait.quantiles(), ReaderLag: lag.quantiles(), LongestPause: milliseconds(t.pause),
	}
	if to > from {
		f.AppendsPerSecond, f.MegabytesPerSecond = float64(t.appends)/f.Seconds, float64(t.bytes)/1e6/f.Seconds
	}
	return f
}

type slot struct {
	tally
	wait, lag packed
	worstTail time.Duration
}

func newMeter(start time.Time, warmup, end time.Duration) *meter {
	m := &meter{
		start: start, warmup: warmup, end: end,
		wait: newSeries(), lag: newSeries(), tailWait: newSeries(), lookupLatency: newSeries(), lateness: newSeries(),
	}
	m.grew = sync.NewCond(&m.mu)
	return m
}

func (m *meter) now() time.Duration { return time.Since(m.start) }

// answer notes that an append is answered now. The clock is read under the lock,
// so once the collector has emptied the trays it has every earlier answer.
func (m *meter) answer(writer int, due time.Duration, bytes int) {
	t := &m.trays[writer%len(m.trays)]
	t.Lock()
	t.samples = append(t.samples, sample{due, m.now(), bytes})
	t.Unlock()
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
	s := slot{tally: tally{refused: m.refused.Swap(0)}}
	// Going backwards gives, at each gap between answers, the oldest append that
	// was waiting. The gap is a pause only from when that one was due.
	oldest := forever
	for i, sample := range slices.Backward(samples) {
		previous := m.lastAnswer
		if i > 0 {
			previous = samples[i-1].at
		}
		oldest = min(oldest, sample.due)
		one := tally{pause: sample.at - max(previous, oldest)}
		if sample.bytes > 0 {
			one.appends, one.bytes = 1, uint64(sample.bytes)
		}
		s.add(one)
		m.wait.record(sample.at-sample.due, sample.due >= m.warmup)
		if sample.at >= m.end {
			one.appends, one.bytes = 0, 0 // a backlog adds to the waits, but not to the rate
		}
		if sample.at >= m.warmup {
			m.measured.add(one)
		}
	}
	if len(samples) > 0 {
		m.lastAnswer = samples[len(samples)-1].at
	}
	s.wait, s.lag, s.worstTail = m.wait.take(), m.lag.take(), m.tailWait.take().max
	m.slots = append(m.slots, s)
}

// finish closes the last slot.
func (m *meter) finish() {
	m.collect(m.now() + SlotLength)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.finished = true
	m.grew.Broadcast()
}

// window returns the figures of the slots that overlap [from, to), once they are closed.
func (m *meter) window(from, to time.Duration) Figures {
	m.mu.Lock()
	defer m.mu.Unlock()
	last := int((max(to, 0) + SlotLength - 1) / SlotLength)
	for len(m.slots) < last && !m.finished {
		m.grew.Wait()
	}
	last = min(last, len(m.slots))
	return m.sum(min(int(max(from, 0)/SlotLength), last), last)
}

func (m *meter) sum(first, last int) Figures {
	var total tally
	wait, lag := newHistogram(2), newHistogram(2)
	for _, s := range m.slots[first:last] {
		total.add(s.tally)
		wait.add(s.wait)
		lag.add(s.lag)
	}
	return total.figures(time.Duration(first)*SlotLength, time.Duration(last)*SlotLength, &wait, &lag)
}

// result is called after finish, when nothing records any more.
func (m *meter) result() *Result {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.measured.refused = m.refusedWarm.Load()
	r := &Result{
		Figures:       m.measured.figures(m.warmup, max(m.end, m.warmup), &m.wait.whole, &m.lag.whole),
		LookupLatency: m.lookupLatency.whole.quantiles(),
		TailWait:      m.tailWait.whole.quantiles(),
		SendDelay:     m.lateness.whole.quantiles(),
		Started:       m.start,
	}
	if r.Seconds > 0 {
		r.LookupsPerSecond = float64(m.lookupLatency.whole.TotalCount()) / r.Seconds
		r.TailChecksPerSecond = float64(m.tailWait.whole.TotalCount()) / r.Seconds
	}
	for i, s := range m.slots {
		f := m.sum(i, i+1)
		r.Timeline = append(r.Timeline, Point{
			f.From, f.AppendsPerSecond, f.Wait.P50, f.Wait.P99, f.Wait.Max, f.LongestPause, f.ReaderLag.Max, milliseconds(s.worstTail),
		})
	}
	return r
}
