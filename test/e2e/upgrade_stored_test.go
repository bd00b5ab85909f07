package e2e

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

var storeAs = flag.String("store-as", "", "the name under which TestStoreDirectories keeps what the build of -upgrade-from writes")

// The stored directories name the nodes' addresses and the archive's path, so those are the same on every machine.
// The ports are below those that other tests draw.
const (
	storedArchive = "/tmp/switchyard-stored/archive"
	storedPort    = 9700
	storedFile    = "stored.json"
)

// claimStoredDir returns an empty directory, once no other run of these tests has the archive's path or the ports.
//
// That path is only a link into the directory. Its parent stays, open to all, so nothing that one user's run leaves can stop another's.
func claimStoredDir(t *testing.T) string {
	dir, shared := t.TempDir(), filepath.Dir(storedArchive)
	if err := os.Mkdir(shared, 0o777); !errors.Is(err, fs.ErrExist) {
		require.NoError(t, err)
		require.NoError(t, os.Chmod(shared, 0o777))
	}
	lock := flock.New(shared, flock.SetFlag(os.O_RDONLY))
	require.NoError(t, lock.Lock())
	t.Cleanup(func() { require.NoError(t, lock.Unlock()) })
	require.NoError(t, os.RemoveAll(storedArchive))
	require.NoError(t, os.Symlink(filepath.Join(dir, filepath.Base(storedArchive)), storedArchive))

	// Containers may share a network and not their /tmp. The range is reserved as in [localcluster.ReservePorts].
	for ; ; time.Sleep(poll) {
		claim, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", storedPort+localcluster.RangeSize-1))
		if !errors.Is(err, syscall.EADDRINUSE) {
			require.NoError(t, err)
			t.Cleanup(func() { claim.Close() })
			return dir
		}
	}
}

func storedBy(build string) string { return filepath.Join("testdata", "stored-by-"+build+".tar.xz") }

func runTar(t *testing.T, stdin io.Reader, args ...string) {
	tar := exec.Command("tar", args...)
	tar.Stdin = stdin
	output, err := tar.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestStoreDirectories(t *testing.T) {
	if *storeAs == "" {
		t.Skip("it writes to testdata, for a new release: give -upgrade-from and -store-as")
	}
	dir := claimStoredDir(t)
	c := start(t, localcluster.Config{Binary: earlierBuild(t), Dir: dir, Port: storedPort, Nodes: 3})
	s, replicas := storeEverything(t, c, c.command(t).of(earlierBuild(t)))
	replicas.kill()
	c.Kill()
	require.NoError(t, os.WriteFile(filepath.Join(dir, storedFile), must(json.Marshal(s))(t), 0o600))
	runTar(t, nil, "-cJSf", storedBy(*storeAs), "-C", dir, "--exclude", "./n?.log", "--exclude", "./db?.log", "--exclude", "./"+localcluster.ManifestFile, ".")
}
