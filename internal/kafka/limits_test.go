package kafka

// This wrong answer is open. The request has the same bytes as one that must be served.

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
