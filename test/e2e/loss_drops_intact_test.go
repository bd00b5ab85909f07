//go:build !race

package e2e

// One batch that is damaged on every copy of a sealed segment can be given up only together with the rest of that segment.
// The acknowledged entries behind it are intact, and must not be destroyed.

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

func TestAcceptingTheLossOfOneBatchKeepsTheIntactEntriesBehindIt(t *testing.T) {
	t.Parallel()
	c := start(t, tolerantCluster(3))
	c.awaitAllHealthy(t)
	want := []string{"before", strings.Repeat("x", 2000)}
	for i := range 20 {
		want = append(want, fmt.Sprint("intact ", i))
	}
	log := c.createLog(t, "orders", on(), want...)
	must(log.Swap(bounded(t), on()))(t)
	must(log.Swap(bounded(t), on()))(t)
	c.awaitAllHealthy(t)
	for _, p := range c.Nodes() {
		freeze(t, p)
	}
	c.Kill()
	for _, p := range c.Nodes() {
		for _, file := range copies(t, p) {
			damage(t, file)
		}
	}
	c.restart(t, c.Nodes()...)
	last := func() (text string, err error) {
		for entry, err := range log.Read(bounded(t), client.From(uint64(len(want)-1)), client.Limit(1)) {
			return string(entry.Data), err
		}
		return "", nil
	}
	require.Equal(t, want[len(want)-1], must(last())(t))

	t.Log(c.command(t).ok("log", "accept-loss", "orders", "--from", "0"))
	c.command(t).acceptLoss("orders")
	require.Equal(t, want[len(want)-1], must(last())(t), "an intact entry has left the log")
}

// The first batch has the segment's description, and there is no backup that has the segment.
func TestADamagedFirstBlockInTheArchiveCostsOnlyItselfAfterARestore(t *testing.T) {
	t.Parallel()
	damageFirstBlockAndRestore(t, true, false)
}

// The description is still read, so the restore misses nothing. A read meets the damage, as it would without a restore.
func TestADamagedEntryInTheArchivesFirstBlockCostsOnlyItselfAfterARestore(t *testing.T) {
	t.Parallel()
	damageFirstBlockAndRestore(t, false, false)
}

// Only the rotten description leads to the segment that a failover has added before it. So the restore asks whether that one is a clone's.
func TestADamagedFirstBlockInTheArchiveCostsOnlyItselfBehindAnExtraSegment(t *testing.T) {
	t.Parallel()
	for name, description := range map[string]bool{"description": true, "entry": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			damageFirstBlockAndRestore(t, description, true)
		})
	}
}

func damageFirstBlockAndRestore(t *testing.T, description, extraSegment bool) {
	config := tolerantCluster(3)
	if description { // Whether the restore asks depends on the segments, so the test makes them all.
		config.NodeArgs = append(config.NodeArgs, localtest.NoFalseFailovers...)
	}
	c := start(t, config)
	c.awaitAllHealthy(t)
	dir, cmd := t.TempDir(), c.command(t)
	log := c.createLog(t, "orders", on(), "before")
	if extraSegment {
		must(log.Swap(bounded(t), on()))(t)
	}
	must(log.Swap(bounded(t), &api.Layout{SegmentBytes: 1 << 20}))(t) // A roll would leave no intact entry in the segment.

	rotten := strings.Repeat("x", 300<<10) // It ends the block.
	for i, text := range []string{rotten, "intact", "intact too"} {
		requireAppend(t, log, text, 1+i)
	}
	cmd.finishes("archive", "orders", "--to", "file://"+dir, "--yes")
	requireAppend(t, log, "after", 4)
	must(log.Swap(bounded(t), on()))(t)
	holders := func(root string) (paths []string) {
		_ = filepath.WalkDir(root, func(path string, _ fs.DirEntry, _ error) error {
			if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(rotten[:200])) { // A disk has a checksum in every sector.
				paths = append(paths, path)
			}
			return nil
		})
		return paths
	}
	await(t, "only the archive has the segment", func() bool {
		return !slices.ContainsFunc(c.Nodes(), func(p *localcluster.Process) bool { return len(holders(filepath.Join(p.Dir, "segments"))) > 0 })
	})
	c.awaitAllHealthy(t)
	c.Kill()
	object := holders(dir)[0]
	data := must(os.ReadFile(object))(t)
	data[1<<16] ^= 1
	if description {
		data[80] ^= 1 // behind a length and a header
	}
	require.NoError(t, os.WriteFile(object, data, 0o600))

	c.restore(t, c.Nodes())
	if description {
		c.awaitProblem(t, "is damaged (file://"+dir)
	} else {
		cmd.start("read", "orders", "--from", "1")
		c.awaitProblem(t, "file://"+dir+": batches 0 to 2 fail their checksum")
	}
	if description && extraSegment {
		c.awaitProblem(t, "may be a clone's")
		cmd.ok("log", "confirm", "orders")
	}
	cmd.acceptLoss("orders")
	requireAppend(t, log, "restored", 5)
	require.Equal(t, "before", strings.TrimSpace(cmd.ok("read", "orders", "--to", "1")))
	require.Contains(t, cmd.fails("read", "orders", "--from", "1"), "was lost")
	require.Equal(t, "intact\nintact too\nafter\nrestored", strings.TrimSpace(cmd.ok("read", "orders", "--from", "2")))
}
