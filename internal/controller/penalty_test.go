package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTermsGrowWithEachOffenceAndAreForgivenSlowly(t *testing.T) {
	var record offences
	now := time.Unix(0, 0)
	offend := func(after time.Duration) time.Duration {
		now = now.Add(after)
		record = record.add(now)
		require.Equal(t, record, record.add(now.Add(time.Second)), "one bad moment counts once")
		term := record.until.Sub(now)
		now = record.until
		return term
	}
	for _, want := range []time.Duration{8, 32, 128, 512, 512} {
		require.Equal(t, want*time.Second, offend(time.Minute))
	}
	require.Equal(t, 128*time.Second, offend(2*forgiveAfter))
	require.Equal(t, 8*time.Second, offend(time.Hour))
}

func TestWhatProvesASequencerSlow(t *testing.T) {
	const never = time.Hour
	now := time.Unix(1e6, 0)
	ago := func(d time.Duration) time.Time { return now.Add(-d) }
	drop := func(node string, d time.Duration) dropout { return dropout{nodeRun{node, 1}, ago(d)} }
	a, b, stale := drop("a", 2*time.Second), drop("b", time.Second), drop("c", strainMemory)
	for name, test := range map[string]struct {
		chokedFor, chokedAgo time.Duration
		dropouts             []dropout
		proven               bool
	}{
		"a long choke":                 {chokeLimit, 0, nil, true},
		"a long choke that is over":    {chokeLimit, 2 * reviewEvery, nil, false},
		"a short choke":                {chokeLimit - 1, 0, nil, false},
		"three dropouts":               {0, never, []dropout{a, a, b}, true},
		"three of one node":            {0, never, []dropout{a, a, a}, false},
		"three, of which one is stale": {0, never, []dropout{stale, a, b}, false},
		"a choke and two dropouts":     {0, strainMemory - 1, []dropout{a, b}, true},
		"a choke, two and a stale one": {0, time.Second, []dropout{stale, a, b}, true},
		"a stale choke and two":        {0, strainMemory, []dropout{a, b}, false},
		"a choke and one":              {0, time.Second, []dropout{stale, b}, false},
		"a choke and two of one node":  {0, time.Second, []dropout{stale, a, a}, false},
	} {
		s := strain{chokedFrom: ago(test.chokedAgo + test.chokedFor), chokedTo: ago(test.chokedAgo), dropouts: test.dropouts}
		require.Equal(t, test.proven, s.proven(now), name)
	}
}
