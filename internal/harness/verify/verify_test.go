package verify

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
	"github.com/switchyard-log/switchyard/internal/harness/randtest"
)

func TestAClusterKeepsItsPromisesThroughFaults(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("cutting links needs /proc")
	}
	rig, err := localtest.BuildDiskRig(t)
	if err != nil {
		t.Log("no disk will hang, die or limp:", err)
	}
	localtest.EachBinary(t, func(t *testing.T, binary string) {
		h, err := Run(t.Context(), Config{
			DiskRig: rig,
			Binary:  binary, Dir: t.TempDir(), Progress: t.Output(),
			Seed: randtest.Seed(), Duration: 20 * time.Second, MaxOutage: DefaultMaxOutage, Timeout: 2 * time.Minute,
			Nodes: 5, Rate: 500, Size: 256, Protocols: []string{"quorum", "striped", "etcd"}, Faults: FaultKinds(),
		})
		require.NoError(t, err)
		result := Judge(h)
		t.Logf("%+v, %d faults, %d swaps", *result.Report, result.Faults, result.Swaps)
		require.Empty(t, result.Examples)
		require.Positive(t, result.Appends)
		require.Positive(t, result.Faults)
	})
}
