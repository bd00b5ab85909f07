package bench

import (
	"cmp"
	"context"
	"math"
	"sync/atomic"
	"time"
)

const forever = time.Duration(math.MaxInt64)

// A pacer sleeps for at least a nap. At high rates it then sends a few appends
// at a time, and their lateness counts in their latencies.
const (
	shortNap = 100 * time.Microsecond
	// longNap is for many clients, whose appends each wake goroutines of their own. A thread
	// that is woken for one append costs more than the append does.
	longNap = 500 * time.Microsecond
	// ManyClients is how many a load has before it trades a little latency for its own CPU.
	ManyClients = 1000
)

// A schedule says when each of a series of events is due.
type schedule struct {
	rate  float64
	burst time.Duration
	end   time.Duration
	nap   time.Duration // by default shortNap
	// change, if set, is watched for changes of the rate.
	change *atomic.Pointer[rateChange]
}

// A rateChange has the events from some time on come at a multiple of the first rate.
type rateChange struct {
	at     time.Duration
	factor float64
}

// dues returns a function that gives the time of one event after another.
func (s schedule) dues() func() time.Duration {
	var (
		applied *rateChange
		base    time.Duration
		events  float64 // since base
		rate    = s.rate
	)
	return func() time.Duration {
		due := base + time.Duration(events/rate*float64(time.Second))
		if s.change != nil {
			if c := s.change.Load(); c != applied && c.at <= due {
				applied, base, events, rate = c, due, 0, c.factor*s.rate
			}
		}
		events++
		return due.Truncate(s.burst)
	}
}

// pace calls do for each event once it is due. The loop is open: if it falls
// behind it catches up, and the events keep the times at which they were due.
func (s schedule) pace(ctx context.Context, m *meter, do func(due time.Duration)) error {
	alarm, err := newAlarm()
	if err != nil {
		return err
	}
	defer alarm.close()
	var woke time.Duration
	next := s.dues()
	for due := next(); ctx.Err() == nil && due < s.end; {
		if now := m.now(); due > now {
			if err := alarm.sleep(min(max(due, woke+cmp.Or(s.nap, shortNap))-now, SlotLength)); err != nil {
				return err
			}
		}
		woke = m.now()
		if due <= woke {
			m.since(m.lateness, woke, due)
		}
		for n := 0; n < 1000 && due <= min(woke, s.end-1); n++ {
			do(due)
			due = next()
		}
	}
	return nil
}
