package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/etcdtest"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

// The rehearsal's machines were not wiped, and start as they are. To the live n5 they look like its own restore, for which it is late.
func TestARestoredDiskDoesNotJoinARehearsalThatIsRunning(t *testing.T) {
	t.Parallel()
	for kind, copied := range map[string]int{"the rehearsal had a copy of it": 5, "the rehearsal did without it": 4} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			c := start(t, tolerantCluster(5))
			log, n5, others := c.createLog(t, "orders", on("n1", "n2", "n5"), "first"), c.Node("n5"), c.Nodes()[:4]
			c.awaitAllHealthy(t)
			live := c.history(t).ClusterId
			c.awaitManifests(t, `"orders"`)
			before, commands := c.copyDisks(t), map[string][]string{}
			for _, p := range c.Nodes() {
				commands[p.Name] = slices.Clone(p.Command)
			}

			c.restore(t, c.Nodes()[:copied])
			requireAppend(t, dial(t, c.Endpoints()).Log("orders"), "rehearsed", 1)
			rehearsal, rehearsalsID := c.history(t).ClusterId, c.restoreID
			if copied == 5 {
				c.awaitAllHealthy(t)
			}
			outliveTheWindow()
			rehearsed := c.copyDisks(t)

			before(c.Nodes()...)
			for _, p := range c.Nodes() {
				p.Command = commands[p.Name]
			}
			c.restart(t, c.Nodes()...)
			requireAppend(t, log, "second", 1)
			outliveTheWindow()
			liveDisks := c.copyDisks(t)

			c.prepareRestore(t, c.Nodes())
			rehearsed(others...)
			c.startReady(t, others)
			requireLacksTheID(t, n5, rehearsal)
			c.restoreDisk(t, n5, rehearsalsID) // The counts still keep it out if the operator mistakes the rehearsal for the restore.
			requireStaysOut(t, n5, rehearsal)

			liveDisks(others...)
			c.restore(t, c.Nodes(), "--from", live)
			c.requireAgreement(t, "orders", []string{"first", "second"})
		})
	}
}

// The etcd still holds the rehearsal's keys.
func TestARestoredDiskDoesNotJoinARehearsalOnAnOwnEtcd(t *testing.T) {
	t.Parallel()
	store := etcdtest.Start(t, etcd.Metadata)
	c := start(t, localcluster.Config{Nodes: 3, Metadata: store.Endpoints()})
	c.createLog(t, "orders", nil, "first")
	rehearsal, rehearsed := c.rehearse(t, func() {
		c.restoreOnOwnEtcd(t, store)
		c.restart(t, c.Nodes()...)
	})
	n3, rehearsalsID := c.Node("n3"), c.restoreID
	c.restoreOnOwnEtcd(t, nil)
	rehearsed(c.Nodes()[:2]...)
	c.startReady(t, c.Nodes()[:2])
	requireLacksTheID(t, n3, rehearsal)
	c.restoreDisk(t, n3, rehearsalsID)
	requireStaysOut(t, n3, rehearsal)
}

// requireLacksTheID starts a restored node, which must refuse a history for want of its ID, and leave its directory as it is.
func requireLacksTheID(t *testing.T, p *localcluster.Process, history string) {
	t.Helper()
	contents := func() map[string]string {
		files := map[string]string{}
		for _, pattern := range []string{"segments/*", "restore.json.gz", "manifest.json", "counter*"} {
			for _, path := range must(filepath.Glob(filepath.Join(p.Dir, pattern)))(t) {
				files[path] = string(must(os.ReadFile(path))(t))
			}
		}
		return files
	}
	before := contents()
	require.NoError(t, os.Truncate(p.Log, 0))
	require.NoError(t, p.Start())
	awaitComplaint(t, p, "history "+history+" began as restore ")
	p.Kill()
	require.Equal(t, before, contents())
	require.NotContains(t, string(must(os.ReadFile(filepath.Join(p.Dir, "node.json")))(t)), strconv.Quote(history))
}

// awaitAdvisedID returns the ID that a node's log says to restore it with.
func awaitAdvisedID(t *testing.T, p *localcluster.Process) string {
	t.Helper()
	awaitComplaint(t, p, " began as restore ")
	return string(regexp.MustCompile(`with --id (\w{16})`).FindSubmatch(must(os.ReadFile(p.Log))(t))[1])
}

func requireStaysOut(t *testing.T, p *localcluster.Process, history string) {
	t.Helper()
	require.NoError(t, p.Start())
	require.ErrorContains(t, p.WaitReady(bounded(t)), "history "+history+" has gone on without the data directory")
}

// The etcd still holds the rehearsal's keys, and none of the rehearsal's machines is left to compare counts with.
func TestRestoredDisksDoNotTakeOverTheKeysOfARehearsalThatHasStopped(t *testing.T) {
	t.Parallel()
	store := etcdtest.Start(t, etcd.Metadata)
	c := start(t, localcluster.Config{Nodes: 3, Metadata: store.Endpoints()})
	c.createLog(t, "orders", nil, "first")
	rehearsal, _ := c.rehearse(t, func() {
		c.restoreOnOwnEtcd(t, store)
		c.restart(t, c.Nodes()...)
	})
	c.restoreOnOwnEtcd(t, nil)
	for _, p := range c.Nodes() {
		requireLacksTheID(t, p, rehearsal)
	}
	n1 := c.Node("n1")
	c.restoreDisk(t, n1, awaitAdvisedID(t, n1)) // Even with their ID, it waits for a node to compare with.
	require.NoError(t, n1.Start())
	awaitComplaint(t, n1, "etcd holds history "+rehearsal)

	c.restoreOnOwnEtcd(t, store)
	c.restart(t, c.Nodes()...)
	c.requireAgreement(t, "orders", []string{"first"})
}

// The late node waits for the others' answer, and they take only the certificates of nodes that have been admitted.
func TestALateDiskJoinsARestoreOnAnOwnEtcdWithTLS(t *testing.T) {
	t.Parallel()
	store, identity := startEtcdWithTLS(t)
	c := startSecure(t, localcluster.Config{Nodes: 3, Metadata: []string{store}, NodeArgs: []string{"--metadata-certs", identity}})
	c.createLog(t, "orders", nil, "first")
	c.restoreOnOwnEtcd(t, nil)
	empty, other := startEtcdWithTLS(t)
	for _, p := range c.Nodes() {
		p.Command[slices.Index(p.Command, store)], p.Command[slices.Index(p.Command, identity)] = empty, other
	}
	c.startReady(t, c.Nodes()[:2])
	c.startReady(t, c.Nodes()[2:])
}

// That etcd's certificate looks like a node's, and nobody admits it to the restored cluster.
func TestARestoreReachesAnOwnEtcdThatHasTheClustersAuthority(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	store, _ := startEtcdOf(t, dir+"/certs")
	c := startSecure(t, localcluster.Config{Nodes: 3, Dir: dir, Metadata: []string{store}})
	c.createLog(t, "orders", nil, "first")
	c.restoreOnOwnEtcd(t, nil)
	empty, _ := startEtcdOf(t, dir+"/certs")
	for _, p := range c.Nodes() {
		p.Command[slices.Index(p.Command, store)] = empty
	}
	c.startReady(t, c.Nodes())
}

// The rehearsal had no copy of n5, and the live cluster has not run since the others were copied. So no count shows a difference.
func TestTheRealRestoreTakesALiveDiskThatHasMetARehearsal(t *testing.T) {
	t.Parallel()
	c := start(t, tolerantCluster(5))
	c.createLog(t, "orders", on("n1", "n2", "n5"), "first")
	c.awaitAllHealthy(t)
	live, n5, others := c.history(t).ClusterId, c.Nodes()[4:], c.Nodes()[:4]
	c.awaitManifests(t, `"orders"`)
	liveDisks := c.copyDisks(t)

	c.restoreDisk(t, n5[0], localcluster.NewRestoreID())
	c.restore(t, others)
	c.command(t).ok("node", "admit", "n4", "n5") // The rehearsal follows the runbook.
	requireAppend(t, dial(t, c.Endpoints()).Log("orders"), "rehearsed", 1)
	requireLacksTheID(t, n5[0], c.history(t).ClusterId)

	c.Kill()
	liveDisks(others...)
	c.restore(t, c.Nodes(), "--from", live)
	c.requireAgreement(t, "orders", []string{"first"})
}

// The three copies and the live n4 are restored at once, and start together.
func TestALiveDiskThatStartsWithARehearsalStaysOut(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"embedded", "own etcd"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			c := restoredButStopped(t, kind)
			n4, n5 := c.Node("n4"), c.Node("n5")
			c.restoreDisk(t, n4, localcluster.NewRestoreID())
			if kind == "embedded" {
				require.NoError(t, n4.Start())
			}
			c.startReady(t, append(c.Nodes()[:3:3], n5))
			if kind == "embedded" {
				c.awaitAdvice(t, "n4 is running, but was not given the ID of this restore")
				c.awaitAdvice(t, "--id "+c.restoreID)
				n4.Kill()
			}
			requireLacksTheID(t, n4, c.history(t).ClusterId)
		})
	}
}

// An initial member with another ID would otherwise found the rehearsal.
func TestInitialMembersWithDifferentIDsFoundNothing(t *testing.T) {
	t.Parallel()
	for kind, args := range map[string][]string{"another ID": {"--id", localcluster.NewRestoreID()}, "no ID": nil} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			c := start(t, tolerantCluster(3))
			c.createLog(t, "orders", on(), "first")
			c.awaitManifests(t, `"orders"`)
			c.Kill()
			c.prepareRestore(t, c.Nodes())
			n3 := c.Node("n3")
			c.command(t).ok(append([]string{"metadata", "restore", "--name", n3.Name, "--dir", n3.Dir}, args...)...)
			for _, p := range c.Nodes() {
				require.NoError(t, p.Start())
			}
			for _, p := range c.Nodes() {
				awaitComplaint(t, p, "give both the same --id")
			}
			c.restoreDisk(t, n3, c.restoreID)
			c.restart(t, n3)
			c.requireAgreement(t, "orders", []string{"first"})
		})
	}
}

// The initial members prove by their tickets that the restore is theirs, and n5 has nothing to lose. n4 has no proof.
func TestARestoreWithoutAnIDTakesOnlyItsFoundersAndEmptyDisks(t *testing.T) {
	t.Parallel()
	c := start(t, tolerantCluster(5))
	c.createLog(t, "orders", on("n1", "n2", "n4"), "first")
	c.awaitAllHealthy(t)
	c.awaitManifests(t, `"orders"`)
	c.Kill()
	n4, n5 := c.Node("n4"), c.Node("n5")
	require.NoError(t, n5.Wipe())
	c.prepareRestoreWith(c.command(t), c.Nodes())
	require.NoError(t, n4.Start())
	c.startReady(t, append(c.Nodes()[:3:3], n5))
	id := awaitAdvisedID(t, n4)
	c.awaitAdvice(t, "stop n4, and repeat its 'switchyard metadata restore' with --id "+id)

	c.restoreDisk(t, n4, id)
	c.restart(t, n4)
	requireAppend(t, dial(t, c.Endpoints()).Log("orders"), "second", 1)
	c.requireAgreement(t, "orders", []string{"first", "second"})
}

func TestALateDiskJoinsTheRestoreWhoseIDItHas(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"embedded", "own etcd"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			c := restoredButStopped(t, kind)
			c.startReady(t, c.Nodes()[:4])
			requireAppend(t, dial(t, c.Endpoints()).Log("orders"), "second", 1)
			c.restoreDisk(t, c.Node("n5"), c.restoreID) // It makes no difference when a disk is restored.
			c.startReady(t, c.Nodes()[4:])
			c.requireAgreement(t, "orders", []string{"first", "second"})
		})
	}
}

func TestALateDiskJoinsThoughTheMajorityNeedsIt(t *testing.T) {
	t.Parallel()
	store := etcdtest.Start(t, etcd.Metadata)
	c := start(t, localcluster.Config{Nodes: 3, Metadata: store.Endpoints()})
	c.createLog(t, "orders", nil, "first")
	c.awaitManifests(t, `"orders"`)
	first := c.Nodes()[:2]
	c.restoreOnOwnEtcd(t, store)
	c.startReady(t, first)
	c.vouchAsTold(t, "orders", first...)
	first[1].Kill()
	c.startReady(t, c.Nodes()[2:])
}

// No log can resume without two of five machines.
func TestADiskThatComesBeforeAnyLogHasResumedJoins(t *testing.T) {
	t.Parallel()
	c := start(t, tolerantCluster(5))
	c.createLog(t, "orders", nil, "first")
	c.awaitAllHealthy(t)
	c.awaitManifests(t, `"orders"`)
	c.Kill()
	c.prepareRestore(t, c.Nodes())
	c.startReady(t, c.Nodes()[:3])
	require.NoError(t, c.Node("n4").Start())
	require.NoError(t, c.Node("n4").WaitReady(bounded(t)))
}

// The rehearsal has copies of three disks, and waits for a fourth.
func TestTheRealRestoreTakesALiveDiskThatHasMetAWaitingRehearsal(t *testing.T) {
	t.Parallel()
	c := start(t, tolerantCluster(5))
	c.createLog(t, "orders", on("n1", "n2", "n4"), "first")
	c.awaitAllHealthy(t)
	live, n4, copied := c.history(t).ClusterId, c.Node("n4"), c.Nodes()[:3]
	c.awaitManifests(t, `"orders"`)
	liveDisks := c.copyDisks(t)
	c.restore(t, copied)

	c.restoreDisk(t, n4, localcluster.NewRestoreID())
	require.NoError(t, n4.Start())
	awaitComplaint(t, n4, " began as restore "+c.restoreID)

	c.Kill()
	liveDisks(copied...)
	c.restore(t, c.Nodes(), "--from", live)
	c.requireAgreement(t, "orders", []string{"first"})
}

// Two of five machines are missing, so no log resumes. With an own etcd, the first node founds the cluster alone.
func TestDisksJoinAfterAFounderHasRestartedThoughNoLogHasResumed(t *testing.T) {
	t.Parallel()
	for kind, founders := range map[string]int{"embedded": 3, "own etcd": 1} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			c := restoredButStopped(t, kind)
			for _, p := range c.Nodes()[:founders] {
				require.NoError(t, p.Start())
			}
			c.awaitAdvice(t, "has not answered")
			c.Node("n1").Kill()
			require.NoError(t, c.Node("n1").Start())
			c.awaitAdvice(t, "has not answered")
			c.startReady(t, c.Nodes()[founders:])
			require.NoError(t, c.WaitReady(bounded(t)))
			requireAppend(t, dial(t, c.Endpoints()).Log("orders"), "second", 1)
		})
	}
}

// restoredButStopped returns five restored nodes, whose store is "embedded" or an "own etcd". Their log "orders" has one entry.
func restoredButStopped(t *testing.T, kind string) *cluster {
	t.Helper()
	config := tolerantCluster(5)
	restore := func(c *cluster) { c.Kill(); c.prepareRestore(t, c.Nodes()) }
	if kind == "own etcd" {
		store := etcdtest.Start(t, etcd.Metadata)
		config.Metadata, restore = store.Endpoints(), func(c *cluster) { c.restoreOnOwnEtcd(t, store) }
	}
	c := start(t, config)
	c.createLog(t, "orders", on("n1", "n2", "n5"), "first")
	c.awaitAllHealthy(t)
	c.awaitManifests(t, `"orders"`)
	restore(c)
	return c
}

// awaitAdvice waits until the status command prints a text.
func (c *cluster) awaitAdvice(t *testing.T, text string) {
	t.Helper()
	await(t, "the status says "+text, func() bool {
		status, _, _ := c.command(t).run([]string{"status"})
		return strings.Contains(status, text)
	})
}

func TestADiskThatWasStartedFirstJoinsThoughAFounderRestarts(t *testing.T) {
	t.Parallel()
	c := restoredButStopped(t, "embedded")
	n4 := c.Node("n4")
	require.NoError(t, n4.Start())
	awaitComplaint(t, n4, "waiting for a node that has a cluster")
	freeze(t, n4)
	c.startReady(t, c.Nodes()[:3])
	c.Node("n1").Kill()
	c.startReady(t, c.Nodes()[:1])
	require.NoError(t, n4.Signal(syscall.SIGCONT))
	require.NoError(t, n4.WaitReady(bounded(t)))
}

// The command refuses to go without an ID on an own etcd, so the test removes it, to leave the directory as 0.2.1 would.
func TestALateDiskWithoutAnIDIsToldThatOfAnOwnEtcd(t *testing.T) {
	t.Parallel()
	c := restoredButStopped(t, "own etcd")
	n5 := c.Node("n5")
	file := filepath.Join(n5.Dir, "node.json")
	withID := string(must(os.ReadFile(file))(t))
	require.Contains(t, withID, "_"+c.restoreID)
	unsummed := regexp.MustCompile(`,\s*"\w+": "\w{8}"\s*}\s*$`).ReplaceAllString(withID, "}") // A file may lack its checksum.
	require.NoError(t, os.WriteFile(file, []byte(strings.ReplaceAll(unsummed, "_"+c.restoreID, "")), 0o600))
	c.startReady(t, c.Nodes()[:4])
	requireLacksTheID(t, n5, c.history(t).ClusterId)
	require.Equal(t, c.restoreID, awaitAdvisedID(t, n5))
}
