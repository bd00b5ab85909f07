package localtest

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

// DiskRig returns the path of tools/diskrig, for [local.Config.DiskRig]. It skips the test where FUSE is unavailable.
func DiskRig(t testing.TB) string {
	t.Helper()
	rig, err := BuildDiskRig(t)
	if err != nil {
		t.Skipf("this test needs Linux, /dev/fuse, and root or fusermount: %v", err)
	}
	return rig
}

// BuildDiskRig is [DiskRig] for a test that can do without.
func BuildDiskRig(t testing.TB) (string, error) {
	t.Helper()
	if onlyGo() {
		return "", errors.New("'make test' builds no tools, and 'make test-all' does")
	}
	if runtime.GOOS != "linux" {
		return "", localcluster.ErrNoFUSE
	}
	root, err := treeRoot()
	require.NoError(t, err)
	dir := t.TempDir()
	rig, source := filepath.Join(dir, "diskrig"), filepath.Join(root, "tools", "diskrig")
	build := exec.Command("go", "-C", source, "build", "-buildvcs=false", "-o", rig, ".")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	output, err := build.CombinedOutput()
	require.NoError(t, err, "building the disk rig: %s", output)

	probe, err := localcluster.MountDisk(rig, filepath.Join(dir, "probe"))
	if errors.Is(err, localcluster.ErrNoFUSE) && !needsFUSE() {
		return "", err
	}
	require.NoError(t, err)
	probe.Unmount()
	return rig, nil
}

// needsFUSE reports whether this is CI on a machine that offers FUSE. A test that skipped there would hide a broken rig.
func needsFUSE() bool {
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err != nil {
		return false
	}
	device.Close()
	return os.Getenv("CI") == "true"
}
