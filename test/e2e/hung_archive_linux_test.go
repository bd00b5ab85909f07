//go:build !race

// A directory archive may hang, as a hard NFS mount does when its server is gone. Reads must then turn to the mirror, a lost
// machine's copies must be made again, a node must stop when told to, and reads that are given up must not pile up threads.

package e2e

import (
	"context"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/blob/blobtest"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

// hangArchive puts a named pipe in the place of each object, so that opening any of them never returns.
func hangArchive(t *testing.T, location string) {
	t.Helper()
	hung := 0
	require.NoError(t, filepath.WalkDir(must(url.Parse(location))(t).Path, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		hung++
		if err := syscall.Mkfifo(path+".pipe", 0o600); err != nil {
			return err
		}
		return os.Rename(path+".pipe", path)
	}))
	require.NotZero(t, hung)
}

// startWithHungArchive returns a log whose first segments are in an archive that hangs, and in a mirror that works.
func startWithHungArchive(t *testing.T) (c *cluster, want []string) {
	c = start(t, small)
	archive, mirror := blobtest.Directory(t), blobtest.Directory(t)
	log := c.createLog(t, "orders", on())
	want = grow(t, log, grow(t, log, grow(t, log, nil, on()), on()), on())
	c.command(t).finishes("archive", "orders", "--before", "8", "--to", archive, "--mirror", mirror)
	c.awaitHealthy(t)
	hangArchive(t, archive)
	return c, want
}

func TestAReadTakesTheMirrorWhileTheArchiveHangs(t *testing.T) {
	t.Parallel()
	c, want := startWithHungArchive(t)
	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second) // A request to an archive is given 5 s.
	defer cancel()
	var got []string
	for entry, err := range c.client.Log("orders").Read(ctx) {
		require.NoError(t, err, "the mirror is intact, and the read has had %d of %d entries", len(got), len(want))
		got = append(got, string(entry.Data))
	}
	requireEntries(t, want, got, "a reader")
}

func TestANodeStopsThoughItsArchiveHangs(t *testing.T) {
	t.Parallel()
	c, _ := startWithHungArchive(t)
	node := c.Node("n1")
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	for range at(t, node).Log("orders").Read(ctx) { // Whether it is served is another test's concern.
	}
	require.NoError(t, node.Signal(syscall.SIGTERM))
	// That is what the systemd unit allows.
	require.Eventually(t, func() bool { return !node.Running() }, 30*time.Second, poll, "the node is still running 30 s after SIGTERM")
}

func TestReadsOfAHungArchiveLeaveNoThreadsBehind(t *testing.T) {
	t.Parallel()
	c, _ := startWithHungArchive(t)
	node := c.Node("n1")
	log := at(t, node).Log("orders")
	var readers sync.WaitGroup
	end := time.Now().Add(45 * time.Second)
	for range 64 {
		readers.Go(func() {
			for i := 0; i < 250 && node.Running() && time.Now().Before(end); i++ {
				ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
				for range log.Read(ctx, client.From(1), client.To(2)) {
				}
				cancel()
			}
		})
	}
	readers.Wait()
	threads := must(os.ReadDir(fmt.Sprintf("/proc/%d/task", node.PID())))(t)
	require.Less(t, len(threads), 1000, "the node keeps a thread for each read that was given up, and Go ends a process at 10,000")
}

func TestALostMachinesCopiesAreMadeAgainWhileAnArchiveHangs(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 4, NodeArgs: []string{"--repair-after", "1s"}})
	archive, layout := blobtest.Directory(t), on("n1", "n2", "n4")

	// Two logs archive their segments, and the archive hangs.
	var archiving []*client.Log
	for _, name := range []string{"audit", "events"} {
		log := c.createLog(t, name, on())
		policy := &api.Policy{ArchiveTo: archive, ArchiveAfter: durationpb.New(time.Second)}
		require.NoError(t, log.SetPolicy(bounded(t), policy, client.Confirmed))
		grow(t, log, nil, on())
		await(t, "a segment is archived", func() bool { return chain(t, log)[0].Protocol == "archive" })
		archiving = append(archiving, log)
	}
	hangArchive(t, archive)
	for _, log := range archiving {
		for range 12 {
			must(log.Append(bounded(t), []byte("to be archived")))(t)
			must(log.Swap(bounded(t), on()))(t)
		}
	}

	// A third has nothing to do with the archive.
	log := c.createLog(t, "orders", layout)
	var want []string
	for range 8 {
		want = grow(t, log, want, layout)
	}
	time.Sleep(4 * time.Second) // The other logs' segments come of age.
	c.Node("n4").Kill()
	deadline := time.Now().Add(30 * time.Second)
	for names(t, log, "n4") {
		require.True(t, time.Now().Before(deadline), "30 s after n4 was lost, with a node to spare, segments of a log that has no archive still have two copies")
		time.Sleep(100 * time.Millisecond)
	}
}
