package virtuallog_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// The log has bursts in which time stands still, long lulls, batches without entries, and empty segments.
func TestATimeIsFoundInAFewReadsHoweverLongTheLog(t *testing.T) {
	scenario(t, func(s *stage) {
		const segments, batches = 40, 1 << 10
		var times []batch.Time // of each entry
		for range segments {
			for range batches * s.Rand.IntN(2) {
				s.Sleep([]time.Duration{0, 0, time.Microsecond, time.Millisecond, time.Duration(s.Rand.IntN(100)/99) * time.Second}[s.Rand.IntN(5)])
				count := s.Rand.IntN(3)
				s.commit(count)
				times = append(times, slices.Repeat([]batch.Time{s.commitPoint.Time}, count)...)
			}
			s.Publish(s.Chain.Open().ID, s.commitPoint)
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

// A restore that has not heard from every node has one stand-in for a stretch of
// segments, with the number and the end of the last. A later round finds them all.
func TestATimeIsNotLookedForInAChainThatHasBeenRebuiltSince(t *testing.T) {
	for _, batches := range []int{1, 8} {
		scenario(t, func(s *stage) {
			var times []batch.Time
			for range 3 {
				for range batches {
					s.Sleep(time.Second)
					s.commit(1)
					times = append(times, s.commitPoint.Time)
				}
				s.roll()
			}
			whole := slices.Collect(s.Chain.Segments.All())
			rebuild := func(segments ...*chain.Segment) {
				head := s.Chain.Head
				head.First = segments[0].Number
				next, err := (*chain.Chain)(nil).Apply("log", 0, &chain.Change{Head: head, Segments: segments})
				require.NoError(t, err)
				require.NoError(t, s.store.Replace(s.Task, s.Chain, next, nil))
			}
			standIn := &chain.Segment{Number: whole[2].Number, ID: whole[2].ID, End: whole[2].End}
			rebuild(standIn, whole[3])

			seeking := loop.Spawn(s.Task, func(task *loop.Task) (batch.Position, error) {
				for ; ; task.Sleep(time.Second) {
					if p, _, err := s.SeekTime(task, times[batches], ""); err == nil {
						return p, nil
					}
				}
			})
			s.Sleep(100 * time.Millisecond)
			rebuild(whole...)
			got, _ := seeking.Wait(s.Task)
			require.Equal(t, batch.Position(batches), got)
		})
	}
}

func TestATimeIsNotLookedForInASegmentThatOnlyStandsInForARestoredLog(t *testing.T) {
	scenario(t, func(s *stage) {
		s.Sleep(time.Second)
		s.commit(1)
		since := s.commitPoint.Time
		standIn := &chain.Segment{ID: s.NewID(), StartTime: since}
		next, err := (*chain.Chain)(nil).Apply("log", 0, &chain.Change{Head: s.Chain.Head, Segments: []*chain.Segment{standIn}})
		require.NoError(t, err)
		require.NoError(t, s.store.Replace(s.Task, s.Chain, next, nil))
		_, _, err = s.SeekTime(s.Task, since, "")
		require.ErrorContains(t, err, "the restore has found no copy")
	})
}
