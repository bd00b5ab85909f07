package dedup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

func TestANameSkipsNoSequenceNumberWhileTheTableCanTellItsNext(t *testing.T) {
	r := newTightRig()
	from := func(sequence uint64, record batch.Record) batch.Record {
		record.Sequence, record.Settled, record.PipelineStart, record.Epoch, record.HasEpoch = sequence, sequence, sequence, r.Age, true
		return record
	}
	forgotten := r.newWriter(1, true)
	r.send(forgotten)
	for range 100 {
		r.send(r.newWriter(1, true))
	}
	r.wait(2 * r.limits.Window)
	require.Nil(t, r.writers.get(forgotten.Writer))

	unused := r.newWriter(1, true)
	require.Equal(t, Answer{Code: api.Error_OUT_OF_SEQUENCE}, r.send(from(500, unused)))
	require.False(t, r.send(from(0, unused)).Failed())
	require.Equal(t, Answer{Code: api.Error_OUT_OF_SEQUENCE, Value: 1}, r.send(from(500, forgotten)))
	require.False(t, r.send(from(1, forgotten)).Failed())

	r.forgotten.giveUp(batch.PrincipalID{1})
	require.False(t, r.send(from(500, r.newWriter(1, true))).Failed(), "without fingerprints, any name may be one that goes on")
	unsettled := from(500, r.newWriter(1, true))
	unsettled.Settled = 0
	require.ErrorContains(t, r.send(unsettled).Err(), "settled equal to its sequence", "it must not be told only to start again")
	require.Equal(t, api.Error_OUT_OF_SEQUENCE, r.send(from(500, r.newWriter(2, true))).Code, "another principal still has its fingerprints")
}

func TestAForgottenNamePassesOnlyOverNumbersThatHaveExpired(t *testing.T) {
	r := newTightRig()
	record := r.newWriter(1, true)
	r.send(record)
	for range 100 {
		r.send(r.newWriter(1, true))
	}
	r.wait(2 * r.limits.Window)
	send := func(sequence, epoch uint64) Answer {
		record.Sequence, record.Settled, record.PipelineStart, record.Epoch, record.HasEpoch = sequence, sequence, sequence, epoch, true
		return r.send(record)
	}
	for _, sequence := range []uint64{1, 2, 499} {
		require.Equal(t, api.Error_EXPIRED, send(sequence, 0).Code)
	}
	for _, sequence := range []uint64{4, 500} {
		require.Equal(t, Answer{Code: api.Error_OUT_OF_SEQUENCE, Value: 1}, send(sequence, r.Age))
	}
	require.False(t, send(3, r.Age).Failed())
	require.Equal(t, api.Error_EXPIRED, send(1, r.Age).Code, "that batch could land out of order")
}
