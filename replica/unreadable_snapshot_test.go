package replica_test

// A snapshot whose first bytes cannot be read, as with a bad sector, must cost no more than one that is damaged.

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/replica"
)

// A badSectorStore opens one of its files, and then cannot read it.
type badSectorStore struct {
	blob.Store
	bad *atomic.Value
}

func (s badSectorStore) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	body, err := s.Store.Get(ctx, name)
	if err != nil || name != s.bad.Load() {
		return body, err
	}
	return io.NopCloser(iotest.ErrReader(&fs.PathError{Op: "read", Path: name, Err: syscall.EIO})), body.Close()
}

// docs/replica.md: "The newest snapshot is damaged ... the older one is used", and "damage to one leaves the other".
func TestOneUnreadableSnapshotLeavesTheOther(t *testing.T) {
	for i, which := range []string{"the older", "the newer"} {
		t.Run(which, func(t *testing.T) {
			bubbletest.Run(t, func(t *testing.T) {
				store := badSectorStore{blob.Directory(t.TempDir()), new(atomic.Value)}
				db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: store, Trim: true, SingleReplica: true})
				m := db.start(new(tally))
				var positions []uint64
				for range 2 {
					m.add(3)
					positions = append(positions, m.snapshot())
				}
				db.awaitTrim(positions[0])
				store.bad.Store(fmt.Sprintf("snapshot-%020d", positions[i]))

				m.add(1)
				m.Close()
				restarted := new(tally)
				r, err := replica.Start(db.ctx, restarted, db.config)
				require.NoError(t, err, "a replica starts from the snapshot that is intact")
				defer r.Close()
				assert.Equal(t, 7, member{r, db, restarted}.count())
				_, err = r.Snapshot(db.ctx)
				assert.NoError(t, err)
			})
		})
	}
	t.Run("a running replica writes a new one", func(t *testing.T) {
		bubbletest.Run(t, func(t *testing.T) {
			store := badSectorStore{blob.Directory(t.TempDir()), new(atomic.Value)}
			db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: store, Trim: true, SingleReplica: true})
			m := db.start(new(tally))
			m.add(3)
			store.bad.Store(fmt.Sprintf("snapshot-%020d", m.snapshot()))
			m.add(3)
			m.snapshot()
		})
	})
}
