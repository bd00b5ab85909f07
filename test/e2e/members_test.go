package e2e

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

const hastyRepair = 2 * time.Second

var hasty = localcluster.Config{Nodes: 3, NodeArgs: []string{"--repair-after", hastyRepair.String()}}

// awaitMembers waits until just those nodes are members of the metadata store, and all vote.
func (c *cluster) awaitMembers(t *testing.T, want ...string) {
	t.Helper()
	client := at(t, c.Node(want[0]))
	isMember := func() bool {
		status, err := client.Status(bounded(t))
		require.NoError(t, err)
		var members []string
		for _, n := range status.Nodes {
			if n.MetadataMember && n.State == "up" {
				members = append(members, n.Name)
			} else if n.MetadataMember {
				return false
			}
		}
		return slices.Equal(members, want) && !strings.Contains(findings(status), "metadata")
	}
	// A status gathers its problems before it lists the nodes, so the second has no older ones than the first's list.
	await(t, "the metadata members are "+strings.Join(want, ", "), func() bool {
		listed := isMember()
		return listed && isMember()
	})
}

func (c *cluster) join(t *testing.T, through *localcluster.Process) *localcluster.Process {
	t.Helper()
	p := c.Join(through)
	require.NoError(t, p.Start())
	require.NoError(t, p.WaitReady(bounded(t)))
	return p
}

// retireIfOneOfFour waits for the first change to the voters after one of three has died. If its successor got
// a vote before it was removed, there are four voters of a wanted five, and those stay until an operator retires one.
func (c *cluster) retireIfOneOfFour(t *testing.T, dead, successor *localcluster.Process) {
	t.Helper()
	logged := func(what string, member *localcluster.Process) bool {
		line := regexp.MustCompile(`"` + what + ` a metadata member" node=\w+ member=` + member.Name + `\b`)
		return slices.ContainsFunc(c.Nodes(), func(p *localcluster.Process) bool {
			text, _ := os.ReadFile(p.Log) // A node that has not started has no log.
			return line.Match(text)
		})
	}
	await(t, "the voters change", func() bool { return logged("promoted", successor) || logged("removed", dead) })
	if !logged("removed", dead) {
		require.NoError(t, at(t, successor).RetireNode(bounded(t), dead.Name))
	}
}

func TestEveryInitialMemberIsReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	c := start(t, hasty)
	initialMembers := c.Nodes()
	sleeper := c.join(t, initialMembers[0])
	sleeper.Kill() // It will find none of the members that it remembers.
	for range initialMembers {
		c.Join(initialMembers[2])
	}
	successors := c.Nodes()[4:]
	c.client = dial(t, c.Endpoints())
	c.createLog(t, "orders", nil)
	load := startLoad(t, c.Endpoints(), "orders")

	members := []string{"n1", "n2", "n3"}
	for i, initialMember := range initialMembers {
		c.restart(t, successors[i])
		initialMember.Kill()
		require.NoError(t, initialMember.Wipe())
		c.retireIfOneOfFour(t, initialMember, successors[i])
		members = append(members[1:], successors[i].Name)
		c.awaitMembers(t, members...)
		load.advance()
	}
	want := load.finish()

	// The initial members' addresses now lead nowhere, for a newcomer or after a restart.
	c.join(t, successors[0])
	c.Kill()
	sleeper.Command = append(sleeper.Command, "--join", successors[1].Endpoint)
	c.restart(t, append(successors, sleeper)...)
	requireAppend(t, at(t, sleeper).Log("orders"), "last", len(want))
}

// In the test above, a race decides whether an operator has to help. Here the successor comes too late to make four voters, so none may be needed.
func TestADeadInitialMemberIsReplacedUnderLoadWithNoOperator(t *testing.T) {
	t.Parallel()
	c := start(t, hasty)
	c.createLog(t, "orders", nil)
	c.join(t, c.Node("n3")).Kill() // With this one and the successor, five voters are wanted.
	load := startLoad(t, c.Endpoints(), "orders")
	load.advance()

	c.Node("n1").Kill()
	require.NoError(t, c.Node("n1").Wipe())
	awaitProblem(t, c.client, "n1 needs replacing, as it stays away") // It keeps its vote until there is a spare.
	successor := c.join(t, c.Node("n3"))
	c.awaitMembers(t, "n2", "n3", successor.Name)
	load.advance()
	load.finish()
}

// This is the other outcome of that race, on purpose.
func TestADeadVoterOfFourIsNamedAndStaysUntilItIsRetired(t *testing.T) {
	t.Parallel()
	config := hasty
	config.Nodes = 5
	c := start(t, config)
	c.awaitMembers(t, "n1", "n2", "n3", "n4", "n5")
	c.createLog(t, "orders", nil)
	load := startLoad(t, c.Endpoints(), "orders")
	operator := at(t, c.Node("n1"))
	c.Node("n5").Kill()
	await(t, "the first dead member is removed", func() bool { return !listedAsMember(t, operator, "n5") })

	c.Node("n4").Kill()
	awaitProblem(t, operator, "node n4 has been down")
	for killed := time.Now(); time.Since(killed) < 3*hastyRepair; load.advance() {
		require.True(t, listedAsMember(t, operator, "n4"))
	}
	require.NoError(t, operator.RetireNode(bounded(t), "n4"))
	await(t, "the retired member is removed", func() bool { return !listedAsMember(t, operator, "n4") })
	load.advance()
	load.finish()
}

func listedAsMember(t *testing.T, c *client.Client, name string) bool {
	t.Helper()
	status, err := c.Status(bounded(t))
	require.NoError(t, err)
	return slices.ContainsFunc(status.Nodes, func(n *api.NodeStatus) bool { return n.Name == name && n.MetadataMember })
}

func TestAMemberThatWasReplacedReturnsAsAnOrdinaryNode(t *testing.T) {
	t.Parallel()
	config := hasty
	config.Nodes = 4
	c := start(t, config)
	n1 := c.Node("n1")
	require.NoError(t, n1.Signal(syscall.SIGSTOP))
	c.awaitMembers(t, "n2", "n3", "n4")
	require.NoError(t, n1.Signal(syscall.SIGCONT))
	require.NoError(t, at(t, n1).CreateLog(bounded(t), "orders", nil))

	c.Node("n2").Kill()
	c.awaitMembers(t, "n1", "n3", "n4")
	c.restart(t, c.Node("n2"))
	requireAppend(t, at(t, c.Node("n2")).Log("orders"), "first", 0)
}

func TestASecondProcessCannotTakeALiveName(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	twin := c.Join(c.Node("n1"))
	require.Contains(t, c.command(t).dies(append(twin.Command[1:], "--name", "n2")...), "node n2 is already running")
	c.awaitMembers(t, "n1", "n2", "n3")
}

func TestARollingRestartUnderLoad(t *testing.T) {
	t.Parallel()
	// However slow the machine, no node is away for long enough to lose its membership.
	c := start(t, localcluster.Config{Nodes: 4, NodeArgs: []string{"--repair-after", "1h"}})
	log := c.createLog(t, "orders", nil)
	load := startLoad(t, c.Endpoints(), "orders")
	for _, p := range c.Nodes() {
		require.NoError(t, p.Signal(syscall.SIGTERM))
		require.Zero(t, p.Wait().ExitCode())
		open := openSegment(t, log)
		require.NotEqual(t, p.Name, open.Sequencer)
		load.advance()
		c.restart(t, p)
		c.awaitMembers(t, "n1", "n2", "n3")
	}
	c.requireAgreement(t, "orders", load.finish())
	require.True(t, slices.ContainsFunc(chain(t, log), func(s *api.Segment) bool { return strings.HasSuffix(s.Reason, "was stopping") }))
}

// A false failover would move the open segment to the nodes that the test is about to kill, so the detector is tolerant.
func TestTheOpenSegmentServesWhileTheMetadataStoreIsDown(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 6, NodeArgs: localtest.NoFalseFailovers})
	c.awaitAllHealthy(t)
	members, others := c.Nodes()[:3], c.Endpoints()[3:]
	c.createLog(t, "orders", &api.Layout{Nodes: []string{"n4", "n5", "n6"}})
	load := startLoad(t, others, "orders")
	for _, p := range members {
		p.Kill()
	}
	awaitProblem(t, dial(t, others), "the metadata store does not answer")
	load.advance()
	c.requireAgreement(t, "orders", load.finish())
}

func TestAMemberRetiresAndItsNameIsRefused(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 4})
	log := c.createLog(t, "orders", nil, "first")
	leader := c.Node(c.status(t).MetadataLeader)
	require.Zero(t, c.command(t).start("node", "retire", leader.Name, "--wait").wait())
	c.awaitMembers(t, slices.DeleteFunc([]string{"n1", "n2", "n3", "n4"}, func(name string) bool { return name == leader.Name })...)
	leader.Kill()
	requireAppend(t, log, "second", 1)

	require.Contains(t, c.command(t).dies(leader.Command[1:]...), "has been retired")
	require.NoError(t, leader.Wipe())
	require.Contains(t, c.command(t).dies(leader.Command[1:]...), "has been retired")
}
