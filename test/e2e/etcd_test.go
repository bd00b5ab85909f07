package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/etcdtest"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

var onEtcd = &api.Layout{Protocol: "etcd"}

// etcdMembers lists the nodes that are members of the etcd protocol.
func (c *cluster) etcdMembers(t *testing.T) (members []*localcluster.Process) {
	t.Helper()
	for _, n := range c.status(t).Nodes {
		if n.EtcdMember {
			members = append(members, c.Node(n.Name))
		}
	}
	return members
}

// awaitEtcdWhole waits until every running node counts all the members of the etcd protocol as up, and voting.
func (c *cluster) awaitEtcdWhole(t *testing.T) {
	t.Helper()
	for _, p := range c.Nodes() {
		if !p.Running() {
			continue
		}
		client := at(t, p)
		await(t, p.Name+" finds the etcd protocol whole", func() bool {
			status, err := client.Status(bounded(t))
			require.NoError(t, err)
			return status.UnderReplicatedSegments == 0 && !strings.Contains(findings(status), "etcd")
		})
	}
}

// awaitNoEtcdData waits until no running node has any of the etcd protocol's data.
func (c *cluster) awaitNoEtcdData(t *testing.T) {
	t.Helper()
	await(t, "the etcd protocol's data is gone", func() bool {
		return !slices.ContainsFunc(c.Nodes(), func(p *localcluster.Process) bool {
			left, _ := os.ReadDir(filepath.Join(p.Dir, "etcd"))
			return p.Running() && len(left) > 0
		})
	})
}

// Only one disk is ever lost. The member that is down for maintenance and the one on the
// lesser disk are a majority, and neither has the entries that the third acknowledged.
func TestAMemberOfTheEtcdProtocolDoesNotVoteFromALesserDisk(t *testing.T) {
	t.Parallel()
	lesser := map[string]func(*testing.T, *localcluster.Process) func() error{
		"empty": disks["empty"], "older": disks["older"],
		"only the member's data older": func(t *testing.T, p *localcluster.Process) func() error { return must(p.Snapshot("etcd"))(t) },
		"only the member's data gone": func(_ *testing.T, p *localcluster.Process) func() error {
			return func() error { return os.RemoveAll(filepath.Join(p.Dir, "etcd")) }
		},
	}
	for kind, prepare := range lesser {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			// Nobody is replaced. The metadata is elsewhere, so that its own guard cannot be what makes the log wait.
			// The fourth node is a witness. With none, an older disk would look just like the power cut itself.
			c := start(t, localcluster.Config{Nodes: 4, Metadata: etcdtest.Start(t, etcd.Metadata).Endpoints(), NodeArgs: []string{"--repair-after", "1h"}})
			c.awaitAllHealthy(t)
			want := []string{"order 0", "order 1"}
			log := c.createLog(t, "orders", onEtcd, want...)
			c.awaitEtcdWhole(t)
			members := c.etcdMembers(t)
			slow, spoilt, behind := members[0], members[1], members[2]

			behind.Kill()
			corrupt := prepare(t, spoilt)
			for i := 2; i < 100; i++ {
				want = append(want, fmt.Sprint("order ", i))
				requireAppend(t, log, want[i], i)
			}
			outliveTheWindow()
			c.cutPower()
			require.NoError(t, corrupt())
			c.restart(t, slices.DeleteFunc(c.Nodes(), func(p *localcluster.Process) bool { return p == slow })...)

			ctx, cancel := context.WithTimeout(t.Context(), 2*undecided)
			defer cancel()
			tail, err := log.Tail(ctx)
			require.Error(t, err, "the tail was decided, as %d", tail)
			awaitProblem(t, at(t, spoilt), "the member of the etcd protocol on "+spoilt.Name+" is held back")
			awaitProblem(t, at(t, behind), "the etcd protocol takes no appends")

			c.restart(t, slow)
			if !strings.Contains(kind, "older") {
				vouchBesideEmptied(t, spoilt, slow, behind)
			}
			want = append(want, "another order")
			requireAppend(t, log, "another order", 100)
			c.requireAgreement(t, "orders", want)

			// It gets a new membership, and its vote counts again.
			c.awaitAllHealthy(t)
			slow.Kill()
			requireAppend(t, log, "the last order", 101)
		})
	}
}

func TestALostMemberOfTheEtcdProtocolIsReportedAndThenReplaced(t *testing.T) {
	t.Parallel()
	c := start(t, hasty)
	c.awaitAllHealthy(t)
	log := c.createLog(t, "orders", onEtcd, "on etcd")
	swap(t, log, "quorum")
	c.awaitAllHealthy(t)
	require.Equal(t, []string{"n1", "n2", "n3"}, chain(t, log)[0].Nodes)

	c.Node("n3").Kill()
	require.NoError(t, c.Node("n3").Wipe())
	await(t, "the segment on etcd is under-replicated", func() bool { return chain(t, log)[0].UnderReplicated })
	awaitProblem(t, c.client, "the etcd protocol's members")

	successor := c.join(t, c.Node("n1"))
	await(t, "the segment is on n4", func() bool { return slices.Equal(chain(t, log)[0].Nodes, []string{"n1", "n2", "n4"}) })
	c.awaitEtcdWhole(t)
	c.awaitMembers(t, "n1", "n2", "n4")

	c.Node("n1").Kill()
	swap(t, at(t, successor).Log("orders"), "etcd")
	requireAppend(t, log, "with the vote of n4", 1)
	c.requireAgreement(t, "orders", []string{"on etcd", "with the vote of n4"})
}

func TestAMemberOfTheEtcdProtocolIsSafeToRemoveOnlyOnceAnotherHasItsEntries(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3, NodeArgs: append([]string{"--repair-after", "1h"}, localtest.NoFalseFailovers...)})
	c.awaitAllHealthy(t)
	log := c.createLog(t, "orders", &api.Layout{Protocol: "etcd", Nodes: []string{"n1"}})
	load := startLoad(t, c.Endpoints(), "orders")

	require.NoError(t, c.client.RetireNode(bounded(t), "n3"))
	progress := must(c.client.Retirement(bounded(t), "n3"))(t)
	require.False(t, progress.Done)
	require.EqualValues(t, len(chain(t, log)), progress.SegmentsLeft)
	require.Contains(t, strings.Join(progress.Stuck, "\n"), "n3 is still a member of the etcd protocol")

	c.join(t, c.Node("n1"))
	require.Zero(t, c.command(t).start("node", "retire", "n3", "--wait").wait())
	c.Node("n3").Kill()
	c.Node("n2").Kill()
	load.advance()
	c.requireAgreement(t, "orders", load.finish())
}

func TestTheEtcdProtocolHasMembersOnlyWhileItHasSegments(t *testing.T) {
	t.Parallel()
	c := start(t, hasty)
	log := c.createLog(t, "orders", &api.Layout{SegmentBytes: 16 << 10})
	load := startLoad(t, c.Endpoints(), "orders")
	require.Empty(t, c.etcdMembers(t))
	require.NoDirExists(t, filepath.Join(c.Node("n1").Dir, "etcd"))

	swap(t, log, "etcd")
	require.Len(t, c.etcdMembers(t), 3)
	before := len(chain(t, log))
	await(t, "the log has some segments on etcd", func() bool { return len(chain(t, log)) > before+3 })
	require.Equal(t, "orders is on quorum\n", c.command(t).finishes("migrate", "orders", "--to", "quorum"))
	load.advance()
	want := load.finish()

	await(t, "the etcd protocol has no members", func() bool { return len(c.etcdMembers(t)) == 0 })
	c.awaitNoEtcdData(t)
	c.requireAgreement(t, "orders", want)

	swap(t, log, "etcd")
	requireAppend(t, log, "on the next generation", len(want))
	c.awaitAllHealthy(t)
}

func TestTheEtcdProtocolIsFirstUsedWhileOneOfThreeNodesIsFrozen(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3, NodeArgs: []string{"--repair-after", "1h"}})
	c.createLog(t, "orders", nil, "before")
	c.awaitHealthy(t)
	frozen := c.Node("n3")
	require.NoError(t, frozen.Signal(syscall.SIGSTOP))
	log := at(t, c.Node("n1"), c.Node("n2")).Log("orders")
	swap(t, log, "etcd")
	requireAppend(t, log, "during", 1)
	require.NoError(t, frozen.Signal(syscall.SIGCONT))
	c.requireAgreement(t, "orders", []string{"before", "during"})
}

func TestALogLeavesAnEtcdClusterThatHasLostItsMajorityForGood(t *testing.T) {
	t.Parallel()
	// Three are killed, and a log on an own etcd changes only while most nodes are up.
	c := start(t, localcluster.Config{Nodes: 7, Metadata: etcdtest.Start(t, etcd.Metadata).Endpoints(), NodeArgs: hasty.NodeArgs})
	c.awaitAllHealthy(t)
	want := []string{"first", "second"}
	log := c.createLog(t, "orders", &api.Layout{Protocol: "etcd", Nodes: []string{"n1"}}, want...)
	swap(t, log, "etcd")
	c.awaitEtcdWhole(t)
	members := c.etcdMembers(t)
	lost := members[len(members)/2:]
	for _, p := range lost {
		p.Kill()
	}
	awaitProblem(t, c.client, "switchyard migrate LOG --to quorum")

	require.Equal(t, "orders is on quorum\n", c.command(t).finishes("migrate", "orders", "--to", "quorum"))
	for _, p := range lost {
		require.Zero(t, c.command(t).start("node", "retire", p.Name, "--wait").wait())
	}
	swap(t, log, "etcd")
	requireAppend(t, log, "third", 2)
	c.requireAgreement(t, "orders", append(want, "third"))
}

func TestSegmentsOnTheEtcdProtocolOutliveARestoreOfTheMetadata(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	log := c.createLog(t, "orders", onEtcd, "first")
	swap(t, log, "quorum")
	backup := filepath.Join(t.TempDir(), "backup")
	c.command(t).ok("metadata", "backup", backup)
	c.Kill()
	for _, p := range c.Nodes() {
		c.command(t).ok("metadata", "restore", backup, "--name", p.Name, "--dir", p.Dir)
	}
	c.restart(t, c.Nodes()...)
	require.Equal(t, "first", strings.TrimSpace(c.command(t).ok("read", "orders", "--to", "1")))
	await(t, "the etcd protocol has its members", func() bool { return len(c.etcdMembers(t)) == 3 })
}

// Each member keeps its last transactions in memory, and in an overload all of them are as large as they may be.
func TestAnOverloadedEtcdLogPushesBackAndThenDrains(t *testing.T) {
	c := start(t, localcluster.Config{Nodes: 3, Binary: localtest.PlainBinary(t)})
	log := c.createLog(t, "orders", onEtcd, "x")
	var writers []*client.Writer
	for range 4 {
		writer := log.NewWriter()
		defer writer.Close()
		writers = append(writers, writer)
	}
	entry := client.Batch{Entries: [][]byte{make([]byte, 16<<10)}}
	for i := range (900 << 20) / (16 << 10) {
		require.NoError(t, writers[i%len(writers)].Send(t.Context(), entry, func(_ uint64, err error) { assert.NoError(t, err) }))
	}
	ended := time.Now()
	for _, writer := range writers {
		require.NoError(t, writer.Flush(bounded(t)))
	}
	require.Less(t, time.Since(ended), 15*time.Second, "the time that the backlog took to drain")

	for _, node := range c.Nodes() {
		_, profile := fetch(t, node.HTTP+"/debug/pprof/heap?gc=1&debug=1")
		live := must(strconv.Atoi(regexp.MustCompile(`# HeapAlloc = (\d+)`).FindStringSubmatch(profile)[1]))(t)
		require.Less(t, live>>20, 512, "MiB that %s has live", node.Name)
	}
}
