package e2e

import (
	"encoding/binary"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// requireSyncsNames checks that a command opens a directory after it has given the last new name there, as it must to sync the directory.
func requireSyncsNames(t *testing.T, dir string, command func()) {
	t.Helper()
	events := must(unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC))(t)
	defer unix.Close(events)
	must(unix.InotifyAddWatch(events, dir, unix.IN_CREATE|unix.IN_MOVED_TO|unix.IN_OPEN))(t)
	command()
	buffer := make([]byte, 1<<16)
	named, synced := false, false
	for rest := buffer[:must(unix.Read(events, buffer))(t)]; len(rest) > 0; {
		mask, nameBytes := binary.NativeEndian.Uint32(rest[4:]), binary.NativeEndian.Uint32(rest[12:])
		if mask&unix.IN_OPEN == 0 {
			named, synced = true, false
		} else if nameBytes == 0 {
			synced = true
		}
		rest = rest[unix.SizeofInotifyEvent+nameBytes:]
	}
	require.True(t, named)
	require.True(t, synced, "a power cut could take a name from %s", dir)
}

func TestACommandSyncsTheNamesOfTheFilesThatItSaves(t *testing.T) {
	t.Parallel()
	run, dir := start(t, small).command(t), t.TempDir()
	certs := filepath.Join(dir, "certs")
	for _, step := range []struct {
		name, dir string
		args      []string
	}{
		{"backup", dir, []string{"metadata", "backup", filepath.Join(dir, "today.json.gz")}},
		{"authority", dir, []string{"certs", "--dir", certs, "a=127.0.0.1"}},
		{"node", certs, []string{"certs", "--dir", certs, "b=127.0.0.1"}},
		{"renewal", filepath.Join(certs, "b"), []string{"certs", "--dir", certs, "b=127.0.0.1"}},
	} {
		t.Run(step.name, func(t *testing.T) { requireSyncsNames(t, step.dir, func() { run.ok(step.args...) }) })
	}
}
