package e2e

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/partition"
)

func TestADrainedNodeIsKilledAndReturnsToItsCopies(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 4, NodeArgs: []string{"--repair-after", "1s"}})
	cli := c.command(t)
	cli.ok("status", "--wait", "--timeout", testTimeout.String())
	name := c.status(t).MetadataLeader
	log := c.createLog(t, "orders", &api.Layout{Nodes: []string{name}})
	lone := dial(t, []string{c.Node(name).Endpoint}).Log(c.createLog(t, "other", nil).Name())
	load := startLoad(t, c.Endpoints(), "orders")
	load.advance()

	require.Contains(t, cli.fails("node", "drain", "nobody"), "no node")
	require.Contains(t, cli.fails("node", "drain", name, "--for", "0s"), "from a second")
	require.Contains(t, cli.ok("node", "drain", name, "--for", "10m"), "may be stopped")
	require.NotEqual(t, name, c.status(t).MetadataLeader)
	require.NotContains(t, openSegment(t, log).Nodes, name)
	require.Contains(t, cli.ok("status"), name+" is drained until")
	requireAppend(t, lone, "from a client that was given only the drained node", 0)
	others := slices.DeleteFunc(chain(t, log)[0].Nodes, func(n string) bool { return n == name })
	require.Contains(t, cli.fails("node", "drain", others[0]), "no majority")

	c.Node(name).Kill()
	time.Sleep(3 * time.Second) // That is three times as long as repair would otherwise wait.
	load.advance()
	c.restart(t, c.Node(name))
	cli.ok("node", "undrain", name)
	cli.ok("status", "--wait", "--timeout", testTimeout.String())
	require.Contains(t, chain(t, log)[0].Nodes, name)
	c.requireAgreement(t, "orders", load.finish())
}

func TestASecondDrainCountsAVoterThatIsOutOfOrder(t *testing.T) {
	t.Parallel()
	c := startCuttable(t, 5, "--repair-after", "1h")
	c.command(t).ok("status", "--wait", "--timeout", testTimeout.String())
	leader := c.Node(c.status(t).MetadataLeader)
	followers := slices.DeleteFunc(slices.Clone(c.Nodes()), func(p *localcluster.Process) bool { return p == leader })
	admin := at(t, leader)
	heal := c.network.Cut(slices.DeleteFunc(bothWays(followers[:1], c.Nodes()), func(l partition.Link) bool { return !l.Metadata }))
	require.NoError(t, admin.DrainNode(bounded(t), followers[1].Name, time.Hour))
	require.NoError(t, admin.DrainNode(bounded(t), followers[2].Name, time.Hour))
	mayStop := func() bool { return must(admin.Drainage(bounded(t), followers[2].Name))(t).Done }
	require.False(t, mayStop(), "two of five voters would be left")
	heal(true)
	await(t, "the node may be stopped", mayStop)
}
