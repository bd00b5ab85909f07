package quota

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGreedyLogsLeaveAsMuchFreeAsEachOfThemHolds(t *testing.T) {
	for greedy := range uint64(9) {
		q := Quota{Size: 2520}
		for took := true; took; {
			took = false
			for log := range greedy {
				took = q.Take(log, 1) || took
			}
		}
		share := q.Size / int(greedy+1)
		require.Equal(t, share*int(greedy), q.InUse())
		require.False(t, q.Allows(99, share+1))
		require.True(t, q.Take(99, share))
	}
}

func TestWhatIsGivenBackIsForgotten(t *testing.T) {
	q := Quota{Size: 10}
	q.Add(1, 12)
	require.False(t, q.Allows(2, 1))
	q.Add(1, -12)
	require.Empty(t, q.inUse)
	require.Panics(t, func() { q.Add(1, -1) })
}
