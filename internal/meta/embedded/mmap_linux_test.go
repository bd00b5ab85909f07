//go:build amd64 || arm64

package embedded

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// The test runs itself as a child. A page beyond the end of a file gets the same signal as one on a dead disk.
func TestAFaultInAMappedFileEndsTheProcessWithAReason(t *testing.T) {
	const variable = "SWITCHYARD_TEST_MAPPED_FILE"
	if path := os.Getenv(variable); path != "" {
		require.NoError(t, ExitOnDiskFault())
		file, err := os.Create(path)
		require.NoError(t, err)
		page, err := syscall.Mmap(int(file.Fd()), 0, os.Getpagesize(), syscall.PROT_READ, syscall.MAP_SHARED)
		require.NoError(t, err)
		read := make(chan byte)
		go func() { read <- page[0] }()
		t.Fatalf("read %d from an empty file", <-read)
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
	child.Env = append(os.Environ(), variable+"="+filepath.Join(t.TempDir(), "db"))
	output, _ := child.CombinedOutput()
	require.Equal(t, diskFaultMessage, string(output))
	require.Equal(t, ExitDiskFault, child.ProcessState.ExitCode())
}
