package dedup

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// promoted returns the table of a copy whose source was in a generation, as a node that only replays the log has it.
func promoted(t *testing.T, generation, branch uint64) *Table {
	draft := NewDraft(NewTable(DefaultLimits))
	draft.IsCopy, draft.Branch = true, branch
	records := []batch.Record{batch.Report{Generation: generation, Epoch: 1}.Record(), {Verdict: batch.Promotion}}
	for i := range records {
		_, fresh := draft.Decide(&records[i])
		require.True(t, fresh)
	}
	table := NewTable(DefaultLimits)
	table.Apply(batch.Encode(1, batch.Boundary{}, batch.Time(0).UTC(), records).Heads())
	require.Equal(t, draft.State(), table.State)
	return table
}

func TestAPromotionWithoutABranchGivesTheGenerationThatOlderNodesCompute(t *testing.T) {
	require.EqualValues(t, 10_000, promoted(t, 3, 0).Generation)
	require.EqualValues(t, 2_000_000_020_000, promoted(t, 2_000_000_010_001, 0).Generation)
}

func TestALongLineOfPromotionsHasRisingGenerationsThatJSONCarriesExactly(t *testing.T) {
	random, generation := rand.New(rand.NewPCG(1, 2)), uint64(0)
	for i := range uint64(200) {
		next, sibling := promoted(t, generation, random.Uint64()), promoted(t, generation, random.Uint64())
		require.Greater(t, next.Generation, generation)
		require.NotEqual(t, sibling.Generation, next.Generation)
		require.Equal(t, (i+1)*promotionResets, next.Generation%resetRange)
		generation = next.Generation
	}
	require.Less(t, generation, uint64(1<<53))
}

func TestOnlyAPromotionBranchesAGeneration(t *testing.T) {
	require.True(t, Branched(promoted(t, 0, 12345).Generation, 0))
	require.False(t, Branched(2_000_000_000_000, 100), "a backup may end before the gap that gave its log this generation")
	require.False(t, Branched(2_000_000_010_000, 100), "so may a fork")
	for branch := uint64(1); branch < 1000; branch++ {
		require.True(t, Branched(promoted(t, 0, branch*1000).Generation, 0), branch)
	}
}

// Below cluster version 3 only a part of the source's generation is kept, and a node of 0.2.0 ignores even that.
func TestARecalledPromotionCountsThoseBeforeItThoughTheKeptGenerationDoesNot(t *testing.T) {
	recalled := func(kept uint64) *Table {
		table := NewTable(DefaultLimits)
		table.Generation = 3 * promotionResets
		table.RecallPromotion(0, batch.Report{Generation: kept})
		return table
	}
	const afterGap = 2_000_000_000_000
	require.Equal(t, recalled(0).Age, recalled(afterGap).Age)
	require.Equal(t, afterGap+recalled(0).Generation, recalled(afterGap).Generation)
}
