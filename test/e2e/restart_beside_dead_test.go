//go:build !race

package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestACommandThatGivesUpBesideADeadNodeNamesTheVouchThatItNeeds(t *testing.T) {
	t.Parallel()
	c := start(t, tolerantCluster(3))
	c.awaitAllHealthy(t)
	c.createLog(t, "orders", on(), "first")
	c.Kill()
	for _, p := range c.Nodes()[:2] {
		require.NoError(t, p.Start())
	}
	awaitProblem(t, at(t, c.Node("n1")), "switchyard node vouch n1")
	cmd := command{t: t, endpoints: c.Endpoints()[:1]}
	require.Contains(t, cmd.fails("read", "orders", "--timeout", "15s"), "switchyard node vouch n1")
}
