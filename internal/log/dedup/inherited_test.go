package dedup

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWhatTheNextLogOfANameInherits(t *testing.T) {
	own := Inherited{Generation: 2, Fence: 9}
	require.Equal(t, own, own.After(2, 0), "the log had no leader")
	require.Equal(t, own, own.After(0, 0), "the log had no record")
	require.Equal(t, Inherited{2, 12}, own.After(2, 12))
	require.Equal(t, Inherited{3, 4}, own.After(3, 4), "its fence was reset")
	require.Equal(t, Inherited{Generation: 3}, own.After(2, math.MaxUint64), "no fence is higher")
	require.Equal(t, Inherited{Generation: 3 + promotionResets}, own.After(100_000*resetRange+3, 4), "its end was lost")
	require.Equal(t, Inherited{Generation: 2 + promotionResets}, own.AfterUnknown(0), "its first segment could not be read")
}
