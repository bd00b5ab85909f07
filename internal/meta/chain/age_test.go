package chain

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

const day = 24 * time.Hour

var today = time.Date(2027, time.January, 9, 0, 0, 0, 0, time.UTC)

func daysAgo(n int) time.Time { return today.Add(-time.Duration(n) * day) }

func TestNoDatePrecedesASegmentsEntriesOrTheSegmentBefore(t *testing.T) {
	c := ending(t, 10, 20, 30)
	c.Segment(0).End.Time = batch.TimeOf(daysAgo(2))
	c = apply(t, c, c.SetDate(1, daysAgo(30), 0, 0))
	require.Equal(t, daysAgo(2), c.Segment(0).Date)
	c = apply(t, c, c.SetDate(2, today, 0, 0))
	c = apply(t, c, c.SetDate(3, daysAgo(30), 0, 0))
	require.Equal(t, today, c.Segment(2).Date)
}

// Release 0.2.1 gave segments dates, and no stamps.
func TestADateWithoutAStampCountsOnlyIfNothingContradictsIt(t *testing.T) {
	type stored struct{ lastEntry, date int } // in days ago
	for name, test := range map[string]struct {
		segments []stored
		// clocks are how many days ago they say it is when the stopwatch starts.
		clocks int
		young  uint64
	}{
		"right":                        {[]stored{{9, 9}, {8, 8}, {1, 1}, {0, 0}}, 0, 2},
		"before its entries":           {[]stored{{9, 9}, {0, 30}, {0, 0}}, 0, 1},
		"appended while behind":        {[]stored{{9, 9}, {9, 30}, {0, 0}}, 0, 1},
		"before the previous date":     {[]stored{{40, 9}, {30, 30}, {0, 0}}, 0, 1},
		"wrong, and a later one old":   {[]stored{{9, 30}, {8, 8}, {0, 0}}, 0, 2},
		"ahead":                        {[]stored{{-900, -900}, {-900, 0}}, 0, 0},
		"clocks that are ahead now":    {[]stored{{9, 9}, {1, 1}, {0, 0}}, -30, 1},
		"clocks that are behind now":   {[]stored{{9, 9}, {1, 1}, {0, 0}}, 30, 0},
		"behind then, and until today": {[]stored{{30, 30}}, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			c := ending(t, []batch.Position{10, 20, 30, 40}[:len(test.segments)]...)
			for i, s := range test.segments {
				c.Segments.At(i).End.Time, c.Segments.At(i).Date = batch.TimeOf(daysAgo(s.lastEntry)), daysAgo(s.date)
			}
			require.Zero(t, c.Young(7*day, 0), "before the stopwatch has started")
			require.True(t, c.NeedsDate())
			c = apply(t, c, c.SetDate(c.Open().Number, daysAgo(test.clocks), 0, 0))
			require.False(t, c.NeedsDate())
			require.Equal(t, test.young, c.Young(7*day, time.Minute))
			require.Equal(t, c.Open().Number, c.Young(7*day, 7*day), "no wrong date keeps a segment for ever")
		})
	}
}

func TestTheStampsOfAStopwatchThatWasDroppedDoNotCount(t *testing.T) {
	c := ending(t, 10, 20)
	c = apply(t, c, c.SetDate(1, today, 100*day, 0))
	c.Stopwatch = Stopwatch{}
	c = apply(t, c, c.SetDate(2, today, 0, 0))
	require.Zero(t, c.Young(7*day, 6*day))
	require.EqualValues(t, 2, c.Young(7*day, 8*day))
}

func TestASegmentWhoseDateARestoreTookAwayAgesAnew(t *testing.T) {
	c := ending(t, 10)
	c.Stopwatch = Stopwatch{Elapsed: 100 * day, From: 1, Began: today}
	c = apply(t, c, c.SetDate(1, today, 100*day, 0))
	require.Zero(t, c.Young(7*day, 101*day))
}
