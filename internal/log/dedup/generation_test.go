package dedup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

func TestALostEndShutsOutEveryLeaderAndNoPlainWriter(t *testing.T) {
	const resumed = 2_000_000_000_000
	table := NewTable(DefaultLimits)
	table.Generation = 1 // One reset is known. A second, to generation 2, was lost.
	table.Skip(resumed)
	table.EndLost()
	table.EndLost()
	require.EqualValues(t, resumed+1, table.Generation)

	for who, c := range map[string]struct {
		record batch.Record
		want   batch.Verdict
	}{
		"a leader of the last known generation":  {batch.Record{Fence: 9, Generation: 1, HasGeneration: true}, batch.Fenced},
		"a leader of the lost generation":        {batch.Record{Fence: 9, Generation: 2, HasGeneration: true}, batch.Fenced},
		"a late reset":                           {batch.Record{Generation: 1, HasGeneration: true, EndsGeneration: true}, batch.Fenced},
		"a plain writer that a reset had ended":  {batch.Record{HasGeneration: true}, batch.Fenced},
		"a plain writer from before the loss":    {batch.Record{Generation: 1, HasGeneration: true}, batch.Landed},
		"an append that names no generation":     {batch.Record{}, batch.Landed},
		"a leader that has checked the tail now": {batch.Record{Fence: 1, Generation: resumed + 1, HasGeneration: true}, batch.Landed},
	} {
		require.Equal(t, c.want, table.judge(&c.record, Inherited{}), who)
	}
}

func inGeneration(writer byte, fence, generation uint64) batch.Record {
	r := batch.Record{Writer: batch.WriterID{writer}, Named: true, Fence: fence, Generation: generation, HasGeneration: true}
	r.Sign()
	return r
}

func TestATokenThatIsReusedInAnotherGenerationRaisesNoFenceInVain(t *testing.T) {
	for _, recordedAtVersion1 := range []bool{false, true} {
		r := newRig(DefaultLimits)
		if recordedAtVersion1 {
			r.storedDigest = (*batch.Record).StrongDigest
		}
		plain, raised := r.send(inGeneration(9, 0, 0)), r.send(inGeneration(1, 5, 0))
		r.storedDigest = nil
		reset := inGeneration(2, 0, 0)
		reset.EndsGeneration = true
		require.False(t, r.send(reset).Failed())

		require.Equal(t, api.Error_TOKEN_REUSED, r.send(inGeneration(1, 5, 1)).Code)
		require.Equal(t, raised, r.send(inGeneration(1, 5, 0)), "a true retry")
		require.Equal(t, plain, r.send(inGeneration(9, 0, 1)), "a writer without a fence replays its input")
		if !recordedAtVersion1 {
			require.False(t, r.send(inGeneration(3, 6, 1)).Failed())
			require.Equal(t, api.Error_TOKEN_REUSED, r.send(inGeneration(1, 5, 1)).Code, "another leader has gone further")
		}
	}
}

func TestARetryOfAFencedAppendFromClusterVersion1GetsItsAnswer(t *testing.T) {
	r, reset := newRig(DefaultLimits), inGeneration(2, 0, 0)
	r.storedDigest, reset.EndsGeneration = (*batch.Record).StrongDigest, true
	r.send(reset)
	landed := r.send(inGeneration(1, 5, 1))
	fenced := r.send(inGeneration(3, 7, 2))

	r.storedDigest = nil
	require.Equal(t, landed, r.send(inGeneration(1, 5, 1)))
	require.Equal(t, fenced, r.send(inGeneration(3, 7, 2)))
}

func TestNoAppendStopsALog(t *testing.T) {
	r := newRig(DefaultLimits)
	require.Equal(t, api.Error_FORBIDDEN, r.send(inGeneration(1, api.StopFence, 0)).Code)
	require.False(t, r.send(inGeneration(2, 0, 0)).Failed())
}

func TestAFullTableRefusesNoStop(t *testing.T) {
	r := newTightRig()
	for principal := range 1000 {
		w := r.newWriter(byte(principal), false)
		w.Writer[1] = byte(principal >> 8)
		r.send(w)
	}
	require.Equal(t, api.Error_REFUSED, r.send(r.newWriter(0, false)).Code)
	stop, full := batch.Record{Fence: api.StopFence, HasGeneration: true, EndsGeneration: true}, r.Bytes()

	require.False(t, r.send(stop).Failed())
	require.Equal(t, api.Error_FENCED, r.send(stop).Code, "a repeat")
	require.Equal(t, api.StopFence, r.Fence)
	require.EqualValues(t, 1, r.Generation)
	require.Equal(t, r.State, r.draft.State())
	require.Equal(t, full, r.Bytes())
}

func TestTheDraftJudgesWhetherOnlyAdminsMayAppend(t *testing.T) {
	r := newRig(DefaultLimits)
	early, late := inGeneration(1, 0, 0), inGeneration(2, 0, 0)
	early.Verdict, late.Verdict = batch.FromNonAdmin, batch.FromNonAdmin
	require.False(t, r.send(early).Failed())

	r.draft.AdminsOnly = true
	require.Equal(t, api.Error_FORBIDDEN, r.send(late).Code)
	require.False(t, r.send(early).Failed(), "a retry")
	require.False(t, r.send(inGeneration(3, 0, 0)).Failed(), "an admin")
}
