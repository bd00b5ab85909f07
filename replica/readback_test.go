package replica_test

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/replica"
)

// A hookedStore calls a hook once the next snapshot has appeared.
type hookedStore struct {
	blob.Store
	afterPut atomic.Pointer[func(name string)]
}

func (s *hookedStore) Put(ctx context.Context, name string, r io.Reader) error {
	err := s.Store.Put(ctx, name, r)
	if err == nil && strings.HasPrefix(name, "snapshot-") {
		if hook := s.afterPut.Swap(nil); hook != nil {
			(*hook)(name)
		}
	}
	return err
}

type readOnlyStore struct{ blob.Store }

func (readOnlyStore) Put(context.Context, string, io.Reader) error { return fs.ErrPermission }

func snapshotPath(dir string, position uint64) string {
	return filepath.Join(dir, fmt.Sprintf("snapshot-%020d", position))
}

// flip damages one bit of a file. A negative offset counts from the end.
func flip(t *testing.T, path string, offset int) {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	data[(offset+len(data))%len(data)] ^= 1
	require.NoError(t, os.WriteFile(path, data, 0o600))
}

func TestADamagedSnapshotDoesNotCountAmongThoseKept(t *testing.T) {
	for where, offset := range map[string]int{"in its header": 30, "in its last byte": -1} {
		t.Run(where, func(t *testing.T) {
			bubbletest.Run(t, func(t *testing.T) {
				dir := t.TempDir()
				db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: blob.Directory(dir), Trim: true, SingleReplica: true})
				m := db.start(new(tally))
				m.add(3)
				oldest := m.snapshot()
				m.add(3)
				flip(t, snapshotPath(dir, m.snapshot()), offset)
				m.add(3)
				newest := m.snapshot()
				m.Close()
				db.start(new(tally)).Close() // A start must not move the cursor to the damaged one either.
				require.Equal(t, oldest, db.trimAll())

				flip(t, snapshotPath(dir, newest), 30)
				m = db.start(new(tally))
				require.Equal(t, 9, m.count())
				db.await("a snapshot in place of the damaged one", func() bool { return len(db.snapshotsAfter(newest)) > 0 })
				m.snapshot()
				require.Equal(t, db.snapshotsAfter(newest), db.snapshotsAfter(0), "the damaged ones go once there are two good ones")
			})
		})
	}
}

// A rehearsal's log may have grown longer than the live one, and nothing shows whose a snapshot is once its header is damaged.
func TestADamagedSnapshotBeyondTheTailCallsForNoOthers(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		dir := t.TempDir()
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: blob.Directory(dir), Trim: true, SingleReplica: true})
		m := db.start(new(tally))
		m.add(3)
		m.snapshot()
		require.NoError(t, os.WriteFile(snapshotPath(dir, 1<<40), []byte("damaged"), 0o600))
		newest := m.snapshot()
		for end := time.Now().Add(time.Second); time.Now().Before(end); m.add(1) {
			require.Len(t, db.snapshotsAfter(newest), 1)
		}
	})
}

func TestASnapshotThatTheStoreDamagesIsReportedAndWrittenAgain(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		dir := t.TempDir()
		store := &hookedStore{Store: blob.Directory(dir)}
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: store, Trim: true, SingleReplica: true})
		m := db.start(new(tally))
		m.add(3)
		store.afterPut.Store(new(func(name string) { flip(t, filepath.Join(dir, name), -1) }))
		_, err := m.Snapshot(db.ctx)
		require.ErrorContains(t, err, "damaged")

		db.await("another snapshot lets the log be trimmed", func() bool { return db.trimAll() > 0 })
		require.Equal(t, 3, db.start(new(tally)).count())
	})
}

func TestARottenPieceIsNotHandedToTheNextSnapshot(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		dir := t.TempDir()
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: blob.Directory(dir), Trim: true, SingleReplica: true})
		c, m := db.startCabinet("a")
		c.file(t, "table", []byte("intact"))
		m.add(1)
		m.snapshot()
		second := m.snapshot()
		pieces, err := filepath.Glob(filepath.Join(dir, "pieces", "*"))
		require.NoError(t, err)
		for _, piece := range pieces {
			flip(t, piece, 0)
		}
		_, err = m.Snapshot(db.ctx)
		require.ErrorContains(t, err, "wrong hash")

		db.await("a snapshot with new pieces", func() bool { return len(db.snapshotsAfter(second)) > 0 })
		restored, fresh := db.startCabinet("b")
		require.Equal(t, 1, fresh.count())
		require.Equal(t, c.content(t), restored.content(t))
	})
}

// A sweptStore notes what it was last told to sweep.
type sweptStore struct {
	blob.Store
	swept chan string
}

func (s sweptStore) Sweep(_ context.Context, prefix string, idle time.Duration) error {
	s.swept <- fmt.Sprint(prefix, " after ", idle)
	return fs.ErrPermission
}

func TestAWriterSweepsOnlySnapshotsAndGoesOnIfItMayNot(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		store := sweptStore{blob.Directory(t.TempDir()), make(chan string, 1)}
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: store, SingleReplica: true})
		db.start(new(tally)).snapshot()
		close(store.swept)
		assert.Equal(t, "snapshot- after 1h0m0s", <-store.swept)
	})
}
