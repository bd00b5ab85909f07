package striped_test

import (
	"testing"

	"github.com/switchyard-log/switchyard/internal/loglets/quorum"
	"github.com/switchyard-log/switchyard/internal/loglets/quorumtest"
	"github.com/switchyard-log/switchyard/internal/loglets/striped"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loglet/loglettest"
	"github.com/switchyard-log/switchyard/loop"
)

// With four stripes on five nodes, a fault of one node slows some stripes, and
// an outage of three stops some and leaves the others to write ghosts.
func TestConformance(t *testing.T) {
	t.Parallel()
	cluster := quorumtest.Start(t, 5)
	h := cluster.Harness(loglet.Request{Replicas: 3, FastCommit: true}, func(l *loop.Loop, q *quorum.Loglet) loglet.Loglet {
		return striped.New(l, "quorum", q)
	})
	h.Faults, h.Outages = cluster.Faults(1), cluster.Faults(3)
	loglettest.TestLoglet(t, h)
}
