package bench

import (
	"context"
	"math"
	"time"
)

const forever = time.Duration(math.MaxInt64)

// shortestNap bounds how often a pacer wakes. At high rates it then sends a few
// appends at a time, and the lateness counts in their waits.
const shortestNap = 100 * time.Microsecond

// A schedule says when each of a series of events is due.
type schedule struct {
	rate  float64
	burst time.Duration
	end   time.Duration
}

func (s schedule) due(event int64) time.Duration {
	return time.Duration(float64(event) / s.rate * float64(time.Second)).Truncate(s.burst)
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
	for event := int64(0); ctx.Err() == nil && s.due(event) < s.end; {
		if due, now := s.due(event), m.now(); due > now {
			if err := alarm.sleep(min(max(due, woke+shortestNap)-now, SlotLength)); err != nil {
				return err
			}
		}
		woke = m.now()
		if due := s.due(event); due <= woke {
			m.since(m.lateness, woke, due)
		}
		for limit := event + 1000; event < limit && s.due(event) <= min(woke, s.end-1); event++ {
			do(s.due(event))
		}
	}
	return nil
}
