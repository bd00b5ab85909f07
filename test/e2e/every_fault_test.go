//go:build !race

package e2e

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
	"github.com/switchyard-log/switchyard/internal/harness/randtest"
	"github.com/switchyard-log/switchyard/internal/harness/verify"
)

// A short run of verify draws only a few of its kinds of fault. Here each has a round, on one of three clusters.
func TestEveryKindOfFaultHasATurn(t *testing.T) {
	rig, err := localtest.BuildDiskRig(t)
	kinds := verify.FaultKinds()
	if err != nil {
		t.Log("no disk will hang, die or limp:", err)
		kinds = slices.DeleteFunc(kinds, func(kind string) bool { return strings.HasPrefix(kind, "disk-") })
	}
	shares := make([][]string, 3)
	for i, kind := range kinds {
		shares[i%len(shares)] = append(shares[i%len(shares)], kind)
	}
	for i, share := range shares {
		t.Run(strconv.Itoa(i), func(t *testing.T) {
			t.Parallel()
			h, err := verify.Run(t.Context(), verify.Config{
				Binary: localtest.PlainBinary(t), Dir: t.TempDir(), DiskRig: rig, Progress: t.Output(),
				Seed: randtest.Seed(), Duration: 10 * time.Minute, MaxOutage: verify.DefaultMaxOutage, Timeout: 2 * time.Minute,
				Nodes: 5, Rate: 500, Size: 256, Protocols: []string{"quorum", "striped", "etcd"}, Faults: share, InTurn: true,
			})
			require.NoError(t, err)
			require.Empty(t, verify.Judge(h).Examples)
			for _, kind := range share {
				require.True(t, slices.ContainsFunc(h.Events(), func(e checker.Event) bool { return e.Kind == kind }), "%s had no turn", kind)
			}
		})
	}
}
