package headroom

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestACopyYieldsToAppendsButIsNotStarved(t *testing.T) {
	const ms = time.Millisecond
	var (
		s   Slowdown
		now = time.Unix(0, 0)
	)
	after := func(d time.Duration, p Pressure) float64 {
		now = now.Add(d)
		return s.Under(p, now)
	}
	require.Equal(t, 1.0, after(time.Second, Pressure{Processor: 5 * ms, Link: 25 * ms, Disk: 2 * ms}))
	require.InDelta(t, 1.44, after(ms, Pressure{Disk: 3600 * time.Microsecond}), 0.001)
	require.Equal(t, 2.0, after(ms, Pressure{Disk: time.Second}))
	require.InDelta(t, 1.414, after(slowdownHalfLife/2, Pressure{}), 0.001, "it comes back by degrees")
	require.Equal(t, 1.0, after(time.Second, Pressure{}), "the appends have stopped")

	for _, lasting := range []Pressure{{Processor: 100 * ms}, {Link: 300 * ms}, {Disk: 11 * ms}, {time.Second, time.Minute, time.Second}} {
		for range time.Minute / (100 * ms) {
			require.Equal(t, 2.0, after(100*ms, lasting), "it is never slower than half its rate under %+v", lasting)
		}
		require.Equal(t, 1.0, after(time.Second, Pressure{}))
	}
}
