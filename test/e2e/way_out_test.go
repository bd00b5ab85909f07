//go:build !race

package e2e

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

// Two of three nodes are up, but only one of them votes, and no operator's word can change that.
func TestStatusNamesTheRestoreWhenOneOfTwoVotersIsGone(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3})
	c.awaitAllHealthy(t)
	n1, n2, n3 := c.Node("n1"), c.Node("n2"), c.Node("n3")
	c.createLog(t, "orders", nil, "order 0") // Its copy keeps n3's retirement from ending.
	n3.Kill()
	operator := at(t, n1)
	awaitProblem(t, operator, "n3 has been down")
	require.NoError(t, operator.RetireNode(bounded(t), "n3")) // Three voters otherwise stay three.
	await(t, "n3 has lost its vote", func() bool {
		status, err := operator.Status(bounded(t))
		return err == nil && slices.ContainsFunc(status.Nodes, func(n *api.NodeStatus) bool { return n.Name == "n3" && !n.MetadataMember })
	})
	require.NoError(t, operator.CancelRetirement(bounded(t), "n3"))
	n1.Stop()
	n2.Kill()
	require.NoError(t, n2.Start())
	require.NoError(t, n3.Start())
	through := at(t, n2)
	await(t, "n2 has heard from n3", func() bool {
		status, err := through.Status(bounded(t))
		return err == nil && strings.Contains(findings(status), "node n3 is starting")
	})
	awaitProblem(t, through, "A lost majority")
}
