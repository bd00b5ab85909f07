package members

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/meta/etcd"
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

// A node that took the new membership for removed would disregard every partner that knows of it, at each later start.
func TestAnOvertakenReadOfTheMembershipsRemovesNone(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		h, cluster := new(Host), []etcd.Membership{{ID: 1}}
		h.State = State{Own: 1, Memberships: cluster}
		memberships, err := h.latest(task, func(context.Context) ([]etcd.Membership, error) {
			answer := cluster
			cluster = []etcd.Membership{{ID: 1}, {ID: 2, Learner: true}}
			h.State = h.State.with(cluster) // Another task's read.
			return answer, nil
		})
		require.NoError(t, err)
		require.False(t, h.State.with(memberships).supersedes(State{Memberships: cluster}))
	})
}
