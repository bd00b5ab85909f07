package virtuallog_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/batch"
)

// The log has bursts in which time stands still, long lulls, batches without entries, and empty segments.
func TestATimeIsFoundInAFewReadsHoweverLongTheLog(t *testing.T) {
	story(t, func(s *stage) {
		const segments, batches = 40, 1 << 10
		var times []batch.Time // of each entry
		for range segments {
			for range batches * s.Rand.IntN(2) {
				s.Sleep([]time.Duration{0, 0, time.Microsecond, time.Millisecond, time.Duration(s.Rand.IntN(100)/99) * time.Second}[s.Rand.IntN(5)])
				count := s.Rand.IntN(3)
				s.commit(count)
				times = append(times, slices.Repeat([]batch.Time{s.mark.Time}, count)...)
			}
			s.Publish(s.Chain.Open().ID, s.mark)
			s.roll()
		}
		for range 500 {
			since, before := times[s.Rand.IntN(len(times))]+batch.Time(s.Rand.IntN(3)-1), s.shelf.reads
			want, _ := slices.BinarySearch(times, since)
			got, _, err := s.SeekTime(s.Task, since, "")
			require.NoError(t, err)
			require.Equal(t, batch.Position(want), got)
			require.LessOrEqual(t, s.shelf.reads-before, 2*10+1, "every other read halves the 1,024 batches of one segment")
		}
		got, reached, err := s.SeekTime(s.Task, 0, "")
		require.Equal(t, []any{batch.Position(0), true, nil}, []any{got, reached, err})
		got, reached, err = s.SeekTime(s.Task, batch.TimeOf(s.Now().Add(time.Hour)), "")
		require.Equal(t, []any{batch.Position(len(times)), false, nil}, []any{got, reached, err})
	})
}
