package dedup

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

func TestWhatTheNextLogOfANameInherits(t *testing.T) {
	own := Inherited{Generation: 2, Fence: 9}
	require.Equal(t, own, own.After(2, 0), "the log had no leader")
	require.Equal(t, own, own.After(0, 0), "the log had no record")
	require.Equal(t, Inherited{2, 12}, own.After(2, 12))
	require.Equal(t, Inherited{3, 4}, own.After(3, 4), "its fence was reset")
	require.Equal(t, Inherited{Generation: 3}, own.After(2, math.MaxUint64), "no fence is higher")
	require.Equal(t, Inherited{Generation: 3}, own.After(2, api.StopFence-1), "only the stop is higher")
	require.Equal(t, Inherited{Generation: 3 + promotionResets}, own.After(100_000*resetRange+3, 4), "its end was lost")
	require.Equal(t, Inherited{Generation: 2 + promotionResets}, own.AfterUnknown(0), "its first segment could not be read")
}

func TestNoInheritedFenceIsShownAsAStop(t *testing.T) {
	stored := Inherited{Fence: api.StopFence - 1}
	require.Less(t, stored.Shown(0, 0), api.StopFence)
	require.Equal(t, Inherited{Generation: 1}, stored.After(0, 0))
}

func TestTheLogAfterACopyIsBeyondItsPromotion(t *testing.T) {
	for _, source := range []uint64{0, 3, promotionResets - 1, 7*resetRange + 2*promotionResets} {
		promoted := State{Generation: source}
		promoted.advanceCopy(&batch.Record{Verdict: batch.Promotion})
		kept := source / promotionResets * promotionResets // See [Outgrows].
		require.Greater(t, Inherited{}.AfterCopy(0, kept).Generation, promoted.Generation%resetRange+promotionResets-1)
	}
}

func TestACallerThatMayNotRaiseTheFenceMayNameTheInheritedOne(t *testing.T) {
	r := newRig(DefaultLimits)
	r.draft.Inherited = Inherited{Fence: 7}
	present, higher := inGeneration(1, 8, 0), inGeneration(2, 9, 0)
	present.MayNotRaise, higher.MayNotRaise = true, true

	require.Equal(t, Answer{}, r.send(present))
	require.Equal(t, Answer{}, r.send(present), "a retry")
	require.Equal(t, Answer{Code: api.Error_FORBIDDEN, Value: 8}, r.send(higher))
	require.Equal(t, Answer{}, r.send(inGeneration(3, 0, 0)), "it has shut out the appends without a fence")
}
