//go:build !race

package e2e

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

// The two nodes outside the segment are a moment slower over an append than its replicas, which
// could witness each other. All five are killed at the acknowledgement. Two replicas lose the
// append, and the third stays away.
func TestTwoOlderDisksAndAnAbsentReplicaLoseNoEntryAfterAllAreKilled(t *testing.T) {
	t.Parallel()
	config := tolerantCluster(5)
	config.NodeArgs = append(config.NodeArgs, localtest.NoFalseFailovers...) // The slower two do not count as lost.
	c := start(t, config)
	c.awaitAllHealthy(t)
	want, outside := []string{"order 0"}, c.Nodes()[3:]
	c.createLog(t, "orders", &api.Layout{Nodes: []string{"n1", "n2", "n3"}}, want...)
	log := at(t, c.Node("n1")).Log("orders")

	var rollBacks []func()
	// An append that has outlasted the replicas' patience is outside the promise, so another follows it.
	await(t, "an append takes less than the patience for a witness", func() bool {
		rollBacks = []func(){keepCountAndCopies(t, c.Node("n2")), keepCountAndCopies(t, c.Node("n3"))}
		want = append(want, fmt.Sprint("order ", len(want)))
		freeze(t, outside...)
		wake := time.AfterFunc(timeouts.Silence/2, func() {
			for _, p := range outside {
				_ = p.Signal(syscall.SIGCONT) // It may have been killed just now.
			}
		})
		defer wake.Stop()
		began := time.Now()
		requireAppend(t, log, want[len(want)-1], len(want)-1)
		return time.Since(began) < timeouts.Silence
	})
	c.Kill()
	for _, rollBack := range rollBacks {
		rollBack()
	}
	for _, p := range c.Nodes()[1:] {
		require.NoError(t, p.Start())
	}
	askTheUninformed(t, len(want), c.Nodes()[1:]...)
}
