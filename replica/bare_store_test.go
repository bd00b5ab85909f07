package replica_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/replica"
)

// Another empty directory stands for the mount point, since this process has seen the snapshots in the first.
func TestAReplicaThatStartsOnABareMountPointWritesNoSnapshotThere(t *testing.T) {
	for name, resumes := range map[string]bool{"it resumes from its disk": true, "it replays a log that has no cursor": false} {
		t.Run(name, func(t *testing.T) {
			bubbletest.Run(t, func(t *testing.T) {
				db, d := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: blob.Directory(t.TempDir()), Trim: resumes, SingleReplica: true}), &disk{tally: new(tally)}
				m := db.startDisk("a", d)
				for range 2 {
					m.add(1)
					m.snapshot()
				}
				m.add(10)
				m.Close()
				if !resumes {
					d = &disk{tally: new(tally)}
					require.NoError(t, db.config.Log.DeleteCursor(db.ctx, "snapshots"))
				}

				bare := t.TempDir()
				db.config.Snapshots, db.config.Trim = blob.Directory(bare), true
				m = db.startDisk("a", d)
				_, err := m.Snapshot(db.ctx)
				require.ErrorContains(t, err, "as if not mounted")
				require.NoError(t, os.Mkdir(filepath.Join(bare, ".unfinished"), 0o700)) // as 'mv DIR/* VOLUME' leaves it
				_, err = m.Snapshot(db.ctx)
				require.ErrorContains(t, err, "as if not mounted")
				require.NoError(t, os.WriteFile(filepath.Join(bare, fmt.Sprint("reached-", db.tail())), nil, 0o600))
				m.snapshot()
			})
		})
	}
}
