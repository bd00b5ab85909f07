package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/cluster/memo"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

// cutPower kills every node and loses its memo, even under SWITCHYARD_KEEP_MEMOS. It is for a test that expects a node to wait.
func (c *cluster) cutPower() {
	c.Kill()
	for _, p := range c.Nodes() {
		p.LoseMemo()
	}
}

// cuttableWithMemos starts three nodes whose machines never reboot.
func cuttableWithMemos(t *testing.T) (cl *cuttable, a, b, c *localcluster.Process) {
	cl = startCuttable(t, 3, "--repair-after", "1h")
	cl.command(t).finishes("status", "--wait")
	for _, p := range cl.Nodes() {
		p.KeepsMemo = true
	}
	return cl, cl.Node("n1"), cl.Node("n2"), cl.Node("n3")
}

// The copy is later than anything that n3 has heard, so only the memo knows that it is older. The
// second start finds the memo that the first has written on that copy.
func TestAnOlderDiskUnderAMemoDecidesNothingHoweverOftenItStarts(t *testing.T) {
	t.Parallel()
	for name, parts := range map[string][]string{"whole": nil, "metadata": {"metadata"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cl, a, b, c := cuttableWithMemos(t)
			heal := cl.cutOff(c)
			rollBack := must(a.Snapshot(parts...))(t)
			require.NoError(t, at(t, a, b).CreateLog(bounded(t), "orders", nil))
			requireAppend(t, at(t, a, b).Log("orders"), "acknowledged", 0)
			a.Kill()
			require.NoError(t, rollBack())
			healB := cl.cutOff(b)
			heal()
			for i := range 2 {
				if i > 0 {
					a.Kill()
				}
				cl.revive(t, a)
				cl.requireNoDecision(t, a, c)
			}
			healB()
			require.NoError(t, cl.WaitReady(bounded(t)))
			cl.requireAgreement(t, "orders", []string{"acknowledged"})
		})
	}
}

// A copy of n1's disk runs on another machine under the same address, and n3 is cut off as soon as that votes.
// The first machine, whose memo and disk still agree, is then started again.
func TestAMemoDecidesNothingOnceItsDiskHasRunElsewhere(t *testing.T) {
	t.Parallel()
	cl, a, b, c := cuttableWithMemos(t)
	a.Kill()
	path := memo.Path(os.Getenv("SWITCHYARD_RUN_DIR"), a.Name, a.Dir)
	firstMemo, rollBack := must(os.ReadFile(path))(t), must(a.Snapshot())(t)
	a.LoseMemo()
	cl.revive(t, a)
	require.NoError(t, a.WaitReady(bounded(t)))
	cl.command(t).finishes("status", "--wait")
	heal := cl.cutOff(c)
	require.NoError(t, at(t, a, b).CreateLog(bounded(t), "orders", nil))
	requireAppend(t, at(t, a, b).Log("orders"), "acknowledged", 0)

	a.Kill()
	require.NoError(t, rollBack())
	require.NoError(t, os.WriteFile(path, firstMemo, 0o600))
	healB := cl.cutOff(b)
	heal()
	cl.revive(t, a)
	cl.requireNoDecision(t, a, c)
	healB()
	require.NoError(t, cl.WaitReady(bounded(t)))
	cl.requireAgreement(t, "orders", []string{"acknowledged"})
}

func TestWithoutARunDirectoryARestartBesideADeadNodeNeedsAVouch(t *testing.T) {
	t.Parallel()
	config := withMemos(tolerantCluster(3))
	config.NodeArgs = append(config.NodeArgs, "--run-dir", "none")
	c := start(t, config)
	c.createLog(t, "orders", nil, "before")
	c.command(t).finishes("status", "--wait")
	n1, n2 := c.Node("n1"), c.Node("n2")
	require.NoFileExists(t, memo.Path("", n1.Name, n1.Dir))
	c.Node("n3").Kill()
	n1.Kill()
	require.NoError(t, n1.Start())
	require.Equal(t, []string{"n1"}, slices.Compact(c.vouchAsTold(t, "orders", n1, n2)))
}

func TestARunDirectoryMustBeOnATmpfs(t *testing.T) {
	t.Parallel()
	said := command{t: t}.fails("node", "--name", "a", "--dir", filepath.Join(t.TempDir(), "a"), "--join", "127.0.0.1:1", "--run-dir", "/proc")
	require.Contains(t, said, "--run-dir: ")
	require.Contains(t, said, "tmpfs")
}

// A node on a dead disk still answers, but cannot save the count of one that has rebooted. So it counts as gone,
// until it has given up its vote, which it does as soon as the other two can agree to that.
func TestBesideADeadDiskARestartServesAndARebootNeedsOneCommand(t *testing.T) {
	t.Parallel()
	begin := func(t *testing.T) (c *cluster, log *client.Log) {
		t.Parallel()
		config := withMemos(tolerantCluster(3))
		config.DiskRig = localtest.DiskRig(t)
		c = start(t, config)
		log = c.createLog(t, "orders", on("n2"), "before")
		c.command(t).finishes("status", "--wait")
		return c, log
	}
	t.Run("a restart", func(t *testing.T) {
		c, log := begin(t)
		require.NoError(t, c.Node("n3").Disk.Die())
		requireService(t, log, 1)
		c.awaitProblem(t, "the disk of node n3")

		c.Node("n2").Kill()
		require.NoError(t, c.Node("n2").Start())
		requireService(t, log, 2)
	})
	t.Run("a reboot", func(t *testing.T) {
		c, log := begin(t)
		c.Node("n2").Kill()
		c.Node("n2").LoseMemo()
		require.NoError(t, c.Node("n3").Disk.Die()) // With n2 down, n3 cannot give up its vote.
		require.NoError(t, c.Node("n2").Start())

		awaitOneDiagnosis(t, c.Nodes()[:2])
		require.Equal(t, "vouched for n2\n", c.command(t).ok("node", "vouch", "--all"))
		requireService(t, log, 1)
	})
}
