package gateway

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

func TestAReadOfTheLastEntriesStartsBehindEveryGapBeforeItsEnd(t *testing.T) {
	// The positions from 10 to 20, some from 32 to 35, and those from 50 to 60 are lost.
	segments, err := json.Marshal([]*chain.Segment{
		{Number: 0, Start: 0, End: &batch.Boundary{Position: 10}},
		{Number: 1, Start: 20, End: &batch.Boundary{Position: 30}},
		{Number: 2, Start: 30, End: &batch.Boundary{Position: 40}, Holes: chain.Holes{From: 32, To: 35}},
		{Number: 3, Start: 40, End: &batch.Boundary{Position: 50}},
		{Number: 4, Start: 60},
	})
	require.NoError(t, err)
	log := new(virtuallog.Log)
	log.Chain = &chain.Chain{Head: chain.Head{Trim: 2, LostTo: 60}}
	require.NoError(t, json.Unmarshal(segments, &log.Chain.Segments))
	for _, c := range []struct {
		last      uint64
		end, from batch.Position
	}{
		{100, 1, 2},
		{100, 10, 2},
		{3, 10, 7},
		{100, 20, 20},
		{100, 25, 20},
		{10, 25, 20},
		{3, 25, 22},
		{100, 32, 20},
		{100, 35, 35},
		{100, 50, 35},
		{12, 50, 38},
		{0, 50, 50},
		{100, 65, 60},
		{3, 65, 62},
		{3, 15, 12},
		{3, 34, 31}, // The end itself is among the lost positions, and the read will say so.
	} {
		require.Equal(t, c.from, Range{Last: &c.last}.lastBefore(log, c.end), "the last %d before %d", c.last, c.end)
	}
}
