package chain

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// dated returns a chain whose two sealed segments end at 10 and 20, and were dated at a time.
func dated(t *testing.T, at time.Time) *Chain {
	c := ending(t, 10, 20)
	return apply(t, c, c.SetDate(2, at, 0, 0))
}

func TestRaisingALimitWithdrawsWhatOnlyTheOldOneAskedToTrim(t *testing.T) {
	began := time.Unix(1000, 0)
	c := dated(t, began)
	c = apply(t, c, c.RequestTrim(5))
	c = apply(t, c, c.SetPolicy(Policy{Retain: Limit{Age: time.Minute}}))
	c = apply(t, c, c.Retain(time.Hour, c.Open().Beginning(), (*Segment).Footprint))
	require.EqualValues(t, 20, c.TrimTarget)
	c = apply(t, c, c.SetPolicy(Policy{Retain: Limit{Age: 24 * time.Hour}}))
	require.EqualValues(t, 5, c.TrimTarget)
}

func TestACancelledTrimGoesNoFurtherThanItHasGot(t *testing.T) {
	c := ending(t, 10, 20)
	c = apply(t, c, c.RequestTrim(20))
	c = apply(t, c, c.TrimBefore(5))
	c = apply(t, c, c.CancelTrim())
	require.EqualValues(t, 5, c.TrimTarget)
}

func TestASegmentsAgeOwesNothingToItsSealersClock(t *testing.T) {
	now := time.Unix(1e9, 0)
	c := ending(t, 10)
	c.Segment(0).Sealed = now.Add(-1000 * time.Hour)
	require.Zero(t, c.Age(c.Segment(0), time.Hour))
	c = apply(t, c, c.SetDate(1, now, time.Hour, 0))
	require.Equal(t, time.Minute, c.Age(c.Segment(0), time.Hour+time.Minute))
}
