package loop_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

// A diary records what happened, in order.
type diary []string

func (d *diary) note(event string) { *d = append(*d, event) }

func (d *diary) expect(t *testing.T, events ...string) {
	t.Helper()
	if !slices.Equal(*d, events) {
		t.Errorf("what happened is %q, want %q", *d, events)
	}
}

// sleeper returns the body of a task that ends with err after a while, unless it is unwound.
func (d *diary) sleeper(name string, sleep time.Duration, err error) func(*loop.Task) (string, error) {
	return func(t *loop.Task) (string, error) {
		defer d.note(name + " ended")
		t.Sleep(sleep)
		d.note(name + " woke")
		return name, err
	}
}

func TestATaskThatIsCancelledRunsOnlyItsDeferredCalls(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		var (
			d    diary
			wake loop.Signal
		)
		task.Go(func(*loop.Task) { d.note("began after it was cancelled") }).Cancel()
		waiter := task.Go(func(t *loop.Task) {
			defer d.note("unwound")
			wake.Wait(t)
			d.note("woke after it was cancelled")
		})
		task.Sleep(time.Second)
		wake.Broadcast() // Its next step is already due.
		waiter.Cancel()
		if waiter.Running() {
			t.Error("a cancelled task counts as running")
		}
		task.Sleep(time.Second)
		d.expect(t, "unwound")
	})
}

func TestATaskThatCancelsItselfGoesOnUntilItWaits(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		var d diary
		task.Go(func(t *loop.Task) {
			t.Cancel()
			d.note("went on")
			_, _ = d.sleeper("it", 0, nil)(t)
		})
		task.Sleep(time.Second)
		d.expect(t, "went on", "it ended")
	})
}

func TestChildrenEndWithTheirParentButOtherTasksDoNot(t *testing.T) {
	for _, cancelled := range []bool{false, true} {
		looptest.Run(t, func(task *loop.Task) {
			var d diary
			parent := task.Go(func(t *loop.Task) {
				t.Go(func(t *loop.Task) { _, _ = d.sleeper("stranger", time.Minute, nil)(t) })
				loop.Spawn(t, func(t *loop.Task) (string, error) {
					return loop.Spawn(t, d.sleeper("grandchild", time.Minute, nil)).Wait(t)
				})
				t.Sleep(2 * time.Second)
			})
			if task.Sleep(time.Second); cancelled {
				parent.Cancel()
			}
			task.Sleep(2 * time.Minute)
			d.expect(t, "grandchild ended", "stranger woke", "stranger ended")
		})
	}
}

func TestAwaitTakesTheFirstAnswerAndLaterOnesWakeNobody(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		began := task.Now()
		got, _ := loop.Await(task, func(done func(int, error)) {
			task.After(time.Second, func() { done(1, nil); done(2, nil) })
			task.After(2*time.Second, func() { done(3, nil) })
		})
		if task.Sleep(time.Minute); got != 1 || task.Since(began) != time.Minute+time.Second {
			t.Errorf("got answer %d, and woke after %v", got, task.Since(began))
		}
	})
}

func TestWithinCancelsWhatTakesTooLong(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		var d diary
		if got, err := loop.Within(task, 2*time.Second, d.sleeper("quick", time.Second, nil)); got != "quick" || err != nil {
			t.Errorf("got %q, %v", got, err)
		}
		if got, err := loop.Within(task, time.Second, d.sleeper("slow", 2*time.Second, nil)); got != "" || err != loop.ErrTimeout {
			t.Errorf("got %q, %v", got, err)
		}
		task.Sleep(time.Minute)
		d.expect(t, "quick woke", "quick ended", "slow ended")
	})
}

func TestFirstWaitsForASuccessAndEachForEverything(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		var d diary
		errA, errB := errors.New("a"), errors.New("b")
		spawn := func(name string, seconds time.Duration, err error) *loop.Future[string] {
			return loop.Spawn(task, d.sleeper(name, seconds*time.Second, err))
		}
		if got, err := loop.First(task, spawn("late", 9, nil), spawn("failed", 1, errA), spawn("early", 2, nil)); got != "early" || err != nil {
			t.Errorf("First returned %q, %v", got, err)
		}
		if _, err := loop.First(task, spawn("a", 1, errA), spawn("b", 2, errB)); !errors.Is(err, errA) || !errors.Is(err, errB) {
			t.Errorf("First of two failures returned %v", err)
		}
		began := task.Now()
		err := loop.Each(task, []error{errA, nil, errB}, func(t *loop.Task, i int, err error) error {
			t.Sleep(time.Duration(i) * time.Second)
			return err
		})
		if !errors.Is(err, errA) || !errors.Is(err, errB) || task.Since(began) != 2*time.Second {
			t.Errorf("Each returned %v after %v", err, task.Since(began))
		}
	})
}

func TestASignalRemembersNothing(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		var s loop.Signal
		if s.Broadcast(); s.WaitFor(task, time.Second) {
			t.Error("an earlier broadcast woke a waiter")
		}
		task.After(time.Second, s.Broadcast)
		if !s.WaitFor(task, time.Minute) {
			t.Error("a broadcast did not wake a waiter")
		}
	})
}

func TestBackoffStaysWithinItsBounds(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		b := loop.Backoff{Min: 100, Max: 700}
		for range 50 {
			for _, ceiling := range []time.Duration{100, 200, 400, 700, 700} {
				if got := b.Next(task.Loop); got < ceiling/2 || got > ceiling {
					t.Fatalf("waited %v where the ceiling is %v", got, ceiling)
				}
			}
			b.Reset()
		}
	})
}

func TestAPanicKeepsTheStackOfItsTask(t *testing.T) {
	defer func() {
		if got := fmt.Sprint(recover()); !strings.Contains(got, "boom") || !strings.Contains(got, "loop_test.explode") {
			t.Errorf("the panic was %q", got)
		}
	}()
	looptest.Run(t, explode)
}

func explode(*loop.Task) { panic("boom") }

// Each commit wakes every reader that waits on a node.
func TestAWaitForASignalAllocatesOnlyItsPlaceInTheList(t *testing.T) {
	live := loop.Start()
	defer live.Stop()
	var signal loop.Signal
	live.Post(func() {
		live.Go(func(t *loop.Task) {
			for {
				signal.Wait(t)
			}
		})
	})
	broadcast := signal.Broadcast
	if allocations := testing.AllocsPerRun(1000, func() { live.Post(broadcast) }); allocations > 2 {
		t.Errorf("a wait allocates %v times", allocations)
	}
}
