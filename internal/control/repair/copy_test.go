package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestACopyYieldsToBusyDisksButIsNotStarved(t *testing.T) {
	const ms, rate = time.Millisecond, 100 << 20 // a chunk in 10 ms
	require.Equal(t, 12*ms, restAfter(chunkBytes, 3*ms, rate))
	require.Equal(t, 5*ms, restAfter(chunkBytes, 15*ms, rate), "half the rate")
	require.Zero(t, restAfter(chunkBytes, 60*ms, rate))
	require.Equal(t, 2*ms, restAfter(chunkBytes, 3*ms, 4*rate), "a higher rate must make it faster")

	require.Equal(t, chunkBytes, chunkAfter(15*ms, rate))
	require.Equal(t, 3*chunkBytes, chunkAfter(60*ms, rate), "half the rate again")
	require.Equal(t, maxChunkBytes, chunkAfter(time.Minute, rate))
}
