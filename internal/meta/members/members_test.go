package members

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

// 'status --wait' reads the memberships, and so may save them. A node whose later saves all hung would promote no member.
func TestAClientThatLeavesDuringASaveHoldsUpNoOther(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		var (
			h      = new(Host)
			client *loop.Task
			saves  int
		)
		h.Save = func(State) error {
			saves++
			client.Cancel()
			return nil
		}
		client = task.Go(func(task *loop.Task) { _ = h.save(task) })
		task.Sleep(time.Second)
		require.NoError(t, h.save(task))
		require.Equal(t, 2, saves)
	})
}
