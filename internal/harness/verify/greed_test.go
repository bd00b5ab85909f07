package verify

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
	"github.com/switchyard-log/switchyard/internal/harness/randtest"
)

// A short run of all the kinds seldom draws this one.
func TestAGreedyNeighbourStopsNobody(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("a run needs /proc")
	}
	localtest.EachBinary(t, func(t *testing.T, binary string) {
		h, err := Run(t.Context(), Config{
			Binary: binary, Dir: t.TempDir(), Progress: t.Output(),
			Seed: randtest.Seed(), Duration: 2 * time.Second, MaxOutage: DefaultMaxOutage, Timeout: 2 * time.Minute,
			Nodes: 4, Rate: 500, Size: 256, Protocols: []string{"quorum"}, Faults: []string{"greedy-neighbour"},
		})
		require.NoError(t, err)
		result := Judge(h)
		require.Empty(t, result.Examples)
		require.Positive(t, result.Faults)
	})
}
