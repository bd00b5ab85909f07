package headroom

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

const (
	mb = 1 << 20
	// The readers want so many megabytes in each millisecond, which is more than any limit here.
	demand = 8
)

// A load is what happens in each millisecond.
type load struct {
	appends  bool
	appended int
	queued   time.Duration
	class    loglet.Class
}

// run returns the megabytes a second that the readers got.
func (w load) run(t *loop.Task, l *Limiter, d time.Duration) float64 {
	sent := 0
	for range d / time.Millisecond {
		if w.appends {
			l.Appended(w.appended, w.queued)
		}
		for range 8 * demand {
			if l.Allow(w.class, mb/8) {
				sent += mb / 8
			}
		}
		t.Sleep(time.Millisecond)
	}
	return float64(sent) / mb / d.Seconds()
}

func TestReadersAreLimitedOnlyWhileAppendsQueue(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		l := New(task.Loop)
		calm := load{appends: true, queued: target / 2, class: loglet.History}
		queueing := load{appends: true, queued: 2 * target, class: loglet.History}
		require.EqualValues(t, 1000*demand, load{appends: true}.run(task, l, time.Second))
		require.EqualValues(t, 1000*demand, calm.run(task, l, time.Second))

		queueing.run(task, l, time.Second)
		require.InEpsilon(t, DefaultShare/mb, queueing.run(task, l, time.Second), 0.2, "reads must finish")
		queueing.class = loglet.Repair
		require.EqualValues(t, 1000*demand, queueing.run(task, l, time.Second))

		calm.run(task, l, 3*time.Second)
		require.EqualValues(t, 1000*demand, calm.run(task, l, time.Second))
	})
}

func TestANodeThatTakesNoMoreAppendsHasNoLimit(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		l := New(task.Loop)
		load{appends: true, queued: time.Second, class: loglet.History}.run(task, l, time.Second)
		task.Sleep(memory)
		require.EqualValues(t, 1000*demand, load{class: loglet.History}.run(task, l, time.Second))
	})
}

func TestServersGetTheWholeLogHoweverLongAppendsQueue(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		l, peak := New(task.Loop), load{appends: true, appended: 150 * mb / 1000, queued: time.Second, class: loglet.Follow}
		peak.run(task, l, time.Second)
		require.InDelta(t, 225, peak.run(task, l, time.Second), 25)
	})
}

func TestANodeThatServesHistoryYieldsAsSoonAsItBecomesAReplica(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		firstMoments := func(class loglet.Class, sinceLastAppend time.Duration) float64 {
			l := New(task.Loop)
			l.Appended(0, 0)
			load{class: class}.run(task, l, sinceLastAppend)
			return load{appends: true, class: class}.run(task, l, 4*interval)
		}
		require.Less(t, firstMoments(loglet.History, 2*restartAfter), 2.0*DefaultShare/mb)
		require.EqualValues(t, 1000*demand, firstMoments(loglet.Follow, 2*restartAfter), "readers at the tail have no backlog")
		require.EqualValues(t, 1000*demand, firstMoments(loglet.History, restartAfter/2), "a quiet log must not keep the limit low")
	})
}
