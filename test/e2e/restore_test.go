package e2e

import (
	"bytes"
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
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/blob/blobtest"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
)

// restore stops every node, and starts those given with a new metadata store, with the first three as initial members.
func (c *cluster) restore(t *testing.T, nodes []*localcluster.Process, args ...string) {
	t.Helper()
	c.Kill()
	c.prepareRestore(t, nodes, args...)
	c.restart(t, nodes...)
}

// startReady starts some nodes, and waits for those alone.
func (c *cluster) startReady(t *testing.T, nodes []*localcluster.Process) {
	t.Helper()
	for _, p := range nodes {
		require.NoError(t, p.Start())
	}
	for _, p := range nodes {
		require.NoError(t, p.WaitReady(bounded(t)))
	}
}

// prepareRestore gives some nodes a restore with a new ID.
func (c *cluster) prepareRestore(t *testing.T, nodes []*localcluster.Process, args ...string) {
	t.Helper()
	c.restoreID = localcluster.NewRestoreID()
	c.prepareRestoreWith(c.command(t), nodes, append([]string{"--id", c.restoreID}, args...)...)
}

// restoreDisk runs 'metadata restore' with an ID on one node, which it stops first.
func (c *cluster) restoreDisk(t *testing.T, p *localcluster.Process, id string, args ...string) {
	t.Helper()
	p.Kill()
	command{t: t}.ok(append([]string{"metadata", "restore", "--id", id, "--name", p.Name, "--dir", p.Dir}, args...)...)
}

func (c *cluster) prepareRestoreWith(run command, nodes []*localcluster.Process, args ...string) {
	t := run.t
	t.Helper()
	var initialMembers []string
	for _, p := range nodes[:3] {
		initialMembers = append(initialMembers, p.Name+"="+p.Endpoint)
	}
	for _, p := range nodes {
		require.NoError(t, os.RemoveAll(filepath.Join(p.Dir, "metadata")))
		run.ok(append([]string{"metadata", "restore", "--name", p.Name, "--dir", p.Dir}, args...)...)
		p.Command[slices.Index(p.Command, "--initial-members")+1] = strings.Join(initialMembers, ",")
	}
}

// acceptLoss follows the advice of a dry run, which must find one range.
func (c command) acceptLoss(log string) {
	c.t.Helper()
	_, advice, _ := strings.Cut(c.ok("log", "accept-loss", log, "--from", "0"), "  switchyard ")
	c.ok(strings.Fields(advice)...)
}

// readUntilGap returns the entries from a position to the first gap, and the position after that.
func readUntilGap(t *testing.T, log *client.Log, from uint64) (entries []string, resumed uint64) {
	t.Helper()
	for entry, err := range log.Read(bounded(t), client.From(from)) {
		if err != nil {
			return entries, requireError(t, api.Error_LOST, err)
		}
		entries = append(entries, string(entry.Data))
	}
	return entries, 0
}

func requireNoAppend(t *testing.T, log *client.Log) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), undecided)
	defer cancel()
	_, err := log.Append(ctx, []byte("too soon"))
	requireError(t, api.Error_UNKNOWN, err)
}

func TestARestoreFindsWhatHasMovedOrBeenAppendedSinceTheBackup(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	cmd, file, archive := c.command(t), filepath.Join(t.TempDir(), "backup"), blobtest.Directory(t)
	archived, migrated := c.createLog(t, "archived", nil), c.createLog(t, "migrated", nil)
	var want []string
	for i := range 100 {
		want = append(want, fmt.Sprint("order ", i))
		for _, log := range []*client.Log{archived, migrated} {
			if requireAppend(t, log, want[i], i); i%25 == 24 {
				swap(t, log, "quorum")
			}
		}
	}
	cmd.ok("metadata", "backup", file)
	require.Contains(t, cmd.fails("metadata", "backup", file, "--store-lost"), "is not lost")
	require.Contains(t, cmd.fails("metadata", "restore", file, "--name", "n1", "--dir", c.Node("n1").Dir), "in use")

	// Every copy that the backup names is deleted.
	named := slices.Concat(copies(t, c.Node("n1")), copies(t, c.Node("n2")), copies(t, c.Node("n3")))
	want = append(want, "after the backup")
	requireAppend(t, archived, want[100], 100)
	requireAppend(t, migrated, want[100], 100)
	require.NoError(t, archived.SetPolicy(bounded(t), &api.Policy{ArchiveTo: archive, ArchiveAfter: durationpb.New(time.Millisecond)}, client.Confirmed))
	require.NoError(t, migrated.Migrate(bounded(t), "striped"))
	await(t, "the old copies are gone", func() bool {
		return !slices.ContainsFunc(named, func(file string) bool { _, err := os.Stat(file); return err == nil })
	})
	c.createLog(t, "new", onEtcd, want...)

	for i, args := range [][]string{{file}, nil} {
		c.restore(t, c.Nodes(), args...)
		cmd.ok("metadata", "take-archives", "--yes", "--timeout", testTimeout.String())
		for _, name := range []string{"archived", "migrated", "new"} {
			require.Contains(t, cmd.ok("log", "accept-loss", name, "--from", "0", "--timeout", testTimeout.String()), "nothing is lost", "of %s", name)
			c.requireAgreement(t, name, want)
			requireAppend(t, c.client.Log(name), fmt.Sprint("after restore ", i), len(want))
		}
		want = append(want, fmt.Sprint("after restore ", i))
		c.awaitAllHealthy(t)
	}

	whole, err := os.ReadFile(file)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(file, whole[:len(whole)-1], 0o600))
	require.Contains(t, cmd.fails("metadata", "restore", file, "--name", "n9", "--dir", t.TempDir()), "not a whole backup")
}

func TestWritersOutlastARebuildThatWaitsForLateNodes(t *testing.T) {
	t.Parallel()
	c := start(t, five())
	log := c.createLog(t, "orders", on("n4", "n5", "n3"))
	load := startLoad(t, c.Endpoints(), "orders")
	require.NoError(t, log.SetPolicy(bounded(t), &api.Policy{RetainAge: durationpb.New(time.Hour)}, client.Confirmed))
	for _, protocol := range []string{"striped", "quorum"} {
		swap(t, log, protocol)
		load.advance()
	}
	c.awaitManifests(t, `"retain"`)

	c.Kill()
	c.prepareRestore(t, c.Nodes())
	c.restart(t, c.Nodes()[:3]...)
	c.awaitProblem(t, "because n4 or n5 may hold a later part of it")
	running := command{t: t, endpoints: c.Endpoints()[:3]}
	require.Contains(t, running.fails("trim", "orders", "--before", "1", "--timeout", undecided.String()), "read-only")
	require.Contains(t, running.fails("log", "create", "other", "--timeout", undecided.String()), "a node that has not answered")
	c.startReady(t, c.Nodes()[3:])
	load.advance()
	c.requireAgreement(t, "orders", load.finish())

	// A cursor may have been lost, so nothing is trimmed until the operator has seen to that.
	c.awaitProblem(t, "switchyard log confirm orders")
	require.Zero(t, must(log.Trim(bounded(t), 10))(t))
	require.NoError(t, log.SetCursor(bounded(t), "slow", 7))
	c.command(t).ok("log", "confirm", "orders")
	await(t, "the log is trimmed to the cursor", func() bool { return must(log.Bounds(bounded(t)))(t).TrimPoint == 7 })
	c.awaitAllHealthy(t)
}

// awaitManifests waits until every node has written some things down for a restore.
func (c *cluster) awaitManifests(t *testing.T, texts ...string) {
	t.Helper()
	for _, p := range c.Nodes() {
		await(t, p.Name+" has saved its manifest", func() bool {
			manifest, _ := os.ReadFile(filepath.Join(p.Dir, "manifest.json"))
			return !slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(string(manifest), text) })
		})
	}
}

// The log's last segment is on one machine, which is gone. The second time the log is not there, so it takes the loss of another machine too.
func TestARestoredLogGivesNoPositionTwice(t *testing.T) {
	t.Parallel()
	c := start(t, five())
	cmd, file := command{t: t, endpoints: c.Endpoints()[:3]}, filepath.Join(t.TempDir(), "backup")
	c.createLog(t, "scratch", nil, "unwanted")
	log := c.createLog(t, "orders", &api.Layout{Replicas: 1, Nodes: []string{"n1"}}, "sealed")
	must(log.Swap(bounded(t), &api.Layout{Nodes: []string{"n1"}}))(t)
	requireAppend(t, log, "open", 1)
	cmd.ok("metadata", "backup", file)
	must(log.Swap(bounded(t), &api.Layout{Replicas: 1, Nodes: []string{"n5"}}, client.Confirmed))(t)
	requireAppend(t, log, "in a segment that only n5 has", 2)
	c.awaitManifests(t, `"n4"`, `"n5"`)

	highest, kept := uint64(2), c.Nodes()[:4]
	var want []string
	gone := []string{"n5"}
	for range 2 {
		if want != nil {
			segments := must(log.Chain(bounded(t)))(t).Segments
			i := slices.IndexFunc(kept, func(p *localcluster.Process) bool {
				return !slices.ContainsFunc(segments, func(s *api.Segment) bool { return slices.Contains(s.Nodes, p.Name) })
			})
			gone, kept = append(gone, kept[i].Name), slices.Delete(slices.Clone(kept), i, i+1)
		}
		c.restore(t, kept, file, "--store-lost") // which a backup of a live store does not earn
		c.awaitProblem(t, "accept-loss orders --from")
		log = dial(t, cmd.endpoints).Log("orders")
		requireNoAppend(t, log)
		require.Equal(t, "sealed\nopen\n", cmd.ok("read", "orders", "--to", "2"))
		require.NoError(t, c.client.DeleteLog(bounded(t), "scratch"))

		open := must(log.Chain(bounded(t)))(t).Segments
		_, advice, _ := strings.Cut(cmd.ok("log", "accept-loss", "orders", "--from", fmt.Sprint(open[len(open)-1].Start)), "  switchyard ")
		cmd.ok(strings.Fields(advice)...)
		position, err := log.Append(bounded(t), []byte("after the restore"))
		require.NoError(t, err)

		read, resumed := readUntilGap(t, log, 0)
		require.Equal(t, []string{"sealed", "open"}, read)
		if want != nil { // The first restore's own gap and entries come first.
			read, resumed = readUntilGap(t, log, resumed)
			require.True(t, slices.Equal(want[:len(read)], read), "%q does not begin %q", read, want)
		}
		require.Greater(t, resumed, highest)

		// The append that timed out may have landed since, once, and nothing else has.
		want, _ = readUntilGap(t, log, resumed)
		require.Contains(t, [][]string{{"after the restore"}, {"too soon", "after the restore"}, {"after the restore", "too soon"}}, want)
		require.Equal(t, resumed+uint64(slices.Index(want, "after the restore")), position)
		highest = position
	}
	must(log.Swap(bounded(t), &api.Layout{Replicas: 3}))(t)
	for _, name := range gone {
		cmd.finishes("node", "retire", name, "--wait")
	}
	c.awaitHealthy(t)
}

// The last node is put back from a snapshot, which lacks the log's latest segment. The rebuild and its witnesses both ask it at once.
func TestARestoreDoesNotGoOnByTheWordOfAnOlderDisk(t *testing.T) {
	t.Parallel()
	c := start(t, tolerantCluster(5))
	c.awaitAllHealthy(t)
	alone := &api.Layout{Replicas: 1, Nodes: []string{"n4"}}
	log, n5 := c.createLog(t, "orders", alone, "first"), c.Node("n5")
	c.awaitManifests(t, `"orders"`, `"n5"`)
	rollBack := must(n5.Snapshot())(t)
	alone.Nodes = []string{"n5"}
	must(log.Swap(bounded(t), alone, client.Confirmed))(t)
	requireAppend(t, log, "only on n5", 1)
	outliveTheWindow()

	c.Kill()
	require.NoError(t, rollBack())
	c.prepareRestore(t, c.Nodes())
	c.restart(t, c.Nodes()[:4]...)
	c.awaitProblem(t, "because n5 may hold a later part of it")
	c.startReady(t, c.Nodes()[4:])
	requireNoAppend(t, log)
	c.awaitProblem(t, "n5 may have held a later part of it")
}

func TestALogThatMayHaveBeenDeletedStaysDisabled(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	cmd, file := c.command(t), filepath.Join(t.TempDir(), "backup")
	c.createLog(t, "again", nil, "of the first log")
	c.createLog(t, "deleted", nil, "secret")
	cmd.ok("metadata", "backup", file)
	kept := t.TempDir()
	for _, p := range c.Nodes() { // The copies are put back, as if their deletion had not got round to them.
		require.NoError(t, os.CopyFS(filepath.Join(kept, p.Name), os.DirFS(filepath.Join(p.Dir, "segments"))))
	}
	for _, name := range []string{"again", "deleted"} {
		require.NoError(t, c.client.DeleteLog(bounded(t), name))
	}
	c.createLog(t, "again", nil, "of the second log")
	c.Kill()
	for _, p := range c.Nodes() {
		for _, file := range must(filepath.Glob(filepath.Join(kept, p.Name, "*.copy")))(t) {
			// A copy that is still there may have grown since, and to replace it would be damage.
			if err := os.Link(file, filepath.Join(p.Dir, "segments", filepath.Base(file))); err != nil {
				require.ErrorIs(t, err, os.ErrExist)
			}
		}
	}

	c.restore(t, c.Nodes(), file)
	c.requireAgreement(t, "again", []string{"of the second log"})
	c.awaitProblem(t, "switchyard log confirm deleted")
	for _, args := range [][]string{{"read", "deleted", "--to", "1"}, {"log", "accept-loss", "deleted", "--from", "0"}} {
		require.Contains(t, cmd.fails(append(args, "--timeout", undecided.String())...), "is disabled")
	}
	cmd.ok("log", "confirm", "deleted")
	require.Equal(t, "secret\n", cmd.ok("read", "deleted", "--to", "1"))
	cmd.acceptLoss("deleted")
	c.awaitHealthy(t)
}

func TestNewMachinesTakeInTheLogsOfAnArchive(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	cmd, archive := c.command(t), blobtest.Directory(t)
	log := c.createLog(t, "orders", on())
	want := grow(t, log, grow(t, log, nil, on()), on())
	cmd.finishes("archive", "orders", "--to", archive, "--yes")
	c.Kill()
	for _, p := range c.Nodes() {
		require.NoError(t, p.Wipe())
	}

	c.restore(t, c.Nodes())
	c.awaitProblem(t, "no node that has answered remembers the old cluster")
	c.restore(t, c.Nodes(), "--archive", archive)
	c.awaitProblem(t, "only an archive has it")
	cmd.ok("log", "confirm", "orders")
	cmd.acceptLoss("orders")
	c.awaitHealthy(t)
	read, resumed := readUntilGap(t, c.client.Log("orders"), 0)
	require.Equal(t, want, read)
	require.GreaterOrEqual(t, must(c.client.Log("orders").Append(bounded(t), []byte("next")))(t), resumed)
}

func TestARestoreReadsTheLastMemberOfTheEtcdProtocol(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	log := c.createLog(t, "orders", onEtcd, "first", "second")
	swap(t, log, "etcd")
	c.awaitEtcdWhole(t)
	for i := range 5 { // The member's disk says that a batch is committed only once a later one is synced.
		requireAppend(t, log, "later", 2+i)
	}
	c.awaitManifests(t, `"orders"`)

	c.Kill()
	for _, p := range c.Nodes()[1:] {
		require.NoError(t, p.Wipe())
	}
	c.restore(t, c.Nodes())
	cmd := c.command(t)
	cmd.ok("node", "vouch", "n1")
	require.Equal(t, "first\nsecond\n", cmd.ok("read", "orders", "--to", "2", "--timeout", testTimeout.String()))
}

// Without two of five machines, nobody vouches for the other three.
func TestNoLossIsAcceptedWhileAMemberOfTheEtcdProtocolThatMayHaveItIsHeldBack(t *testing.T) {
	t.Parallel()
	c := start(t, five())
	c.awaitAllHealthy(t)
	c.createLog(t, "orders", onEtcd, "first", "second")
	c.awaitEtcdWhole(t)
	c.awaitManifests(t, `"orders"`)

	c.restore(t, c.Nodes()[:3])
	c.awaitProblem(t, "because n4 or n5 or the etcd protocol may hold a later part of it")
	log := dial(t, c.Endpoints()[:3]).Log("orders")
	await(t, "the loss is refused for a member's sake", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := log.AcceptLoss(ctx, 0, 0)
		require.Error(t, err)
		return strings.Contains(err.Error(), "may still have it") && strings.Contains(err.Error(), "switchyard node vouch")
	})
}

func TestALogThatStillWorksIsRestoredWholeFromALostMajority(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 6})
	c.awaitAllHealthy(t)
	gone, rest := c.Nodes()[:3], c.Nodes()[3:]
	cmd, file := command{t: t, endpoints: c.Endpoints()[3:]}, filepath.Join(t.TempDir(), "backup")
	c.createLog(t, "orders", &api.Layout{Nodes: []string{"n4", "n5", "n6"}})
	c.createLog(t, "stopped", &api.Layout{Nodes: []string{"n1", "n2", "n3"}}, "first")
	load := startLoad(t, cmd.endpoints, "orders")
	// The standby is a node without a copy, and so one of those that will be gone. On a
	// busy machine it may take n4 for lost, and then the log is not yet the one that this is about.
	await(t, "the three are frozen while another node sequences the log", func() bool {
		freeze(t, gone...)
		logs := must(at(t, rest[0]).Status(bounded(t)))(t).Logs
		sequencer := logs[slices.IndexFunc(logs, func(l *api.LogSummary) bool { return l.Name == "orders" })].Sequencer
		if slices.Contains(rest, c.Node(sequencer)) {
			return true
		}
		for _, p := range gone {
			require.NoError(t, p.Signal(syscall.SIGCONT))
		}
		must(c.client.Log("orders").Swap(bounded(t), &api.Layout{Nodes: []string{"n4", "n5", "n6"}}))(t)
		return false
	})
	for _, p := range gone {
		p.Kill()
	}
	require.EqualValues(t, 1, cmd.json("metadata", "backup", file, "--store-lost")["whole"])
	load.advance()

	c.restore(t, rest, file, "--store-lost")
	load.advance()
	c.requireAgreement(t, "orders", load.finish())
	c.awaitMembers(t, "n4", "n5", "n6")
	c.awaitProblem(t, `log "stopped" was restored`)

	// The log has gone on, so to take it for whole a second time would reuse its positions.
	c.Kill()
	require.Contains(t, cmd.fails("metadata", "restore", file, "--store-lost", "--name", "n4", "--dir", rest[0].Dir), "has served")
}

// A standby takes over without the store, and so it may after the backup, for example while the nodes are stopped in turn.
func TestALogThatFailsOverAfterItsLastBackupIsStillRestoredWhole(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 7})
	c.awaitAllHealthy(t)
	log := c.createLog(t, "orders", &api.Layout{Nodes: []string{"n5", "n6", "n7"}}, "first")
	var standby string
	await(t, "a node without a copy has prepared a successor", func() bool {
		standby = must(log.Chain(bounded(t)))(t).Successor.GetSequencer()
		return standby != "" && standby < "n5"
	})
	gone := slices.DeleteFunc(c.Nodes()[:4], func(p *localcluster.Process) bool { return p.Name == standby })
	rest := append(c.Nodes()[4:], c.Node(standby))
	for _, p := range rest {
		must(at(t, p).Log("orders").Chain(bounded(t)))(t) // Now it knows of the successor too.
	}
	freeze(t, gone...)
	for _, p := range gone {
		p.Kill()
	}
	cmd, file := command{t: t, endpoints: c.Endpoints()[5:]}, filepath.Join(t.TempDir(), "backup")
	require.EqualValues(t, 1, cmd.json("metadata", "backup", file, "--store-lost")["whole"])
	c.Node("n5").Kill()
	log = dial(t, cmd.endpoints).Log("orders")
	requireAppend(t, log, "second", 1)

	c.restore(t, rest, file, "--store-lost")
	requireAppend(t, log, "third", 2)
	c.requireAgreement(t, "orders", []string{"first", "second", "third"})
}

func TestTheLastMemberIsBackedUpAfterARestart(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	c.createLog(t, "orders", nil, "first")
	// A member's disk says that a change is committed only once a later one is synced.
	for range 3 {
		swap(t, at(t, c.Node("n3")).Log("orders"), "quorum")
	}
	c.awaitAllHealthy(t)
	c.Kill()
	require.NoError(t, c.Node("n3").Start())

	cmd := c.command(t)
	cmd.ok("node", "vouch", "n3")
	await(t, "the member has replayed its log", func() bool {
		return cmd.json("metadata", "backup", filepath.Join(t.TempDir(), "backup"), "--store-lost")["logs"] == 1.0
	})
}

func TestABackupWithoutTheStoreCountsALogOnlyIfItsOlderSegmentsAreInReach(t *testing.T) {
	t.Parallel()
	c := start(t, tolerantCluster(6))
	c.awaitAllHealthy(t)
	survivors, cmd := &api.Layout{Nodes: []string{"n4", "n5", "n6"}}, command{t: t, endpoints: c.Endpoints()[3:]}
	archives := map[string]string{"archived": t.TempDir(), "archive-gone": t.TempDir()}
	for name, older := range map[string][]string{
		"kept": survivors.Nodes, "one-copy": {"n1", "n2", "n4"}, "gone": {"n1", "n2", "n3"}, "archived": survivors.Nodes, "archive-gone": survivors.Nodes,
	} {
		log := c.createLog(t, name, &api.Layout{Nodes: older}, "old")
		must(log.Swap(bounded(t), survivors))(t)
		if dir, ok := archives[name]; ok {
			cmd.finishes("archive", name, "--to", "file://"+dir, "--yes")
			must(log.Swap(bounded(t), survivors))(t)
		}
		requireAppend(t, log, "new", 1)
	}
	c.awaitAllHealthy(t)
	freeze(t, c.Nodes()[:3]...)
	for _, p := range c.Nodes()[:3] {
		p.Kill()
	}
	require.NoError(t, os.RemoveAll(archives["archive-gone"]))

	file := filepath.Join(t.TempDir(), "backup")
	printed := cmd.ok("metadata", "backup", file, "--store-lost")
	backup := must(metastore.ReadBackup(bytes.NewReader(must(os.ReadFile(file))(t))))(t)
	whole := 0
	for _, l := range backup.Logs {
		// A busy machine may have moved a log's open segment to the three, and then that log is rightly not counted.
		want := l.Last && l.Chain.Name != "gone" && l.Chain.Name != "archive-gone"
		require.Equal(t, want, l.Whole, l.Chain.Name)
		if want {
			whole++
		}
	}
	require.NotZero(t, whole)
	require.Contains(t, printed, fmt.Sprintf("\n%d of the logs can be restored with nothing lost", whole))
}
