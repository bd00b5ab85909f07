package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

// A job stands in for one log's handover.
type job struct {
	ticket
	urgency urgency
	started time.Time
}

// submit asks for slots for n jobs, each of which takes some time once it has one.
func submit(s *slots, n int, u urgency, takes time.Duration) (jobs []*job) {
	for range n {
		j := &job{urgency: u}
		j.onTurn = func() {
			if s.admit(&j.ticket, j.urgency) {
				j.started = s.loop.Now()
				s.loop.After(takes, s.take(j.urgency))
			}
		}
		j.onTurn()
		jobs = append(jobs, j)
	}
	return jobs
}

func started(jobs []*job) (n int) {
	for _, j := range jobs {
		if !j.started.IsZero() {
			n++
		}
	}
	return n
}

func TestOnlyAFewHandoversRunAtOnceAndAllGetTheirTurn(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		jobs := submit(&slots{loop: task.Loop}, 1000, pressing, 10*time.Millisecond)
		require.Equal(t, slotLimits[pressing], started(jobs))
		task.Sleep(15 * time.Millisecond)
		require.Equal(t, 2*slotLimits[pressing], started(jobs))
		task.Sleep(time.Second)
		require.Equal(t, len(jobs), started(jobs))
	})
}

func TestALogThatGetsACallerPassesTheIdleOnes(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		last := submit(&slots{loop: task.Loop}, 1000, pressing, 10*time.Millisecond)[999]
		last.urgency = awaited
		last.onTurn()
		asked := task.Now()
		task.Sleep(time.Second)
		require.Equal(t, asked, last.started, "it must start at once, and only once")
	})
}

func TestUrgentHandoversDoNotStarveRoutineOnes(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		s := &slots{loop: task.Loop}
		urgent, others := submit(s, 1000, awaited, 10*time.Millisecond), submit(s, 5, routine, 10*time.Millisecond)
		task.Sleep(100 * time.Millisecond)
		require.Less(t, started(urgent), len(urgent))
		require.Equal(t, len(others), started(others))
	})
}

func TestStuckHandoversGiveUpTheirSlots(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		s := &slots{loop: task.Loop}
		submit(s, slotLimits[awaited], awaited, time.Hour)
		sound := submit(s, 100, awaited, time.Millisecond)
		task.Sleep(slotLease + 10*time.Millisecond)
		require.Equal(t, len(sound), started(sound))
	})
}

func TestWhenAllHandoversAreStuckNewOnesStartRarely(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		jobs := submit(&slots{loop: task.Loop}, 1000, awaited, time.Hour)
		task.Sleep(10 * time.Second)
		first := started(jobs)
		task.Sleep(10 * time.Second)
		require.Less(t, first, 100)
		require.Equal(t, int(10*time.Second/longestLease)*slotLimits[awaited], started(jobs)-first)
	})
}
