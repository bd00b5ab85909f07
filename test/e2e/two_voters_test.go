//go:build !race

package e2e

// If the metadata store shrinks to two voters and one of those is lost, the nodes that come back cannot become members again.
// So five voters never shrink below four, and three stay three unless a spare replaces one.

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/partition"
	"github.com/switchyard-log/switchyard/internal/meta/members"
)

// requireEntryWithinOutage reads the log's first entry through some nodes, and appends another.
func requireEntryWithinOutage(t *testing.T, want string, nodes ...*localcluster.Process) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 3*maxOutage)
	defer cancel()
	log := at(t, nodes...).Log("orders")
	for entry, err := range log.Read(ctx) {
		if err != nil {
			t.Logf("status says:\n%s", findings(must(at(t, nodes[0]).Status(bounded(t)))(t)))
		}
		require.NoError(t, err, "an acknowledged entry cannot be read")
		require.Equal(t, want, string(entry.Data))
		break
	}
	must(log.Append(ctx, []byte("after")))(t)
}

// No process restarts, so no disk is in doubt. n3 is cut off for a while, and n1 dies before the cut ends.
func TestTwoOfThreeServeThoughOneOfThemHadBeenCutOff(t *testing.T) {
	t.Parallel()
	cl := startCuttable(t, 3, "--repair-after", "2s")
	n1, n2, n3 := cl.Node("n1"), cl.Node("n2"), cl.Node("n3")
	cl.createLog(t, "orders", &api.Layout{Nodes: []string{"n2", "n1", "n3"}}, "acknowledged")
	must(cl.client.Log("orders").Swap(bounded(t), &api.Layout{Nodes: []string{"n2", "n1", "n3"}}))(t)
	cl.awaitAllHealthy(t)

	heal := cl.cutOff(n3)
	outlastRepairAfter()
	n1.Kill()
	heal()
	requireEntryWithinOutage(t, "acknowledged", n2, n3)
}

// n1 is down, and meanwhile n3 is stopped to have its disk replaced. Two disks of three are intact, and all three nodes are then up.
// If n1 has rebooted, only the disk that is gone could have vouched for it.
func TestThreeServeThoughOneWasDownWhileAnotherStoppedForANewDisk(t *testing.T) {
	t.Parallel()
	for name, reboots := range map[string]bool{"a restart": false, "a reboot": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := start(t, withMemos(localcluster.Config{Nodes: 3}))
			n1, n3 := c.Node("n1"), c.Node("n3")
			c.createLog(t, "orders", nil, "acknowledged")
			c.awaitAllHealthy(t)

			n1.Kill()
			awaitProblem(t, at(t, n3), "node n1 has been down")
			n3.Stop()
			require.NoError(t, n3.Wipe())
			n1.KeepsMemo = !reboots
			require.NoError(t, n1.Start())
			require.NoError(t, n3.Start())
			if reboots {
				require.Equal(t, []string{"n1"}, slices.Compact(c.vouchAsTold(t, "orders", c.Nodes()...)))
			}
			ctx, cancel := context.WithTimeout(t.Context(), 2*maxOutage)
			defer cancel()
			require.NoError(t, c.client.CreateLog(ctx, "other", nil), "the metadata store does not serve")
			requireEntryWithinOutage(t, "acknowledged", c.Nodes()...)
		})
	}
}

// Three machines are away in turn, and return on their own disks. Four of the five are then up.
func TestFourOfFiveServeThoughThreeOfThemHadBeenAway(t *testing.T) {
	t.Parallel()
	c := start(t, five("--repair-after", "2s"))
	c.awaitAllHealthy(t)
	c.createLog(t, "orders", &api.Layout{Nodes: []string{"n1", "n2", "n3"}}, "acknowledged")
	away := c.Nodes()[2:]
	for _, p := range slices.Backward(away) {
		p.Kill()
		outlastRepairAfter()
	}
	c.Node("n1").Kill()
	for _, p := range away {
		require.NoError(t, p.Start())
	}
	requireEntryWithinOutage(t, "acknowledged", c.Nodes()[1:]...)
}

// outlastRepairAfter waits for three times the 2 s that these clusters give an absent node.
func outlastRepairAfter() { time.Sleep(6 * time.Second) }

// The settings are the defaults. A node that is told to stop removes those that have stopped before it, without waiting for --repair-after.
func TestAClusterThatWasShutDownInTurnStartsWithoutAnyOneMachine(t *testing.T) {
	t.Parallel()
	c := start(t, five())
	c.awaitAllHealthy(t)
	c.createLog(t, "orders", nil, "acknowledged")
	c.awaitAllHealthy(t)
	for _, p := range c.Nodes() {
		require.NoError(t, p.Signal(syscall.SIGTERM))
		p.Wait()
		time.Sleep(time.Second)
	}
	four := c.Nodes()[:4]
	for _, p := range four {
		require.NoError(t, p.Start())
	}
	requireEntryWithinOutage(t, "acknowledged", four...)
}

func TestAShutdownInTurnRemovesNoMember(t *testing.T) {
	t.Parallel()
	c := start(t, tolerantCluster(5))
	c.command(t).finishes("status", "--wait")
	for _, p := range c.Nodes() {
		require.NoError(t, p.Signal(syscall.SIGTERM))
		p.Wait()
		time.Sleep(time.Second)
	}
	for _, member := range c.Nodes() {
		require.True(t, remembers(t, c.Node("n5"), member.Name), member.Name)
	}
}

// shrinkToFour kills n5 and then n4, of which only n5 loses its membership.
func shrinkToFour(t *testing.T, c *cluster) {
	t.Helper()
	c.command(t).finishes("status", "--wait")
	c.Node("n5").Kill()
	await(t, "the store does without n5", func() bool {
		return !slices.ContainsFunc(c.Nodes()[:4], func(p *localcluster.Process) bool { return remembers(t, p, "n5") })
	})
	c.Node("n4").Kill()
	outlastRepairAfter()
	require.Len(t, metadataMembers(must(at(t, c.Node("n1")).Status(bounded(t)))(t)), 4)
}

func TestThreeOfFiveRestartWhileTwoAreGoneAndAFifthTakesItsVoteBack(t *testing.T) {
	t.Parallel()
	c := start(t, five("--repair-after", "2s"))
	log := c.createLog(t, "orders", on("n1", "n2", "n3"), "before")
	shrinkToFour(t, c)
	n1, three := c.Node("n1"), c.Nodes()[:3]
	for i, restarting := range [][]*localcluster.Process{three[:1], three} {
		for _, p := range restarting {
			p.Kill()
		}
		c.restart(t, restarting...)
		requireService(t, log, 1+i)
	}

	c.restart(t, c.Node("n5"))
	await(t, "n5 has taken the place of n4", func() bool { return remembers(t, n1, "n5") && !remembers(t, n1, "n4") })
	n1.Kill()
	requireService(t, log, 3)
}

// Three copies are all that three nodes can have. What they lack is a vote to spare.
func TestWithTwoOfFiveGoneStatusWaitsForNoRepairOfTheEtcdProtocol(t *testing.T) {
	t.Parallel()
	c := start(t, five("--repair-after", "2s"))
	log := c.createLog(t, "orders", onEtcd, "before")
	await(t, "all are members", func() bool { return len(c.etcdMembers(t)) == 5 })
	c.command(t).finishes("status", "--wait")
	c.Node("n5").Kill()
	await(t, "the protocol does without n5", func() bool { return len(c.etcdMembers(t)) == 4 })
	c.Node("n4").Kill()
	await(t, "status says what helps", func() bool {
		status := must(at(t, c.Node("n1")).Status(bounded(t)))(t)
		return status.UnderReplicatedSegments == 0 && !status.Healthy && !strings.Contains(findings(status), "wait for the repair") &&
			strings.Contains(findings(status), "of the etcd protocol's members, ") && strings.Contains(findings(status), "bring back or retire")
	})
	requireService(t, log, 1)
}

// n5 is promoted while n4 is cut off. n4 then makes a majority with n5 and n1, and its disk goes back to when it knew of four voters.
// n2 and n3 would be enough to vouch for one of four, and have heard nothing of what followed.
func TestADiskThatGoesBackToBeforeAFifthVoterDecidesNothing(t *testing.T) {
	t.Parallel()
	cl := startCuttable(t, 5, "--repair-after", "1h")
	n1, n2, n3, n4, n5 := cl.Node("n1"), cl.Node("n2"), cl.Node("n3"), cl.Node("n4"), cl.Node("n5")
	cl.command(t).finishes("status", "--wait")
	n4.Kill()
	n5.Kill()
	for _, name := range []string{"n4", "n5"} {
		awaitProblem(t, at(t, n1), name)
	}
	time.Sleep(time.Second)
	require.NoError(t, n1.Signal(syscall.SIGTERM)) // It has one of the two removed.
	n1.Wait()
	if !remembers(t, n1, "n4") {
		n4, n5 = n5, n4
	}
	require.False(t, remembers(t, n1, n5.Name))
	cl.revive(t, n1)
	cl.revive(t, n4)
	await(t, "the fourth voter knows of four", func() bool { return !remembers(t, n4, n5.Name) })
	require.NoError(t, n4.WaitReady(bounded(t)))

	cutBetween := func(some, others []*localcluster.Process) func(bool) {
		return cl.network.Cut(slices.Concat(partition.Links(some, others), partition.Links(others, some)))
	}
	fourth, stale, fresh := []*localcluster.Process{n4}, []*localcluster.Process{n2, n3}, []*localcluster.Process{n1, n5}
	healStale, healFresh := cutBetween(fourth, stale), cutBetween(fourth, fresh)
	outliveTheWindow()
	rollBack := must(n4.Snapshot())(t)
	cl.revive(t, n5)
	await(t, "five vote", func() bool { return voteOfFive(t, slices.Concat(stale, fresh)...) })

	healRest := cutBetween(stale, fresh)
	healFresh(true)
	majority := at(t, n1, n5)
	require.NoError(t, majority.CreateLog(bounded(t), "orders", on(n1.Name, n4.Name, n5.Name)))
	requireAppend(t, majority.Log("orders"), "acknowledged", 0)
	n4.Kill()
	require.NoError(t, rollBack())
	healFresh = cutBetween(fourth, fresh)
	healStale(true)
	cl.revive(t, n4)

	cl.requireNoDecision(t, n4, n2)
	healFresh(true)
	healRest(true)
	require.NoError(t, cl.WaitReady(bounded(t)))
	cl.requireAgreement(t, "orders", []string{"acknowledged"})
}

// The same on six nodes, where the disk goes back further, to when it knew of an earlier five. Three of those would be enough to vouch for it.
func TestADiskThatGoesBackToBeforeAVoterWasReplacedDecidesNothing(t *testing.T) {
	t.Parallel()
	cl := startCuttable(t, 6, "--repair-after", "1h")
	cl.command(t).finishes("status", "--wait")
	var (
		voters []*localcluster.Process
		spare  *localcluster.Process
	)
	await(t, "five vote", func() bool { return voteOfFive(t, cl.Nodes()...) })
	for _, p := range cl.Nodes() {
		if remembers(t, cl.Node("n1"), p.Name) {
			voters = append(voters, p)
		} else {
			spare = p
		}
	}
	spare.Kill()
	first, stale, fresh := voters[0], voters[1:3:3], []*localcluster.Process{voters[0], spare}
	cutBetween := func(some, others []*localcluster.Process) func(bool) {
		return cl.network.Cut(slices.Concat(partition.Links(some, others), partition.Links(others, some)))
	}
	healPair, healStale, healFresh := cutBetween(voters[3:4], voters[4:]), map[string]func(bool){}, map[string]func(bool){}
	for i, p := range voters[3:] {
		healStale[p.Name], healFresh[p.Name] = cutBetween(voters[3+i:4+i], stale), cutBetween(voters[3+i:4+i], fresh)
	}
	rollBack := map[string]func() error{}
	for _, p := range voters[3:] {
		await(t, p.Name+" is down", func() bool {
			return slices.ContainsFunc(must(at(t, first).Status(bounded(t)))(t).Nodes, func(n *api.NodeStatus) bool { return n.Name == p.Name && n.State == "down" })
		})
	}
	time.Sleep(time.Second)
	for _, p := range voters[3:] {
		rollBack[p.Name] = must(p.Snapshot())(t)
	}
	require.NoError(t, first.Signal(syscall.SIGTERM)) // It has one of the two removed.
	first.Wait()
	kept, removed := voters[3], voters[4]
	if !remembers(t, first, kept.Name) {
		kept, removed = removed, kept
	}
	require.False(t, remembers(t, first, removed.Name))

	// The leader has been told to hurry with both. A new one has not.
	for _, p := range stale {
		p.Kill()
	}
	for _, p := range voters[:3] {
		cl.revive(t, p)
	}
	cl.revive(t, spare)
	await(t, "five vote again", func() bool { return voteOfFive(t, slices.Concat(stale, fresh)...) })

	healRest, healRemoved := cutBetween(stale, fresh), healFresh[removed.Name]
	healFresh[kept.Name](true)
	majority := at(t, fresh...)
	require.NoError(t, majority.CreateLog(bounded(t), "orders", on(first.Name, kept.Name, spare.Name)))
	requireAppend(t, majority.Log("orders"), "acknowledged", 0)
	kept.Kill()
	require.NoError(t, rollBack[kept.Name]())
	healKept := cutBetween([]*localcluster.Process{kept}, fresh)
	healPair(true)
	healStale[kept.Name](true)
	healStale[removed.Name](true)
	cl.revive(t, kept)

	cl.requireNoDecision(t, kept, stale[0])
	healKept(true)
	healRemoved(true)
	healRest(true)
	require.NoError(t, cl.WaitReady(bounded(t)))
	cl.requireAgreement(t, "orders", []string{"acknowledged"})
}

// voteOfFive reports whether each of the nodes remembers five voters.
func voteOfFive(t *testing.T, nodes ...*localcluster.Process) bool {
	return !slices.ContainsFunc(nodes, func(p *localcluster.Process) bool {
		var memory struct{ Members members.State }
		require.NoError(t, json.Unmarshal(must(os.ReadFile(filepath.Join(p.Dir, "node.json")))(t), &memory))
		return len(members.Endpoints(memory.Members.Memberships, strings.Clone)) < 5
	})
}
