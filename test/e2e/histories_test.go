package e2e

import (
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/blob/blobtest"
	"github.com/switchyard-log/switchyard/internal/harness/etcdtest"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/loglet"
)

// history returns what n1 says of the cluster's, once the log "orders" answers tail checks.
func (c *cluster) history(t *testing.T) (tail *api.TailResponse) {
	t.Helper()
	logs := api.NewLogClient(dialBare(t, c.Node("n1")))
	await(t, "n1 answers a tail check", func() bool {
		tail, _ = logs.Tail(bounded(t), &api.TailRequest{Log: "orders"})
		return tail != nil
	})
	return tail
}

// copyDisks stops every node and copies its data directory. It returns a function that puts some of the copies back.
func (c *cluster) copyDisks(t *testing.T) (putBack func(...*localcluster.Process)) {
	t.Helper()
	c.Kill()
	copies := t.TempDir()
	for _, p := range c.Nodes() {
		require.NoError(t, os.CopyFS(filepath.Join(copies, p.Name), os.DirFS(p.Dir)))
	}
	return func(nodes ...*localcluster.Process) {
		for _, p := range nodes {
			p.Kill()
			require.NoError(t, p.Wipe())
			require.NoError(t, os.CopyFS(p.Dir, os.DirFS(filepath.Join(copies, p.Name))))
		}
	}
}

// rehearse restores copies of the disks, appends an entry there, and puts the live disks back, stopped.
func (c *cluster) rehearse(t *testing.T, restore func()) (id string, putBack func(...*localcluster.Process)) {
	t.Helper()
	c.awaitManifests(t, `"orders"`)
	live := c.copyDisks(t)
	restore()
	must(dial(t, c.Endpoints()).Log("orders").Append(bounded(t), []byte("rehearsed")))(t)
	id = c.history(t).ClusterId
	c.awaitManifests(t, `"restores"`)
	outliveTheWindow()
	putBack = c.copyDisks(t)
	live(c.Nodes()...)
	return id, putBack
}

func awaitComplaint(t *testing.T, p *localcluster.Process, text string) {
	t.Helper()
	await(t, p.Name+" says "+text, func() bool { return strings.Contains(string(must(os.ReadFile(p.Log))(t)), text) })
}

// The rehearsal's n3 was not wiped. It has heard counts from the copies of the other two disks, which the live ones lack.
func TestARehearsalsMachineLeavesTheLiveDisksAsTheyAre(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"the live cluster has run since", "it never ran again"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			c, want := start(t, tolerantCluster(3)), []string{"first"}
			c.createLog(t, "orders", on(), want...)
			live, n3 := c.history(t).ClusterId, c.Node("n3")
			rehearsal, rehearsed := c.rehearse(t, func() { c.restore(t, c.Nodes()) })
			if kind == "the live cluster has run since" {
				c.restart(t, c.Nodes()...)
				want = append(want, "second")
				requireAppend(t, c.client.Log("orders"), "second", 1)
				outliveTheWindow()
				c.Kill()
			}

			rehearsed(n3)
			c.prepareRestore(t, c.Nodes())
			for _, p := range c.Nodes() {
				require.NoError(t, p.Start())
			}
			for _, p := range c.Nodes() {
				awaitComplaint(t, p, rehearsal+" was restored from "+live)
			}

			c.Kill()
			require.Contains(t, c.command(t).fails("metadata", "restore", "--name", "n3", "--dir", n3.Dir, "--from", live), "move that directory away")
			require.NoError(t, n3.Wipe())
			c.restore(t, c.Nodes(), "--from", live)
			require.Equal(t, []string{"n1", "n2"}, c.vouchAsTold(t, "orders", c.Nodes()...))
			c.requireAgreement(t, "orders", want)

			rehearsed(n3) // Nor does it do harm if it is started as it is.
			require.NoError(t, n3.Start())
			outliveTheWindow()
			for _, p := range c.Nodes()[:2] {
				require.NotContains(t, string(must(os.ReadFile(p.Log))(t)), "is an older copy")
			}
		})
	}
}

// The rehearsal's n3 starts as it is, beside the restored live disks. To those it looks like their own restore, which has begun without them.
func TestRestoredDisksDoNotJoinARehearsalsMachineThatWasNotRestored(t *testing.T) {
	t.Parallel()
	c := start(t, tolerantCluster(3))
	c.createLog(t, "orders", on(), "first")
	rehearsal, rehearsed := c.rehearse(t, func() { c.restore(t, c.Nodes()) })
	n3 := c.Node("n3")
	c.prepareRestore(t, c.Nodes())
	rehearsed(n3)
	for _, p := range c.Nodes() {
		require.NoError(t, p.Start())
	}
	for _, p := range c.Nodes()[:2] {
		awaitComplaint(t, p, "history "+rehearsal+" began as restore ")
	}

	c.Kill()
	require.NoError(t, n3.Wipe())
	c.restore(t, c.Nodes())
	require.Equal(t, []string{"n1", "n2"}, c.vouchAsTold(t, "orders", c.Nodes()...))
	c.requireAgreement(t, "orders", []string{"first"})
	requireAppend(t, dial(t, c.Endpoints()).Log("orders"), "second", 1)
}

// The nodes of an operator's own etcd do not meet before they join it.
func TestARehearsalsMachineIsKeptOutOfARestoreIntoAnOwnEtcd(t *testing.T) {
	t.Parallel()
	store := etcdtest.Start(t, etcd.Metadata)
	c := start(t, localcluster.Config{Nodes: 3, Metadata: store.Endpoints()})
	c.createLog(t, "orders", nil, "first")
	restore := func() {
		c.restoreOnOwnEtcd(t, store)
		c.restart(t, c.Nodes()...)
	}
	rehearsal, rehearsed := c.rehearse(t, restore)
	n3 := c.Node("n3")
	rehearsed(n3)
	c.restoreOnOwnEtcd(t, store)
	c.restart(t, c.Nodes()[:2]...)
	require.NoError(t, n3.Start())
	awaitComplaint(t, n3, "two histories")
	c.awaitProblem(t, "the data directory of n3 is of history "+rehearsal)

	c.Kill()
	require.NoError(t, n3.Wipe())
	restore()
	require.Equal(t, []string{"n1", "n2"}, c.vouchAsTold(t, "orders", c.Nodes()...))
	c.requireAgreement(t, "orders", []string{"first"})
}

// n5 is no initial member. It missed the first restore, unless that was a rehearsal and n5 is the only live machine here.
func TestAMachineThatMissedARestoreMakesTheNextWaitForItsParent(t *testing.T) {
	t.Parallel()
	c := start(t, five())
	log := c.createLog(t, "orders", on("n1", "n2", "n3"), "first")
	c.awaitAllHealthy(t)
	c.awaitManifests(t, `"orders"`)
	c.restore(t, c.Nodes()[:4])
	requireAppend(t, log, "second", 1)
	parent, n5 := c.history(t).ClusterId, c.Node("n5")

	c.Kill()
	c.prepareRestore(t, c.Nodes())
	require.NoError(t, n5.Start())
	c.startReady(t, c.Nodes()[:3])
	c.awaitProblem(t, "and the other disks are of "+parent)

	var advice []string
	for range 100 { // The question stays while the nodes try again.
		problems := fmt.Sprint(c.status(t).Problems)
		advice = regexp.MustCompile(`--from (\w+) to go on from the other disks`).FindStringSubmatch(problems)
		require.NotNil(t, advice, problems)
	}
	c.restore(t, c.Nodes(), "--from", advice[1])
	require.Contains(t, c.history(t).AncestorIds, parent)
	c.requireAgreement(t, "orders", []string{"first", "second"})
}

// The operator names the rehearsal by mistake. That has trimmed the first entry, and never had the second. Only n1 has a live disk.
func TestWhatADiskHasOfAHistoryThatWasNotChosenIsSetAside(t *testing.T) {
	t.Parallel()
	c := start(t, tolerantCluster(3))
	log, cmd := c.createLog(t, "orders", on(), "first"), c.command(t)
	rehearsal, rehearsed := c.rehearse(t, func() {
		c.restore(t, c.Nodes())
		c.replaceDisks(t, c.Nodes()[1:])
		cmd.ok("log", "confirm", "orders")
		cmd.ok("trim", "orders", "--before", "1")
	})
	c.restart(t, c.Nodes()...)
	requireAppend(t, log, "second", 1)
	// The other two can acknowledge an entry without n1, and their live disks are about to be thrown away.
	await(t, "n1 has both entries", func() bool { return holdsEntry(t, c.Node("n1"), "first") && holdsEntry(t, c.Node("n1"), "second") })
	c.Kill()

	rehearsed(c.Nodes()[1:]...)
	c.restore(t, c.Nodes(), "--from", rehearsal)
	require.Equal(t, "rehearsed\n", cmd.ok("read", "orders"))
	c.awaitSetAside(t, "first", "second")
}

// The rehearsal ran on snapshots of running nodes, so the live log went on in the very segment that the rehearsal has ended.
func TestACopyThatRanPastTheForkOutlastsATrim(t *testing.T) {
	t.Parallel()
	c := start(t, tolerantCluster(3))
	log, cmd := c.createLog(t, "orders", on(), "first"), c.command(t)
	c.awaitManifests(t, `"orders"`)
	var snapshots []func() error
	for _, p := range c.Nodes() {
		require.NoError(t, p.Signal(syscall.SIGSTOP))
	}
	for _, p := range c.Nodes() {
		snapshots = append(snapshots, must(p.Snapshot())(t))
	}
	for _, p := range c.Nodes() {
		require.NoError(t, p.Signal(syscall.SIGCONT))
	}
	requireAppend(t, log, "second", 1)
	rehearsal, rehearsed := c.rehearse(t, func() {
		for _, rollBack := range snapshots {
			require.NoError(t, rollBack())
		}
		c.restore(t, c.Nodes())
		c.replaceDisks(t, c.Nodes()[1:])
	})

	rehearsed(c.Nodes()[1:]...)
	c.restore(t, c.Nodes(), "--from", rehearsal)
	require.Equal(t, "first\nrehearsed\n", cmd.ok("read", "orders"))
	cmd.ok("log", "confirm", "orders")
	cmd.ok("trim", "orders", "--before", "2")
	await(t, "the copy has left n1's segments", func() bool {
		return !slices.ContainsFunc(must(filepath.Glob(filepath.Join(c.Node("n1").Dir, "segments", "*.copy")))(t), func(path string) bool {
			text, _ := os.ReadFile(path) // It may just have gone.
			return strings.Contains(string(text), "second")
		})
	})
	c.awaitSetAside(t, "second")
}

// replaceDisks wipes some nodes in turn. A live disk has heard nothing from the new ones, so it does not refute them.
func (c *cluster) replaceDisks(t *testing.T, nodes []*localcluster.Process) {
	t.Helper()
	for _, p := range nodes {
		c.awaitAllHealthy(t)
		p.Kill()
		require.NoError(t, p.Wipe())
		c.restart(t, p)
	}
	c.awaitAllHealthy(t)
}

// holdsEntry reports whether an intact batch among a node's segments has an entry.
func holdsEntry(t *testing.T, p *localcluster.Process, entry string) (found bool) {
	t.Helper()
	visit := func(_ loglet.Offset, raw []byte) {
		b, err := batch.Intact(raw)
		found = found || err == nil && b.End().Position > b.Start().Position && strings.Contains(string(raw), entry)
	}
	for range must(disk.Check(filepath.Join(p.Dir, "segments"), disk.CheckOptions{Visit: visit}))(t) {
	}
	return found
}

func (c *cluster) awaitSetAside(t *testing.T, entries ...string) {
	t.Helper()
	cmd := c.command(t)
	saved := map[string]string{}
	await(t, fmt.Sprint(entries, " are under given-up/"), func() bool {
		for _, g := range must(c.client.GivenUp(bounded(t)))(t).Items {
			if _, done := saved[g.Name]; g.Bytes > 0 && !done {
				_, path, _ := strings.Cut(fmt.Sprint(cmd.json("given-up", "save", g.Name)["saved_to"]), ":")
				text, _ := os.ReadFile(path) // A copy without entries gives no file.
				saved[g.Name] = string(text)
			}
		}
		missing := func(entry string) bool {
			return !strings.Contains(fmt.Sprint(saved), base64.StdEncoding.EncodeToString([]byte(entry)))
		}
		return !slices.ContainsFunc(entries, missing)
	})
}

// The restored cluster loses the log's end twice, and then every machine. The disks that are left are from before its restore.
func TestAnArchiveTellsOlderDisksOfTheHistoryThatTheyMissed(t *testing.T) {
	t.Parallel()
	c, archive := start(t, tolerantCluster(3)), blobtest.Directory(t)
	cmd := c.command(t)
	c.createLog(t, "orders", nil, "first")
	cmd.finishes("archive", "orders", "--to", archive, "--yes")
	c.awaitManifests(t, archive)
	older := c.copyDisks(t)

	var lost string
	var given uint64
	for i := range 2 {
		c.Kill()
		for _, p := range c.Nodes()[1:] {
			require.NoError(t, p.Wipe())
		}
		c.restore(t, c.Nodes())
		c.awaitProblem(t, "accept-loss orders")
		cmd.ok("metadata", "take-archives", "--yes")
		cmd.acceptLoss("orders")
		given = must(dial(t, c.Endpoints()).Log("orders").Append(bounded(t), fmt.Append(nil, "after loss ", i)))(t)
		lost = c.history(t).ClusterId
		c.awaitManifests(t, fmt.Sprint(given))
		await(t, "the archive has its timeline", func() bool { return strings.Contains(fmt.Sprint(objects(t, archive)), fmt.Sprint(lost, ".", given)) })
	}

	older(c.Nodes()...)
	c.restore(t, c.Nodes())
	c.awaitProblem(t, "is of history "+lost)
	requireNoAppend(t, c.client.Log("orders"))

	c.restore(t, c.Nodes(), "--from", lost)
	c.awaitProblem(t, "accept-loss orders")
	cmd.acceptLoss("orders")
	log := dial(t, c.Endpoints()).Log("orders")
	require.Greater(t, must(log.Append(bounded(t), []byte("last")))(t), given)
	entries, _ := readUntilGap(t, log, 0)
	require.Equal(t, []string{"first"}, entries)
	require.Contains(t, c.history(t).AncestorIds, lost)
}
