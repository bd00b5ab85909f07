package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheBackoffGrowsWithEachFaultOfAnyKindAndDecays(t *testing.T) {
	var p Penalty
	now := time.Unix(1e6, 0)
	fail := func(f Fault, after time.Duration) time.Duration {
		now = now.Add(after)
		p.Charge(f, now)
		backoff := p.until.Sub(now)
		p.Charge(f, now.Add(time.Second))
		require.Equal(t, backoff, p.until.Sub(now), "one bad moment counts once")
		now = p.until
		require.True(t, p.Avoided(now.Add(-1)) && !p.Avoided(now))
		return backoff
	}
	for i, want := range []time.Duration{8, 32, 128, 512, 512} {
		require.Equal(t, want*time.Second, fail([]Fault{DroppedOut, SlowSequencer, BadDisk}[i%3], 0))
	}
	require.Equal(t, 128*time.Second, fail(DroppedOut, 20*time.Minute))
	require.False(t, p.Clean(now.Add(25*time.Minute)))
	require.True(t, p.Clean(now.Add(30*time.Minute)))
	require.Equal(t, 8*time.Second, fail(DroppedOut, time.Hour))
}

func TestAReturnEarnsOnlyTheProbationAndHidesNoLaterFault(t *testing.T) {
	var p Penalty
	returned := time.Unix(1e6, 0)
	p.Charge(Interrupted, returned)
	require.True(t, p.onProbation(returned.Add(2*time.Second-1)))
	require.False(t, p.onProbation(returned.Add(2*time.Second)))
	require.True(t, p.Clean(returned) && !p.Avoided(returned))

	p.Charge(DroppedOut, returned.Add(time.Minute))
	p.Charge(Interrupted, returned) // Each review reports the same return again.
	require.Equal(t, DroppedOut, p.Fault)
	require.True(t, p.onProbation(returned.Add(time.Minute+time.Second)))
}
