package dedup

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// newForgetfulRig forgets every name as soon as its window is over.
func newForgetfulRig() *rig {
	limits := DefaultLimits
	limits.Bytes = 1 << 10
	return newRig(limits)
}

// takeOver goes on from a checkpoint.
func (r *rig) takeOver(t *testing.T) {
	table, err := Restore(r.Checkpoint())
	require.NoError(t, err)
	require.Equal(t, r.FingerprintBytes(), table.FingerprintBytes())
	r.Table, r.draft = table, NewDraft(table)
}

// once sends a record, and lets the window pass.
func (r *rig) once(record batch.Record) api.Error_Code {
	defer r.wait(r.limits.Window + time.Second)
	return r.send(record).Code
}

func (r *rig) withEpoch(record batch.Record) batch.Record {
	record.HasEpoch, record.Epoch = true, r.Age
	return record
}

// forgetNames is a quick way to have a principal use keys, long ago.
func (r *rig) forgetNames(principal byte, n int) {
	for range n {
		r.forgotten.add(r.newWriter(principal, true).Writer, 1, maxFingerprintBytes)
	}
}

func TestAForgottenKeyIsExpiredAndAFreshOneIsNot(t *testing.T) {
	r := newForgetfulRig()
	var keys []batch.Record
	for range 100 {
		keys = append(keys, r.newWriter(0, true))
		require.Zero(t, r.once(keys[len(keys)-1]))
	}
	withEpoch := r.newWriter(0, true)
	require.Zero(t, r.once(r.withEpoch(withEpoch)))
	require.Zero(t, r.Len())
	r.takeOver(t)
	for _, key := range append(keys, withEpoch) {
		require.Equal(t, api.Error_EXPIRED, r.once(key))
	}
	require.Zero(t, r.once(r.newWriter(0, true)))
}

func TestAPrincipalWithTooManyKeysNeedsEpochsAndNoOtherDoes(t *testing.T) {
	r := newForgetfulRig()
	old, others := r.newWriter(0, true), r.newWriter(1, true)
	require.Zero(t, r.once(old))
	require.Zero(t, r.once(others))
	r.forgetNames(0, maxFingerprints-1)
	r.forgetNames(1, maxFingerprints-10)
	require.Zero(t, r.once(r.newWriter(0, true)), "the documents say how many keys need no epoch")
	r.takeOver(t)

	require.Equal(t, api.Error_EXPIRED, r.once(old))
	require.Equal(t, api.Error_EXPIRED, r.once(r.newWriter(0, true)))
	require.Zero(t, r.once(r.withEpoch(r.newWriter(0, true))))
	require.Equal(t, api.Error_EXPIRED, r.once(others))
	require.Zero(t, r.once(r.newWriter(1, true)))
}

func TestFingerprintsAreTakenFromThePrincipalThatHasMost(t *testing.T) {
	r := newForgetfulRig()
	for principal, n := range []int{10, 900_000, 800_000, 700_000} {
		r.forgetNames(byte(principal), n)
		require.LessOrEqual(t, r.FingerprintBytes(), maxFingerprintBytes)
	}
	for principal, want := range []api.Error_Code{0, api.Error_EXPIRED, 0, 0} {
		require.Equal(t, want, r.once(r.newWriter(byte(principal), true)))
	}
}

func TestAfterALossEveryKeyNeedsAnEpoch(t *testing.T) {
	r := newRig(DefaultLimits)
	kept, lost := r.newWriter(0, true), r.newWriter(1, true)
	r.send(kept)
	r.Skip(1000)
	r.takeOver(t)
	require.Equal(t, api.Error_EXPIRED, r.once(kept))
	require.Equal(t, api.Error_EXPIRED, r.once(lost))
	require.Zero(t, r.once(r.withEpoch(r.newWriter(0, true))))
}

// A program has restarted, and has its answer to token 0. Token 1 of its earlier run then arrives from a paused node. The program
// is idle until the log has forgotten it, and so takes a fresh epoch for what it believes to be a token that was never sent.
func replayWithRenewedEpoch(t *testing.T, r *rig) batch.Record {
	w := r.withEpoch(r.newWriter(0, true))
	require.Zero(t, r.send(w).Code)
	w.Sequence, w.Settled = 1, 1
	require.Zero(t, r.once(w))
	require.Zero(t, r.Len())
	r.takeOver(t)
	require.Equal(t, api.Error_EXPIRED, r.send(r.withEpoch(w)).Code)
	return w
}

func TestAFreshEpochDoesNotMakeAForgottenTokenNew(t *testing.T) {
	r := newForgetfulRig()
	w := replayWithRenewedEpoch(t, r)
	w.Sequence, w.Settled = 7, 0
	require.Equal(t, Answer{Code: api.Error_OUT_OF_SEQUENCE, Value: 2}, r.send(r.withEpoch(w)))
	w.Sequence = 2
	require.Zero(t, r.once(r.withEpoch(w)))
	require.Equal(t, api.Error_EXPIRED, r.once(r.withEpoch(w)), "it has been forgotten a second time")
}

// The table must take a caller's word here, or no name could go on. So the clients ask first, and give no word of their own after this answer.
func TestATableWithoutFingerprintsSaysThatItKnowsOfNoToken(t *testing.T) {
	r := newForgetfulRig()
	r.Skip(1000)
	r.takeOver(t)
	w := r.withEpoch(r.newWriter(0, true))
	require.Zero(t, r.once(w))
	r.takeOver(t)
	w.Sequence = math.MaxUint64
	require.Equal(t, Answer{Code: api.Error_OUT_OF_SEQUENCE}, r.send(r.withEpoch(w)))
	w.Sequence, w.Settled, w.HasEpoch = 1, 1, false
	require.Equal(t, api.Error_EXPIRED, r.send(w).Code)
}

// The caller took the epoch before its first attempt, as it should, and sends it only when it is asked for one.
func TestAnEpochFromBeforeTheFirstAttemptExpiresThoughThatHadNone(t *testing.T) {
	r := newForgetfulRig()
	r.once(r.newWriter(0, true))
	key := r.newWriter(0, true)
	retry := r.withEpoch(key)
	require.Zero(t, r.once(key))
	r.forgetNames(0, maxFingerprints)
	require.Equal(t, api.Error_EXPIRED, r.once(retry))
}

func TestAWriterThatBeganWithAnEpochIsKnownByItsFingerprintOnceItGoesWithout(t *testing.T) {
	r := newForgetfulRig()
	first := r.newWriter(0, false)
	require.Zero(t, r.send(first).Code)
	second := batch.Record{Writer: first.Writer, Named: true, Sequence: 1, Settled: 1}
	require.Zero(t, r.once(second))
	require.Zero(t, r.Len())
	require.Empty(t, r.used)
	require.Equal(t, api.Error_EXPIRED, r.once(second))
}

// A stream goes on with the epoch that it was opened with.
func TestATokenIsNotRepeatedWithALaterEpochThanItsFirstAttemptHad(t *testing.T) {
	r := newForgetfulRig()
	record := r.newWriter(0, false)
	require.Zero(t, r.send(record).Code)
	record.Sequence, record.Settled = 1, 1
	retry := r.withEpoch(record)
	require.Zero(t, r.once(record))
	require.Zero(t, r.Len())
	require.Equal(t, api.Error_EXPIRED, r.once(retry))
}

func TestATableKeepsFingerprintsAgainAfterALapse(t *testing.T) {
	r, room := newForgetfulRig(), Room{AfterLapse: true}
	sinceLapse := func(w batch.Record) Answer {
		w.Sequence, r.draft.AfterLapse = api.AskSinceLapse, true
		return r.send(w)
	}
	before, after, other := r.newWriter(0, true), r.newWriter(0, true), r.newWriter(1, true)
	require.Zero(t, r.once(before))
	r.Skip(1000)
	r.takeOver(t)
	require.Zero(t, r.send(r.withEpoch(after)).Code)
	require.True(t, r.NeedsTick(room))
	r.commit(room.Tell(Tick(r.limits.Window+time.Second, 0, r.limits)))
	require.Zero(t, r.Len())
	r.takeOver(t)

	require.Equal(t, Expired, r.send(r.withEpoch(after)))
	require.Equal(t, Expired, r.send(before), "the lapse has been forgotten")
	require.Equal(t, Answer{Code: api.Error_OUT_OF_SEQUENCE, Value: 1}, sinceLapse(after))
	require.Equal(t, Answer{Code: api.Error_OUT_OF_SEQUENCE}, sinceLapse(before))

	r.forgetNames(0, maxFingerprints)
	r.takeOver(t)
	require.Equal(t, Expired, sinceLapse(after))
	require.Equal(t, Answer{Code: api.Error_OUT_OF_SEQUENCE}, sinceLapse(other))

	other.Sequence, r.draft.AfterLapse = api.AskSinceLapse, false
	require.Equal(t, Expired, r.send(other), "this sequencer has the table keep none")
}
