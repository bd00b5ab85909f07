package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/client"
)

func TestAFlushDoesNotConfirmAnEarlyBatchThatHasChangedSinceTheFirstRun(t *testing.T) {
	t.Parallel()
	log, ctx := start(t, small).createLog(t, "orders", nil), bounded(t)
	run := func(entry string) error {
		w := log.NewWriter(client.Named("import", 0))
		defer w.Close()
		for range 5000 {
			require.NoError(t, w.Send(ctx, client.Batch{Entries: [][]byte{[]byte(entry)}}, nil))
			entry = "later"
		}
		return w.Flush(ctx)
	}
	require.NoError(t, run("first"))
	require.ErrorIs(t, run("corrected"), client.ErrTokenReused, "the flush confirmed a batch that is not in the log")
	require.NoError(t, run("first"))
}
