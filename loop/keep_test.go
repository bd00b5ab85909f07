package loop_test

import (
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

func TestATaskThatHasEndedKeepsNothingThatItWorkedOn(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		for _, cancelled := range []bool{false, true} {
			work := new([1 << 10]byte)
			kept := weak.Make(work)
			handle := task.Go(func(*loop.Task) { work[0]++ })
			if cancelled {
				handle.Cancel()
			}
			task.Sleep(time.Millisecond)
			runtime.GC()
			require.True(t, kept.Value() == nil, "cancelled: %v", cancelled)
			runtime.KeepAlive(handle)
		}
	})
}
