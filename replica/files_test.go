package replica_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/internal/harness/bubbletest"
	"github.com/switchyard-log/switchyard/replica"
	"github.com/switchyard-log/switchyard/switchyardtest"
)

// A cabinet is a durable tally with a directory, which tests fill and its snapshots refer to.
type cabinet struct {
	*disk
	dir string
}

func (c *cabinet) Snapshot() (replica.Image, error) {
	image, err := c.disk.Snapshot()
	image.Dir = c.dir
	return image, err
}

func (c *cabinet) Restore(from *replica.Source) error {
	fetched := c.dir + rand.Text()
	if err := from.Fetch(fetched); err != nil {
		return err
	}
	c.dir = fetched
	return c.disk.Restore(from)
}

func (db *database) startCabinet(name string) (*cabinet, member) {
	db.Helper()
	c, config := &cabinet{&disk{tally: new(tally)}, db.TempDir()}, db.config
	config.Name = name
	r, err := replica.Start(db.ctx, c, config)
	require.NoError(db, err)
	db.Cleanup(func() { r.Close() })
	return c, member{r, db, c.tally}
}

func (c *cabinet) file(t *testing.T, name string, data []byte) {
	path := filepath.Join(c.dir, name)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, data, 0o600))
}

func (c *cabinet) content(t *testing.T) fstest.MapFS {
	files := fstest.MapFS{}
	require.NoError(t, filepath.WalkDir(c.dir, func(path string, entry os.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			file := new(fstest.MapFile)
			files[strings.TrimPrefix(path, c.dir)] = file
			file.Data, err = os.ReadFile(path)
		}
		return err
	}))
	return files
}

// A meteredStore counts the pieces that are put in it, and calls a hook before each.
type meteredStore struct {
	blob.Store
	pieces atomic.Int64
	onPut  atomic.Pointer[func()]
}

func (s *meteredStore) Put(ctx context.Context, name string, r io.Reader) error {
	if strings.HasPrefix(name, "pieces/") {
		s.pieces.Add(1)
		if hook := s.onPut.Swap(nil); hook != nil {
			(*hook)()
		}
	}
	return s.Store.Put(ctx, name, r)
}

func randomBytes(n int) []byte {
	data := make([]byte, n)
	rand.Read(data)
	return data
}

func TestSnapshotsOfFilesAreIncremental(t *testing.T) {
	t.Parallel()
	store := &meteredStore{Store: blob.Directory(t.TempDir())}
	db := newDatabase(t, switchyardtest.Start(t).Client(), replica.Config{Snapshots: store, Trim: true, SingleReplica: true})
	c, m := db.startCabinet("a")
	large := randomBytes(17 << 20) // three pieces
	c.file(t, "large", large)
	c.file(t, "sub/small", []byte("small"))
	c.file(t, "empty", nil)
	written := func() int64 {
		m.add(1)
		m.snapshot()
		return store.pieces.Swap(0)
	}
	require.EqualValues(t, 4, written())
	require.EqualValues(t, 4, written(), "the two that are kept share nothing")
	require.Zero(t, written())

	large[9<<20]++
	c.file(t, "large", large)
	require.NoError(t, os.Remove(filepath.Join(c.dir, "sub/small")))
	c.file(t, "sub/other", []byte("other"))
	require.Equal(t, []int64{2, 2, 0}, []int64{written(), written(), written()})
	pieces, err := store.List(db.ctx, "pieces/")
	require.NoError(t, err)
	require.Len(t, pieces, 8, "what no snapshot lists is deleted")

	restored, fresh := db.startCabinet("b")
	require.Equal(t, 6, fresh.count())
	require.Equal(t, c.content(t), restored.content(t))
}

func TestDamageToAnyPieceLeavesASnapshotAndIsNotHandedDown(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		dir := t.TempDir()
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: blob.Directory(dir), Trim: true, SingleReplica: true})
		c, m := db.startCabinet("a")
		c.file(t, "table", []byte("intact"))
		long := time.Now().Add(-time.Hour) // so that its hash is remembered
		require.NoError(t, os.Chtimes(filepath.Join(c.dir, "table"), long, long))
		for range 4 {
			m.add(1)
			m.snapshot()
		}
		pieces, err := filepath.Glob(filepath.Join(dir, "pieces", "*"))
		require.NoError(t, err)
		require.Len(t, pieces, 2)
		for _, piece := range pieces {
			for _, damage := range []func() error{
				func() error { return os.Remove(piece) },
				func() error { return os.WriteFile(piece, []byte("rotten"), 0o600) },
			} {
				require.NoError(t, damage())
				restored, fresh := db.startCabinet("b")
				require.Equal(t, 4, fresh.count())
				require.Equal(t, c.content(t), restored.content(t))
				fresh.Close()
			}
			require.NoError(t, os.WriteFile(piece, []byte("intact"), 0o600))
		}

		for range 2 * 2 * 16 {
			m.snapshot()
		}
		for _, piece := range pieces {
			require.NoFileExists(t, piece)
		}
	})
}

func TestASnapshotThatIsOvertakenDuringItsUploadIsGivenUp(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		store := &meteredStore{Store: blob.Directory(t.TempDir())}
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: store, Trim: true})
		slowFiles, slow := db.startCabinet("slow")
		quickFiles, quick := db.startCabinet("quick")
		slowFiles.file(t, "old", []byte("old"))
		quickFiles.file(t, "own", []byte("own"))
		slow.snapshot()
		slow.snapshot()

		slowFiles.file(t, "new", []byte("new"))
		store.onPut.Store(new(func() { quick.snapshot() }))
		_, err := slow.Snapshot(db.ctx)
		require.ErrorContains(t, err, "another replica has written one")
	})
}

// A pausingStore calls a hook once it has all of a snapshot's bytes, before the snapshot appears.
type pausingStore struct {
	blob.Store
	onLastByte atomic.Pointer[func()]
}

func (s *pausingStore) Put(ctx context.Context, name string, r io.Reader) error {
	data, err := io.ReadAll(r)
	if err != nil {
		return err
	}
	if strings.HasPrefix(name, "snapshot-") {
		if hook := s.onLastByte.Swap(nil); hook != nil {
			(*hook)()
		}
	}
	return s.Store.Put(ctx, name, bytes.NewReader(data))
}

func TestASnapshotThatIsOvertakenAfterItsLastByteReplacesNoOther(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		dir := t.TempDir()
		store := &pausingStore{Store: blob.Directory(dir)}
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: store, Trim: true})
		slowFiles, slow := db.startCabinet("slow")
		quickFiles, quick := db.startCabinet("quick")
		slowFiles.file(t, "old", []byte("old"))
		quickFiles.file(t, "own", []byte("own"))
		slow.add(1)
		slow.snapshot()
		slow.snapshot()

		var newest uint64
		var overtaking error
		store.onLastByte.Store(new(func() { newest, overtaking = quick.Snapshot(db.ctx) }))
		_, err := slow.Snapshot(db.ctx)
		require.NoError(t, overtaking)
		slow.Close()
		quick.Close()

		// The slow one's piece is gone. So if the newest is lost, it takes the snapshot before both, and the log from there.
		require.NoError(t, os.Remove(filepath.Join(dir, fmt.Sprintf("snapshot-%020d", newest))))
		restored, fresh := db.startCabinet("fresh")
		require.Equal(t, 1, fresh.count())
		require.Equal(t, slowFiles.content(t), restored.content(t))
		require.ErrorContains(t, err, "another replica has written one")
	})
}

func TestOneDurableReplicaKeepsTheTurn(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		db := newDatabase(t, bubbletest.Start(t).Client(), replica.Config{Snapshots: blob.Directory(t.TempDir()), SnapshotBytes: 1000, ReportInterval: time.Second})
		writers := make(chan string, 100)
		var members []member
		for _, name := range []string{"a", "b", "c"} {
			members = append(members, db.startDisk(name, &disk{tally: &tally{onWriting: func() { writers <- name }}}))
		}
		changes, last := 0, ""
		for range 12 {
			_, err := members[0].Propose(db.ctx, make([]byte, 1000))
			require.NoError(t, err)
			if writer := <-writers; writer != last {
				changes, last = changes+1, writer
			}
		}
		require.LessOrEqual(t, changes, 3, "a starved replica may miss a turn or two")
	})
}
