package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// A cluster is restored on new disks, and founds the etcd protocol anew. Then an old disk turns up, which remembers another founding.
func TestAMachineThatIsLateForARestoreErasesNoEntriesOnEtcd(t *testing.T) {
	t.Parallel()
	for name, retired := range map[string]bool{"its cluster had retired": true, "it has entries of its own": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := start(t, hasty)
			cmd, late := c.command(t), c.Node("n3")
			c.createLog(t, "old", onEtcd, "first")
			c.awaitEtcdWhole(t)
			if retired {
				cmd.finishes("migrate", "old", "--to", "quorum")
				c.awaitNoEtcdData(t)
			}
			backup, oldDisk := filepath.Join(t.TempDir(), "backup"), late.Dir+".old"
			cmd.ok("metadata", "backup", backup)
			c.Kill()
			oldData := must(filepath.Glob(filepath.Join(late.Dir, "etcd", "*", "member", "snap", "db")))(t)
			require.Equal(t, retired, len(oldData) == 0)
			require.NoError(t, os.Rename(late.Dir, oldDisk))
			for _, p := range c.Nodes() {
				require.NoError(t, p.Wipe())
			}

			c.restore(t, c.Nodes(), backup)
			cmd.ok("log", "delete", "old", "--yes", "--timeout", testTimeout.String())
			want := []string{"first", "second"}
			log := c.createLog(t, "orders", onEtcd, want...)
			c.awaitEtcdWhole(t)

			late.Kill()
			require.NoError(t, late.Wipe())
			require.NoError(t, os.Rename(oldDisk, late.Dir))
			c.restoreDisk(t, late, c.restoreID, backup)
			c.restart(t, late)
			c.awaitEtcdWhole(t)
			swap(t, log, "etcd")
			c.Kill() // Nothing is left in any cache.
			c.restart(t, c.Nodes()...)
			c.requireAgreement(t, "orders", want)
			for _, path := range oldData {
				require.FileExists(t, path, "the last copy of the old entries")
			}
		})
	}
}
