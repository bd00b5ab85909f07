// Another cluster can come to the addresses of a node's metadata members, as after a restore. The node must not take that store for its own.
// A node takes whichever etcd answers at its members' addresses for its own metadata store: nothing compares the cluster's ID.
// So the nodes of one cluster read and write the store of another that has come to those addresses, as after a restore.

package e2e

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

// The machines that a restore has left out come back by themselves, while the restored cluster is still making their copies again.
func TestMachinesThatARestoreLeftOutDeleteNothingOfTheRestoredCluster(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 6, NodeArgs: []string{"--repair-after", "2s"}})
	c.awaitAllHealthy(t)
	gone, rest := c.Nodes()[:3], c.Nodes()[3:]
	cmd, file := command{t: t, endpoints: c.Endpoints()[3:]}, filepath.Join(t.TempDir(), "backup")
	old, open := on("n4", "n5", "n1"), on("n4", "n5", "n6")
	log := c.createLog(t, "orders", old)
	want := grow(t, log, grow(t, log, grow(t, log, nil, old), old), open)
	c.awaitAllHealthy(t)
	cmd.ok("metadata", "backup", file)

	// The procedure "A restore without all the disks". At a real size the repair that follows takes hours, which a long wait stands in for.
	c.Kill()
	for _, p := range rest {
		p.Command[slices.Index(p.Command, "--repair-after")+1] = "1h"
	}
	c.restore(t, rest, file)
	c.client = dial(t, cmd.endpoints)
	log = c.client.Log("orders")
	c.awaitProblem(t, "is read-only up to position")
	_, advice, _ := strings.Cut(cmd.ok("log", "accept-loss", "orders", "--from", fmt.Sprint(len(want)), "--timeout", testTimeout.String()), "  switchyard ")
	cmd.ok(append(strings.Fields(advice), "--timeout", testTimeout.String())...)
	must(log.Append(bounded(t), []byte("after the restore")))(t)
	kept, _ := readUntilGap(t, log, 0)
	requireEntries(t, want, kept, "a reader of the restored cluster")
	holders := func() (all []string) {
		for _, s := range must(log.Chain(bounded(t)))(t).Segments {
			if s.Start < uint64(len(want)) && s.Bytes > 0 {
				all = append(all, fmt.Sprint(s.Number, slices.Sorted(slices.Values(s.Nodes))))
			}
		}
		return all
	}
	before := holders()

	// They have not been restored, so they are no part of this cluster, and cannot speak to its nodes.
	for _, p := range gone {
		require.NoError(t, p.Start())
		time.Sleep(1500 * time.Millisecond) // Machines do not boot in step.
	}
	taken := func(holders string) bool { return strings.HasSuffix(holders, "[n1 n2 n3]") }
	for end := time.Now().Add(20 * time.Second); time.Now().Before(end) && !slices.ContainsFunc(holders(), taken); {
		time.Sleep(100 * time.Millisecond)
	}
	time.Sleep(3 * time.Second)
	t.Logf("the segments were on %v, and are on %v", before, holders())
	for i := 2; i < len(want); i += 4 { // One of each segment, whose text is in no other entry.
		held := slices.ContainsFunc(rest, func(p *localcluster.Process) bool {
			return slices.ContainsFunc(copies(t, p), func(file string) bool { return find(file, want[i]) >= 0 })
		})
		if !held {
			t.Errorf("the restored cluster's nodes have deleted every copy of entry %d", i)
		}
	}
	for _, p := range gone {
		p.Kill()
	}

	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	var got []string
	for entry, err := range log.Read(ctx) {
		if api.AsError(err).GetCode() == api.Error_LOST {
			break
		}
		require.NoError(t, err, "no node of the restored cluster has failed, and it had these entries")
		got = append(got, string(entry.Data))
	}
	requireEntries(t, want, got, "a reader of the restored cluster")
}

// The three initial members come back on empty disks, as machines with local disks do when they are stopped in a cloud.
// They found an empty cluster. The two that had joined hold the last copies of the real one's metadata.
func TestTheLastMembersKeepTheirDataWhenTheInitialMembersReturnEmpty(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	survivors := []*localcluster.Process{c.join(t, c.Node("n1")), c.join(t, c.Node("n1"))}
	c.awaitMembers(t, "n1", "n2", "n3", "n4", "n5")
	c.createLog(t, "orders", on("n4", "n5", "n1"), "first")
	c.awaitAllHealthy(t)

	initial := c.Nodes()[:3]
	for _, p := range initial {
		freeze(t, p)
	}
	for _, p := range initial {
		p.Kill()
		require.NoError(t, p.Wipe())
	}
	for _, p := range initial {
		require.NoError(t, p.Start())
	}
	time.Sleep(15 * time.Second)

	for _, p := range survivors {
		if files, _ := filepath.Glob(filepath.Join(p.Dir, "metadata", "member", "wal", "*.wal")); len(files) == 0 {
			t.Errorf("%s has deleted its copy of the metadata store, one of the last two", p.Name)
		}
	}
	// The procedure "A lost majority".
	cmd := command{t: t, endpoints: localcluster.Endpoints(survivors)}
	require.EqualValues(t, 1, cmd.json("metadata", "backup", filepath.Join(t.TempDir(), "rescue"), "--store-lost")["logs"])
}

// A restore leaves one machine out, and that machine then boots by itself.
func TestAMachineThatARestoreLeftOutDoesNotStopTheRepairOfItsCopies(t *testing.T) {
	t.Parallel()
	c := start(t, five("--repair-after", "8s", "--repair-rate", "256KiB")) // A segment takes seconds to copy, as a full one does.
	c.awaitAllHealthy(t)
	left, layout := c.Node("n5"), &api.Layout{Nodes: []string{"n1", "n2", "n5"}}
	log := c.createLog(t, "orders", layout)
	for i := range 6 {
		requireAppend(t, log, bulkyOrder(i), i)
	}
	swapTo := func(nodes ...string) { must(log.Swap(bounded(t), &api.Layout{Nodes: nodes}))(t) }
	swapTo("n1", "n2", "n3")
	requireAppend(t, log, "in the open segment", 6)
	c.awaitAllHealthy(t)
	cmd, file := command{t: t, endpoints: c.Endpoints()[:4]}, filepath.Join(t.TempDir(), "backup")
	cmd.ok("metadata", "backup", file)

	c.restore(t, c.Nodes()[:4], file)
	log = dial(t, cmd.endpoints).Log("orders")
	requireAppend(t, log, "after the restore", 7)
	require.NoError(t, left.Start())

	for deadline := time.Now().Add(45 * time.Second); names(t, log, left.Name); time.Sleep(100 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "1.5 MiB still have only two copies in the restored cluster, which has two nodes to spare")
	}
}

func bulkyOrder(i int) string { return fmt.Sprint("order ", i, strings.Repeat(".", 256<<10)) }

// The initial members come back on empty disks, and the other two restart. One member of the etcd protocol is enough to get its entries back, if it keeps them.
func TestTheLastMembersOfTheEtcdProtocolKeepTheirEntriesWhenTheInitialMembersReturnEmpty(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3, NodeArgs: []string{"--repair-after", "5s"}})
	survivors := []*localcluster.Process{c.join(t, c.Node("n1")), c.join(t, c.Node("n1"))}
	c.awaitMembers(t, "n1", "n2", "n3", "n4", "n5")
	c.createLog(t, "orders", onEtcd, "first")
	await(t, "the etcd protocol has five members", func() bool { return len(c.etcdMembers(t)) == 5 })
	c.awaitAllHealthy(t)
	c.command(t).ok("status", "--wait", "--timeout", testTimeout.String())

	c.Kill()
	for _, p := range c.Nodes()[:3] {
		require.NoError(t, p.Wipe())
	}
	for _, p := range c.Nodes() {
		require.NoError(t, p.Start())
	}
	time.Sleep(25 * time.Second)
	for _, p := range survivors {
		if files, _ := filepath.Glob(filepath.Join(p.Dir, "etcd", "*", "member", "snap", "db")); len(files) == 0 {
			t.Errorf("%s has deleted its copy of the entries on the etcd protocol, one of the last two", p.Name)
		}
	}
}
