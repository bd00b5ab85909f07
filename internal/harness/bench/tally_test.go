package bench

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/randtest"
)

func TestATallyGivesTheSameQuantilesAsAHistogram(t *testing.T) {
	var counted tally
	for _, longest := range []time.Duration{time.Millisecond, time.Second, 2 * longestRecorded} {
		direct, taken := newHistogram(2), newHistogram(2)
		for range 10_000 {
			d := time.Duration(math.Pow(float64(longest), randtest.Float64()))
			direct.record(d)
			counted.record(d)
		}
		taken.add(counted.take())
		require.Equal(t, direct.Export(), taken.Export())
		require.Equal(t, direct.quantiles(), taken.quantiles())
	}
}
