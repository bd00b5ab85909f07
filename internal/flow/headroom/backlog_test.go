package headroom

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

func TestReadersYieldToTheBacklogOfAPauseButNotForGood(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		l, took := New(task.Loop, idle), 5*time.Millisecond
		defer task.Every(time.Millisecond, func() { l.Answered(took) }).Cancel()
		rateOver := func(d time.Duration) (rate float64) {
			for began := task.Now(); task.Since(began) < d; task.Sleep(time.Millisecond) {
				l.Yield(task, mb)
				rate += 1 / d.Seconds()
			}
			return rate
		}
		const unhindered, yielding = 1000, DefaultFollowShare / mb
		require.InEpsilon(t, unhindered, rateOver(time.Second), 0.01)

		took = 3 * slowAppend
		l.Answered(2 * time.Second)
		require.InEpsilon(t, yielding, rateOver(7*time.Second), 0.1)
		task.Sleep(time.Second)
		require.InEpsilon(t, unhindered, rateOver(time.Minute), 0.01, "appends that stay slow are an overload")

		l.Answered(2 * time.Second)
		require.InEpsilon(t, yielding, rateOver(time.Second), 0.1)
		took = 5 * time.Millisecond
		task.Sleep(slowLasts)
		require.InEpsilon(t, unhindered, rateOver(time.Second), 0.01, "the backlog has gone")
	})
}

func TestReadersDoNotYieldToTheBacklogOfAFailover(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		l := New(task.Loop, idle)
		l.Answered(400 * time.Millisecond)
		require.False(t, l.backlogged())
	})
}

// The disks are slow, and stall so often that each pause comes before the readers have finished yielding to the last.
func TestReadersDoNotYieldForGoodToPausesThatRecur(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		const step, every = 10 * time.Millisecond, 5 * time.Second
		l := New(task.Loop, idle)
		yieldedOf := func(lasting time.Duration) (yielded time.Duration) {
			for at := time.Duration(0); at < lasting; at += step {
				if task.Sleep(step); at%every == 0 {
					l.Answered(every / 2)
				}
				if l.Answered(slowAppend); l.backlogged() {
					yielded += step
				}
			}
			return yielded
		}
		require.Equal(t, every, yieldedOf(every))
		yieldedOf(2 * longestYield)
		require.LessOrEqual(t, yieldedOf(time.Minute), time.Minute/2+step)
		task.Sleep(longestYield)
		require.Equal(t, every, yieldedOf(every), "they yield again after a calm")
	})
}
