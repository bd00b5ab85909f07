//go:build !race

// The race detector would take ten minutes to unpack these directories, and the nodes run without it anyway.

package e2e

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/ulikunitz/xz"

	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

// Each file has three data directories, an archive and a backup, as a kill left them. The directories have the formats 7, 7, 7, 8 and 9, in
// that order, the archives 4, 4, 4, 5 and 6, and the config database's snapshots 2, 3, 4, 5 and 5.
func TestWhatEarlierBuildsStoredOpensWhole(t *testing.T) {
	t.Parallel()
	for build, earlier := range map[string]version.Version{
		"66ff66f": version.V1, "5228412": version.V1, "110b5a70": version.V1, "a9582569": version.V2, "fcf9d654": version.V3,
	} {
		t.Run(build, func(t *testing.T) {
			dir := claimStoredDir(t)
			packed := bytes.NewReader(must(os.ReadFile(storedBy(build)))(t))
			runTar(t, must(xz.NewReader(packed))(t), "-xf", "-", "-C", dir)
			var s stored
			require.NoError(t, json.Unmarshal(must(os.ReadFile(filepath.Join(dir, storedFile)))(t), &s))
			binary := localtest.PlainBinary(t)
			c := start(t, localcluster.Config{Binary: binary, Dir: dir})
			run, replicas := c.command(t).of(binary), startDBReplicas(t, c, binary)
			s.check(run, replicas)
			c.confirmUpgradeFrom(t, earlier)
			s.checkAfterRestore(c, run, replicas)
		})
	}
}
