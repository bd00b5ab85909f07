package client

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// A share that is dealt again may repeat the start of a chunk, which is then left out by position.
func TestAFilteredChunkSkipsPositionsAndNotEntries(t *testing.T) {
	for positions := range uint64(12) {
		c := Chunk{
			Position: 10, next: 22, filtered: true, Entries: [][]byte{{1}, {2}, {3}, {4}}, Tags: []uint64{7, 9, 7, 9}, Positions: []uint64{11, 12, 16, 20},
			spans: []span{{count: 3, batchStart: 10, batchSize: 2}, {count: 1, batchStart: 19, batchSize: 3, fence: 1}},
		}
		want := slices.DeleteFunc(slices.Collect(c.All()), func(e Entry) bool { return e.Position < 10+positions })
		c.skip(positions)
		require.True(t, c.described())
		require.EqualValues(t, 22, c.Next())
		require.Equal(t, want, slices.AppendSeq([]Entry{}, c.All()))
	}
}
