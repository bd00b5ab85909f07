package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

// reserve is what a node leaves free for the metadata store.
const reserve = 256 << 20

// withSmallDisks runs body in a process with mounts of its own, on a cluster in which
// the named nodes each have a small file system. It skips if the system allows neither.
func withSmallDisks(t *testing.T, nodes int, names []string, body func(*cluster)) {
	const binaryVariable = "SWITCHYARD_TEST_MOUNTS"
	t.Parallel()
	if binary := os.Getenv(binaryVariable); binary != "" {
		config := localcluster.Config{Binary: binary, Dir: t.TempDir(), Nodes: nodes}
		for _, name := range names {
			dir := filepath.Join(config.Dir, name)
			require.NoError(t, os.Mkdir(dir, 0o700))
			if err := syscall.Mount("tmpfs", dir, "tmpfs", 0, "size=512m,mode=700"); err != nil {
				t.Skip("cannot mount:", err)
			}
			t.Cleanup(func() { require.NoError(t, syscall.Unmount(dir, syscall.MNT_DETACH)) })
		}
		body(start(t, config))
		return
	}
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run", "^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), binaryVariable+"="+localtest.Binary(t))
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	output, err := cmd.CombinedOutput()
	if _, ran := errors.AsType[*exec.ExitError](err); err != nil && !ran || strings.Contains(string(output), "--- SKIP") {
		t.Skipf("a process cannot have mounts of its own here: %v\n%s", err, output)
	}
	require.NoError(t, err, "%s", output)
}

func free(t *testing.T, node *localcluster.Process) int64 {
	var stat syscall.Statfs_t
	require.NoError(t, syscall.Statfs(node.Dir, &stat))
	return int64(stat.Bavail) * int64(stat.Bsize)
}

// squeeze has a stranger take all but so many bytes of a node's disk.
func squeeze(t *testing.T, node *localcluster.Process, left int64) (release func()) {
	file, err := os.Create(filepath.Join(node.Dir, "stranger"))
	require.NoError(t, err)
	defer file.Close()
	for free(t, node) > left {
		if _, err := file.Write(make([]byte, 1<<20)); err != nil {
			require.ErrorIs(t, err, syscall.ENOSPC)
		}
	}
	return func() { require.NoError(t, os.Remove(file.Name())) }
}

func bulky(i int) string { return fmt.Sprint(i, strings.Repeat(".", 256<<10)) }

// requireKept checks that each node, asked alone, has the entries from a trim point on.
func (c *cluster) requireKept(t *testing.T, want []string, trim uint64) {
	for _, node := range c.Nodes() {
		var got []string
		for entry, err := range at(t, node).Log("orders").Read(bounded(t), client.From(trim)) {
			require.NoError(t, err)
			got = append(got, string(entry.Data))
		}
		require.True(t, slices.Equal(want[trim:], got), "%s has other entries", node.Name)
	}
}

func TestALogLeavesADiskThatHasNoByteLeft(t *testing.T) {
	withSmallDisks(t, 4, []string{"n4"}, func(c *cluster) {
		full, layout := c.Node("n4"), &api.Layout{Nodes: []string{"n4", "n1", "n2"}}
		log := c.createLog(t, "orders", layout)
		var want []string
		appendSome := func() {
			for range 20 {
				want = append(want, bulky(len(want)))
				requireAppend(t, log, want[len(want)-1], len(want)-1)
			}
		}
		appendSome()
		must(log.Swap(bounded(t), layout))(t)
		appendSome()
		require.Equal(t, "n4", openSegment(t, log).Sequencer)

		release := squeeze(t, full, 0)
		appendSome()
		await(t, "the log has left", func() bool {
			open := openSegment(t, log)
			return open.Sequencer != "n4" && !slices.Contains(open.Nodes, "n4")
		})
		appendSome()
		c.awaitProblem(t, "node n4 gets no new segments")
		c.requireAgreement(t, "orders", want)

		require.EqualValues(t, 60, must(log.Trim(bounded(t), 60))(t))
		await(t, "the trim has freed the full disk", func() bool { return free(t, full) >= 20*int64(len(want[0])) })
		release()
		c.awaitHealthy(t)
		c.requireKept(t, want, 60)
	})
}

func TestTrimmingRevivesALogThatHasFilledEveryDisk(t *testing.T) {
	withSmallDisks(t, 3, []string{"n1", "n2", "n3"}, func(c *cluster) {
		log := c.createLog(t, "orders", &api.Layout{SegmentBytes: 4 << 20})
		for _, node := range c.Nodes() {
			squeeze(t, node, reserve+32<<20)
		}
		allFull := func() bool {
			return !slices.ContainsFunc(c.status(t).Nodes, func(n *api.NodeStatus) bool { return n.State != "degraded" })
		}
		var want []string
		try := func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			position, err := log.Append(ctx, []byte(bulky(len(want))))
			if err == nil {
				require.EqualValues(t, len(want), position)
			}
			want = append(want, bulky(len(want))) // The writer keeps it, and lands it when it can.
			return err == nil
		}
		for try() {
			require.Less(t, len(want), 200, "the log has eaten into the reserve")
		}
		await(t, "every disk is full", allFull)

		// Appends are refused, and everything else goes on, even through the loss of the sequencer.
		tail := must(log.Tail(bounded(t)))(t)
		sequencer := c.Node(openSegment(t, log).Sequencer)
		sequencer.Kill()
		require.Equal(t, tail, must(log.Tail(bounded(t)))(t))
		c.restart(t, sequencer)
		c.awaitAllSay(t, `log "orders" takes no appends, because the disks`)
		for _, node := range c.Nodes() {
			c.requireRefusedForRoom(t, node)
		}
		c.requireKept(t, want[:tail], 0)

		const trim = 100
		require.EqualValues(t, trim, must(log.Trim(bounded(t), trim))(t))
		for range 20 {
			want = append(want, bulky(len(want)))
			requireAppend(t, log, want[len(want)-1], len(want)-1)
		}
		c.requireKept(t, want, trim)
	})
}
