package dedup

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// run sends one batch for each letter, as a pipeline, and says what a client learns of those that are ALREADY_LANDED.
// The table is then made again from its checkpoint. The batch "!" fails its condition.
func (r *rig) run(t *testing.T, from uint64, letters string) (learned string) {
	var own tally
	for i, letter := range letters {
		record := batch.Record{Named: true, Sequence: from + uint64(i), PipelineStart: from, Conditional: letter == '!', Count: 1}
		record.Settled, record.Entries = record.Sequence, batch.PackEntries([][]byte{{byte(letter)}})
		record.Sign()
		if e := r.send(record).Err(); e.GetCode() == api.Error_ALREADY_LANDED {
			own, learned = tally{own.count + 1, own.sum + e.Forgotten.GetPart()}, "uncompared"
			if own.count == e.Forgotten.GetCount() {
				learned = fmt.Sprint("same: ", own.sum == e.Forgotten.Sum)
			}
		}
	}
	table, err := Restore(r.Checkpoint())
	require.NoError(t, err)
	r.Table, r.draft = table, NewDraft(table)
	return learned
}

func newRigOfTwoAnswers() *rig {
	limits := DefaultLimits
	limits.Answers = 2
	return newRig(limits)
}

func TestAReplayLearnsWhetherItsForgottenBatchesAreTheOnesThatLanded(t *testing.T) {
	r := newRigOfTwoAnswers()
	r.run(t, 0, "abcde")
	require.Equal(t, "same: true", r.run(t, 0, "abcde"))
	require.Equal(t, "same: false", r.run(t, 0, "Abcde"))
	require.Equal(t, "same: false", r.run(t, 0, "bacde"))
	require.Equal(t, "uncompared", r.run(t, 0, "ab"))
	require.Equal(t, "uncompared", r.run(t, 1, "bcde"))

	r.run(t, 5, "fghij")
	require.Equal(t, "same: true", r.run(t, 0, "abcdefghij"))
	require.Equal(t, "same: true", r.run(t, 5, "fghij"))
	require.Equal(t, "same: false", r.run(t, 5, "fGhij"))

	r.run(t, 10, "!")
	r.run(t, 11, "klmno")
	require.Equal(t, "same: true", r.run(t, 11, "klmno"))
}

func TestARunThatBeganInsideAnEarlierOneIsComparedToo(t *testing.T) {
	r := newRigOfTwoAnswers()
	r.run(t, 0, "abcde")
	r.run(t, 3, "defghi")
	require.Equal(t, "same: true", r.run(t, 3, "defghi"))
	require.Equal(t, "same: false", r.run(t, 3, "Defghi"))
}

func TestAnIndependentWritersReplayGetsTheSumOfAllItsBatches(t *testing.T) {
	r := newRigOfTwoAnswers()
	send := func(sequence uint64) Answer {
		return r.send(batch.Record{Named: true, Sequence: sequence, Settled: sequence, PipelineStart: sequence})
	}
	for sequence := range uint64(4) {
		send(sequence)
	}
	first, last := send(0).Forgotten, send(1).Forgotten
	require.Equal(t, tally{2, first.Part + last.Part}, tally{last.Count, last.Sum})
}

func TestBatchesFromBeforeVersion3AreNeitherConfirmedNorCalledOthers(t *testing.T) {
	r := newRigOfTwoAnswers()
	r.storedDigest = (*batch.Record).FullDigest
	r.run(t, 0, "abcde")
	require.Nil(t, r.writers.get(batch.WriterID{}).dropped, "a narrow digest was summed")
	for range 2 {
		require.Equal(t, "uncompared", r.run(t, 0, "abcdefghij"))
		require.EqualValues(t, 10, r.Tail)
	}
}

func TestAnswersThatAreShedForOtherWritersAreSummedToo(t *testing.T) {
	limits := DefaultLimits
	limits.Settled = 4
	r := newRig(limits)
	r.run(t, 0, "abcdefghijklmnop")
	require.Equal(t, "same: true", r.run(t, 0, "abcdefghijklmnop"))
	require.Equal(t, "same: false", r.run(t, 0, "aBcdefghijklmnop"))
}
