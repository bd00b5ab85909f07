package e2e

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

// findThrough replaces a node's initial members with some addresses to join.
func findThrough(p *localcluster.Process, endpoints ...string) {
	i := slices.IndexFunc(p.Command, func(arg string) bool { return arg == "--initial-members" || arg == "--join" })
	p.Command[i], p.Command[i+1] = "--join", strings.Join(endpoints, ",")
}

func TestAClusterComesBackAtOtherAddresses(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 5, NodeArgs: []string{"--repair-after", "1h"}})
	nodes := c.Nodes()
	want := []string{"on etcd", "on quorum"}
	log := c.createLog(t, "orders", onEtcd, want[0])
	swap(t, log, "quorum")
	requireAppend(t, log, want[1], 1)
	swap(t, log, "etcd")
	c.awaitAllHealthy(t)

	requireService := func(entry string) {
		t.Helper()
		require.NoError(t, c.WaitReady(bounded(t)))
		c.client = dial(t, c.Endpoints())
		requireAppend(t, c.client.Log("orders"), entry, len(want))
		want = append(want, entry)
		c.requireAgreement(t, "orders", want)
		c.awaitAllHealthy(t)
	}

	// No node can tell that the old machines are off, so each asks for the operator's word.
	vouchForAll := func() {
		t.Helper()
		for _, p := range nodes {
			awaitProblem(t, at(t, p), "switchyard node vouch "+p.Name)
		}
		for _, p := range nodes {
			require.NoError(t, at(t, p).VouchNode(bounded(t), p.Name))
		}
	}

	// At first the operator gives only the old addresses, and is told what is missing.
	c.Kill()
	first, old := localtest.Ports(t), c.Endpoints()
	for i, p := range nodes {
		p.MoveTo(first + 10*i)
		findThrough(p, old...)
		require.NoError(t, p.Start())
	}
	awaitProblem(t, at(t, nodes[0]), "give each --join with the new addresses")

	// One address is enough, if all are given the same.
	c.Kill()
	for _, p := range nodes {
		findThrough(p, nodes[0].Endpoint)
		require.NoError(t, p.Start())
	}
	vouchForAll()
	requireService("at new addresses")

	// Each machine gets the address that the next one had.
	c.Kill()
	for i, p := range nodes {
		p.MoveTo(first + 10*((i+1)%len(nodes)))
		require.NoError(t, p.Start())
	}
	vouchForAll()
	requireService("at each other's addresses")

	// A new member is told of the others by etcd itself, so the memberships must have the right addresses by now.
	nodes[0].Kill()
	require.NoError(t, nodes[0].Wipe())
	findThrough(nodes[0], nodes[1].Endpoint)
	require.NoError(t, nodes[0].Start())
	requireService("with a new member")
}

// Each disk finds all its witnesses at other addresses than it remembers, while the new store is still growing.
func TestARestoreOntoOtherAddressesServesAgain(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 5})
	c.createLog(t, "orders", on("n1", "n2", "n3"), "before")
	c.awaitAllHealthy(t)
	backup := filepath.Join(t.TempDir(), "backup")
	c.command(t).ok("metadata", "backup", backup)

	c.Kill()
	first := localtest.Ports(t)
	for i, p := range c.Nodes() {
		p.MoveTo(first + 10*i)
	}
	c.restore(t, c.Nodes(), backup)
	c.client = dial(t, c.Endpoints())
	c.awaitAllHealthy(t)
	requireAppend(t, c.client.Log("orders"), "after", 1)
	c.requireAgreement(t, "orders", []string{"before", "after"})
}
