package e2e

import (
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/etcdtest"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

// replaceMachine moves n3 to another address, with a copy of its directory or an empty one. It returns the old machine, which is off.
func replaceMachine(t *testing.T, copied bool, ownEtcd ...string) (c *cluster, old *localcluster.Process) {
	c = start(t, localcluster.Config{Nodes: 3, Metadata: ownEtcd, NodeArgs: []string{"--repair-after", "1h"}})
	c.createLog(t, "orders", nil, "first")
	c.awaitAllHealthy(t)
	old = c.moveMachine(t, c.Node("n3"), copied, len(ownEtcd) > 0)
	c.client = dial(t, c.Endpoints())
	requireAppend(t, c.client.Log("orders"), "second", 1)
	c.awaitAllHealthy(t)
	c.awaitAddress(t, c.Node("n3"), "n1", "n2")
	return c, old
}

func (c *cluster) moveMachine(t *testing.T, p *localcluster.Process, copied, ownEtcd bool) (old *localcluster.Process) {
	p.Kill()
	old = &localcluster.Process{Name: p.Name, Endpoint: p.Endpoint, Dir: p.Dir + "-old", Log: p.Log + ".old", Command: slices.Clone(p.Command)}
	old.Command[slices.Index(old.Command, "--dir")+1] = old.Dir
	require.NoError(t, os.CopyFS(old.Dir, os.DirFS(p.Dir)))
	t.Cleanup(old.Kill)
	if !copied {
		require.NoError(t, p.Wipe())
	}
	p.MoveTo(localtest.Ports(t))
	if !ownEtcd {
		findThrough(p, c.Node("n1").Endpoint)
	}
	c.restart(t, p)
	return old
}

func (c *cluster) awaitAddress(t *testing.T, p *localcluster.Process, peers ...string) {
	for _, name := range peers {
		await(t, name+" has saved the new address", func() bool { return fileHas(c.Node(name).Dir+"/node.json", `"`+p.Name+`": "`+p.Endpoint) })
	}
}

func fileHas(name, text string) bool {
	contents, _ := os.ReadFile(name)
	return strings.Contains(string(contents), text)
}

// requireRefused waits for the old machine to end. It fails at once if that has registered instead.
func requireRefused(t *testing.T, old *localcluster.Process, why string) {
	t.Helper()
	await(t, "the old machine has ended", func() bool { return !old.Running() || fileHas(old.Log, "endpoint=") })
	require.False(t, old.Running(), "the old machine has taken the name")
	require.True(t, fileHas(old.Log, why), "it did not say %q", why)
}

// requireIntact has n3 show that it still counts, by serving with n1 alone.
func (c *cluster) requireIntact(t *testing.T) {
	t.Helper()
	c.awaitAllHealthy(t)
	require.False(t, fileHas(c.Node("n3").Log, "is an older copy"), "an intact disk was refuted")
	c.Node("n2").Kill()
	requireAppend(t, c.client.Log("orders"), "third", 2)
}

func TestAMachineThatWasReplacedDoesNotEndItsReplacement(t *testing.T) {
	t.Parallel()
	for name, copied := range map[string]bool{"on an empty directory": false, "on a copy": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, old := replaceMachine(t, copied)
			require.NoError(t, old.Start())
			requireRefused(t, old, "node n3 is already running")
			c.requireIntact(t)
		})
	}
}

func TestTheDirectoryThatAMoveLeftBehindDoesNotRefuteItsCopy(t *testing.T) {
	t.Parallel()
	t.Run("which is paused", func(t *testing.T) {
		t.Parallel()
		c, old := replaceMachine(t, true)
		require.NoError(t, c.Node("n3").Signal(syscall.SIGSTOP))
		require.NoError(t, old.Start())
		requireRefused(t, old, "node n3 has moved to")
		require.NoError(t, c.Node("n3").Signal(syscall.SIGCONT))
		c.requireIntact(t)
	})
	t.Run("if it is the first to start after a power cut", func(t *testing.T) {
		t.Parallel()
		c, old := replaceMachine(t, true)
		c.Kill()
		require.NoError(t, old.Start())
		require.NoError(t, c.Node("n1").Start())
		requireRefused(t, old, "node n3 has moved to")
		c.restart(t, c.Node("n2"), c.Node("n3"))
		c.requireIntact(t)
	})
	t.Run("if an own etcd answers before any peer", func(t *testing.T) {
		t.Parallel()
		c, old := replaceMachine(t, true, etcdtest.Start(t, etcd.Metadata).Endpoints()...)
		c.Kill()
		require.NoError(t, old.Start())
		requireRefused(t, old, "node n3 has moved to")
		c.restart(t, c.Nodes()...)
		c.requireIntact(t)
	})
}

func TestARestoreAtNewAddressesIgnoresAnotherClustersNamesake(t *testing.T) {
	t.Parallel()
	c := start(t, tolerantCluster(3))
	c.createLog(t, "orders", nil, "first")
	c.awaitAllHealthy(t)
	backup := filepath.Join(t.TempDir(), "backup")
	c.command(t).ok("metadata", "backup", backup)
	c.Kill()
	n1, dir := c.Node("n1"), t.TempDir()
	other := &localcluster.Process{Name: "n1", Log: filepath.Join(dir, "log"), Command: []string{
		n1.Command[0], "node", "--name", "n1", "--dir", filepath.Join(dir, "data"), "--listen", n1.Endpoint, "--initial-members", "n1=" + n1.Endpoint,
	}}
	require.NoError(t, other.Start())
	t.Cleanup(other.Kill)
	await(t, "the other cluster is ready", func() bool { return fileHas(other.Log, "endpoint=") })

	n1.MoveTo(localtest.Ports(t))
	c.restore(t, c.Nodes(), backup)
	requireAppend(t, at(t, n1).Log("orders"), "second", 1)
}

func TestAnOlderDirectoryThatIsGivenANewAddressCatchesUp(t *testing.T) {
	t.Parallel()
	c, old := replaceMachine(t, true)
	p := c.Node("n3")
	p.Kill()
	require.NoError(t, os.RemoveAll(p.Dir))
	require.NoError(t, os.Rename(old.Dir, p.Dir))
	p.MoveTo(localtest.Ports(t))
	c.restart(t, p)
	c.client = dial(t, c.Endpoints())
	c.awaitAllHealthy(t)
	c.requireAgreement(t, "orders", []string{"first", "second"})
}

func TestAMachineThatWasReplacedDoesNotTakeTheNameWhileItsReplacementIsDown(t *testing.T) {
	t.Parallel()
	c, old := replaceMachine(t, false)
	c.Node("n3").Kill()
	require.NoError(t, old.Start())
	requireRefused(t, old, "node n3")
	c.restart(t, c.Node("n3"))
	c.requireIntact(t)
}

func TestAReplacedMachineIsUsedAgainWhenTheOperatorSaysSo(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"at another address", "on an empty directory"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			c, old := replaceMachine(t, false)
			p := c.Node("n3")
			p.Kill()
			require.NoError(t, p.Wipe())
			if how == "at another address" {
				require.NoError(t, os.Rename(old.Dir, p.Dir))
				p.MoveTo(localtest.Ports(t))
			} else {
				p.MoveTo(int(netip.MustParseAddrPort(old.Command[slices.Index(old.Command, "--listen")+1]).Port()))
			}
			c.restart(t, p)
			c.client = dial(t, c.Endpoints())
			c.awaitAllHealthy(t)
			c.requireAgreement(t, "orders", []string{"first", "second"})
		})
	}
}

func TestAReplacementGetsItsNameBackOnceTheOldMachineIsStopped(t *testing.T) {
	t.Parallel()
	c, old := replaceMachine(t, false)
	c.Node("n3").Kill()
	require.NoError(t, old.Start())
	await(t, "the old machine has registered, or ended", func() bool { return !old.Running() || fileHas(old.Log, "endpoint=") })
	old.Kill()
	c.restart(t, c.Node("n3"))
	c.requireIntact(t)
}
