package replica_test

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/replica"
)

// A stallingStore stalls its second download. The first is the replica's look at the header.
type stallingStore struct {
	blob.Store
	downloads atomic.Int32
}

func (s *stallingStore) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	if s.downloads.Add(1) == 2 {
		return io.NopCloser(iotest.ErrReader(blob.ErrStalled)), nil
	}
	return s.Store.Get(ctx, name)
}

func TestAStalledDownloadIsTriedAgain(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: blob.Directory(t.TempDir()), SingleReplica: true})
		m := db.start(new(tally))
		m.add(3)
		require.Equal(t, m.snapshot(), db.trimAll())
		m.Close()

		db.config.Snapshots = &stallingStore{Store: db.config.Snapshots}
		require.Equal(t, 3, db.start(new(tally)).count())
	})
}
