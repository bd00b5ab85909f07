package quorum_test

import (
	"fmt"
	"testing"

	"github.com/switchyard-log/switchyard/internal/loglets/quorum"
	"github.com/switchyard-log/switchyard/internal/loglets/quorumtest"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loglet/loglettest"
	"github.com/switchyard-log/switchyard/loop"
)

func TestConformance(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		for _, relaying := range []string{"under load", "always"} {
			t.Run(fmt.Sprint(replicas, " replicas that relay ", relaying), func(t *testing.T) {
				t.Parallel()
				cluster := quorumtest.Start(t, replicas)
				if relaying == "always" {
					cluster.RelayAlways()
				}
				fast := (replicas == 3) == (relaying == "under load") // Each size and each way of sending gets both commit rules.
				h := cluster.Harness(loglet.Request{Replicas: replicas, FastCommit: fast}, func(_ *loop.Loop, q *quorum.Loglet) loglet.Loglet { return q })
				h.Faults, h.Outages = cluster.Faults(replicas/2), cluster.Faults(replicas/2+1)
				loglettest.TestLoglet(t, h)
			})
		}
	}
}
