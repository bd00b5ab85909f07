//go:build !race

// The race detector would take ten minutes to unpack these directories, and the nodes run without it anyway.

package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

// Each file has the data directories of a cluster, an archive and a backup, as a kill left them. The directories have the formats 7, 7, 7, 8, 9, 10 and 11,
// in that order, the archives 4, 4, 4, 5, 6, 6 and 7, and the config database's snapshots 2, 3, 4 and then 5.
func TestWhatEarlierBuildsStoredOpensWhole(t *testing.T) {
	t.Parallel()
	for _, build := range []string{"66ff66f", "5228412", "110b5a70", "a9582569", previousRelease, latestRelease, thisRelease} {
		t.Run(build, func(t *testing.T) {
			dir := unpackStored(t, build)
			var s stored
			require.NoError(t, json.Unmarshal(must(os.ReadFile(filepath.Join(dir, storedFile)))(t), &s))
			binary := localtest.PlainBinary(t)
			c := start(t, localcluster.Config{Binary: binary, Dir: dir})
			run, replicas := c.command(t).of(binary), startDBReplicas(t, c, binary)
			s.check(run, replicas)
			switch build {
			case thisRelease:
				c.awaitAllHealthy(t)
			case latestRelease:
				c.confirmUpgrade(t, version.V4)
			default:
				c.confirmUpgrade(t, version.V3)
			}
			s.checkAfterRestore(c, run, replicas)
		})
	}
}
