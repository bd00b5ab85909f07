package blob

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/switchyard-log/switchyard/blob/internal/stall"
)

// heedPermissions holds the test to the files' permissions even if it runs as root. That works for one thread
// only, which ends with the test. So the test calls the methods that start no goroutine.
func heedPermissions(t *testing.T) {
	runtime.LockOSThread()
	var none [2]unix.CapUserData
	require.NoError(t, unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &none[0]))
}

func TestClosedDirectoriesBesideAndAboveAStoreAreLeftAlone(t *testing.T) {
	above := t.TempDir()
	store := Directory(filepath.Join(above, "volume"))
	require.NoError(t, os.Mkdir(string(store), 0o700))
	for _, closed := range []string{"lost+found", ".snapshot", "pieces"} {
		require.NoError(t, os.Mkdir(store.path(closed), 0))
	}
	require.NoError(t, os.Chmod(above, 0o100))
	defer os.Chmod(above, 0o700)
	heedPermissions(t)
	ctx, watch := stall.Start(t.Context())
	defer watch.Stop()

	require.NoError(t, store.put(ctx, watch, "snapshot-1", strings.NewReader("x")))
	objects, err := store.list(watch, "snapshot-")
	require.NoError(t, err)
	require.Equal(t, []Object{{"snapshot-1", 1}}, objects)

	for _, prefix := range []string{"pie", "pieces/"} {
		_, err = store.list(watch, prefix)
		require.ErrorIs(t, err, os.ErrPermission, "a directory that may hold matches must not pass for empty")
	}
}

func TestALostDirectoryHoldsUpNoneOnAnotherVolume(t *testing.T) {
	lost := []Directory{"/no-such-mount-point/archive"}
	require.ErrorContains(t, Directory("/no-such-mount-point/next").CheckNeighbours(t.Context(), lost), "mount its volume")
	require.NoError(t, Directory("/proc/next").CheckNeighbours(t.Context(), lost)) // That volume is always mounted.
}
