package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
	"github.com/switchyard-log/switchyard/internal/harness/partition"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/internal/meta/members"
)

// twinOf returns a machine, not yet started, that has a copy of a frozen node's directory. The network knows it by a name of its own.
func (c *cuttable) twinOf(t *testing.T, p *localcluster.Process) *localcluster.Process {
	port := localtest.Ports(t)
	twin := &localcluster.Process{Name: p.Name + "-twin", HTTP: p.HTTP, Dir: p.Dir + "-twin", Log: p.Dir + "-twin.log", Command: slices.Clone(p.Command)}
	twin.MoveTo(port)
	twin.Command[slices.Index(twin.Command, "--dir")+1] = twin.Dir
	twin.Command[slices.Index(twin.Command, "--advertise")+1] = fmt.Sprint("127.0.0.1:", must(c.network.Front(twin.Name, port))(t))
	findThrough(twin, advertised(c.Node("n2")))
	require.NoError(t, os.CopyFS(twin.Dir, os.DirFS(p.Dir)))
	t.Cleanup(twin.Kill)
	return twin
}

// awaitVote waits until a node that has moved is a voter of the metadata store again.
func awaitVote(t *testing.T, p *localcluster.Process) {
	await(t, p.Name+" votes", func() bool {
		var memory struct{ Members members.State }
		require.NoError(t, json.Unmarshal(must(os.ReadFile(p.Dir+"/node.json"))(t), &memory))
		s := memory.Members
		return !s.Moved && slices.ContainsFunc(s.Memberships, func(m etcd.Membership) bool { return m.ID == s.Own && !m.Learner })
	})
}

func advertised(p *localcluster.Process) string {
	return p.Command[slices.Index(p.Command, "--advertise")+1]
}

func (c *cuttable) separate(some []*localcluster.Process, others ...*localcluster.Process) (heal func(reset bool)) {
	return c.network.Cut(slices.Concat(partition.Links(some, others), partition.Links(others, some)))
}

// The old n3 is only suspended, and it wakes beside n1 once the other two are gone.
func TestAReplacedMachineThatWakesMakesNoSecondMajority(t *testing.T) {
	t.Parallel()
	c := startCuttable(t, 3)
	n1, n2, old := c.Node("n1"), c.Node("n2"), c.Node("n3")
	freeze(t, old)
	twin := c.twinOf(t, old)
	heal := c.separate(c.Nodes()[2:], n1, n2, twin)
	c.revive(t, twin)
	awaitComplaint(t, twin, "msg=ready")
	await(t, "n1 has saved the move", func() bool { return fileHas(n1.Dir+"/node.json", `"n3": "`+advertised(twin)) && refutes(t, n1, old) })
	awaitVote(t, twin)

	c.separate(c.Nodes()[:1], n2, twin)
	require.NoError(t, at(t, n2).CreateLog(bounded(t), "orders", nil))
	n2.Kill()
	twin.Kill()
	heal(true)
	require.NoError(t, old.Signal(syscall.SIGCONT))
	ctx, cancel := context.WithTimeout(t.Context(), 2*undecided)
	defer cancel()
	_, err := at(t, n1).Log("orders").Tail(ctx)
	require.Error(t, err)
	require.NotEqual(t, api.Error_NO_SUCH_LOG, api.AsError(err).GetCode(), "n1 has found a majority that lacks the log")
	awaitComplaint(t, n1, "refused a machine that has been replaced")
}

// The sequencer n1 and the old n3 are cut off together, so neither hears of the replacement.
func TestAReplacedMachineConfirmsNoStaleTailToAPeerThatMissedTheMove(t *testing.T) {
	t.Parallel()
	c := startCuttable(t, 5)
	n1, old := c.Node("n1"), c.Node("n3")
	c.createLog(t, "orders", on("n1", "n2", "n3"), "first")
	c.awaitAllHealthy(t)
	c.cutOff(n1, old)
	freeze(t, old)
	twin := c.twinOf(t, old)
	require.NoError(t, old.Signal(syscall.SIGCONT))
	c.separate([]*localcluster.Process{n1, old}, twin)
	c.revive(t, twin)
	requireAppend(t, at(t, c.Node("n2")).Log("orders"), "second", 1)

	ctx, cancel := context.WithTimeout(t.Context(), undecided)
	defer cancel()
	if tail, err := at(t, n1).Log("orders").Tail(ctx); err == nil {
		require.EqualValues(t, 2, tail)
	}
}

// n1 misses two moves, so it takes both old machines for their nodes.
func TestTwoReplacedMachinesMakeNoMajorityWithAPeerThatMissedTheMoves(t *testing.T) {
	t.Parallel()
	c := startCuttable(t, 5)
	c.awaitMembers(t, "n1", "n2", "n3", "n4", "n5")
	n1, n2, n3, n4 := c.Node("n1"), c.Node("n2"), c.Node("n3"), c.Node("n4")
	c.separate(c.Nodes()[:1], n2, c.Node("n5"))
	heal := c.separate(c.Nodes()[:1], n3, n4)
	for _, old := range []*localcluster.Process{n3, n4} {
		freeze(t, old)
		twin := c.twinOf(t, old)
		c.separate([]*localcluster.Process{n1, n3, old}, n2, c.Node("n5"), twin, &localcluster.Process{Name: "n3-twin"})
		c.revive(t, twin)
		awaitComplaint(t, twin, "msg=ready")
		awaitVote(t, twin)
	}
	require.NoError(t, at(t, n2).CreateLog(bounded(t), "orders", nil))

	heal(true)
	require.NoError(t, n3.Signal(syscall.SIGCONT))
	require.NoError(t, n4.Signal(syscall.SIGCONT))
	ctx, cancel := context.WithTimeout(t.Context(), 4*undecided)
	defer cancel()
	_, err := at(t, n1).Log("orders").Tail(ctx)
	require.Error(t, err)
	require.NotEqual(t, api.Error_NO_SUCH_LOG, api.AsError(err).GetCode(), "n1 has found a majority that lacks the log")
}
