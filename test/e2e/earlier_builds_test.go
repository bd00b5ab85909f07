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

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

// Each file has three data directories of format 7, an archive of format 4 and a backup, as a kill left them.
// The config database's snapshots have the formats 2, 3 and 4, in that order.
func TestWhatEarlierBuildsStoredOpensWhole(t *testing.T) {
	t.Parallel()
	for _, build := range []string{"66ff66f", "5228412", "110b5a70"} {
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
			c.confirmUpgrade(t)
			s.checkAfterRestore(c, run, replicas)
		})
	}
}
