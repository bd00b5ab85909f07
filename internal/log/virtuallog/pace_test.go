package virtuallog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

func TestLogsPauseForLongerOnlyWhileManyAreRetrying(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		const usual = 10 * time.Millisecond
		logs := &Logs{Loop: task.Loop}
		retry := func(n int) (last time.Duration) {
			for range n {
				last = (&Log{logs: logs}).Pace(usual)
			}
			return last
		}
		first := &Log{logs: logs}
		for range 100 {
			require.Equal(t, usual, first.Pace(usual))
		}
		require.Equal(t, usual, retry(unpacedLogs-1))
		require.Equal(t, 2*usual, retry(unpacedLogs))
		require.Equal(t, longestPause, retry(10_000))
		task.Sleep(3 * retryPeriod)
		require.Equal(t, usual, first.Pace(usual))
	})
}
