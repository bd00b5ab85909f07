package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAChunkGrowsWhereQueuesAreLong(t *testing.T) {
	const ms, rate = time.Millisecond, 100 << 20 // a chunk in 10 ms
	require.Equal(t, chunkBytes, chunkAfter(15*ms, rate))
	require.Equal(t, 3*chunkBytes, chunkAfter(60*ms, rate), "half the rate")
	require.Equal(t, maxChunkBytes, chunkAfter(time.Minute, rate))
}
