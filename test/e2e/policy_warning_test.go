package e2e

import (
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
)

func TestALogThatDoesNotAnswerGetsNoLowerLimitUnconfirmed(t *testing.T) {
	t.Parallel()
	c := start(t, tolerantCluster(5))
	c.awaitAllHealthy(t)
	c.createLog(t, "orders", &api.Layout{Nodes: []string{"n3", "n4", "n5"}, Pin: new(true)})
	requireAppend(t, at(t, c.Node("n3")).Log("orders"), "only entry", 0)
	for _, name := range []string{"n3", "n4"} {
		require.NoError(t, c.Node(name).Signal(syscall.SIGSTOP))
	}
	for _, name := range []string{"n1", "n2"} { // One of them may be the standby, which follows the tail.
		run := command{t: t, endpoints: []string{c.Node(name).Endpoint}}
		require.Contains(t, run.fails("log", "policy", "orders", "--retain-age", "1ms", "--timeout", "1m"), "--yes", name)
	}
}

func TestAClockThatWasAheadDoesNotSilenceTheWarningOfAPolicy(t *testing.T) {
	t.Parallel()
	c := start(t, tolerantCluster(3))
	n1 := c.Node("n1")
	right := slices.Clone(n1.Command)
	n1.Kill()
	n1.Command = append(n1.Command, "--clock-error=720h")
	c.restart(t, n1)
	run := command{t: t, endpoints: []string{n1.Endpoint}}
	run.ok("log", "create", "orders", "--nodes", "n1,n2,n3", "--pin")
	run.with("a\n").ok("append", "orders")
	run.ok("swap", "orders")
	run.with("b\n").ok("append", "orders")
	elsewhere := command{t: t, endpoints: []string{c.Node("n2").Endpoint}}
	require.Contains(t, elsewhere.fails("log", "policy", "orders", "--retain-age", "1ms"), "up to 2 entries")

	n1.Kill()
	n1.Command = right
	c.restart(t, n1)
	require.Contains(t, run.fails("log", "policy", "orders", "--retain-age", "1ms"), "up to 2 entries")
}
