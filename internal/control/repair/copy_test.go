package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestACopyYieldsToAppendsButIsNotStarved(t *testing.T) {
	const ms, rate = time.Millisecond, 100 << 20 // a chunk in 10 ms
	var p pace
	after := func(seconds int, latency time.Duration, copying bool) float64 {
		for range seconds {
			p.observe(latency, copying)
		}
		return 1 / (1 + p.extra)
	}
	after(30, 4*ms, false)
	require.Equal(t, 1.0, after(1, 900*ms, false), "the failover before the repair")
	require.Equal(t, 1.0, after(600, 7*ms, true))
	require.Equal(t, 0.5, after(5, 15*ms, true))
	require.Equal(t, 0.5, after(5, time.Second, true), "it is never slower than that")
	require.Equal(t, 1.0, after(8, 0, true), "the appends have stopped")
	require.Equal(t, 1.0, after(120, 50*ms, true), "the appends are that slow at any pace")

	require.Equal(t, chunkBytes, chunkAfter(15*ms, rate))
	require.Equal(t, 3*chunkBytes, chunkAfter(60*ms, rate), "half the rate")
	require.Equal(t, maxChunkBytes, chunkAfter(time.Minute, rate))
}
