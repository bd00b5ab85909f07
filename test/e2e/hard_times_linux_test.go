//go:build !race

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
	"github.com/switchyard-log/switchyard/internal/harness/randtest"
	"github.com/switchyard-log/switchyard/internal/harness/verify"
)

// The scheduler gives every other test the cores and the disk that it needs. These take them away,
// so that nodes are falsely taken for lost and steps time out. Only the answers are judged, and
// that the cluster serves again.

func verifyInHardTimes(t *testing.T, binary, diskRig string) {
	const patience = 3 * time.Minute // It tells stuck from slow.
	h, err := verify.Run(t.Context(), verify.Config{
		Binary: binary, DiskRig: diskRig, Dir: t.TempDir(), Progress: t.Output(),
		Seed: randtest.Seed(), Duration: 10 * time.Minute, MaxOutage: patience, Timeout: patience,
		Nodes: 5, Rate: 200, Size: 256, Protocols: []string{"quorum", "striped", "etcd"},
		Faults: []string{"kill", "partition", "swap-storm", "kill-all"}, InTurn: true,
	})
	require.NoError(t, err)
	require.Empty(t, verify.Judge(h).Examples)
}

func writeScript(t *testing.T, command string) string {
	path := filepath.Join(t.TempDir(), "script")
	require.NoError(t, os.WriteFile(path, []byte("#!/bin/sh\n"+command+"\n"), 0o700))
	return path
}

func TestFiveNodesOnOneCoreAnswerRightlyAndRecover(t *testing.T) {
	var allowed unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	core := 0
	for !allowed.IsSet(core) {
		core++
	}
	verifyInHardTimes(t, writeScript(t, fmt.Sprintf(`exec taskset -c %d %s "$@"`, core, localtest.PlainBinary(t))), "")
}

func TestNodesWhoseSyncsTake60msAnswerRightlyAndRecover(t *testing.T) {
	// The rig starts slow, and heals only to that. Its answer to the extra line is dropped.
	rig := `{ echo slow 60ms; sed -u 's/^heal$/slow 60ms/'; } | ` + localtest.DiskRig(t) + ` "$@" | sed -u 2d`
	verifyInHardTimes(t, localtest.PlainBinary(t), writeScript(t, rig))
}
