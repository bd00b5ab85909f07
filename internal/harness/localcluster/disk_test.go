package localcluster

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// The FUSE library logs a line when a process is killed in the middle of a request. If that
// were taken for the answer to the next command, the caller would not know to heal the fault.
func TestWhatTheDiskRigLogsIsNoAnswer(t *testing.T) {
	rig := filepath.Join(t.TempDir(), "rig")
	script := "#!/bin/sh\necho ok\nwhile read -r command; do echo 'writer: Write/Writev failed' >&2; echo ok; done\n"
	require.NoError(t, os.WriteFile(rig, []byte(script), 0o700))
	disk, err := MountDisk(rig, t.TempDir())
	require.NoError(t, err)
	defer disk.Unmount()
	require.NoError(t, disk.Hang())
	require.NoError(t, disk.Heal())
}
