package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

// The data is a cluster and a backup, which a9582569 wrote. A backup and a standby followed the log up
// to position 3, and their copiers were stopped. The log then grew to 5, and their two cursors hold a trim to there.
func TestTheBackupsAndCursorsOfAnEarlierReleaseGoOn(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Dir: unpackStored(t, "a9582569-copiers")})
	run, log, url := c.command(t), backedUp{c.client.Log("orders"), t, c}, "file://"+storedArchive
	restored := func(name string) []string {
		run.ok("log", "restore", name, "--from", url)
		return readAll(t, c.client.Log(name))
	}
	require.Equal(t, []string{"0", "1", "2"}, restored("untouched"))
	old := must(log.Cursors(bounded(t), ""))(t)
	require.Equal(t, []uint64{3, 3}, log.cursors())

	// A run that finds the mount point bare begins another backup, which the old cursor is not for.
	volume := must(os.Readlink(storedArchive))(t)
	require.NoError(t, os.Rename(volume, volume+".away"))
	require.NoError(t, os.Mkdir(volume, 0o700))
	for range 2 {
		_, stderr, exitCode := run.run([]string{"log", "backup", "orders", "--to", url})
		require.Zero(t, exitCode, stderr)
		require.Equal(t, old, must(log.Cursors(bounded(t), ""))(t))
		require.Contains(t, stderr, "check that the right volume is mounted")
	}
	require.NoError(t, os.RemoveAll(volume))
	require.NoError(t, os.Rename(volume+".away", volume))

	require.EqualValues(t, 2, run.json("log", "copy", "orders", "spare")["entries"])
	require.Equal(t, []uint64{3, 5}, log.cursors())
	require.EqualValues(t, 2, run.json("log", "backup", "orders", "--to", url)["entries"])
	require.Equal(t, []uint64{5, 5}, log.cursors())
	for name := range must(log.Cursors(bounded(t), ""))(t) {
		require.NotContains(t, old, name)
	}
	log.grow(6)
	require.EqualValues(t, 5, must(log.Trim(bounded(t), 6))(t))
	run.ok("log", "backup", "orders", "--to", url)
	require.Equal(t, []string{"0", "1", "2", "3", "4", "5"}, restored("continued"))
	require.Equal(t, []string{"0", "1", "2", "3", "4"}, readAll(t, c.client.Log("spare")))
}
