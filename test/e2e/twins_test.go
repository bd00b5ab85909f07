package e2e

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

// A site with a majority is cut off, and some of its machines are started elsewhere on copies of their disks.
// The copies and the nodes outside the site are a majority too. Only the old machines may serve.
func TestCopiesOfMachinesThatStillRunServeNothing(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		nodes        int
		site, copied []string
	}{
		{3, []string{"n1", "n3"}, []string{"n1", "n3"}},
		{5, []string{"n1", "n3", "n4"}, []string{"n3", "n4"}},
		{5, []string{"n1", "n3", "n4"}, []string{"n1", "n3", "n4"}},
	} {
		t.Run(fmt.Sprint(len(c.copied), " of ", c.nodes), func(t *testing.T) {
			t.Parallel()
			cl := startCuttable(t, c.nodes, "--repair-after", "1h")
			logs := map[string]*api.Layout{"on-etcd": onEtcd, "on-quorum": nil}
			if c.nodes == 5 {
				logs["on-quorum"] = on(c.site...)
			}
			for name, layout := range logs {
				cl.createLog(t, name, layout, "first")
			}
			cl.awaitAllHealthy(t)

			var site, twins []*localcluster.Process
			for _, name := range c.site {
				site = append(site, cl.Node(name))
			}
			cl.cutOff(site...)
			for _, name := range c.copied {
				freeze(t, cl.Node(name))
				twins = append(twins, cl.twinOf(t, cl.Node(name)))
			}
			cl.separate(site, twins...)
			for i, twin := range twins {
				require.NoError(t, cl.Node(c.copied[i]).Signal(syscall.SIGCONT))
				cl.revive(t, twin)
			}
			for name := range logs {
				requireAppend(t, at(t, site...).Log(name), "second", 1)
			}

			for i, twin := range twins {
				awaitProblem(t, at(t, twin), "power off the old machine for good, and then: switchyard node vouch "+c.copied[i])
			}
			outside := at(t, cl.Node("n2"))
			for name := range logs {
				ctx, cancel := context.WithTimeout(t.Context(), undecided)
				_, err := outside.Log(name).Append(ctx, []byte("forked"))
				cancel()
				require.Error(t, err, name)
			}
			ctx, cancel := context.WithTimeout(t.Context(), undecided)
			defer cancel()
			require.Error(t, outside.CreateLog(ctx, "other", nil))
		})
	}
}

// The moved nodes have a majority of the log's open segment, if they are two.
func TestAMinorityMovesWithoutAnOperator(t *testing.T) {
	t.Parallel()
	for nodes, moved := range map[int][]string{3: {"n3"}, 5: {"n2", "n3"}} {
		t.Run(fmt.Sprint(len(moved), " of ", nodes), func(t *testing.T) {
			t.Parallel()
			c := start(t, localcluster.Config{Nodes: nodes, NodeArgs: []string{"--repair-after", "1h"}})
			logs := map[string]*api.Layout{"on-etcd": onEtcd, "on-quorum": on("n3", "n2", "n1")}
			for name, layout := range logs {
				c.createLog(t, name, layout, "first")
			}
			c.awaitAllHealthy(t)
			machines := slices.DeleteFunc(c.Nodes(), func(p *localcluster.Process) bool { return !slices.Contains(moved, p.Name) })
			for _, p := range machines {
				freeze(t, p)
			}
			for _, p := range machines {
				p.Kill()
				p.MoveTo(localtest.Ports(t))
				findThrough(p, c.Node("n1").Endpoint)
			}
			c.restart(t, machines...)
			c.client = dial(t, c.Endpoints())
			for name := range logs {
				requireAppend(t, c.client.Log(name), "second", 1)
				c.requireAgreement(t, name, []string{"first", "second"})
			}
			c.awaitAllHealthy(t)
		})
	}
}

// Of seven nodes, the site has no majority of the metadata store, so the store records both moves at once.
// But the site has the log's replicas, which are enough witnesses for each other.
func TestCopiesThatHaveRegisteredSealNothingWithoutAnOperator(t *testing.T) {
	t.Parallel()
	c := startCuttable(t, 7, "--repair-after", "1h")
	var site []*localcluster.Process
	await(t, "the store has shrunk, so that the site holds two voters at most", func() bool {
		site = nil
		for _, n := range must(c.client.Status(bounded(t)))(t).Nodes {
			if !n.MetadataMember && n.Name != "n2" {
				site = append(site, c.Node(n.Name))
			}
		}
		return len(site) > 0
	})
	for _, p := range slices.Backward(c.Nodes()) {
		if len(site) < 3 && !slices.Contains(site, p) {
			site = append(site, p)
		}
	}
	c.awaitAllHealthy(t)
	layout := on(site[2].Name, site[1].Name, site[0].Name)
	c.createLog(t, "orders", layout, "first")
	c.awaitAllHealthy(t)
	inside, outside := at(t, site[2]).Log("orders"), at(t, c.Node("n2")).Log("orders")
	requireAppend(t, inside, "second", 1)
	await(t, "no false failover has taken the log from the site", func() bool {
		if open := openSegment(t, inside); open.Sequencer == site[2].Name && !slices.ContainsFunc(open.Nodes, func(name string) bool { return !slices.Contains(layout.Nodes, name) }) {
			return true
		}
		must(inside.Swap(bounded(t), layout, client.Confirmed))(t)
		return false
	})

	c.cutOff(site...)
	var twins []*localcluster.Process
	for _, p := range site[:2] {
		freeze(t, p)
		twins = append(twins, c.twinOf(t, p))
	}
	c.separate(site, twins...)
	for i, twin := range twins {
		require.NoError(t, site[i].Signal(syscall.SIGCONT))
		c.revive(t, twin)
	}
	for _, twin := range twins {
		awaitComplaint(t, twin, "msg=ready")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*undecided)
	defer cancel()
	_, err := outside.Append(ctx, []byte("forked"))
	require.Error(t, err)

	for _, p := range site {
		p.Kill()
	}
	for _, p := range site[:2] {
		awaitProblem(t, at(t, c.Node("n2")), "switchyard node vouch "+p.Name)
		require.NoError(t, at(t, c.Node("n2")).VouchNode(bounded(t), p.Name))
	}
	must(outside.Append(bounded(t), []byte("third")))(t)
	require.Equal(t, []string{"first", "second"}, readAll(t, outside)[:2])
}

// Two sites are cut apart, and each starts a machine of the other on a copy of its disk.
// The smaller site then has three nodes too, among them most of the log's replicas.
func TestACopyOfAWitnessLetsNoOldMachineServe(t *testing.T) {
	t.Parallel()
	c := startCuttable(t, 5, "--repair-after", "1h")
	c.createLog(t, "orders", on("n1", "n3", "n2"), "first")
	c.awaitAllHealthy(t)
	n1, n2, n3, n4 := c.Node("n1"), c.Node("n2"), c.Node("n3"), c.Node("n4")
	freeze(t, n3)
	freeze(t, n4)
	twin3, twin4 := c.twinOf(t, n3), c.twinOf(t, n4)
	findThrough(twin4, advertised(n1))
	c.separate([]*localcluster.Process{n1, n3, twin4}, n2, n4, c.Node("n5"), twin3)
	require.NoError(t, n3.Signal(syscall.SIGCONT))
	require.NoError(t, n4.Signal(syscall.SIGCONT))
	c.revive(t, twin3)
	c.revive(t, twin4)
	requireAppend(t, at(t, n2).Log("orders"), "second", 1)

	for _, p := range []*localcluster.Process{n1, n3} {
		awaitComplaint(t, p, "address="+advertised(twin4))
	}
	ctx, cancel := context.WithTimeout(t.Context(), undecided)
	defer cancel()
	_, err := at(t, n1).Log("orders").Tail(ctx)
	require.Error(t, err)
	ctx, cancel = context.WithTimeout(t.Context(), undecided)
	defer cancel()
	_, err = at(t, n1).Log("orders").Append(ctx, []byte("forked"))
	require.Error(t, err)
}

// n1 comes back to find only one of its witnesses where it was.
func TestANodeThatHasMissedThreeMovesServesAgain(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 5, NodeArgs: []string{"--repair-after", "1h"}})
	c.createLog(t, "orders", on("n1", "n2", "n3"), "first")
	c.awaitAllHealthy(t)
	n1, n2 := c.Node("n1"), c.Node("n2")
	freeze(t, n1)
	requireAppend(t, at(t, n2).Log("orders"), "second", 1)
	for _, p := range c.Nodes()[2:] {
		p.Kill()
		p.MoveTo(localtest.Ports(t))
		findThrough(p, n2.Endpoint)
		require.NoError(t, p.Start())
		require.NoError(t, p.WaitReady(bounded(t)))
		awaitVote(t, p)
	}
	require.NoError(t, n1.Signal(syscall.SIGCONT))
	c.client = dial(t, c.Endpoints())
	c.awaitAllHealthy(t)

	c.Node("n2").Kill()
	alone := at(t, n1)
	require.NoError(t, alone.CreateLog(bounded(t), "own", on("n1")))
	requireAppend(t, alone.Log("own"), "witnessed by the three", 0)
}
