package bench

import (
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A second's warm-up, and then two seconds at 1,000 a second. Each append takes
// a millisecond, but nothing is answered from 0.1 s to 0.9 s, or from 2 s to 2.3 s.
func TestStallShowsInEveryAppendThatItDelayed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ms = time.Millisecond
		m := newMeter(time.Now(), time.Second, 3*time.Second)
		for due := time.Duration(0); due < 3*time.Second; due += ms {
			at := due + ms
			if at > 100*ms && at < 900*ms {
				at = 900 * ms
			} else if at > 2000*ms && at < 2300*ms {
				at = 2300 * ms
			}
			time.Sleep(at - m.now())
			m.answer(int(due/ms), due, 1000)
			if due%(70*ms) == 0 {
				m.collect(m.now())
			}
		}
		m.finish()
		r := m.result()
		if r.AppendsPerSecond != 1000 || r.LongestPause != 300 || r.Latency.Max != 300 || r.Latency.P50 != 1 || math.Abs(r.Latency.P99-280) > 1 {
			t.Errorf("the whole is %+v", r.Figures)
		}
		if calm := m.window(1000*ms, 2000*ms); calm.Appends != 1000 || calm.Latency.Max != 1 || calm.LongestPause != 1 {
			t.Errorf("the calm second is %+v", calm)
		}
		if during, after := r.Timeline[21], r.Timeline[23]; during.Rate != 0 || after.Max != 300 || after.Pause != 300 {
			t.Errorf("the timeline has %+v and then %+v", during, after)
		}
	})
}

func TestIdlenessIsNotAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMeter(time.Now(), 0, forever)
		for range 3 {
			due := m.now()
			time.Sleep(2 * time.Millisecond)
			m.answer(0, due, 1000)
			time.Sleep(time.Second)
		}
		m.finish()
		if pause := m.result().LongestPause; pause != 2 {
			t.Errorf("the longest pause is %v ms", pause)
		}
	})
}

func TestPacerKeepsItsScheduleWhenHeldUp(t *testing.T) {
	const ms = time.Millisecond
	m := newMeter(time.Now(), 0, forever)
	var dues []time.Duration
	err := schedule{rate: 250, burst: 8 * ms, end: 24 * ms}.pace(t.Context(), m, func(due time.Duration) {
		if m.now() < due {
			t.Errorf("the event due at %v came early", due)
		}
		if dues = append(dues, due); len(dues) == 3 {
			time.Sleep(30 * ms)
		}
	})
	if want := []time.Duration{0, 0, 8 * ms, 8 * ms, 16 * ms, 16 * ms}; err != nil || !slices.Equal(dues, want) {
		t.Errorf("got %v, %v; want %v", dues, err, want)
	}
}

func TestARateChangesWhenItWasToldToEvenIfThePacerIsBehind(t *testing.T) {
	const ms = time.Millisecond
	var change atomic.Pointer[rateChange]
	change.Store(&rateChange{at: 15 * ms, factor: 5})
	next := schedule{rate: 100, change: &change}.dues()
	if got, want := []time.Duration{next(), next(), next(), next(), next()}, []time.Duration{0, 10 * ms, 20 * ms, 22 * ms, 24 * ms}; !slices.Equal(got, want) {
		t.Errorf("got %v; want %v", got, want)
	}
}
