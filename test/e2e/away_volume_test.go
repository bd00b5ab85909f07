package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

// All the nodes see the same bare mount point, as they do if it is their file server that has lost its mount.
func TestNoSegmentIsArchivedWhileTheArchivesVolumeIsAway(t *testing.T) {
	t.Parallel()
	c, dir := start(t, small), filepath.Join(t.TempDir(), "archive")
	log := c.createLog(t, "orders", nil, "first")
	c.command(t).finishes("archive", "orders", "--to", "file://"+dir, "--yes")
	requireAppend(t, log, "second", 1)
	swap(t, log, "quorum")

	require.NoError(t, os.Rename(dir, dir+".away"))
	must(log.Archive(bounded(t), 2, "file://"+dir, client.Confirmed))(t)
	awaitStuck(t, "mount its volume", func() (*api.Progress, error) { return log.Moving(bounded(t)) })
	c.Kill()
	c.restart(t, c.Nodes()...)
	awaitStuck(t, "mount its volume", func() (*api.Progress, error) { return log.Moving(bounded(t)) })
	require.NoDirExists(t, dir)
	require.NoError(t, os.Rename(dir+".away", dir))
	c.command(t).finishes("archive", "orders", "--to", "file://"+dir, "--yes")
	c.requireAgreement(t, "orders", []string{"first", "second"})
}

func TestNoArchiveIsBegunBesideOneWhoseVolumeIsAway(t *testing.T) {
	t.Parallel()
	c, volume := start(t, small), filepath.Join(t.TempDir(), "volume")
	c.createLog(t, "orders", nil, "first")
	c.command(t).finishes("archive", "orders", "--to", "file://"+volume+"/orders", "--yes")
	log := c.createLog(t, "bills", nil, "first")
	swap(t, log, "quorum")

	require.NoError(t, os.Rename(volume, volume+".away"))
	must(log.Archive(bounded(t), 1, "file://"+volume+"/bills", client.Confirmed))(t)
	awaitStuck(t, "mount its volume", func() (*api.Progress, error) { return log.Moving(bounded(t)) })
	require.NoDirExists(t, volume)
	require.NoError(t, os.Rename(volume+".away", volume))
	c.command(t).finishes("archive", "bills", "--to", "file://"+volume+"/bills", "--yes")
	c.requireAgreement(t, "bills", []string{"first"})
}
