package client

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAChunkWithoutItsFirstEntriesDescribesTheRestAsBefore(t *testing.T) {
	whole := Chunk{Position: 11, SegmentID: 3, spans: []span{
		{count: 8, seconds: 1, batchStart: 10, batchSize: 3}, {count: 2, seconds: 2, fence: 4, batchStart: 19, batchSize: 1}, {count: 3, batchStart: 21, batchSize: 5},
	}}
	for i := range byte(13) {
		whole.Entries = append(whole.Entries, []byte{i})
	}
	for n := range uint64(len(whole.Entries)) {
		rest := whole
		rest.spans = slices.Clone(whole.spans)
		rest.skip(n)
		require.True(t, rest.described())
		require.Equal(t, slices.Collect(whole.All())[n:], slices.Collect(rest.All()))
	}
}
