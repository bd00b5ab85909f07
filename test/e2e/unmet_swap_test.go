//go:build !race

package e2e

// A swap names nodes whose disks are dead. Whatever becomes of it, a replica that is lost meanwhile must be replaced.

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

func TestALostReplicaIsReplacedThoughASwapNamesNodesWithDeadDisks(t *testing.T) {
	c := start(t, localcluster.Config{Nodes: 7, DiskRig: localtest.DiskRig(t), Binary: localtest.PlainBinary(t)})
	c.command(t).ok("status", "--wait")
	log := c.createLog(t, "orders", &api.Layout{Nodes: []string{"n1", "n2", "n3"}}, "first")
	spares := slices.DeleteFunc([]string{"n4", "n5", "n6", "n7"}, func(name string) bool { return slices.Contains(metadataMembers(c.status(t)), name) })
	for _, name := range spares[:2] {
		require.NoError(t, c.Node(name).Disk.Die())
		defer c.Node(name).Disk.Heal()
		c.awaitProblem(t, "the disk of node "+name)
	}

	// It may be refused, be made on other nodes or stay pending.
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err := log.Swap(ctx, &api.Layout{Nodes: []string{"n1", spares[0], spares[1]}})
	t.Log("the swap gave:", err)

	open := openSegment(t, log)
	lost := slices.DeleteFunc(slices.Clone(open.Nodes), func(name string) bool { return name == open.Sequencer })[0]
	c.Node(lost).Kill()
	for began := time.Now(); slices.Contains(openSegment(t, log).Nodes, lost); time.Sleep(100 * time.Millisecond) {
		require.Less(t, time.Since(began), 2*maxOutage, "the open segment is still on %s, which is dead, though there are nodes to spare", lost)
	}
}
