package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/meta/metastore"
)

const (
	oneID     = "1111111111111111"
	anotherID = "2222222222222222"
	oldID     = "0123456789abcdef"
	newerID   = "fedcba9876543210"
)

// directoryOf returns a data directory of n4 that has been in a cluster, or an empty one if that has no ID.
func directoryOf(t *testing.T, c charter) string {
	dir := t.TempDir()
	f, err := openDataDir(dir, "n4", "")
	require.NoError(t, err)
	defer f.close()
	require.NoError(t, f.update(func(m *memory) { m.charter = c }))
	return dir
}

func TestARestoreThatLacksAGoodIDLeavesTheDirectoryAsItIs(t *testing.T) {
	for name, c := range map[string]struct {
		was      charter
		id, says string
	}{
		"a word":                {charter{Cluster: oldID}, "restore", "is not the ID of a restore"},
		"the cluster's ID":      {charter{Cluster: oldID}, oldID, "needs a new ID"},
		"the last restore's ID": {charter{Cluster: oldID, Backup: newOrigin("digest", oneID)}, oneID, "needs a new ID"},
		"none, on an own etcd":  {charter{Cluster: oldID, Metadata: []string{"etcd:2379"}}, "", "etcd of your own needs an ID"},
		"none, on no founder":   {charter{Cluster: oldID, Tickets: map[string]uint64{"n1": 1}}, "", "n4 is no initial member"},
	} {
		t.Run(name, func(t *testing.T) {
			dir := directoryOf(t, c.was)
			require.ErrorContains(t, Restore("n4", dir, RestoreOptions{ID: c.id}), c.says)
			f, err := openDataDir(dir, "n4", "")
			require.NoError(t, err)
			defer f.close()
			require.Equal(t, c.was, f.get().charter)
			require.NoFileExists(t, filepath.Join(dir, backupFile))
		})
	}
}

func TestWhichRestoreADirectoryJoins(t *testing.T) {
	for name, c := range map[string]struct {
		given, began          string
		empty, founder, joins bool
		onlyManifest          bool
	}{
		"the same ID":                     {given: oneID, began: oneID, joins: true},
		"another ID":                      {given: oneID, began: anotherID},
		"another ID, and empty":           {given: oneID, began: anotherID, empty: true},
		"an ID, where there was none":     {given: oneID},
		"the history's ID, for none":      {given: newerID, joins: true},
		"the history's ID, for another":   {given: newerID, began: oneID},
		"no ID, where there was one":      {began: oneID},
		"no ID, and empty, for one":       {began: oneID, empty: true},
		"no ID on either side":            {},
		"no ID, as a founder":             {founder: true, joins: true},
		"no ID, and empty":                {empty: true, joins: true},
		"no ID, and only its memory lost": {empty: true, onlyManifest: true},
	} {
		t.Run(name, func(t *testing.T) {
			was := charter{Cluster: oldID}
			if c.empty {
				was = charter{}
			}
			dir := directoryOf(t, was)
			if c.onlyManifest {
				require.NoError(t, os.WriteFile(filepath.Join(dir, manifestFile), []byte(`{"format": 2, "logs": [{"id": 7}]}`), 0o600))
			}
			require.NoError(t, Restore("n4", dir, RestoreOptions{ID: c.given}))
			f, err := openDataDir(dir, "n4", "")
			require.NoError(t, err)
			defer f.close()

			restored := charter{Cluster: newerID, Backup: newOrigin(backupID(metastore.NoBackup()), c.began), Descent: f.get().Descent}
			if c.founder {
				restored.Tickets = map[string]uint64{"n4": f.get().Ticket}
			}
			if _, err = (&incarnation{dataDir: f}).enter(nodeInfo{charter: restored}); c.joins {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, "with --id "+restored.restoreID())
			}
		})
	}
}
