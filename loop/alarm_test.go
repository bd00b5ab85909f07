package loop_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

func TestAnAlarmRingsOnceAtTheFirstTimeItWasSetForOrAtOnce(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		var (
			alarm loop.Alarm
			rung  []time.Duration
		)
		began := task.Now()
		for _, delays := range [][]time.Duration{{0, 0, 5}, {5, 7}, {5, 0}} {
			for _, delay := range delays {
				alarm.Set(task.Loop, delay*time.Second, func() { rung = append(rung, task.Since(began)/time.Second) })
			}
			task.Sleep(10 * time.Second)
		}
		require.Equal(t, []time.Duration{0, 15, 20}, rung)
	})
}
