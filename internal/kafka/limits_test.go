package kafka

// These wrong answers are open. Each request has the same bytes as one that must be served.

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
)

func TestAConsumerWithABareOffsetIsToldOfALaterLog(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "kafka-bare-offset", "Should be empty") {
		return
	}
	r := startRig(t, Config{})
	must(r.create(t, "again").Append(bounded(t), []byte("old")))(t)
	require.NotEmpty(t, r.call(t, 0).fetch("again", [16]byte{}, anyEpoch, 0).RecordBatches)
	r.makeAgain(t, "again")
	require.Empty(t, r.call(t, 0).fetch("again", [16]byte{}, anyEpoch, 1).RecordBatches)
}

// The requests are those of librdkafka when the answer to a batch is later than its oldest record's timeout.
func TestARecordThatIsSentAgainInANewEpochLandsOnce(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "kafka-timeout-repeats-neighbours", "the neighbour has landed again") {
		return
	}
	r := startRig(t, Config{})
	log := r.create(t, "orders")
	requireCode(t, nil, r.call(t, 0).answer("orders", numbered(0, 0, "timed out", "neighbour")).ErrorCode)
	r.call(t, 0).answer("orders", numbered(1, 0, "neighbour"))
	require.Equal(t, []string{"timed out", "neighbour"}, entries(t, log), "the neighbour has landed again")
}
