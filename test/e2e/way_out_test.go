//go:build !race

package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

// Two of three nodes are up, but only one of them votes, and no operator's word can change that.
func TestStatusNamesTheRestoreWhenOneOfTwoVotersIsGone(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3})
	c.awaitAllHealthy(t)
	n1, n2, n3 := c.Node("n1"), c.Node("n2"), c.Node("n3")
	n3.Kill()
	awaitProblem(t, at(t, n1), "n3 has been down")
	n1.Stop() // It first has n3 removed.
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
