package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheBackoffGrowsWithEachFaultOfAnyKindAndDecays(t *testing.T) {
	var p penalty
	now := time.Unix(1e6, 0)
	fail := func(f fault, after time.Duration) time.Duration {
		now = now.Add(after)
		p.charge(f, now)
		backoff := p.until.Sub(now)
		p.charge(f, now.Add(time.Second))
		require.Equal(t, backoff, p.until.Sub(now), "one bad moment counts once")
		now = p.until
		require.True(t, p.avoided(now.Add(-1)) && !p.avoided(now))
		return backoff
	}
	for i, want := range []time.Duration{8, 32, 128, 512, 512} {
		require.Equal(t, want*time.Second, fail([]fault{droppedOut, slowSequencer, badDisk}[i%3], 0))
	}
	require.Equal(t, 128*time.Second, fail(droppedOut, 20*time.Minute))
	require.False(t, p.clean(now.Add(25*time.Minute)))
	require.True(t, p.clean(now.Add(30*time.Minute)))
	require.Equal(t, 8*time.Second, fail(droppedOut, time.Hour))
}

func TestAReturnEarnsOnlyTheProbationAndHidesNoLaterFault(t *testing.T) {
	var p penalty
	returned := time.Unix(1e6, 0)
	p.charge(interrupted, returned)
	require.True(t, p.onProbation(returned.Add(2*time.Second-1)))
	require.False(t, p.onProbation(returned.Add(2*time.Second)))
	require.True(t, p.clean(returned) && !p.avoided(returned))

	p.charge(droppedOut, returned.Add(time.Minute))
	p.charge(interrupted, returned) // Each review reports the same return again.
	require.Equal(t, droppedOut, p.fault)
	require.True(t, p.onProbation(returned.Add(time.Minute+time.Second)))
}

func TestAChokeLastsThroughTheOddReviewThatMissesIt(t *testing.T) {
	start := time.Unix(1e6, 0)
	for reviews, lasting := range map[string]bool{
		"xxxxxxxxx":    true,
		"xxxxxxxx":     false,
		"xxxx.xxxx":    true,
		"xxxx..xxxxxx": false,
		"xxxxxxxxx.":   true,
		"xxxxxxxxx..":  false,
	} {
		var (
			c   choke
			now time.Time
		)
		for i, seen := range reviews {
			if now = start.Add(time.Duration(i) * reviewEvery); seen == 'x' {
				c.note(now)
			}
		}
		require.Equal(t, lasting, c.lasting(now), reviews)
	}
}

func TestWhichDropoutsAreTheSequencersFault(t *testing.T) {
	for name, test := range map[string]struct {
		starved, others int
		choked, blamed  bool
	}{
		"three nodes":            {3, 4, false, true},
		"two of four":            {2, 4, false, false},
		"both of two":            {2, 2, false, true},
		"two, and a short choke": {2, 4, true, true},
		"one, and a short choke": {1, 4, true, false},
		"the only other node":    {1, 1, true, false},
	} {
		require.Equal(t, test.blamed, starves(test.starved, test.others, test.choked), name)
	}
}
