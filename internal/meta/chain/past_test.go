package chain

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
)

// The copy left its source at position 15. Its fourth segment has fillers, and its sixth begins after a gap.
func TestDroppedIDsDisownNoReaderOfACopiedOrLostEntry(t *testing.T) {
	change := &Change{Head: Head{ID: 1, Trim: 60, LostTo: 50}}
	for n := range uint64(7) {
		s := &Segment{Number: n, ID: n + 1, Start: batch.Position(10 * n), Placement: loglet.Placement{Protocol: "quorum", ID: n + 1}, Source: &Source{}}
		if n < 6 {
			s.End = &batch.Boundary{Offset: 1, Position: s.Start + 10}
		}
		if n > 1 {
			s.Source = s.Source.LeftAt(15)
		}
		change.Segments = append(change.Segments, s)
	}
	change.Segments[3].Salvages, change.Segments[4].End.Position = 1, 45
	c, err := (*Chain)(nil).Apply("copy", 1, change)
	require.NoError(t, err)
	c, err = c.Apply("copy", 2, c.BeginMarks(c.Drop(6)))
	require.NoError(t, err)
	for p := range batch.Position(60) {
		require.False(t, c.Disowns(uint64(p/10+1), p+1), "at %d", p)
		require.Equal(t, 15 <= p && p < 30 || 40 <= p && p < 45 || 50 <= p, c.Disowns(99, p+1), "at %d", p)
	}
}

func TestAHeadForgetsItsOldestDroppedIDs(t *testing.T) {
	var past Past
	for p := range batch.Position(maxSpans*spanSegments + 1) {
		past = past.with(uint64(p), p, p+1)
	}
	require.Len(t, past, maxSpans)
	require.False(t, past.disowns(1<<20, spanSegments))
	require.True(t, past.disowns(1<<20, spanSegments+1))
}
