package client

import (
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
