package keeper

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestACopyYieldsToBusyDisksButIsNotStarved(t *testing.T) {
	const ms, rate = time.Millisecond, 100 << 20 // a chunk in 10 ms
	require.Equal(t, 20*ms, restAfter(5*ms, rate))
	require.Equal(t, 15*ms, restAfter(25*ms, rate), "a quarter of the rate")
	require.Zero(t, restAfter(60*ms, rate))
	require.Equal(t, 5*ms, restAfter(5*ms, 4*rate), "a higher rate must make it faster")
}
