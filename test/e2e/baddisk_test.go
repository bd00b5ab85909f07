package e2e

import (
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
	"github.com/switchyard-log/switchyard/internal/meta/embedded"
)

func metadataMembers(status *api.StatusResponse) (members []string) {
	for _, n := range status.Nodes {
		if n.MetadataMember {
			members = append(members, n.Name)
		}
	}
	return members
}

// The disk belongs to the node whose loss hurts most: it sequences the log and leads the metadata store.
//
// It does not run beside other tests. A disk is slow only by comparison, and their writes would slow the sound ones.
func TestABadDiskIsAFailedMachine(t *testing.T) {
	rig := localtest.DiskRig(t)
	for name, fault := range map[string]func(*localcluster.Disk) error{
		"hung": (*localcluster.Disk).Hang,
		"dead": (*localcluster.Disk).Die,
		"slow": func(d *localcluster.Disk) error { return d.Slow(250 * time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := start(t, localcluster.Config{Nodes: 4, DiskRig: rig, NodeArgs: []string{"--repair-after", "2s"}})
			var bad string
			await(t, "the metadata store has a leader", func() bool { bad = c.status(t).MetadataLeader; return bad != "" })
			log := c.createLog(t, "orders", &api.Layout{Nodes: []string{bad}, SegmentBytes: 64 << 10})
			load := startLoad(t, c.Endpoints(), "orders")
			await(t, "the log has some segments", func() bool { return len(chain(t, log)) > 2 })

			require.NoError(t, fault(c.Node(bad).Disk))
			failed := time.Now()
			load.advance()
			require.Less(t, time.Since(failed), maxOutage, "appends waited for the bad disk")
			c.awaitProblem(t, "the disk of node "+bad)
			require.Less(t, time.Since(failed), maxOutage, "the bad disk went unnoticed")
			load.advance()
			await(t, "the log and its copies have left", func() bool { return openSegment(t, log).Sequencer != bad && !names(t, log, bad) })
			var others []string
			for _, p := range c.Nodes() {
				if p.Name != bad {
					others = append(others, p.Name)
				}
			}
			c.awaitMembers(t, others...)
			t.Logf("the disk was replaced after %v", time.Since(failed))
			require.Less(t, time.Since(failed), 2*maxOutage, "the bad disk kept its copies or its membership")
			require.False(t, c.status(t).Healthy, "the disk is still bad")

			// The cluster can again lose any one machine, even while the bad one stays.
			second := c.Node(openSegment(t, log).Sequencer)
			second.Kill()
			load.advance()

			require.NoError(t, c.Node(bad).Disk.Heal())
			c.restart(t, second)
			c.awaitHealthy(t)
			c.requireAgreement(t, "orders", load.finish())
		})
	}
}

// No append waits for this disk, so only the node's own fsyncs can show that it hangs.
func TestAHungDiskThatHoldsNoLogLosesItsMetadataMembership(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 4, DiskRig: localtest.DiskRig(t), NodeArgs: []string{"--repair-after", "2s"}})
	c.awaitHealthy(t)
	require.NoError(t, c.Node("n3").Disk.Hang())
	failed := time.Now()
	c.awaitProblem(t, "the disk of node n3")
	require.Less(t, time.Since(failed), maxOutage)
	c.awaitMembers(t, "n1", "n2", "n4")
	require.Less(t, time.Since(failed), 2*maxOutage)
}

func TestDisksThatAreAllSlowAreLeftAlone(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 4, DiskRig: localtest.DiskRig(t), NodeArgs: []string{"--repair-after", "5s"}})
	log := c.createLog(t, "orders", nil)
	for _, p := range c.Nodes() {
		require.NoError(t, p.Disk.Slow(60*time.Millisecond))
	}
	for i := 0; slices.ContainsFunc(c.status(t).Nodes, func(n *api.NodeStatus) bool { return n.Fsync.AsDuration() < 60*time.Millisecond }); i++ {
		requireAppend(t, log, "entry", i)
	}
	c.awaitHealthy(t)
	require.Equal(t, []string{"n1", "n2", "n3"}, metadataMembers(c.status(t)))
}

// A leader whose every step waits for its disk cannot hand over while it has writes to pass on.
// One of the three nodes leads the etcd protocol, so each has its turn.
func TestTheEtcdProtocolDeposesALeaderWithAVerySlowDisk(t *testing.T) {
	t.Parallel()
	const delay = 800 * time.Millisecond
	c := start(t, localcluster.Config{Nodes: 3, DiskRig: localtest.DiskRig(t), NodeArgs: []string{"--repair-after", "1h"}})
	c.createLog(t, "orders", &api.Layout{Protocol: "etcd"})
	load := startLoad(t, c.Endpoints(), "orders")
	for _, p := range c.Nodes() {
		c.awaitHealthy(t)
		require.NoError(t, p.Disk.Slow(delay))
		c.awaitProblem(t, "the disk of node "+p.Name)
		await(t, "appends no longer wait for the disk of "+p.Name, func() bool {
			log := c.status(t).Logs[0].Status
			return log.LatencyP50 != nil && log.LatencyP50.AsDuration() < delay
		})
		require.NoError(t, p.Disk.Heal())
	}
	c.requireAgreement(t, "orders", load.finish())
}

// Cutting the file short makes its pages fault just as a dead disk does, whatever the kernel has cached.
func TestANodeWhoseDiskFailsUnderEtcdsMemoryMapStopsAndSaysWhy(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("elsewhere the node crashes")
	}
	c := start(t, small)
	log, bad := c.createLog(t, "orders", nil, "before"), c.Node("n3")
	c.awaitHealthy(t)
	require.NoError(t, os.Truncate(filepath.Join(bad.Dir, "metadata", "member", "snap", "db"), 0))
	await(t, "the node has stopped", func() bool { swap(t, log, "quorum"); return !bad.Running() })
	require.Equal(t, embedded.ExitDiskFault, bad.Wait().ExitCode())
	require.Contains(t, string(must(os.ReadFile(bad.Log))(t)), "repair or replace the disk")
	requireAppend(t, log, "after", 1)

	require.NoError(t, bad.Wipe())
	c.restart(t, bad)
	c.awaitHealthy(t)
	c.requireAgreement(t, "orders", []string{"before", "after"})
}

func TestALogIsDeletedThoughItsSequencersDiskIsSlow(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 4, DiskRig: localtest.DiskRig(t)})
	c.createLog(t, "orders", &api.Layout{Nodes: []string{"n1", "n2", "n4"}}, "first")
	require.NoError(t, c.Node("n1").Disk.Slow(800*time.Millisecond))
	require.NoError(t, at(t, c.Node("n2")).DeleteLog(bounded(t), "orders"))
}

// A new member asks the first of the others for the memberships, and that one has not yet heard of it.
func TestANewMemberOutwaitsOneThatLags(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 6, DiskRig: localtest.DiskRig(t), NodeArgs: []string{"--repair-after", "1h"}})
	await(t, "the store has five members", func() bool { return len(metadataMembers(c.status(t))) == 5 })
	c.command(t).ok("status", "--wait")
	var members, others []*localcluster.Process
	voters := metadataMembers(c.status(t))
	for _, p := range c.Nodes() {
		if slices.Contains(voters, p.Name) {
			members = append(members, p)
		} else {
			others = append(others, p)
		}
	}
	slices.SortFunc(members, func(a, b *localcluster.Process) int { return strings.Compare(a.Endpoint, b.Endpoint) })
	spare := others[0]
	said := func(text string) bool { return strings.Contains(string(must(os.ReadFile(spare.Log))(t)), text) }

	require.NoError(t, members[0].Disk.Hang())
	defer members[0].Disk.Heal()
	c.awaitProblem(t, "the disk of node "+members[0].Name)
	c.command(t).ok("node", "retire", members[4].Name)
	await(t, "the new member has asked the one that lags", func() bool { return said("error validating peerURLs") })
	require.NoError(t, members[0].Disk.Heal())
	await(t, "the retiring node has lost its membership", func() bool { return !slices.Contains(metadataMembers(c.status(t)), members[4].Name) })
	require.False(t, said("does not hold its data"), "it gave its membership up")
}
