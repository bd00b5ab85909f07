package loop_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/loop"
)

func TestAStopwatchCountsOnlyTheCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		live := loop.Start()
		defer live.Stop()
		watch := live.NewStopwatch()
		time.Sleep(time.Minute)
		require.Zero(t, watch.Blocked())
		require.NoError(t, watch.Time(func() error {
			time.Sleep(time.Second)
			require.Equal(t, time.Second, watch.Blocked())
			return nil
		}))
		time.Sleep(time.Minute)
		require.Zero(t, watch.Blocked())
		require.Equal(t, time.Second, watch.Took())
	})
}
