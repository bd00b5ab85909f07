package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/partition"
)

// tolerantCluster is a cluster that gives up on no node, however slow the machine.
func tolerantCluster(nodes int) localcluster.Config {
	return localcluster.Config{Nodes: nodes, NodeArgs: []string{"--repair-after", "1h"}}
}

// requireService needs the open segment, and then the metadata store.
func requireService(t *testing.T, log *client.Log, tail int) {
	t.Helper()
	requireAppend(t, log, "after", tail)
	must(log.Swap(bounded(t), nil))(t)
}

// remembers reports whether a node's memory has a metadata member.
func remembers(t *testing.T, p *localcluster.Process, member string) bool {
	return strings.Contains(string(must(os.ReadFile(filepath.Join(p.Dir, "node.json")))(t)), `"name": "`+member+`"`)
}

func TestADeathDuringARestartNeedsNoOperatorOnFiveNodes(t *testing.T) {
	t.Parallel()
	for name, both := range map[string]func(dying, restarting *localcluster.Process){
		"a death, then a clean stop": func(dying, restarting *localcluster.Process) { dying.Kill(); restarting.Stop() },
		"a clean stop, then a death": func(dying, restarting *localcluster.Process) { restarting.Stop(); dying.Kill() },
	} {
		for _, protocol := range []string{"quorum", "etcd"} {
			t.Run(name+", on "+protocol, func(t *testing.T) {
				t.Parallel()
				c := start(t, tolerantCluster(3))
				log := c.createLog(t, "orders", &api.Layout{Protocol: protocol, Nodes: []string{"n2", "n1", "n3"}}, "before")
				c.join(t, c.Node("n1"))
				c.join(t, c.Node("n1"))
				c.command(t).finishes("status", "--wait")
				c.awaitMembers(t, "n1", "n2", "n3", "n4", "n5")

				both(c.Node("n1"), c.Node("n2"))
				c.restart(t, c.Node("n2"))
				requireService(t, log, 1)

				// The restarted node votes again, so the cluster can do without yet another.
				await(t, "n2 is not held back", func() bool {
					return !strings.Contains(findings(must(at(t, c.Node("n2")).Status(bounded(t)))(t)), "held back")
				})
				c.Node("n5").Kill()
				requireService(t, log, 2)
			})
		}
	}
}

// A rack loses power. The sequencer never returns, and a replica reboots on its own disk.
func TestASequencerDiesAsItsReplicaRestarts(t *testing.T) {
	t.Parallel()
	c := start(t, tolerantCluster(5))
	c.awaitAllHealthy(t)
	log := c.createLog(t, "orders", &api.Layout{Nodes: []string{"n4", "n5", "n1"}}, "before")
	freeze(t, c.Node("n4"), c.Node("n5"))
	c.Node("n4").Kill()
	c.Node("n5").Kill()
	c.restart(t, c.Node("n5"))
	requireService(t, log, 1)
}

// withMemos makes each start in a cluster a restart of the process, and no reboot.
func withMemos(config localcluster.Config) localcluster.Config {
	config.KeepMemos = true
	return config
}

func TestBesideALongDeadNodeARestartNeedsNoOperatorAndARebootNeedsAVouch(t *testing.T) {
	t.Parallel()
	c := start(t, withMemos(hasty))
	c.awaitAllHealthy(t)
	log := c.createLog(t, "orders", &api.Layout{Nodes: []string{"n2"}}, "before")
	n1, n2, n3 := c.Node("n1"), c.Node("n2"), c.Node("n3")
	n1.Kill()
	await(t, "the open segment does without n1", func() bool { return openSegment(t, log).Reason == "replica n1 stayed away" })
	awaitProblem(t, c.client, "n1 needs replacing")
	for i, p := range []*localcluster.Process{n2, n3} {
		p.Kill()
		c.restart(t, p)
		requireService(t, log, 1+i)
	}

	n2.Kill()
	n2.LoseMemo()
	require.NoError(t, n2.Start())
	require.Equal(t, []string{"n2"}, slices.Compact(c.vouchAsTold(t, "orders", n2, n3)))
	requireService(t, log, 3)
	require.True(t, remembers(t, n2, "n1") && remembers(t, n3, "n1"))

	c.restart(t, n1)
	c.awaitMembers(t, "n1", "n2", "n3")
	c.requireAgreement(t, "orders", []string{"before", "after", "after", "after"})
}

func TestTwoOfThreeRestartTogetherBesideADeadMachine(t *testing.T) {
	t.Parallel()
	for name, layout := range map[string]*api.Layout{"the sequencer is n2": on("n2"), "the sequencer is n3": on("n3"), "on etcd": onEtcd} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := start(t, withMemos(tolerantCluster(3)))
			c.awaitAllHealthy(t)
			log := c.createLog(t, "orders", layout, "before")
			c.command(t).finishes("status", "--wait")
			c.Node("n1").Kill()
			awaitProblem(t, at(t, c.Node("n2")), "n1 has been down")
			c.Node("n2").Stop()
			c.Node("n3").Kill()
			c.restart(t, c.Node("n2"), c.Node("n3"))
			requireService(t, log, 1)
		})
	}
}

// On a busy machine n2 is silent for a moment just as n1 is told to stop. If n1 took that for the loss of the
// majority, it would leave both dead nodes in their memberships, and could not be vouched for after a reboot.
func TestACleanStopOutlastsAPauseOfAnotherVoter(t *testing.T) {
	t.Parallel()
	c := start(t, tolerantCluster(5))
	c.command(t).finishes("status", "--wait")
	n1, n2 := c.Node("n1"), c.Node("n2")
	for _, dead := range c.Nodes()[3:] {
		dead.Kill()
	}
	for _, dead := range c.Nodes()[3:] {
		awaitProblem(t, at(t, n1), dead.Name+" has been down")
	}
	const pause = 400 * time.Millisecond
	freeze(t, n2)
	time.Sleep(pause)
	defer time.AfterFunc(pause/2, func() { _ = n2.Signal(syscall.SIGCONT) }).Stop()
	require.NoError(t, n1.Signal(syscall.SIGTERM))
	n1.Wait()
	require.False(t, remembers(t, n1, "n4") && remembers(t, n1, "n5"))
	c.restart(t, n1)
	c.createLog(t, "orders", &api.Layout{Replicas: 1}, "first")
}

// shrinkToTwo kills n3 and removes its membership of the metadata store, as the leader does before a spare takes its place.
func (c *cluster) shrinkToTwo(t *testing.T) {
	t.Helper()
	n1, n2 := c.Node("n1"), c.Node("n2")
	c.Node("n3").Kill()
	store := must(clientv3.New(clientv3.Config{Endpoints: []string{n1.Addresses()[4]}, Logger: zap.NewNop()}))(t)
	defer store.Close()
	await(t, "the store does without n3", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if list, err := store.MemberList(ctx); err == nil {
			for _, member := range list.Members {
				if member.Name == "n3" {
					_, _ = store.MemberRemove(ctx, member.ID) // The next round shows whether it worked.
				}
			}
		}
		return !remembers(t, n1, "n3") && !remembers(t, n2, "n3")
	})
}

// A count left behind at a clean stop would let n3, which heard it, vouch for that disk after it has run again with n2.
func TestADiskThatGoesBackToACleanStopDecidesNothing(t *testing.T) {
	t.Parallel()
	cl := startCuttable(t, 3, "--repair-after", "1h")
	a, b, c := cl.Node("n1"), cl.Node("n2"), cl.Node("n3")
	a.Stop()
	rollBack := must(a.Snapshot())(t)
	heal := cl.cutOff(c)
	cl.revive(t, a)
	await(t, "n1 is vouched for", func() bool { return at(t, a).VouchNode(bounded(t), "n1") == nil })
	require.NoError(t, at(t, a, b).CreateLog(bounded(t), "orders", nil))
	requireAppend(t, at(t, a, b).Log("orders"), "acknowledged", 0)
	outliveTheWindow()
	a.Kill()
	require.NoError(t, rollBack())
	healB := cl.cutOff(b)
	heal()
	cl.revive(t, a)

	cl.requireNoDecision(t, a, c)
	healB()
	require.NoError(t, cl.WaitReady(bounded(t)))
	cl.requireAgreement(t, "orders", []string{"acknowledged"})
}

// n1's disk goes back to when only it and n2 voted. n2 has not heard what n1 and n3 have done since n3 got its vote.
func TestADiskThatGoesBackToFewerMembersDecidesNothing(t *testing.T) {
	t.Parallel()
	cl := startCuttable(t, 3, "--repair-after", "1h")
	a, b, c := cl.Node("n1"), cl.Node("n2"), cl.Node("n3")
	cl.shrinkToTwo(t)
	a.Stop()
	require.False(t, remembers(t, a, "n3"))
	rollBack := must(a.Snapshot())(t)
	cl.revive(t, a)
	cl.revive(t, c)
	cl.awaitMembers(t, "n1", "n2", "n3")

	heal := cl.cutOff(b)
	require.NoError(t, at(t, a, c).CreateLog(bounded(t), "orders", nil))
	requireAppend(t, at(t, a, c).Log("orders"), "acknowledged", 0)
	a.Kill()
	require.NoError(t, rollBack())
	healC := cl.cutOff(c)
	heal()
	cl.revive(t, a)

	cl.requireNoDecision(t, a, b)
	healC()
	require.NoError(t, cl.WaitReady(bounded(t)))
	cl.requireAgreement(t, "orders", []string{"acknowledged"})
}

// The promotion could commit, since the store's own links work. But one voter's witnesses would not hear
// of it, and would vouch for the leader's disk from before, which knows nothing of the new partner.
func TestNoMemberIsPromotedBehindTheBackOfAWitness(t *testing.T) {
	t.Parallel()
	cl := startCuttable(t, 3, "--repair-after", "1h")
	cl.shrinkToTwo(t)
	var leader string
	await(t, "the two have a leader", func() bool { leader = cl.status(t).MetadataLeader; return leader != "" })

	other := []*localcluster.Process{cl.Node(map[string]string{"n1": "n2", "n2": "n1"}[leader])}
	rest := []*localcluster.Process{cl.Node(leader), cl.Node("n3")}
	heal := cl.network.Cut(slices.DeleteFunc(slices.Concat(partition.Links(other, rest), partition.Links(rest, other)),
		func(l partition.Link) bool { return l.Metadata }))
	cl.revive(t, cl.Node("n3"))
	await(t, "n3 is a learner", func() bool { return must(at(t, rest...).Status(bounded(t)))(t).Nodes[2].MetadataMember })
	time.Sleep(undecided)
	awaitProblem(t, at(t, cl.Node(leader)), "2 vote, not 3")
	heal(true)
	cl.awaitMembers(t, "n1", "n2", "n3")
}

func TestTheNextMachineCanGoAsSoonAsOneIsSafeToRemove(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{4, 7} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			t.Parallel()
			c := start(t, tolerantCluster(nodes))
			c.awaitAllHealthy(t)
			log := c.createLog(t, "orders", &api.Layout{Nodes: []string{"n1", "n2", "n3"}}, "before")
			destroy := func(name string) {
				c.Node(name).Kill()
				require.NoError(t, c.Node(name).Wipe())
			}
			gone := 1
			for ; nodes-gone >= 3; gone++ {
				name := fmt.Sprint("n", gone)
				destroy(name)
				require.Contains(t, c.command(t).finishes("node", "retire", name, "--wait"), "safe to remove")
			}
			last := fmt.Sprint("n", gone)
			destroy(last)
			requireService(t, log, 1)
			c.requireAgreement(t, "orders", []string{"before", "after"})

			// No wait can make up for this one, and both commands say so without waiting.
			require.Contains(t, c.command(t).fails("node", "retire", last, "--wait", "--timeout", "1h"), "too few nodes: 2 remain")
			require.Contains(t, c.command(t).fails("status", "--wait", "--timeout", "1h"), "too few nodes: 2 remain")
		})
	}
}

func TestWaitingCannotHelpALogWithOneCopy(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	require.NoError(t, c.client.CreateLog(bounded(t), "scratch", &api.Layout{Replicas: 1, Nodes: []string{"n2"}}, client.Confirmed))
	require.Contains(t, c.command(t).fails("status", "--wait", "--timeout", "1h"), `log "scratch" would not survive the loss of n2`)
}

// The sequencer and another node go down, which leaves some stripe without a majority. The metadata store shrinks as far as it does.
// One of those that are left restarts. Its other stripes had the sequencer, and a replica that cannot say what those two did.
func TestAReplicaThatRestartsAfterTheStoreHasShrunkNeedsNoOperator(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 5, NodeArgs: []string{"--repair-after", "2s"}})
	c.awaitAllHealthy(t)
	log := c.createLog(t, "orders", &api.Layout{Protocol: "striped", Stripes: 16, Nodes: []string{"n1"}}, "before")
	lost, first, second := c.Node("n1"), c.Node("n2"), c.Node("n3")
	freeze(t, lost, first)
	lost.Kill()
	first.Kill()
	await(t, "the store does without one", func() bool {
		return len(metadataMembers(must(at(t, second).Status(bounded(t)))(t))) == 4
	})
	second.Kill()
	c.restart(t, first, second)
	requireService(t, log, 1)
}
