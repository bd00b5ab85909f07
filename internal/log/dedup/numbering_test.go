package dedup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

func TestANamePassesOnlyOverNumbersThatItCanHaveSettled(t *testing.T) {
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
	skipping := from(2, forgotten)
	skipping.Settled = 1
	require.Equal(t, Answer{Code: api.Error_OUT_OF_SEQUENCE, Value: 1}, r.send(skipping))
	require.False(t, r.send(from(2, forgotten)).Failed(), "a client goes on past an append that has expired")
	require.Equal(t, api.Error_EXPIRED, r.send(from(1, forgotten)).Code, "that append could land out of order")

	r.forgotten.giveUp(batch.PrincipalID{1})
	require.False(t, r.send(from(500, r.newWriter(1, true))).Failed(), "without fingerprints, any name may be one that goes on")
	unsettled := from(500, r.newWriter(1, true))
	unsettled.Settled = 0
	require.ErrorContains(t, r.send(unsettled).Err(), "settled equal to its sequence", "it must not be told only to start again")
	require.Equal(t, api.Error_OUT_OF_SEQUENCE, r.send(from(500, r.newWriter(2, true))).Code, "another principal still has its fingerprints")
}
