package replica_test

import (
	"context"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/blob/blobtest"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/replica"
	"github.com/switchyard-log/switchyard/switchyardtest"
)

func (m member) snapshot() uint64 {
	m.db.Helper()
	position, err := m.Snapshot(m.db.ctx)
	require.NoError(m.db, err)
	return position
}

func (db *database) trimAll() uint64 {
	db.Helper()
	tail, err := db.config.Log.Tail(db.ctx)
	require.NoError(db, err)
	trimPoint, err := db.config.Log.Trim(db.ctx, tail)
	require.NoError(db, err)
	return trimPoint
}

// awaitTrim waits until the node that the client asks has heard of a trim.
func (db *database) awaitTrim(position uint64) {
	db.Helper()
	require.Eventually(db, func() bool {
		bounds, err := db.config.Log.Bounds(db.ctx)
		return err == nil && bounds.TrimPoint >= position
	}, testTimeout, time.Millisecond)
}

func TestNewReplicaStartsFromASnapshot(t *testing.T) {
	cluster := switchyardtest.Start(t).Client()
	blobtest.Each(t, func(t *testing.T, location string) {
		store, err := blob.Open(t.Context(), location)
		require.NoError(t, err)
		db := newDatabase(t, cluster, replica.Config{Snapshots: store, Trim: true, SingleReplica: true})
		first := db.start(new(tally))
		var positions []uint64
		for range 3 {
			first.add(10)
			positions = append(positions, first.snapshot())
		}
		first.add(5)
		db.awaitTrim(positions[1])
		objects, err := store.List(db.ctx, "")
		require.NoError(t, err)
		require.Len(t, slices.DeleteFunc(objects, func(o blob.Object) bool { return o.Name == fmt.Sprint("reached-", positions[2]) }), 2)

		replayed := 0
		second := db.start(&tally{onApply: func() { replayed++ }})
		second.ReadStale(func() { require.EqualValues(t, 35, second.tally.count) })
		require.Equal(t, 5, replayed)
		require.Equal(t, first.Status().Checksum, second.Status().Checksum)

		db.config.Snapshots = blob.Directory(t.TempDir())
		_, err = replica.Start(db.ctx, new(tally), db.config)
		require.ErrorIs(t, err, replica.ErrNoSnapshot)
	})
}

func TestTrimWaitsForADurableSnapshotAndCommandsDoNot(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: blob.Directory(t.TempDir()), SingleReplica: true})
		writing, finish := make(chan struct{}), make(chan struct{})
		m := db.start(&tally{onWriting: func() { close(writing); <-finish }})
		m.add(10)
		var position uint64
		written := make(chan error)
		go func() {
			var err error
			position, err = m.Snapshot(db.ctx)
			written <- err
		}()
		<-writing
		captured := db.tail()
		m.add(10)
		require.Zero(t, db.trimAll())

		close(finish)
		require.NoError(t, <-written)
		require.LessOrEqual(t, position, captured)
		require.Equal(t, position, db.trimAll())
		require.Equal(t, 20, db.start(new(tally)).count())
	})
}

// deafStream breaks reads of the log while deaf is set.
type deafStream struct {
	grpc.ClientStream
	deaf *atomic.Bool
}

func (s deafStream) RecvMsg(m any) error {
	err := s.ClientStream.RecvMsg(m)
	if s.deaf.Load() {
		return io.ErrUnexpectedEOF
	}
	return err
}

func deafness(deaf *atomic.Bool) client.Option {
	return client.WithDialOptions(grpc.WithStreamInterceptor(
		func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, opts ...grpc.CallOption) (grpc.ClientStream, error) {
			stream, err := open(ctx, desc, conn, method, opts...)
			if err == nil && method == api.Log_Read_FullMethodName {
				stream = deafStream{stream, deaf}
			}
			return stream, err
		}))
}

func TestOvertakenReplicaRestoresBeforeItAnswers(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		cluster := bubbletest.Start(t)
		db := newDatabase(t, cluster.Client(), replica.Config{Snapshots: blob.Directory(t.TempDir()), Trim: true, ReportInterval: math.MaxInt64, SingleReplica: true})
		ahead := db.start(new(tally))

		var deaf atomic.Bool
		cutOff := cluster.Client(deafness(&deaf))
		db.config.Log = cutOff.Log(db.config.Log.Name())
		behind := db.startAs("behind", new(tally))
		deaf.Store(true)

		proposed := make(chan error)
		go func() {
			_, err := behind.Propose(db.ctx, nil)
			proposed <- err
		}()
		require.Eventually(t, func() bool { return ahead.count() == 1 }, testTimeout, time.Millisecond)
		ahead.add(9)
		trimPoint := ahead.snapshot()
		ahead.add(10)
		ahead.snapshot()
		ahead.add(10)
		for _, endpoint := range cluster.Endpoints() { // It must not find a node that still serves the old entries.
			c, err := client.Dial([]string{endpoint}, client.WithDialer(bubbletest.Dial))
			require.NoError(t, err)
			defer c.Close()
			db.config.Log = c.Log(db.config.Log.Name())
			db.awaitTrim(trimPoint)
		}

		soon, cancel := context.WithTimeout(db.ctx, 100*time.Millisecond)
		defer cancel()
		require.ErrorIs(t, behind.Read(soon, func() { t.Error("a read ran on a stale state") }), context.DeadlineExceeded)
		before := db.tail() // The replicas' reports take positions too.
		deaf.Store(false)
		require.Equal(t, 30, behind.count())
		require.ErrorIs(t, <-proposed, replica.ErrResultLost)
		status := behind.Status()
		require.GreaterOrEqual(t, status.Position, before)
		require.LessOrEqual(t, status.Position, db.tail())
		require.Equal(t, replica.Status{Position: status.Position, Checksum: ahead.Status().Checksum, Restores: 1}, status)
	})
}

// cramped has memory for only one state.
type cramped struct{ tally }

func (m *cramped) Restore(from *replica.Source) error {
	if m.count > 0 {
		return fmt.Errorf("%w: out of memory", replica.ErrWrongSnapshot)
	}
	return m.tally.Restore(from)
}

func TestAnOvertakenReplicaDropsItsStateBeforeItRestores(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		cluster := bubbletest.Start(t)
		db := newDatabase(t, cluster.Client(), replica.Config{Snapshots: blob.Directory(t.TempDir()), Trim: true, ReportInterval: math.MaxInt64, SingleReplica: true})
		ahead := db.start(new(tally))
		ahead.add(1)

		var deaf atomic.Bool
		config := db.config
		config.Name, config.Log = "behind", cluster.Client(deafness(&deaf)).Log(config.Log.Name())
		behind, err := replica.Start(db.ctx, new(cramped), config)
		require.NoError(t, err)
		defer behind.Close()
		deaf.Store(true)
		ahead.add(9)
		trimPoint := ahead.snapshot()
		ahead.add(10)
		ahead.snapshot()
		for _, endpoint := range cluster.Endpoints() {
			c, err := client.Dial([]string{endpoint}, client.WithDialer(bubbletest.Dial))
			require.NoError(t, err)
			defer c.Close()
			db.config.Log = c.Log(db.config.Log.Name())
			db.awaitTrim(trimPoint)
		}

		deaf.Store(false)
		require.NoError(t, behind.Sync(db.ctx))
		require.Equal(t, 1, behind.Status().Restores)
		require.Equal(t, ahead.Status().Checksum, behind.Status().Checksum)
	})
}

func TestDamageToAnyByteFallsBackOnTheOlderSnapshot(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		dir := t.TempDir()
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: blob.Directory(dir), Trim: true, SingleReplica: true})
		m := db.start(new(tally))
		for range 2 {
			m.add(3)
			m.snapshot()
		}
		paths, err := filepath.Glob(filepath.Join(dir, "snapshot-*"))
		require.NoError(t, err)
		intact, err := os.ReadFile(paths[1])
		require.NoError(t, err)

		db.config.Snapshots = readOnlyStore{db.config.Snapshots} // Otherwise a replica that finds the damage would replace the snapshot.
		for i := range len(intact) - 8 {                         // The tally stops reading before the empty frame at the end.
			flipped := slices.Clone(intact)
			flipped[i] ^= 1
			for _, damaged := range [][]byte{flipped, intact[:i]} {
				require.NoError(t, os.WriteFile(paths[1], damaged, 0o600))
				replayed := 0
				fresh := db.start(&tally{onApply: func() { replayed++ }})
				require.Equal(t, 6, fresh.count())
				require.Equal(t, 3, replayed)
				fresh.Close()
			}
		}
	})
}

func TestSnapshotOfAnotherLogIsRefused(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		cluster, config := bubbletest.Start(t).Client(), replica.Config{Snapshots: blob.Directory(t.TempDir()), SingleReplica: true}
		m := newDatabase(t, cluster, config).start(new(tally))
		m.add(3)
		m.snapshot()

		other := newDatabase(t, cluster, replica.Config{})
		writer := other.start(new(tally))
		other.config.Snapshots = config.Snapshots
		for range 2 { // when it is shorter, and when it is longer
			_, err := replica.Start(other.ctx, new(tally), other.config)
			require.ErrorIs(t, err, replica.ErrWrongSnapshot)
			writer.add(10)
		}
	})
}

// Both start while the store is empty, so neither finds the other's snapshots at its start.
func TestTwoDatabasesThatAreGivenOneStoreLoseNothing(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		cluster, config := bubbletest.Start(t).Client(), replica.Config{Snapshots: blob.Directory(t.TempDir()), SingleReplica: true, Trim: true}
		first, second := newDatabase(t, cluster, config), newDatabase(t, cluster, config)
		a, b := first.start(new(tally)), second.start(new(tally))
		for range 2 {
			a.add(3)
			a.snapshot()
		}
		for range 2 {
			b.add(50)
			_, err := b.Snapshot(second.ctx)
			assert.ErrorIs(t, err, replica.ErrWrongSnapshot)
		}
		require.Equal(t, 6, first.start(new(tally)).count())
		require.Zero(t, second.trimAll())
	})
}

func TestARehearsalThatIsGivenTheLiveStoreLeavesItsSnapshotsAlone(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		store := blob.Directory(t.TempDir())
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: store, SingleReplica: true})
		names := func() (names []string) {
			objects, err := store.List(db.ctx, "snapshot-")
			require.NoError(t, err)
			for _, object := range objects {
				names = append(names, object.Name)
			}
			return names
		}
		live := db.start(new(tally))
		for range 2 {
			live.add(3)
			live.snapshot()
		}
		live.Close()
		before := names()

		rehearsal := db.start(new(tally))
		rehearsal.PretendRestored()
		for range 4 {
			rehearsal.add(3)
			rehearsal.snapshot()
		}
		rehearsal.Close()
		require.Len(t, names(), 4, "each cluster keeps two")
		require.Equal(t, before, names()[:2])

		machine := new(tally)
		require.Equal(t, 18, db.start(machine).count())
		require.EqualValues(t, 6, machine.restored, "the live database did not start from its own snapshot")
	})
}

func TestSnapshotOfAnotherLogIsRefusedWhereTheLogIsTrimmedToIt(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		cluster, config := bubbletest.Start(t).Client(), replica.Config{Snapshots: blob.Directory(t.TempDir()), SingleReplica: true}
		m := newDatabase(t, cluster, config).start(new(tally))
		m.add(3)
		position := m.snapshot()

		other := newDatabase(t, cluster, replica.Config{})
		other.start(new(tally)).add(int(position))
		_, err := other.config.Log.Trim(other.ctx, position)
		require.NoError(t, err)
		other.config.Snapshots = config.Snapshots
		r, err := replica.Start(other.ctx, new(tally), other.config)
		if err == nil {
			r.Close()
		}
		require.ErrorIs(t, err, replica.ErrWrongSnapshot)
	})
}

func TestReplicasTakeTurnsToSnapshot(t *testing.T) {
	t.Parallel()
	db := newDatabase(t, switchyardtest.Start(t).Client(), replica.Config{Snapshots: blob.Directory(t.TempDir()), SnapshotBytes: 1000})
	var (
		writes  atomic.Int32
		members []member
	)
	for range 5 {
		members = append(members, db.start(&tally{onWriting: func() { writes.Add(1) }}))
	}
	for round, m := range members {
		_, err := m.Propose(db.ctx, make([]byte, 1000))
		require.NoError(t, err)
		require.Eventually(t, func() bool { return int(writes.Load()) > round }, testTimeout, time.Millisecond)
	}
	for _, m := range members {
		m.Close()
	}
	require.EqualValues(t, len(members), writes.Load())
}

func TestAReplicaOfADeletedLogDoesNotReadByItsSuccessorsTail(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		cluster := bubbletest.Start(t)
		db := newDatabase(t, cluster.Client(), replica.Config{})
		var deaf atomic.Bool
		name := db.config.Log.Name()
		db.config.Log = cluster.Client(deafness(&deaf)).Log(name)
		m := db.start(new(tally))
		m.add(3)

		deaf.Store(true)
		require.NoError(t, db.cluster.DeleteLog(db.ctx, name))
		require.NoError(t, db.cluster.CreateLog(db.ctx, name, nil))
		require.ErrorIs(t, m.Read(db.ctx, func() { t.Error("a read ran on the deleted database") }), client.ErrNoSuchLog)
	})
}

// The turns here go on for several head starts, so the others' waits end in the middle of later turns.
func TestAHeadStartHoldsForEachTurn(t *testing.T) {
	t.Parallel()
	db := newDatabase(t, switchyardtest.Start(t).Client(), replica.Config{Snapshots: blob.Directory(t.TempDir()), SnapshotBytes: 1000, ReportInterval: time.Second})
	writers := make(chan string, 100)
	var members []member
	for _, name := range []string{"a", "b", "c", "d", "e"} {
		members = append(members, db.startDisk(name, &disk{tally: &tally{onWriting: func() { writers <- name }}}))
	}
	last := ""
	for began := time.Now(); time.Since(began) < 4*time.Second; {
		due := time.Now()
		_, err := members[0].Propose(db.ctx, make([]byte, 1000))
		require.NoError(t, err)
		writer := <-writers
		if writer != last {
			require.GreaterOrEqual(t, time.Since(due), time.Second, "%s took the turn without waiting for %q", writer, last)
		}
		last = writer
	}
}
