package replica_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/replica"
)

// These are the troubles of a state that is large: it takes long to fetch, and snapshots are far apart.

// A slowStore calls a hook before each piece is fetched, and breaks the transfer if that fails.
type slowStore struct {
	blob.Store
	onPiece func() error
	down    atomic.Bool
}

func (s *slowStore) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	if strings.HasPrefix(name, "pieces/") && ctx.Value(writerKey{}) == nil {
		if err := s.onPiece(); err != nil {
			return io.NopCloser(io.MultiReader(strings.NewReader("half"), iotest.ErrReader(err))), nil
		}
	}
	return s.Store.Get(ctx, name)
}

func (s *slowStore) List(ctx context.Context, prefix string) ([]blob.Object, error) {
	if s.down.Load() {
		return nil, errInjected
	}
	return s.Store.List(ctx, prefix)
}

type writerKey struct{}

// snapshotUnhindered takes a snapshot, whose reading back a [slowStore] does not hinder.
func (m member) snapshotUnhindered() {
	m.db.Helper()
	_, err := m.Snapshot(context.WithValue(m.db.ctx, writerKey{}, true))
	require.NoError(m.db, err)
}

// awaitEntry waits until the log has an entry that begins so.
func (db *database) awaitEntry(prefix string) {
	for entry, err := range db.config.Log.Read(db.ctx, client.Follow()) {
		if require.NoError(db, err); strings.HasPrefix(string(entry.Data), prefix) {
			return
		}
	}
}

// holdPieces closes fetching at the first fetch of a piece, and holds up each until proceed is closed.
// None waits inside the Once, whose mutex would stop a simulated clock.
func holdPieces(fetching chan<- struct{}, proceed <-chan struct{}) func() error {
	began := sync.OnceFunc(func() { close(fetching) })
	return func() error {
		began()
		<-proceed
		return nil
	}
}

func TestSnapshotsWaitForAReplicaThatIsFetchingOneAndCommandsDoNot(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		fetching, proceed := make(chan struct{}), make(chan struct{})
		release := sync.OnceFunc(func() { close(proceed) })
		defer release()
		store := &slowStore{Store: blob.Directory(t.TempDir()), onPiece: holdPieces(fetching, proceed)}
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: store, SnapshotBytes: 1000, Trim: true, SingleReplica: true})
		files, old := db.startCabinet("old")
		files.file(t, "table", []byte("rows"))
		old.snapshotUnhindered()

		config, fresh := db.config, &cabinet{&disk{tally: new(tally)}, t.TempDir()}
		config.Name = "fresh"
		var joined *replica.Replica[uint64]
		started := make(chan error, 1)
		go func() {
			var err error
			joined, err = replica.Start(db.ctx, fresh, config)
			started <- err
		}()
		<-fetching
		db.awaitEntry("\xffSR\x08" + `{"Name":"fresh"`)
		for range 3 { // Each would make a snapshot due, and the second would delete the one that is being fetched.
			_, err := old.Propose(db.ctx, make([]byte, 1000))
			require.NoError(t, err)
			time.Sleep(300 * time.Millisecond)
		}
		require.Equal(t, 1, db.snapshotCount())

		release()
		require.NoError(t, <-started)
		defer joined.Close()
		require.Equal(t, 1, joined.Status().Restores)
		require.Equal(t, files.content(t), fresh.content(t))
		require.Eventually(t, func() bool { return db.snapshotCount() == 2 }, testTimeout*3/4, 10*time.Millisecond, "the request was not taken back")
	})
}

func TestAReplicaThatCatchesUpInUnderFiveSecondsPutsNoSnapshotOff(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		store := &slowStore{Store: blob.Directory(t.TempDir()), onPiece: func() error { time.Sleep(time.Second); return nil }}
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: store, SingleReplica: true})
		files, old := db.startCabinet("old")
		files.file(t, "table", []byte("rows"))
		old.snapshotUnhindered()

		var name string
		for i, took := 0, time.Hour; took >= 5*time.Second; i++ { // One that a busy machine has kept for longer may ask.
			began := time.Now()
			name = fmt.Sprint("fresh", i)
			db.startCabinet(name)
			took = time.Since(began)
		}
		for entry, err := range db.config.Log.Read(db.ctx) {
			require.NoError(t, err)
			require.NotContains(t, string(entry.Data), "\xffSR\x08"+`{"Name":"`+name+`"`)
		}
	})
}

func TestAFetchOutlastsBrokenTransfersAndBlocksNoCaller(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		var gets atomic.Int64
		store := &slowStore{Store: blob.Directory(t.TempDir()), onPiece: func() error {
			if gets.Add(1) <= 3 {
				return errors.New("connection reset")
			}
			return nil
		}}
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: store, SingleReplica: true})
		files, old := db.startCabinet("old")
		files.file(t, "database", randomBytes(17<<20))
		old.add(1)
		old.snapshotUnhindered()
		restored, fresh := db.startCabinet("fresh")
		require.Equal(t, 1, fresh.Status().Restores)
		require.Equal(t, files.content(t), restored.content(t))
		require.EqualValues(t, 3+3, gets.Load(), "no piece that had arrived was fetched again")

		// A skip of what they have applied sends both back to the snapshot.
		old.Close()
		fetching, proceed := make(chan struct{}), make(chan struct{})
		defer close(proceed)
		store.onPiece = holdPieces(fetching, proceed)
		from := fresh.Status().Position
		fresh.add(1)
		_, err := replica.Skip(db.ctx, db.config.Log, from, fresh.Status().Position)
		require.NoError(t, err)
		<-fetching
		require.ErrorIs(t, fresh.ReadStale(func() {}), replica.ErrRecovering)
		require.Equal(t, 1, fresh.Status().Restores)
	})
}

func TestADurableReplicaRestartsWhileTheStoreIsDown(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		store := &slowStore{Store: blob.Directory(t.TempDir())}
		db, d := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: store, Trim: true, SingleReplica: true}), &disk{tally: new(tally)}
		m := db.startDisk("d", d)
		m.add(3)
		m.Close()
		store.down.Store(true)
		require.Equal(t, 3, db.startDisk("d", d).count())
	})
}

func TestCommandsCountTowardsASnapshotAcrossRestarts(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		config := replica.Config{Snapshots: blob.Directory(t.TempDir()), SnapshotBytes: 1000, SingleReplica: true}
		db, d := newDatabase(t, bubbletest.Start(t).Client(), config), &disk{tally: new(tally)}
		for life := range 3 {
			m := db.startDisk("d", d)
			_, err := m.Propose(db.ctx, make([]byte, 400))
			if require.NoError(t, err); life < 2 {
				m.Close()
			}
		}
		require.Eventually(t, func() bool { return db.snapshotCount() == 1 }, testTimeout, 10*time.Millisecond)
	})
}

// A clock is a tally whose result is the command's time.
type clock struct{ *tally }

func (clock) Apply(batch *replica.Batch[uint64]) error {
	for c := range batch.Commands() {
		c.Result = uint64(c.Time.UnixMicro())
	}
	return nil
}

func TestACommandHasItsEntrysTime(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{})
		r, err := replica.Start(db.ctx, clock{new(tally)}, db.config)
		require.NoError(t, err)
		defer r.Close()
		micros, err := r.Propose(db.ctx, []byte("now"))
		require.NoError(t, err)
		for entry, err := range db.config.Log.Read(db.ctx) {
			if require.NoError(t, err); strings.HasSuffix(string(entry.Data), "now") {
				require.EqualValues(t, entry.Time.UnixMicro(), micros)
				return
			}
		}
		t.Fatal("the log lacks the command")
	})
}
