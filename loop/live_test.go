package loop_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/switchyard-log/switchyard/loop"
)

// The race detector is half of this test: nothing but the loop guards next.
func TestLiveRunsOneThingAtATimeInEachPostersOrder(t *testing.T) {
	const posts = 2000
	live := loop.Start()
	defer live.Stop()
	var (
		next    [8]int
		pending sync.WaitGroup
	)
	steps := 0
	for poster := range next {
		pending.Add(3 * posts)
		go func() {
			for i := range posts {
				live.Post(func() {
					if next[poster] != i {
						t.Errorf("post %d ran in the place of %d", i, next[poster])
					}
					next[poster]++
					step := func() { steps++; pending.Done() }
					live.Soon(step)
					live.After(time.Duration(i), step)
					live.Offload(func(context.Context) {}, step)
				})
			}
		}()
	}
	if pending.Wait(); steps != 3*posts*len(next) {
		t.Errorf("%d steps ran, want %d", steps, 3*posts*len(next))
	}
}

func TestAPosterIsNotKeptByALoopThatNeverRests(t *testing.T) {
	live := loop.Start()
	defer live.Stop()
	var spin func()
	spin = func() { live.Soon(spin) }
	live.Post(spin)
}

func TestATimerThatIsStoppedAfterItFiredDoesNotRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		live := loop.Start()
		defer live.Stop()
		live.Post(func() {
			stop := live.After(time.Second, func() { t.Error("it ran") })
			time.Sleep(time.Minute) // It fires, and queues behind this.
			stop()
		})
	})
}

// blocked waits away from the loop until its context ends.
func blocked(d *diary) func(*loop.Task) error {
	return func(t *loop.Task) error {
		defer d.note("unwound")
		_, err := loop.Block(t, time.Hour, func(ctx context.Context) (any, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		})
		d.note("went on")
		return err
	}
}

func TestACallerThatGivesUpCancelsItsTaskAndItsBlockingWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d diary
		live, began := loop.Start(), time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := live.Do(ctx, blocked(&d)); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("Do returned %v", err)
		}
		synctest.Wait()
		d.expect(t, "unwound")
		if live.Stop(); time.Since(began) != time.Second {
			t.Errorf("the work went on for %v", time.Since(began))
		}
	})
}

func TestStopUnwindsTasksWaitsForWorkAndDropsTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d diary
		live, finished := loop.Start(), false
		live.Post(func() {
			live.After(time.Minute, func() { d.note("a timer ran") })
			live.Offload(func(ctx context.Context) {
				<-ctx.Done()
				time.Sleep(time.Second)
				finished = true
			}, func() { d.note("a callback ran") })
		})
		time.AfterFunc(time.Second, func() {
			if live.Stop(); !finished {
				t.Error("Stop returned before the offloaded work")
			}
		})
		for range 2 {
			if err := live.Do(t.Context(), blocked(&d)); err != loop.ErrStopped {
				t.Errorf("Do returned %v", err)
			}
		}
		time.Sleep(time.Hour)
		d.expect(t, "unwound")
	})
}
