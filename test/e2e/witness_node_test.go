package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/internal/meta/members"
)

// addWitness has a witness join three nodes as n4, and waits until it votes.
func (c *cluster) addWitness(t *testing.T) *localcluster.Process {
	t.Helper()
	p := c.Join(c.Node("n1"))
	p.Command = append(p.Command, "--witness")
	c.restart(t, p)
	c.awaitMembers(t, "n1", "n2", "n3", "n4")
	c.command(t).finishes("status", "--wait")
	c.awaitAllHealthy(t)
	return p
}

func requireNothingOn(t *testing.T, c *cluster, witness *localcluster.Process, log string) {
	t.Helper()
	for _, s := range chain(t, c.client.Log(log)) {
		require.NotEqual(t, witness.Name, s.Sequencer)
		require.NotContains(t, s.Nodes, witness.Name)
	}
	require.Empty(t, must(filepath.Glob(filepath.Join(witness.Dir, "segments", "*.copy")))(t))
}

// Every start here is a reboot.
func TestThreeNodesAndAWitnessNeedNoOperatorAfterAnyOneLossAndAPowerCut(t *testing.T) {
	t.Parallel()
	for _, tc := range [][2]string{{"n1", api.CommitWitnessed}, {"n4", api.CommitWitnessed}, {"n1", api.CommitFast}, {"n2", api.CommitFast}, {"n4", api.CommitFast}} {
		lost, rule := tc[0], tc[1]
		t.Run(lost+" stays off under "+rule, func(t *testing.T) {
			t.Parallel()
			c := start(t, tolerantCluster(3))
			log := c.createLog(t, "orders", on("n1", "n2", "n3"), "before the witness")
			witness := c.addWitness(t)
			c.command(t).ok("swap", "orders", "--nodes", "n1,n2,n3", "--commit", rule)
			want := []string{"before the witness"}
			await(t, "the witness holds the fourth copy, if the rule has one", func() bool {
				requireAppend(t, log, "with the witness", len(want))
				want = append(want, "with the witness")
				ring, _ := os.ReadFile(filepath.Join(witness.Dir, "ring")) // There is none until it is needed.
				return rule == api.CommitWitnessed || strings.Contains(string(ring), "with the witness")
			})
			c.Kill()
			c.restart(t, slices.DeleteFunc(c.Nodes(), func(p *localcluster.Process) bool { return p.Name == lost })...)
			requireService(t, log, len(want))

			c.Node("n3").Kill()
			c.restart(t, c.Node("n3"))
			requireService(t, log, len(want)+1)
			requireEntries(t, append(want, "after", "after"), readAll(t, log), "a reader")
			requireNothingOn(t, c, witness, "orders")
		})
	}
}

func TestAWitnessTakesNothingOverFromAMachineThatIsLongDead(t *testing.T) {
	t.Parallel()
	c := start(t, hasty)
	witness := c.addWitness(t)
	log := c.createLog(t, "orders", on("n1", "n2", "n3"), "before")
	c.createLog(t, "other", onEtcd, "before")
	c.command(t).finishes("status", "--wait")
	require.Equal(t, c.Nodes()[:3], c.etcdMembers(t))
	n1, n2 := c.Node("n1"), c.Node("n2")
	n1.Kill()
	requireService(t, log, 1)
	await(t, "the store does without n1", func() bool { return len(metadataMembers(must(at(t, n2).Status(bounded(t)))(t))) == 3 })
	awaitProblem(t, at(t, n2), "only 2 nodes")

	n2.Kill()
	c.restart(t, n2)
	requireService(t, log, 2)
	c.restart(t, n1)
	c.awaitMembers(t, "n1", "n2", "n3", "n4")
	c.command(t).finishes("status", "--wait")
	requireNothingOn(t, c, witness, "orders")
	require.NoDirExists(t, filepath.Join(witness.Dir, "etcd"))
}

// n3 is cut off while n1 and n2 acknowledge an entry. n1 dies, and n2 returns on its disk from before.
func TestAWitnessRefutesAnOlderDiskBesideADeadNode(t *testing.T) {
	t.Parallel()
	c := start(t, tolerantCluster(3))
	c.addWitness(t)
	log := c.createLog(t, "orders", on("n1", "n2", "n3"), "before")
	n1, n2, n3 := c.Node("n1"), c.Node("n2"), c.Node("n3")
	n3.Kill()
	rollBack := must(n2.Snapshot())(t)
	requireAppend(t, log, "acknowledged", 1)
	n1.Kill()
	n2.Kill()
	require.NoError(t, rollBack())
	require.NoError(t, n2.Start())
	require.NoError(t, n3.Start())
	await(t, "n2 is refuted", func() bool { return strings.Contains(string(must(os.ReadFile(n2.Log))(t)), "is an older copy") })
	c.restart(t, n1)
	c.vouchAsTold(t, "orders", n1, n2, n3)
	requireEntries(t, []string{"before", "acknowledged"}, readAll(t, log), "a reader")
}

func TestAWitnessTakesNoClientsOrSegmentsAndKeepsItsRole(t *testing.T) {
	t.Parallel()
	c := start(t, tolerantCluster(3))
	cmd := c.command(t)
	c.createLog(t, "orders", nil, "first")
	require.Contains(t, cmd.ok("status"), "started with --witness")
	witness := c.addWitness(t)
	alone := command{t: t, endpoints: []string{witness.Endpoint}}
	require.Regexp(t, `(?m)^n4 +up .* witness `, alone.ok("status"))
	require.NotContains(t, cmd.ok("status"), "--witness")

	require.Contains(t, alone.fails("tail", "orders", "--timeout", "2s"), "n4 is a witness, and takes no clients")
	response := must(http.Get(witness.HTTP + "/v1/logs/orders/tail"))(t)
	defer response.Body.Close()
	require.Contains(t, string(must(io.ReadAll(response.Body))(t)), "n4 is a witness, and takes no clients")
	given := must(client.Dial([]string{witness.Endpoint, c.Node("n1").Endpoint}, client.InOrder()))(t)
	defer given.Close()
	requireAppend(t, given.Log("orders"), "second", 1)
	requireEntries(t, []string{"first", "second"}, readAll(t, given.Log("orders")), "a reader that was given the witness")

	_, err := c.client.Log("orders").Swap(bounded(t), on("n4", "n1", "n2"))
	requireError(t, api.Error_NO_SUCH_NODE, err)

	witness.Kill()
	witness.Command = slices.DeleteFunc(witness.Command, func(arg string) bool { return arg == "--witness" })
	require.NoError(t, witness.Start())
	require.False(t, witness.Wait().Success())
	require.Contains(t, string(must(os.ReadFile(witness.Log))(t)), "n4 has joined as a witness")
	cmd.finishes("node", "retire", "n4", "--wait")
	c.awaitMembers(t, "n1", "n2", "n3")
}

func TestAWitnessCanBeAnInitialMemberAndKeepsItsRoleThroughARestore(t *testing.T) {
	t.Parallel()
	config := tolerantCluster(5)
	config.Prepare = func(p *localcluster.Process) error {
		if p.Name > "n3" {
			p.Command = append(p.Command, "--witness")
		}
		return nil
	}
	c := start(t, config)
	log := c.createLog(t, "orders", nil, "before")
	c.command(t).finishes("status", "--wait")
	require.Contains(t, c.command(t).fails("swap", "orders", "--replicas", "5"), "the cluster has 3")
	c.Kill()
	c.restart(t, c.Nodes()[1:]...)
	requireService(t, log, 1)
	c.Kill()
	c.prepareRestore(t, c.Nodes())
	c.startReady(t, c.Nodes()[:3])
	await(t, "the restore knows the witnesses before they have joined", func() bool {
		nodes := must(at(t, c.Node("n1")).Status(bounded(t)))(t).Nodes
		return len(nodes) == 5 && nodes[3].Witness && nodes[4].Witness
	})
	c.restart(t, c.Nodes()[3:]...)
	requireService(t, log, 2)
	c.command(t).finishes("status", "--wait")
	for _, witness := range c.Nodes()[3:] {
		requireNothingOn(t, c, witness, "orders")
	}
}

// The power is cut the moment that the cluster is said to be able to lose any one machine. Each
// node learns of the fourth voter in its own time, so the test has several go by.
func TestTheWitnessCountsAsSoonAsTheWaitForRedundancyEnds(t *testing.T) {
	t.Parallel()
	for round := range 3 {
		t.Run(fmt.Sprint(round), func(t *testing.T) {
			t.Parallel()
			c := start(t, tolerantCluster(3))
			log := c.createLog(t, "orders", on("n1", "n2", "n3"), "before")
			c.command(t).finishes("status", "--wait")
			witness := c.Join(c.Node("n1"))
			witness.Command = append(witness.Command, "--witness")
			c.restart(t, witness)
			c.command(t).finishes("status", "--wait")
			c.cutPower()
			for _, p := range c.Nodes()[:3] {
				record := savedRecord(t, p)
				require.Contains(t, record.Witnesses[record.Last().Incarnation], witness.Name, "the witnesses of %s", p.Name)
			}
			c.restart(t, c.Nodes()[1:]...)
			requireService(t, log, 1)
		})
	}
}

// n1 had been away for long enough, and returned just after the leader had announced its removal to n2 and n3.
func TestARemovalThatWasOnlyAnnouncedDoesNotCostTheWitnessForGood(t *testing.T) {
	t.Parallel()
	c := start(t, tolerantCluster(3))
	log := c.createLog(t, "orders", on("n1", "n2", "n3"), "before")
	c.addWitness(t)
	c.Kill()
	for _, p := range c.Nodes()[1:3] {
		var (
			memory map[string]json.RawMessage
			state  members.State
			path   = filepath.Join(p.Dir, "node.json")
		)
		require.NoError(t, json.Unmarshal(must(os.ReadFile(path))(t), &memory))
		require.NoError(t, json.Unmarshal(memory["members"], &state))
		state.Changing = state.Memberships[slices.IndexFunc(state.Memberships, func(m etcd.Membership) bool { return m.Name == "n1" })]
		memory["members"] = must(json.Marshal(state))(t)
		require.NoError(t, os.WriteFile(path, must(json.Marshal(memory))(t), 0o600))
	}
	c.restart(t, c.Nodes()...)
	c.command(t).finishes("status", "--wait")
	requireService(t, log, 1)

	c.cutPower()
	for _, p := range c.Nodes()[:3] {
		require.NoError(t, p.Start())
	}
	requireService(t, log, 2)
}
