package client

import (
	"fmt"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnIdleLogGivesItsWriterBackAndGetsAnother(t *testing.T) {
	virtually(t, 3, func(t *testing.T, _ *fakeCluster, log *Log) {
		for want := range uint64(2) {
			position, err := log.Append(bounded(t), []byte("entry"))
			require.NoError(t, err)
			require.Equal(t, want+1, position, "the log began with one entry")
			w := log.shared.current.Load()
			time.Sleep(2 * idleCheck)
			synctest.Wait()
			select {
			case <-w.exited:
			default:
				t.Fatal("the writer's goroutine still runs")
			}
		}
	})
}

func TestASharedWriterThatIsOwedAnAnswerStaysOpen(t *testing.T) {
	virtually(t, 1, func(t *testing.T, f *fakeCluster, log *Log) {
		f.nodes[0].holding.shut()
		time.AfterFunc(3*idleCheck, f.nodes[0].holding.open)
		_, err := log.Append(t.Context(), []byte("entry"))
		require.NoError(t, err)
	})
}

func TestAClientForgetsAHandleThatNobodyHolds(t *testing.T) {
	c, err := Dial([]string{"127.0.0.1:1"}) // No call is made.
	require.NoError(t, err)
	defer c.Close()
	held := c.Log("held")
	c.Log("dropped")
	require.Eventually(t, func() bool {
		runtime.GC()
		c.mu.Lock()
		defer c.mu.Unlock()
		return len(c.logs) == 1
	}, time.Minute, time.Millisecond)
	require.Same(t, held, c.Log("held"))
}

func TestAClientTakesOneNameHoweverSeldomItAppends(t *testing.T) {
	for _, period := range []time.Duration{time.Second, 32 * time.Second, 7 * time.Minute, 24 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			f := startInMemory(t, 1, 0)
			f.window, f.logID = 10*time.Minute, 7
			c := f.dial(t)
			for range 3 {
				appendOne(t, c.Log("log"))
				appendOne(t, c.Log("log").Only(7))
				time.Sleep(period)
				runtime.GC()
			}
			require.Len(t, f.contents(), 6)
			f.locked(func() { require.Len(t, f.answers, 2, "one name for each kind of handle, at a period of %v", period) })
		})
	}
}

func TestAClientKeepsTheNamesOfManyLogsOnlyForTheirWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startInMemory(t, 1, 0)
		f.window = 10 * time.Minute
		c := f.dial(t)
		appendTo := func(from, to int) {
			for i := from; i < to; i++ {
				appendOne(t, c.Log(fmt.Sprint("log-", i)))
			}
			time.Sleep(3 * idleCheck)
		}
		appendTo(0, fewShared)
		appendTo(0, 2*fewShared)
		appendTo(0, 2*fewShared)
		f.locked(func() { require.Len(t, f.answers, 2*fewShared) })

		time.Sleep(f.window)
		appendOne(t, c.Log("log-last"))
		c.shared.mu.Lock()
		defer c.shared.mu.Unlock()
		require.Len(t, c.shared.of, 1)
	})
}
