package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/randtest"
)

func numberedKilobyte(position uint64) []byte { return fmt.Appendf(nil, "%01024d", position) }

// fillKilobytes appends so many entries as fast as they go, so that their batches are as large as batches get.
func fillKilobytes(t *testing.T, log *client.Log, entries uint64) {
	w, ctx := log.NewWriter(), bounded(t)
	defer w.Close()
	for position := range entries {
		require.NoError(t, w.Send(ctx, client.Batch{Entries: [][]byte{numberedKilobyte(position)}}, nil))
	}
	require.NoError(t, w.Flush(ctx))
}

func TestOneOldEntryCostsAtMost128KiBOfDiskReads(t *testing.T) {
	t.Parallel()
	const entries, old, lookups = 64 << 10, 24 << 10, 300 // A node keeps the last 32 MiB in memory.
	c := start(t, small)
	log := c.createLog(t, "orders", &api.Layout{SegmentBytes: 16 << 20})
	fillKilobytes(t, log, entries)

	pids, ctx := localcluster.PIDs(c.Nodes()), bounded(t)
	before := localcluster.BytesRead(pids)
	for range lookups {
		position, count := randtest.N[uint64](old), 0
		for entry, err := range log.Read(ctx, client.From(position), client.To(position+1)) {
			require.NoError(t, err)
			require.Equal(t, client.Entry{
				Position: position, Data: numberedKilobyte(position), Time: entry.Time, BatchStart: position, BatchEnd: position + 1, SegmentID: entry.SegmentID,
			}, entry)
			count++
		}
		require.Equal(t, 1, count)
	}
	each := (localcluster.BytesRead(pids) - before) / lookups
	if each == 0 {
		t.Skip("this system does not count the reads of the test's directory")
	}
	t.Logf("%d KiB for each entry", each>>10)
	require.LessOrEqual(t, each, uint64(128<<10))
}
