//go:build !race

package e2e

// A node comes back on an older disk, and the only nodes that could refute it start a moment after it.
// It must not vote or answer meanwhile: a node that was down while the disk was copied knows no better than it does.

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

// askTheUninformed lets some nodes refuse or wait. But a tail or a position that they do give must lie beyond what was acknowledged.
func askTheUninformed(t *testing.T, acknowledged int, nodes ...*localcluster.Process) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), maxOutage)
	defer cancel()
	log := at(t, nodes...).Log("orders")
	tail, err := log.Tail(ctx)
	if err != nil {
		return
	}
	assert.GreaterOrEqual(t, int(tail), acknowledged, "a tail check does not cover the acknowledged appends")
	if position, err := log.Append(ctx, []byte("a newer entry")); err == nil {
		assert.GreaterOrEqual(t, int(position), acknowledged, "an append got the position of an acknowledged entry")
	}
}

// requireLogBegins checks that each node, asked alone, has a log that begins with these entries.
func (c *cluster) requireLogBegins(t *testing.T, want []string) {
	t.Helper()
	for _, node := range c.Nodes() {
		require.True(t, node.Running(), "with every node back, %s has ended", node.Name)
		ctx, cancel := context.WithTimeout(t.Context(), 2*maxOutage)
		defer cancel()
		var got []string
		for entry, err := range at(t, node).Log("orders").Read(ctx) {
			require.NoError(t, err, "with every node back, a reader at %s", node.Name)
			got = append(got, string(entry.Data))
		}
		requireEntries(t, want, got[:min(len(got), len(want))], "with every node back, a reader at "+node.Name)
	}
}

func TestAnOlderDiskFromWhileOthersWereDownLosesNoEntry(t *testing.T) {
	t.Parallel()
	for name, stage := range map[string]struct {
		nodes    int
		protocol string
		// down are away when n2's disk is copied, and late start after the others.
		down, late []string
	}{
		"quorum on three": {3, "quorum", []string{"n3"}, []string{"n1"}},
		"etcd on three":   {3, "etcd", []string{"n3"}, []string{"n1"}},
		"quorum on five":  {5, "quorum", []string{"n3", "n4"}, []string{"n1", "n5"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := start(t, localcluster.Config{Nodes: stage.nodes})
			c.awaitAllHealthy(t)
			pick := func(among bool, names []string) []*localcluster.Process {
				return slices.DeleteFunc(c.Nodes(), func(p *localcluster.Process) bool { return slices.Contains(names, p.Name) != among })
			}
			want := []string{"order 0"}
			c.createLog(t, "orders", &api.Layout{Protocol: stage.protocol, Nodes: []string{"n1", "n2", "n3"}}, want...)
			c.awaitAllHealthy(t)
			outliveTheWindow()
			// False failovers on a starved machine can move the log to both of the nodes that are about to go, which are then its majority.
			await(t, "the log is on its first nodes", func() bool {
				log, first := c.client.Log("orders"), []string{"n1", "n2", "n3"}
				if stage.nodes == len(first) || slices.Equal(slices.Sorted(slices.Values(openSegment(t, log).Nodes)), first) {
					return true
				}
				must(log.Swap(bounded(t), &api.Layout{Nodes: first}))(t)
				c.awaitAllHealthy(t)
				outliveTheWindow()
				return false
			})

			for _, p := range pick(true, stage.down) {
				p.Kill()
			}
			rollBack := must(c.Node("n2").Snapshot())(t)
			log := at(t, c.Node("n1")).Log("orders")
			for i := 1; i < 100; i++ {
				want = append(want, fmt.Sprint("order ", i))
				requireAppend(t, log, want[i], i)
				time.Sleep(30 * time.Millisecond)
			}
			outliveTheWindow()

			c.Kill()
			require.NoError(t, rollBack())
			for _, p := range pick(false, stage.late) {
				require.NoError(t, p.Start())
			}
			askTheUninformed(t, len(want), pick(false, stage.late)...)

			for _, p := range pick(true, stage.late) {
				require.NoError(t, p.Start())
			}
			time.Sleep(undecided)
			c.requireLogBegins(t, want)
		})
	}
}

// keepCountAndCopies is Snapshot for the files that appends change. It takes milliseconds, where a copy of etcd's files would outlast the moment.
func keepCountAndCopies(t *testing.T, p *localcluster.Process) (rollBack func()) {
	list := func() []string {
		return append(must(filepath.Glob(filepath.Join(p.Dir, "counter.*")))(t), must(filepath.Glob(filepath.Join(p.Dir, "segments", "*")))(t)...)
	}
	freeze(t, p)
	time.Sleep(poll)
	kept := map[string][]byte{}
	for _, name := range list() {
		kept[name] = must(os.ReadFile(name))(t)
	}
	require.NoError(t, p.Signal(syscall.SIGCONT))
	return func() {
		for _, name := range list() {
			require.NoError(t, os.Remove(name))
		}
		for name, contents := range kept {
			require.NoError(t, os.WriteFile(name, contents, 0o600))
		}
	}
}

// Five nodes with their witnesses. Two replicas are cut off under load. One of them is killed,
// and the other comes back as it was at the cut. The other three run all along.
func TestABusyReplicaOnItsDiskFromBeforeACutLosesNoEntry(t *testing.T) {
	t.Parallel()
	cl := startCuttable(t, 5)
	n1, n2 := cl.Node("n1"), cl.Node("n2")
	cl.createLog(t, "orders", &api.Layout{Nodes: []string{"n1", "n2", "n3"}})
	cl.awaitAllHealthy(t)

	var (
		mu     sync.Mutex
		want   []string
		ending sync.WaitGroup
	)
	acknowledged := func() []string { mu.Lock(); defer mu.Unlock(); return slices.Clone(want) }
	ctx, stop := context.WithCancel(t.Context())
	w := at(t, n1).Log("orders").NewWriter()
	ending.Go(func() {
		for i := 0; ; i++ {
			text := fmt.Sprint("order ", i)
			if _, err := w.Append(ctx, client.Batch{Entries: [][]byte{[]byte(text)}}); err != nil {
				return
			}
			mu.Lock()
			want = append(want, text)
			mu.Unlock()
		}
	})
	time.Sleep(2 * time.Second)

	heal := cl.cutOff(n1, n2)
	rollBack := keepCountAndCopies(t, n2)
	atTheCut := len(acknowledged())
	time.Sleep(2 * time.Second)
	stop()
	ending.Wait()
	require.NoError(t, w.Close())
	t.Logf("%d appends were acknowledged before the cut, and %d after it", atTheCut, len(acknowledged())-atTheCut)

	n1.Kill()
	n2.Kill()
	rollBack()
	heal()
	cl.revive(t, n2)
	askTheUninformed(t, len(acknowledged()), cl.Node("n4"), cl.Node("n5"))

	cl.revive(t, n1)
	require.NoError(t, cl.WaitReady(bounded(t)))
	cl.requireLogBegins(t, acknowledged())
}

// Every node is back at once, and answers. The members do not wait for the one that has the entry, since the first majority elects a leader.
func TestAMemberOfTheEtcdProtocolThatLosesItsLastWriteLosesNoEntry(t *testing.T) {
	t.Parallel()
	c := start(t, tolerantCluster(3))
	c.awaitAllHealthy(t)
	want := []string{"order 0"}
	c.createLog(t, "orders", &api.Layout{Protocol: "etcd", Nodes: []string{"n1"}}, want...)
	n1, n2, n3 := c.Node("n1"), c.Node("n2"), c.Node("n3")
	data, earlier := filepath.Join(n2.Dir, "etcd"), filepath.Join(t.TempDir(), "etcd")

	for range 10 { // Any of the three may win the election.
		c.awaitAllHealthy(t)
		log := at(t, n1).Log("orders")
		must(log.Swap(bounded(t), &api.Layout{Nodes: []string{"n1"}}))(t)
		want = append(want, fmt.Sprint("order ", len(want)))
		requireAppend(t, log, want[len(want)-1], len(want)-1)
		outliveTheWindow()

		require.NoError(t, exec.Command("cp", "-Rp", data, earlier).Run()) // Nothing is being written.
		freeze(t, n3)
		want = append(want, fmt.Sprint("order ", len(want)))
		requireAppend(t, log, want[len(want)-1], len(want)-1)
		c.Kill()
		require.NoError(t, os.RemoveAll(data))
		require.NoError(t, os.Rename(earlier, data))
		c.restart(t, n1, n2, n3)
		c.requireLogBegins(t, want)
	}
}
