package loop_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

func TestATimerRunsOnlyAtTheTimeForWhichItWasLastSet(t *testing.T) {
	story := func(task *loop.Task) {
		var (
			began = task.Now()
			ran   []time.Duration
			timer *loop.Timer
		)
		timer = task.NewTimer(func() {
			if ran = append(ran, task.Since(began)); len(ran) == 1 {
				timer.Reset(time.Second)
			}
		})
		timer.Reset(time.Second)
		timer.Reset(time.Hour)
		timer.Reset(3 * time.Second)
		task.Sleep(time.Minute)
		timer.Reset(time.Second)
		set := timer.IsSet()
		timer.Stop()
		timer.Stop()
		task.Sleep(time.Minute)
		if !set || timer.IsSet() || !slices.Equal(ran, []time.Duration{3 * time.Second, 4 * time.Second}) {
			t.Errorf("the timer ran at %v, was set: %v, and is set: %v", ran, set, timer.IsSet())
		}
	}
	looptest.Run(t, story)
	synctest.Test(t, func(t *testing.T) {
		live := loop.Start()
		defer live.Stop()
		_ = live.Do(t.Context(), func(task *loop.Task) error { story(task); return nil })
	})
}

func TestTimersAlarmsAndWaitsMakeNoGarbageOnALiveLoop(t *testing.T) {
	live := loop.Start()
	defer live.Stop()
	_ = live.Do(t.Context(), func(task *loop.Task) error {
		var (
			alarm loop.Alarm
			rung  loop.Signal
		)
		ring, timer := rung.Broadcast, task.NewTimer(func() {})
		allocations := testing.AllocsPerRun(200, func() {
			timer.Reset(time.Hour)
			for _, delay := range []time.Duration{0, time.Microsecond} {
				alarm.Set(task.Loop, delay, ring)
				rung.WaitFor(task, time.Hour)
			}
		})
		if allocations > 0 {
			t.Errorf("each round made %v allocations", allocations)
		}
		return nil
	})
}
