package e2e

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

var storeAs = flag.String("store-as", "", "the name under which TestStoreDirectories keeps what the build of -upgrade-from writes")

// The stored directories name the nodes' addresses and the archive's path, so those are the same on every machine.
// The ports are below those that other tests draw.
const (
	storedDir  = "/tmp/switchyard-stored"
	storedPort = 9700
	storedFile = storedDir + "/stored.json"
)

// claimStoredDir waits until no other test has the directory and its ports, and empties it.
func claimStoredDir(t *testing.T) {
	lock := flock.New(storedDir + ".lock")
	require.NoError(t, lock.Lock())
	t.Cleanup(func() {
		defer lock.Unlock()
		require.NoError(t, os.RemoveAll(storedDir))
	})
	require.NoError(t, os.RemoveAll(storedDir))
	require.NoError(t, os.Mkdir(storedDir, 0o700))
}

func storedBy(build string) string { return filepath.Join("testdata", "stored-by-"+build+".tar.xz") }

func runTar(t *testing.T, args ...string) {
	output, err := exec.Command("tar", args...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// Each file has three data directories of format 7, an archive of format 4 and a backup, as a kill left them.
// The config database's snapshots have the formats 2, 3 and 4, in that order.
func TestWhatEarlierBuildsStoredOpensWhole(t *testing.T) {
	t.Parallel()
	for _, build := range []string{"66ff66f", "5228412", "110b5a70"} {
		t.Run(build, func(t *testing.T) {
			claimStoredDir(t)
			runTar(t, "-xJf", storedBy(build), "-C", storedDir)
			var s stored
			require.NoError(t, json.Unmarshal(must(os.ReadFile(storedFile))(t), &s))
			binary := localtest.PlainBinary(t)
			c := start(t, localcluster.Config{Binary: binary, Dir: storedDir})
			run, replicas := c.command(t).of(binary), startDBReplicas(t, c, binary)
			s.check(run, replicas)
			c.confirmUpgrade(t)
			s.checkAfterRestore(c, run, replicas)
		})
	}
}

func TestStoreDirectories(t *testing.T) {
	if *storeAs == "" {
		t.Skip("it writes to testdata, for a new release: give -upgrade-from and -store-as")
	}
	claimStoredDir(t)
	c := start(t, localcluster.Config{Binary: earlierBuild(t), Dir: storedDir, Port: storedPort, Nodes: 3})
	s, replicas := storeEverything(t, c, c.command(t).of(earlierBuild(t)))
	replicas.kill()
	c.Kill()
	require.NoError(t, os.WriteFile(storedFile, must(json.Marshal(s))(t), 0o600))
	runTar(t, "-cJSf", storedBy(*storeAs), "-C", storedDir, "--exclude", "./n?.log", "--exclude", "./db?.log", "--exclude", "./"+localcluster.ManifestFile, ".")
}
