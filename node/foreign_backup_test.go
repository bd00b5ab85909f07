package node

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/recovery"
)

func TestABackupOfAnAncestorIsNotForeignThoughAllItsLogsAreGone(t *testing.T) {
	f, err := openDataDir(t.TempDir(), "n6", "")
	require.NoError(t, err)
	defer f.close()
	require.NoError(t, f.update(func(m *memory) { m.Cluster, m.Ancestors = "now", []string{"before"} }))
	require.NoError(t, os.WriteFile(f.path(manifestFile), []byte(`{"format": 2, "logs": [{"id": 7}]}`), 0o600))

	logs := []metastore.BackedUpLog{{Chain: new(chain.Chain)}}
	require.True(t, f.foreignTo(&metastore.Backup{Cluster: "another", Logs: logs}))
	require.False(t, f.foreignTo(&metastore.Backup{Cluster: "before", Logs: logs}))
}

func TestANodeDoesNotFallBackIntoAClusterThatBeganAsTheSameBackup(t *testing.T) {
	dir, backup := t.TempDir(), newOrigin(backupID(metastore.NoBackup()), "")
	f, err := openDataDir(dir, "n1", "")
	require.NoError(t, err)
	require.NoError(t, f.update(func(m *memory) { m.Cluster, m.Backup = "left", backup }))
	f.close()
	require.NoError(t, Restore("n1", dir, RestoreOptions{}))
	f, err = openDataDir(dir, "n1", "")
	require.NoError(t, err)
	defer f.close()

	r, tickets := &incarnation{dataDir: f}, map[string]uint64{"n1": f.get().Ticket}
	require.False(t, r.suits(nodeInfo{charter: charter{Cluster: "left", Backup: backup, Tickets: tickets}}))
	require.True(t, r.suits(nodeInfo{charter: charter{Cluster: "next", Backup: backup, Tickets: tickets, Descent: f.get().Descent}}))
}

func TestARestoreThatIsRepeatedStillKnowsThatTheLogsHaveGoneOn(t *testing.T) {
	dir := t.TempDir()
	f, err := openDataDir(dir, "n1", "")
	require.NoError(t, err)
	require.NoError(t, f.update(func(m *memory) { m.Cluster, m.Backup, m.Ancestors = "now", "rescue", []string{"before"} }))
	f.close()
	require.NoError(t, Restore("n1", dir, RestoreOptions{}))
	f, err = openDataDir(dir, "n1", "")
	require.NoError(t, err)
	defer f.close()
	require.True(t, f.servedBeyond(&metastore.Backup{Cluster: "before"}))
	require.False(t, f.servedBeyond(&metastore.Backup{Cluster: "now"}))
}

func TestARestoreThatIsRepeatedForgetsTheFirstBackup(t *testing.T) {
	dir := t.TempDir()
	for _, cluster := range []string{"wrong", "right"} {
		backup := metastore.NoBackup()
		backup.Cluster = cluster
		var file bytes.Buffer
		require.NoError(t, backup.Write(&file))
		require.NoError(t, Restore("n1", dir, RestoreOptions{Backup: &file}))
	}
	f, err := openDataDir(dir, "n1", "")
	require.NoError(t, err)
	defer f.close()
	require.Equal(t, []string{"right"}, f.get().Ancestors)
}

// The node had lost its disk, and founded an empty cluster. That cluster's backup is the newest, so the operator tries it first.
func TestAnEmptiedNodeCountsAsLostThoughItWasFirstGivenTheEmptyClustersBackup(t *testing.T) {
	for name, c := range map[string]struct {
		second        string
		started, lost bool
	}{
		"then the right one":              {second: "real", lost: true},
		"then none":                       {lost: true},
		"then the same":                   {second: "empty"},
		"started, and then the right one": {second: "real", started: true, lost: true},
		"started, and then the same":      {second: "empty", started: true},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			with := func(use func(*dataDir)) {
				f, err := openDataDir(dir, "n1", "")
				require.NoError(t, err)
				defer f.close()
				use(f)
			}
			restore := func(cluster string) {
				backup := metastore.NoBackup()
				backup.Cluster = cluster
				var file bytes.Buffer
				require.NoError(t, backup.Write(&file))
				require.NoError(t, Restore("n1", dir, RestoreOptions{Backup: &file}))
			}
			with(func(f *dataDir) {
				require.NoError(t, f.update(func(m *memory) { m.Cluster = "empty" }))
				require.NoError(t, os.MkdirAll(f.path(segmentsDir), 0o700))
				require.NoError(t, os.WriteFile(f.path(manifestFile), []byte(`{"format": 2, "disk": 1, "complete": true}`), 0o600))
			})
			restore("empty")
			if c.started {
				with(func(f *dataDir) {
					require.NoError(t, f.update(func(m *memory) { m.Cluster = "restored" }))
					require.NoError(t, os.Remove(f.path(backupFile)))
				})
			}
			restore(c.second)
			with(func(f *dataDir) {
				file, err := f.manifest()
				require.NoError(t, err)
				manifest, err := recovery.ReadManifest(file.Found)
				require.NoError(t, err)
				require.Equal(t, c.lost, manifest.Disk == 0, "whether it counts as lost")
				require.Equal(t, !c.lost, slices.Contains(f.get().Ancestors, "empty"), "whether the empty cluster is an ancestor")
			})
		})
	}
}

// The node had lost its disk, and founded a cluster in which a program made its log again. The backup is from before the first log.
func TestABackupWithoutLogsIsForeignThoughARestoreWasFirstRunWithNone(t *testing.T) {
	dir := t.TempDir()
	f, err := openDataDir(dir, "n1", "")
	require.NoError(t, err)
	require.NoError(t, f.update(func(m *memory) { m.Cluster = "new" }))
	require.NoError(t, os.WriteFile(f.path(manifestFile), []byte(`{"format": 2, "logs": [{"id": 1}]}`), 0o600))
	f.close()
	require.NoError(t, Restore("n1", dir, RestoreOptions{}))
	f, err = openDataDir(dir, "n1", "")
	require.NoError(t, err)
	defer f.close()
	require.True(t, f.foreignTo(&metastore.Backup{Cluster: "real"}))
	require.False(t, f.foreignTo(&metastore.Backup{Cluster: "new"}))
	require.False(t, f.foreignTo(&metastore.Backup{Cluster: "later", Ancestors: []string{"new"}}))
	require.False(t, f.foreignTo(metastore.NoBackup()))
}
