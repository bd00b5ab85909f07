package e2e

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/etcdtest"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

// earlierBuild returns the path of the binary from which a test upgrades.
func earlierBuild(t *testing.T) string {
	if *upgradeFrom == "" {
		t.Skip("it needs an earlier build: run 'make upgrade-check'")
	}
	return *upgradeFrom
}

func (c *cluster) install(binary string) {
	for _, p := range c.Nodes() {
		p.Command[0] = binary
	}
}

// requireEnds starts a node with a build that must give up, and say why.
func requireEnds(t *testing.T, p *localcluster.Process, binary, why string) {
	t.Helper()
	p.Command[0] = binary
	require.NoError(t, p.Start())
	require.ErrorContains(t, p.WaitReady(bounded(t)), why)
	require.False(t, p.Running())
}

func TestAColdUpgradeKeepsEverything(t *testing.T) {
	t.Parallel()
	old, current := earlierBuild(t), localtest.Binary(t)
	c := start(t, localcluster.Config{Binary: old, Nodes: 5})
	s, replicas := storeEverything(t, c, c.command(t).of(old))
	replicas.kill()
	c.Kill()
	c.passThroughPrevious(t)

	c.install(current)
	c.restart(t, c.Nodes()...)
	replicas.start(t, current)
	run := c.command(t).of(current)
	s.check(run, replicas)
	c.confirmUpgrade(t, versionBeforeUpgrade())
	c.Kill()
	for _, p := range c.Nodes() {
		requireEnds(t, p, old, "it has format 11")
	}
	c.install(current)
	s.checkAfterRestore(c, run, replicas)
}

// startPipe has one 'switchyard append' fill an empty log while one 'switchyard read' follows it.
// The result stops them, and checks what they were told against the log.
func startPipe(run command, log string) (finish func()) {
	t, writer, follower := run.t, run.lasting().start("append", log, "--timeout", "1m"), run.lasting().start("read", log, "--follow")
	running, stop := context.WithCancel(t.Context())
	var (
		sent, positions, followed []string
		working                   sync.WaitGroup
	)
	working.Go(func() {
		for ; running.Err() == nil; time.Sleep(poll) {
			for range 10 {
				sent = append(sent, fmt.Sprintf("%s/%0100d", log, len(sent)))
			}
			fmt.Fprintln(writer.stdin, strings.Join(sent[len(sent)-10:], "\n"))
		}
		sent = append(sent, "last")
		fmt.Fprintln(writer.stdin, "last")
		writer.stdin.Close()
	})
	working.Go(func() {
		for writer.stdout.Scan() {
			positions = append(positions, writer.stdout.Text())
		}
	})
	working.Go(func() {
		for follower.stdout.Text() != "last" && follower.stdout.Scan() {
			followed = append(followed, follower.stdout.Text())
		}
	})
	return func() {
		stop()
		defer time.AfterFunc(testTimeout, func() { _, _ = writer.cmd.Process.Kill(), follower.cmd.Process.Kill() }).Stop()
		working.Wait()
		require.Zero(t, writer.wait(), "%s", &writer.stderr)
		require.Equal(t, len(sent), len(positions), "the number of answers")
		for i, position := range positions {
			require.Equal(t, fmt.Sprint(i), position)
		}
		requireEntries(t, sent, followed, "the follower of "+log)
		requireEntries(t, sent, strings.Fields(run.ok("read", log)), "a reader of "+log)
		t.Log(len(sent), "appends to", log)
	}
}

// Clients of both builds work throughout. The nodes and the database's replicas go to this build, back, and forth again, one at a time.
func TestAnUpgradeCanBeUndoneUnderLoadUntilItIsConfirmed(t *testing.T) {
	t.Parallel()
	earlierBuild(t)
	onThreeAndFiveNodes(t, upgradeAndUndo)
}

func upgradeAndUndo(t *testing.T, nodes int) {
	old, current := earlierBuild(t), localtest.Binary(t)
	c := start(t, localcluster.Config{Binary: old, Nodes: nodes})
	run := c.command(t).of(old)
	s, replicas := storeEverything(t, c, run)
	run.ok("log", "create", "busy-archived", "--segment-bytes", "256KiB")
	run.ok("log", "policy", "busy-archived", "--archive-to", archiveIn(c), "--archive-after", "2s", "--yes")
	pipes := []func(){startPipe(run, "busy-archived")}
	for _, protocol := range storedProtocols {
		run.ok("log", "create", "busy-"+protocol, "--protocol", protocol, "--segment-bytes", "4MiB")
		pipes = append(pipes, startPipe(run, "busy-"+protocol))
	}

	back := old
	if earlierBuildIsTooOld() {
		back = previousBuild(t)
		finish := s.Database.startLoad(t, replicas)
		c.rollToPrevious(t, func() { run.ok("swap", "busy-quorum", "--to", "quorum") })
		finish()
	}
	// The earlier build commits these by its own fast rule, and this build's client meets its nodes.
	for _, copies := range slices.Compact([]int{3, nodes}) {
		log := fmt.Sprint("busy-fast-", copies)
		run.of(back).ok("log", "create", log, "--commit", "fast", "--replicas", fmt.Sprint(copies), "--segment-bytes", "4MiB")
		pipes = append(pipes, startPipe(run.of(current), log))
	}
	for round, binary := range []string{current, back, current} {
		finish := s.Database.startLoad(t, replicas)
		for _, p := range c.Nodes() {
			p.Stop()
			p.Command[0] = binary
			c.restart(t, p)
			c.awaitAllHealthy(t)
			run.ok("swap", "busy-quorum", "--to", "quorum")
			if slices.ContainsFunc(c.Nodes(), func(p *localcluster.Process) bool { return p.Command[0] == back }) {
				require.Contains(t, c.command(t).fails("upgrade", "confirm", "--yes"), "older build")
			}
		}
		for i, r := range replicas {
			r.Stop()
			replicas[i:i+1].start(t, binary)
		}
		finish()
		s.check(run, replicas)
		// The build of the next round must read what this one has archived.
		run.ok("swap", "archived", "--to", "quorum")
		archiveBefore(c, c.command(t), s.Tails["archived"], "--yes")
		backup := filepath.Join(c.Dir(), fmt.Sprint("backup", round))
		run.of(back).ok("metadata", "backup", backup)
		run.of(back).ok("metadata", "restore", backup, "--name", "n1", "--dir", t.TempDir())
	}

	finish := s.Database.startLoad(t, replicas)
	c.confirmUpgrade(t, versionBeforeUpgrade())
	c.command(t).ok("db", "upgrade", "config", "--yes")
	for _, protocol := range storedProtocols {
		run.ok("swap", "busy-"+protocol, "--to", protocol, "--yes")
	}
	finish()
	for _, finish := range pipes {
		finish()
	}
	s.check(run, replicas)
	s.check(c.command(t), replicas)
}

func TestAnOlderBuildIsRefusedOnceTheUpgradeIsConfirmed(t *testing.T) {
	t.Parallel()
	old, current := earlierBuild(t), localtest.Binary(t)
	c := start(t, localcluster.Config{Binary: old, Nodes: 5, NodeArgs: []string{"--repair-after", "1h"}})
	run, p := c.command(t), c.Node("n5")
	run.of(old).ok("log", "create", "orders")
	run.of(old).with("first\n").ok("append", "orders")
	c.Kill()
	rollBack := must(p.Snapshot())(t)
	c.passThroughPrevious(t)
	c.install(current)
	c.restart(t, c.Nodes()...)
	c.confirmUpgrade(t, versionBeforeUpgrade())

	run.ok("metadata", "backup", backupIn(c))
	require.Contains(t, run.of(old).fails("metadata", "restore", backupIn(c), "--name", "n1", "--dir", t.TempDir()), "format")
	p.Kill()
	requireEnds(t, p, old, "it has format 11")

	// A copy of the disk from before the upgrade lets the older build start. Its peers refuse it.
	require.NoError(t, rollBack())
	rollBackAgain := must(p.Snapshot())(t)
	require.NoError(t, p.Start())
	for _, peer := range c.Nodes()[:4] {
		await(t, peer.Name+" refuses the older build", func() bool { return fileHas(peer.Log, "refused a peer whose build is too old") })
	}
	requireAppend(t, c.client.Log("orders"), "second", 1)
	for _, args := range [][]string{{"tail", "orders"}, {"append", "orders"}, {"log", "create", "other"}} {
		run.of(old).with("stray\n").fails(append(args, "--endpoints", p.Endpoint, "--timeout", "2s")...)
	}

	p.Kill()
	if earlierBuildIsTooOld() { // The previous release can no longer join either, so the node needs an empty directory.
		require.NoError(t, rollBackAgain())
		requireRefusedUntouched(t, p)
		require.NoError(t, p.Wipe())
	}
	c.install(current)
	c.restart(t, p)
	c.awaitAllHealthy(t)
	c.requireAgreement(t, "orders", []string{"first", "second"})
	require.NotContains(t, run.ok("log", "list"), "other")
}

// An operator's own etcd answers any build, so the refusal cannot rest on the peers.
func TestAnOlderBuildIsRefusedByAnOwnEtcdsRecords(t *testing.T) {
	t.Parallel()
	old := earlierBuild(t)
	c := start(t, localcluster.Config{Binary: old, Nodes: 3, Metadata: etcdtest.Start(t, etcd.Metadata).Endpoints()})
	c.Kill()
	c.passThroughPrevious(t)
	c.install(localtest.Binary(t))
	c.restart(t, c.Nodes()...)
	c.confirmUpgrade(t, versionBeforeUpgrade())
	c.Kill()
	require.NoError(t, c.Node("n3").Wipe())
	why := `has format "6"`
	if earlierBuildIsTooOld() { // It cannot read the records that 0.2.1 has left either, and may meet one of those first.
		why = `has format "`
	}
	requireEnds(t, c.Node("n3"), old, why)
}

func TestARehearsalOfTheEarlierBuildSeesALiveClusterThatWasOnceRestored(t *testing.T) {
	earlier := earlierBuild(t)
	c := start(t, localcluster.Config{Binary: earlier, Nodes: 3})
	c.createLog(t, "orders", nil, "a")
	run, n3, backup := c.command(t).of(earlier), c.Node("n3"), filepath.Join(t.TempDir(), "backup")
	c.Kill()
	for _, p := range c.Nodes() {
		run.ok("metadata", "restore", "--name", p.Name, "--dir", p.Dir)
	}
	c.restart(t, c.Nodes()...)
	run.eventually("log", "confirm", "orders")
	run.eventually("metadata", "backup", backup)
	c.Kill()
	c.passThroughPrevious(t)
	c.install(localtest.Binary(t))
	c.restart(t, c.Nodes()...)
	run.of(localtest.Binary(t)).eventually("upgrade", "confirm", "--yes")

	n3.Kill()
	require.NoError(t, n3.Wipe())
	run.ok("metadata", "restore", backup, "--name", n3.Name, "--dir", n3.Dir)
	requireEnds(t, n3, earlier, "the backup's cluster is still running")
}

func TestTheRestoreOfAHalfUpgradedClusterWaitsForTheNewBuild(t *testing.T) {
	c := start(t, localcluster.Config{Binary: earlierBuild(t), Nodes: 3})
	log := c.createLog(t, "orders", nil, "a")
	run, n1, backup := c.command(t), c.Node("n1"), filepath.Join(t.TempDir(), "backup")
	n1.Stop()
	n1.Command[0] = localtest.Binary(t)
	c.restart(t, n1)
	run.ok("status", "--wait")
	run.ok("metadata", "backup", backup)

	c.Kill()
	for _, p := range c.Nodes() {
		run.of(p.Command[0]).ok("metadata", "restore", backup, "--name", p.Name, "--dir", p.Dir)
		require.NoError(t, p.Start())
	}
	for _, p := range c.Nodes() {
		awaitComplaint(t, p, "n1 was restored by a newer release")
	}
	for _, p := range c.Nodes()[1:] {
		p.Kill()
		p.Command[0] = localtest.Binary(t)
	}
	c.restart(t, c.Nodes()[1:]...)
	status, complaint, code := run.run([]string{"status", "--wait", "--timeout", "20s"})
	require.Zero(t, code, "%s%s", status, complaint)
	requireAppend(t, log, "b", 1)
}
