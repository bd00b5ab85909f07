package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/partition"
)

func bothWays(some, others []*localcluster.Process) []partition.Link {
	return slices.Concat(partition.Links(some, others), partition.Links(others, some))
}

// The node answers every ping, so only Raft's leader can tell that the cluster could lose one machine fewer.
func TestAMemberWhosePortsAloneAreCutIsReplaced(t *testing.T) {
	t.Parallel()
	c := startCuttable(t, 4, "--repair-after", "3s")
	var members, others []*localcluster.Process
	await(t, "three nodes are members", func() bool {
		members, others = nil, nil
		for _, n := range c.status(t).Nodes {
			if n.MetadataMember {
				members = append(members, c.Node(n.Name))
			} else {
				others = append(others, c.Node(n.Name))
			}
		}
		return len(members) == 3
	})
	if members[0].Name == c.status(t).MetadataLeader { // A new leader has never heard it, and would give it a minute to start.
		slices.Reverse(members)
	}
	ports := slices.DeleteFunc(bothWays(members[:1], c.Nodes()), func(l partition.Link) bool { return !l.Metadata })
	defer c.network.Cut(ports)(true)

	client := at(t, members[1])
	require.Eventually(t, func() bool {
		status, _ := client.Status(bounded(t))
		var now []*localcluster.Process
		for _, n := range status.GetNodes() {
			if n.MetadataMember {
				now = append(now, c.Node(n.Name))
			}
		}
		return slices.Contains(now, others[0]) && !slices.Contains(now, members[0])
	}, 2*testTimeout, poll, "%s keeps its membership", members[0].Name)
}

// Links return one by one. Nobody could have been replaced while there was no leader, so a moment more costs nothing.
func TestNoMemberIsRemovedInTheMomentAfterACutHeals(t *testing.T) {
	t.Parallel()
	const repairAfter = 3 * time.Second
	c := startCuttable(t, 3, "--repair-after", repairAfter.String())
	nodes := c.Nodes()
	removals := func() (n int) {
		for _, p := range nodes {
			n += bytes.Count(must(os.ReadFile(p.Log))(t), []byte("removed a metadata member"))
		}
		return n
	}
	// A round shows nothing if a busy machine keeps n3 away for repairAfter more, since it may then be removed.
	for round := range 10 {
		c.awaitAllHealthy(t)
		c.awaitMembers(t, "n1", "n2", "n3")
		before := removals()
		healFirst, healLast := c.network.Cut(bothWays(nodes[:1], nodes[1:2])), c.network.Cut(bothWays(nodes[2:], nodes[:2]))
		time.Sleep(repairAfter + time.Second)

		healed := time.Now()
		healFirst(true)
		require.NoError(t, at(t, nodes[0]).CreateLog(bounded(t), fmt.Sprint("orders", round), nil))
		time.Sleep(time.Second / 2)
		healLast(true)
		after, took := removals(), time.Since(healed)
		if t.Log("n3 returned", took, "after the others"); took < repairAfter {
			require.Equal(t, before, after, "n3 was removed before its links had had time to return")
			return
		}
	}
	t.Fatal("in no round did n1 and n2 serve soon enough")
}

// Its node has then saved a membership that does not have its name yet.
func TestALearnerThatIsKilledAsItStartsStillGetsItsVote(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3, NodeArgs: []string{"--repair-after", "1h"}})
	c.awaitAllHealthy(t)
	p := c.Node("n3")
	p.Kill()
	require.NoError(t, p.Wipe())
	require.NoError(t, p.Start())
	require.Eventually(t, func() bool {
		memory, _ := os.ReadFile(filepath.Join(p.Dir, "node.json"))
		return bytes.Contains(memory, []byte(`"own"`))
	}, testTimeout, time.Millisecond)
	p.Kill()
	c.restart(t, p)
	c.command(t).ok("status", "--wait", "--timeout", testTimeout.String())
	c.awaitMembers(t, "n1", "n2", "n3")
}
