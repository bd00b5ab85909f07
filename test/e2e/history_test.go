package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/blob/blobtest"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

// on is a layout of small segments, the first of which is on the given nodes.
func on(nodes ...string) *api.Layout { return &api.Layout{Nodes: nodes, SegmentBytes: 64 << 10} }

// grow appends a sealed segment to a log that holds want, and returns what it then holds.
func grow(t *testing.T, log *client.Log, want []string, next *api.Layout) []string {
	t.Helper()
	for range 4 {
		want = append(want, fmt.Sprintf("%d %s", len(want), strings.Repeat("x", 2000)))
		requireAppend(t, log, want[len(want)-1], len(want)-1)
	}
	_, err := log.Swap(bounded(t), next)
	require.NoError(t, err)
	return want
}

// finishes runs a command that shows progress, and returns its result.
func (c command) finishes(args ...string) string {
	c.t.Helper()
	stdout, stderr, exitCode := c.run(args)
	require.Zero(c.t, exitCode, "%v: %s", args, stderr)
	return stdout
}

func copies(t *testing.T, node *localcluster.Process) []string {
	files, err := filepath.Glob(filepath.Join(node.Dir, "segments", "*.copy"))
	require.NoError(t, err)
	return files
}

// awaitTidy waits until each running node holds as many copies as a log's chain gives it.
func (c *cluster) awaitTidy(t *testing.T, log *client.Log) {
	t.Helper()
	await(t, "the nodes hold just what the chain names", func() bool {
		named := map[string]int{}
		now := must(log.Chain(bounded(t)))(t)
		for _, s := range append(now.Segments, now.Successor) {
			for _, node := range s.GetNodes() {
				if s.End == nil || s.Bytes > 0 {
					named[node]++
				}
			}
		}
		return !slices.ContainsFunc(c.Nodes(), func(n *localcluster.Process) bool { return n.Running() && len(copies(t, n)) != named[n.Name] })
	})
}

// objects lists those of an archive that belong to segments.
func objects(t *testing.T, location string) []blob.Object {
	store, err := blob.Open(t.Context(), location)
	require.NoError(t, err)
	objects, err := store.List(t.Context(), "")
	require.NoError(t, err)
	return slices.DeleteFunc(objects, func(o blob.Object) bool { return strings.HasPrefix(o.Name, "owners/") })
}

func TestArchivedHistoryOutlivesItsDisksAndGoesWhenTrimmed(t *testing.T) {
	blobtest.Each(t, func(t *testing.T, location string) {
		c := start(t, localcluster.Config{Nodes: 3, NodeArgs: localtest.NoFalseFailovers})
		log := c.createLog(t, "orders", on())
		want := grow(t, log, grow(t, log, grow(t, log, nil, on()), on()), on())

		done := c.command(t).finishes("archive", "orders", "--before", "9", "--to", location, "--yes")
		require.Contains(t, done, "orders is archived before 8")
		var protocols []string
		for _, s := range chain(t, log) {
			protocols = append(protocols, s.Protocol)
		}
		require.Equal(t, []string{"archive", "archive", "quorum", "quorum"}, protocols)

		// The open segment is sealed for the purpose, and the next sequencer starts from the archive.
		want = append(want, "last")
		requireAppend(t, log, "last", 12)
		c.command(t).finishes("archive", "orders", "--to", location, "--yes")
		await(t, "a successor is prepared", func() bool { return must(log.Chain(bounded(t)))(t).Successor != nil })
		c.awaitTidy(t, log)
		// On a busy machine a takeover may add a segment at any moment, so the copies cannot be counted.
		segments := chain(t, log)
		for i, s := range segments {
			archived := s.Start < uint64(len(want))
			if !archived && segments[i-1].Start == s.Start {
				require.Regexp(t, "sequencer .* was lost", s.Reason, "the log was rolled twice")
			}
			require.Equal(t, archived, s.Protocol == "archive", "segment %d", s.Number)
			require.Equal(t, archived, len(s.Nodes) == 0, "the nodes of segment %d", s.Number)
		}
		c.Kill()
		c.restart(t, c.Processes()...)
		c.requireAgreement(t, "orders", want)

		_, err := log.Trim(bounded(t), 13)
		require.NoError(t, err)
		await(t, "the archive is empty", func() bool {
			c.command(t).ok("metadata", "purge-archives", "--yes")
			return len(objects(t, location)) == 0
		})
	})
}

func TestALostArchiveIsReportedOrRefilledFromItsMirror(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3, NodeArgs: []string{"--scrub-archive-every", "1s"}})
	dir, mirror := t.TempDir(), blobtest.Directory(t)
	location := (&url.URL{Scheme: "file", Path: dir}).String()
	mirrored, alone := c.createLog(t, "mirrored", on()), c.createLog(t, "alone", on())
	want := grow(t, mirrored, nil, on())
	grow(t, alone, nil, on())
	c.command(t).finishes("archive", "mirrored", "--to", location, "--mirror", mirror)
	c.command(t).finishes("archive", "alone", "--to", location, "--yes")
	require.Equal(t, mirror, chain(t, mirrored)[0].Mirror)

	require.NoError(t, os.Rename(dir, filepath.Join(t.TempDir(), "gone")))
	c.requireAgreement(t, "mirrored", want)
	c.awaitProblem(t, "has the only copy")
	require.False(t, c.status(t).Healthy)
	c.command(t).ok("log", "accept-loss", "alone", "--from", "0", "--to", "4", "--yes")
	c.awaitProblem(t, "mkdir -p "+filepath.Join(dir, ".unfinished"))
	require.NoDirExists(t, dir, "only an operator knows that the volume is lost, and not merely away")
	require.NoError(t, os.MkdirAll(filepath.Join(dir, ".unfinished"), 0o700))
	await(t, "the archive is refilled", func() bool { return len(objects(t, location)) == len(objects(t, mirror)) })
	c.awaitHealthy(t)
}

func TestAnArchiveThatCannotBeWrittenSaysSoAndLosesNothing(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	log := c.createLog(t, "orders", on())
	want := grow(t, log, nil, on())
	obstacle := filepath.Join(t.TempDir(), "a file")
	require.NoError(t, os.WriteFile(obstacle, nil, 0o600))

	require.Contains(t, c.command(t).fails("archive", "orders", "--to", "ftp://host"), "is neither")
	_, err := log.Archive(bounded(t), 4, (&url.URL{Scheme: "file", Path: obstacle}).String(), client.Confirmed)
	require.NoError(t, err)
	awaitStuck(t, "not a directory", func() (*api.Progress, error) { return log.Moving(bounded(t)) })

	c.command(t).ok("archive", "orders", "--cancel")
	await(t, "the move is given up", func() bool { return !chain(t, log)[0].Moving })
	c.awaitHealthy(t)
	c.requireAgreement(t, "orders", want)
}

func TestAPolicyReachesAnIdleLog(t *testing.T) {
	t.Parallel()
	c, location := start(t, shortNotice), blobtest.Directory(t)
	log := c.createLog(t, "orders", nil, "first", "second")
	trimPoint := func() uint64 {
		bounds, err := log.Bounds(bounded(t))
		require.NoError(t, err)
		return bounds.TrimPoint
	}

	c.command(t).ok("log", "policy", "orders", "--archive-to", location, "--archive-after", "1s", "--yes")
	await(t, "the entries are archived", func() bool { return chain(t, log)[0].Location == location })
	require.Equal(t, []string{"first", "second"}, readAll(t, log))

	require.NoError(t, log.SetCursor(bounded(t), "slow", 1))
	policy := c.command(t).json("log", "policy", "orders", "--retain-age", "1s", "--yes")
	require.Equal(t, location, policy["archive_to"], "one flag changed another's part")
	await(t, "retention reaches the cursor", func() bool { return trimPoint() == 1 })

	c.command(t).ok("log", "policy", "orders", "--cursor-age", "1s", "--yes")
	await(t, "retention passes the cursor", func() bool { return trimPoint() == 2 })
	await(t, "the archive is empty", func() bool { return len(objects(t, location)) == 0 })
	require.Len(t, chain(t, log), 1, "an idle log went on rolling")
}

func TestTrimmingFreesTheOpenSegment(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	// One batch is in one segment however often the log rolls, and this one is worth freeing.
	entry := bytes.Repeat([]byte("x"), api.MaxBatchBytes/4)
	log := c.createLog(t, "orders", nil)
	_, err := log.Append(bounded(t), entry, entry, entry, entry)
	require.NoError(t, err)
	var held string
	await(t, "n1 has the entries", func() bool {
		for _, file := range copies(t, c.Node("n1")) {
			if data, _ := os.ReadFile(file); bytes.Count(data, entry[:1]) >= 4*len(entry) {
				held = file
			}
		}
		return held != ""
	})
	_, err = log.Trim(bounded(t), 4)
	require.NoError(t, err)
	await(t, "the file is gone", func() bool { _, err := os.Stat(held); return errors.Is(err, fs.ErrNotExist) })
	requireAppend(t, log, "next", 4)
}

// The replica that was away: its history is in every protocol, partly on a machine
// that is gone, and moves and shrinks while it reads.
func TestAReaderFarBehindGetsEveryEntryOrTheTrimPoint(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{NodeArgs: []string{"--repair-after", "1s"}})
	log := c.createLog(t, "orders", &api.Layout{Protocol: "etcd", SegmentBytes: 16 << 10})
	load := startLoad(t, c.Endpoints()[:4], "orders")
	for _, protocol := range []string{"etcd", "quorum", "striped", "quorum"} {
		_, err := log.Swap(bounded(t), &api.Layout{Protocol: protocol, Nodes: []string{"n5", "n4"}})
		require.NoError(t, err)
		load.advance()
	}
	archived, err := log.Archive(bounded(t), chain(t, log)[1].Start, blobtest.Directory(t), client.Confirmed)
	require.NoError(t, err)
	await(t, "the first segment is archived", func() bool { return chain(t, log)[0].Protocol == "archive" })
	c.Node("n5").Kill()

	// Each pass starts from the beginning, so some pass crosses each move.
	var passes [][]string
	require.NoError(t, c.client.RetireNode(bounded(t), "n5"))
	require.NoError(t, log.Migrate(bounded(t), "quorum"))
	await(t, "everything has moved", func() bool {
		passes = append(passes, readAll(t, log))
		retirement, err := c.client.Retirement(bounded(t), "n5")
		require.NoError(t, err)
		migration, err := log.Moving(bounded(t))
		require.NoError(t, err)
		return retirement.Done && migration.Done
	})
	load.advance()
	want := load.finish()
	for _, pass := range passes {
		requireEntries(t, want[:len(pass)], pass, "a reader during the moves")
	}

	// A reader stops after its first entry, with far more to come than any buffer holds.
	big := []byte(strings.Repeat("x", api.MaxBatchBytes))
	_, err = log.Swap(bounded(t), &api.Layout{SegmentBytes: 8 << 20})
	require.NoError(t, err)
	var last uint64
	for range 64 {
		last, err = log.Append(bounded(t), big)
		require.NoError(t, err)
	}
	next := archived
	for entry, err := range log.Read(bounded(t), client.From(archived)) {
		if err != nil {
			require.Equal(t, last, requireError(t, api.Error_TRIMMED, err))
			return
		}
		require.Equal(t, next, entry.Position)
		if next++; entry.Position == archived {
			_, err := log.Trim(bounded(t), last)
			require.NoError(t, err)
			await(t, "the segments are dropped", func() bool { return len(chain(t, log)) <= 2 })
		}
	}
	t.Fatal("trimming did not overtake the reader")
}
