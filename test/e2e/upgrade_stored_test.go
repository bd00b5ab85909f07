package e2e

import (
	"bytes"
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
	"github.com/ulikunitz/xz"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

var storeAs = flag.String("store-as", "", "the name under which TestStoreDirectories keeps what the build of -upgrade-from writes")

// The stored directories name the nodes' addresses and the archive's path, so those are the same on every machine.
// The ports are below those that other tests draw.
const (
	storedArchive = "/tmp/switchyard-stored/archive"
	storedPort    = 9700
	storedFile    = "stored.json"
)

// These releases stored at the cluster versions 3, 4 and 5, which this build opens as they are.
const (
	previousRelease = "fcf9d654"
	latestRelease   = "94f429be"
	thisRelease     = "0.3.0"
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

// unpackStored returns a directory with what a build stored, ready for this build to open.
//
// This build must refuse the directories of a build before 0.2.1, and leave them as they are. Given
// -previous, that release then upgrades them. Otherwise a checked-in result of that step takes their place.
func unpackStored(t *testing.T, build string) string {
	dir := claimStoredDir(t)
	unpack := func(name string) {
		packed := bytes.NewReader(must(os.ReadFile(storedBy(name)))(t))
		runTar(t, must(xz.NewReader(packed))(t), "-xf", "-", "-C", dir)
	}
	if unpack(build); build == previousRelease || build == latestRelease || build == thisRelease {
		return dir
	}
	before, address := digestsOf(t, dir), fmt.Sprint("127.0.0.1:", storedPort)
	for _, name := range []string{"n1", "n2", "n3"} {
		complaint := command{t: t}.of(localtest.PlainBinary(t)).fails("node", "--name", name, "--dir", filepath.Join(dir, name), "--listen", address, "--join", address)
		require.Contains(t, complaint, adviceOfThePath)
	}
	require.Equal(t, before, digestsOf(t, dir))

	upgraded := build + "-by-way-of-" + previousRelease
	if *previous == "" {
		for _, entry := range must(os.ReadDir(dir))(t) {
			require.NoError(t, os.RemoveAll(filepath.Join(dir, entry.Name())))
		}
		unpack(upgraded)
		return dir
	}
	t.Run("by way of 0.2.1", func(t *testing.T) {
		c := start(t, localcluster.Config{Binary: *previous, Dir: dir})
		c.confirmWithPrevious(t)
		c.Kill()
	})
	if _, err := os.Stat(storedBy(upgraded)); errors.Is(err, fs.ErrNotExist) {
		packStored(t, dir, upgraded)
	}
	return dir
}

func TestStoreDirectories(t *testing.T) {
	if *storeAs == "" {
		t.Skip("it writes to testdata, for a new release: give -upgrade-from and -store-as")
	}
	dir := claimStoredDir(t)
	// From cluster version 5 on, five nodes give each open segment a fourth copy.
	c := start(t, localcluster.Config{Binary: earlierBuild(t), Dir: dir, Port: storedPort, Nodes: 5})
	s, replicas := storeEverything(t, c, c.command(t).of(earlierBuild(t)))
	replicas.kill()
	c.Kill()
	require.NoError(t, os.WriteFile(filepath.Join(dir, storedFile), must(json.Marshal(s))(t), 0o600))
	packStored(t, dir, *storeAs)
}

func packStored(t *testing.T, dir, name string) {
	runTar(t, nil, "-cJSf", storedBy(name), "-C", dir, "--exclude", "./n?.log", "--exclude", "./db?.log", "--exclude", "./"+localcluster.ManifestFile, ".")
}
