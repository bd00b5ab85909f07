package e2e

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

// fillDisks leaves no byte free on any node, and waits until they have noticed.
func (c *cluster) fillDisks(t *testing.T) {
	c.awaitAllHealthy(t)
	for _, node := range c.Nodes() {
		squeeze(t, node, 0)
	}
	for _, node := range c.Nodes() {
		await(t, node.Name+" has noticed", func() bool {
			for _, n := range c.status(t).Nodes {
				if n.Name == node.Name {
					return n.State == "degraded"
				}
			}
			return false
		})
		squeeze(t, node, 0) // It may have deleted a spare file.
	}
}

func (c *cluster) requireTailAndEntry(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 3*maxOutage)
	defer cancel()
	var got []string
	for entry, err := range c.client.Log("orders").Read(ctx) {
		require.NoError(t, err, "a read on full disks")
		got = append(got, string(entry.Data))
	}
	require.Equal(t, []string{"acknowledged"}, got)
}

func TestReadsOutlastARestartOfAllNodesOnDisksWithNoByteFree(t *testing.T) {
	withSmallDisks(t, 3, []string{"n1", "n2", "n3"}, func(c *cluster) {
		c.createLog(t, "orders", nil, "acknowledged")
		c.fillDisks(t)
		c.Kill()
		for _, node := range c.Nodes() {
			squeeze(t, node, 0)
			require.NoError(t, node.Start())
		}
		c.requireTailAndEntry(t)
	})
}

func TestReadsOutliveTheSequencerAndItsStandbyOnDisksWithNoByteFree(t *testing.T) {
	if knownbug.Sometimes(t, "no-space-stops-reads", "a read on full disks") {
		return
	}
	withSmallDisks(t, 5, []string{"n1", "n2", "n3", "n4", "n5"}, func(c *cluster) {
		log := c.createLog(t, "orders", &api.Layout{Replicas: 5}, "acknowledged")
		await(t, "the log has a successor", func() bool { return must(log.Chain(bounded(t)))(t).Successor != nil })
		c.fillDisks(t)
		chain := must(log.Chain(bounded(t)))(t)
		if chain.Successor != nil {
			c.Node(chain.Successor.Sequencer).Kill()
		}
		c.Node(chain.Segments[len(chain.Segments)-1].Sequencer).Kill()
		c.requireTailAndEntry(t)
	})
}

// A node that has a new address must record that before it serves.
func TestANodeWhoseStartNeedsSpaceWaitsForIt(t *testing.T) {
	withSmallDisks(t, 4, []string{"n4"}, func(c *cluster) {
		c.awaitAllHealthy(t)
		node := c.Node("n4")
		node.Kill()
		require.NoError(t, os.RemoveAll(filepath.Join(node.Dir, "ballast")))
		release := squeeze(t, node, 0)
		node.MoveTo(localtest.Ports(t))
		require.NoError(t, node.Start())
		await(t, "the node has met the full disk", func() bool {
			return fileHas(node.Log, "disk is full, so it starts again") || !node.Running()
		})
		require.True(t, node.Running())
		release()
		require.NoError(t, node.WaitReady(bounded(t)))
	})
}
