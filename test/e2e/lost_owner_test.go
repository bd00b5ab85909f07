package e2e

import (
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/blob/blobtest"
)

// Nothing tells a restored cluster whether it is a rehearsal. An archive that has lost its records of who owns a log does not either.
func TestARestoredClusterDoesNotClaimAnArchiveThatHasLostItsOwnerRecords(t *testing.T) {
	t.Parallel()
	c := start(t, shortNotice)
	archive, another := blobtest.Directory(t), blobtest.Directory(t)
	dir := must(url.Parse(archive))(t).Path
	objects := func() []string { return must(filepath.Glob(filepath.Join(dir, "??", "*")))(t) }
	log := c.createLog(t, "orders", on())
	want := grow(t, log, grow(t, log, grow(t, log, nil, on()), on()), on())
	c.command(t).finishes("archive", "orders", "--before", "8", "--to", archive, "--yes")
	c.awaitAllHealthy(t)
	before := objects()
	require.NotEmpty(t, before)

	c.restore(t, c.Nodes())
	require.NoError(t, os.RemoveAll(filepath.Join(dir, "owners")))
	restored, cmd := dial(t, c.Endpoints()), command{t: t, endpoints: c.Endpoints()}
	log = restored.Log("orders")
	requireAppend(t, log, "after the restore", len(want))
	cmd.ok("log", "confirm", "orders")
	must(log.Trim(bounded(t), 8))(t)
	await(t, "status says that the trimmed segments stay", func() bool {
		require.Equal(t, before, objects(), "the restored cluster has deleted what another may need")
		status, err := restored.Status(bounded(t))
		return err == nil && slices.ContainsFunc(status.Warnings, func(w string) bool { return strings.Contains(w, "take-archives") })
	})

	// An archive that the log never used is free.
	cmd.finishes("archive", "orders", "--before", "12", "--to", another, "--yes")

	cmd.ok("metadata", "take-archives", "--yes")
	await(t, "the trimmed segments are deleted", func() bool { return len(objects()) == 0 })
}

func TestOneCommandTakesTheArchivesOfSeveralAncestors(t *testing.T) {
	t.Parallel()
	c := start(t, shortNotice)
	for _, name := range []string{"first", "second"} {
		c.createLog(t, name, on(), "entry")
		c.command(t).finishes("archive", name, "--to", blobtest.Directory(t), "--yes")
		c.awaitManifests(t, `"`+name+`"`)
		c.restore(t, c.Nodes())
		c.client = dial(t, c.Endpoints())
		requireAppend(t, c.client.Log(name), "after the restore", 1)
	}
	c.command(t).ok("metadata", "take-archives", "--yes")
	c.command(t).ok("metadata", "take-archives") // Nothing is left to confirm.
}
