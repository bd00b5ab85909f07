package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
)

func TestTheTimeToGoWaitsForAFairSample(t *testing.T) {
	const gib = 1 << 30
	var (
		out      strings.Builder
		bar      *progressBar
		segments uint64
	)
	show := func(after time.Duration, left uint64) string {
		out.Reset()
		segments--
		bar.show(&api.Progress{SegmentsLeft: segments, BytesLeft: left}, time.Time{}.Add(after))
		return out.String()
	}
	bar, segments = newProgressBar(&out), 100
	show(0, 4*gib+100)
	require.NotContains(t, show(time.Second, 4*gib), "to go")
	require.NotContains(t, show(2*time.Minute, 4*gib-100), "to go")
	require.Contains(t, show(3*time.Minute, 2*gib), "about 3m0s to go")

	bar = newProgressBar(&out)
	show(0, 1010*gib)
	require.NotContains(t, show(30*time.Second, 1009*gib), "to go", "the other nodes' first segments are about to arrive")
	require.Contains(t, show(time.Minute, 1000*gib), "about 1h40m1s to go")
}
