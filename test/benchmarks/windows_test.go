package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/bench"
)

// steadyBut returns 30 slots at 1,000 appends a second and 5 ms, with some others from slot 20 on.
func steadyBut(others ...bench.Point) timeline {
	result := &bench.Result{Started: time.Unix(0, 0)}
	for range 30 {
		result.Timeline = append(result.Timeline, bench.Point{Rate: 1000, P99: 4, Max: 5})
	}
	copy(result.Timeline[20:], others)
	return newTimeline(result)
}

func TestAWindowLastsUntilTheBacklogIsGone(t *testing.T) {
	at := time.UnixMilli(2005)
	short := steadyBut(bench.Point{Rate: 1000, Max: 30})
	require.Equal(t, window{20, 21}, short.untilDrained(at, at))

	// Nothing is answered for 250 ms, and the worst latency shows only then.
	long := steadyBut(bench.Point{Rate: 50, Max: 5}, bench.Point{}, bench.Point{Rate: 2000, Max: 250}, bench.Point{Rate: 1950, Max: 260})
	w := long.untilDrained(at, at)
	require.Equal(t, window{20, 24}, w)
	require.Equal(t, 260.0, long.worst(w, latency))
}

func TestACalmWindowIsAsLongAndHasNoHandover(t *testing.T) {
	line := steadyBut()
	require.Equal(t, window{17, 19}, line.calmBefore(window{20, 22}, nil))
	require.Equal(t, window{15, 17}, line.calmBefore(window{20, 22}, []time.Time{time.UnixMilli(1750)}))
}
