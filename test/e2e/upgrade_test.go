package e2e

import (
	"cmp"
	"flag"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

var (
	upgradeFrom    = flag.String("upgrade-from", "", "the path of an earlier build, for the tests of upgrades")
	earlierVersion = flag.Uint("earlier-version", uint(version.Oldest), "the cluster version at which that build starts a cluster")
	previous       = flag.String("previous", "", "the path of release 0.2.1, by way of which an older build is upgraded")
)

// The nodes go over to this build one at a time. At each mix of old and new, the log swaps
// through every protocol, loses its sequencer in each, and has its history migrated.
// Without -upgrade-from, the old build is this tree's, which tests only the procedure.
func TestARollingUpgradeUnderLoad(t *testing.T) {
	t.Parallel()
	if *upgradeFrom == "" {
		upgradeUnderLoad(t, 5)
	} else {
		onThreeAndFiveNodes(t, upgradeUnderLoad)
	}
}

func onThreeAndFiveNodes(t *testing.T, test func(t *testing.T, nodes int)) {
	for _, nodes := range []int{3, 5} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			t.Parallel()
			test(t, nodes)
		})
	}
}

func upgradeUnderLoad(t *testing.T, nodes int) {
	c := start(t, localcluster.Config{Binary: cmp.Or(*upgradeFrom, localtest.PlainBinary(t)), Nodes: nodes})
	log := c.createLog(t, "orders", &api.Layout{SegmentBytes: 64 << 10})
	load := startLoad(t, c.Endpoints(), "orders")
	c.rollToPrevious(t, load.advance)
	for i, p := range c.Nodes() {
		p.Stop()
		p.Command[0] = localtest.Binary(t)
		c.restart(t, p)
		c.awaitAllHealthy(t)
		for _, protocol := range []string{"etcd", "striped", "quorum"} {
			swap(t, log, protocol)
			load.advance()
			sequencer := c.Node(openSegment(t, log).Sequencer)
			sequencer.Kill()
			load.advance()
			c.restart(t, sequencer)
			c.awaitAllHealthy(t)
		}
		require.NoError(t, log.Migrate(bounded(t), []string{"striped", "quorum"}[i%2]))
	}
	c.requireAgreement(t, "orders", load.finish())
}
