package archive_test

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/loglets/archive"
	"github.com/switchyard-log/switchyard/internal/loglets/archive/archivetest"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

// Release 0.2.1 refuses an index whose format is above 6. If an index is missing, it searches the objects that have the name of a part.
// It would take a batch in format 4 for damage, which an operator might then accept as lost.
func TestRelease021FindsButCannotReadWhatIsArchivedAtVersion4(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		dir, store := t.TempDir(), archive.New(task.Loop, "live", archivetest.Cluster{})
		p, err := store.Place(loglet.Request{Location: "file://" + dir})
		require.NoError(t, err)
		var (
			batches [][]byte
			at      batch.Boundary
		)
		for _, size := range []int{10, 100 << 10, 10} {
			entries := batch.PackEntries([][]byte{make([]byte, size), nil})
			b := batch.Encode(7, at, time.Now(), []batch.Record{{Count: 2, Entries: entries, Tags: batch.PackTags([]uint64{1, 2})}})
			batches, at = append(batches, b), b.End()
		}
		require.NoError(t, store.Fill(task, p, 3, func(_ *loop.Task, from, to loglet.Offset) ([][]byte, error) { return batches[from:to], nil }))
		for position := range uint64(6) {
			q := loglet.Query{From: position, To: position + 1, Length: 3}
			e, err := store.Find(task, p.Of(7), q)
			require.NoError(t, err)
			piece, err := batch.CheckExcerpt(e, 7, q)
			require.NoError(t, err)
			require.Zero(t, piece.Count, "an excerpt would lack the tags")
			require.EqualValues(t, position/2+1, e.Next)
		}

		objects, err := filepath.Glob(dir + "/??/*")
		require.NoError(t, err)
		require.Len(t, objects, 3)
		for _, object := range objects {
			require.NotRegexp(t, `/[0-9a-f]{16}\.(v5\.|f6\.)?\d+$`, object)
		}
		require.Contains(t, objects[1], ".f7.tags-")
		objects = []string{objects[0], objects[2]}
		require.Regexp(t, `/[0-9a-f]{16}\.v5\.index$`, objects[1])
		require.Greater(t, binary.LittleEndian.Uint32(readFile(t, objects[1])[4:]), uint32(6))
		for _, missing := range objects {
			require.NoError(t, os.Rename(missing, dir+"/aside"))
			listed, err := store.List(task, p.Location)
			require.NoError(t, err)
			require.Equal(t, []loglet.Placement{p}, listed, "either object tells this release the format")
			require.NoError(t, os.Rename(dir+"/aside", missing))
		}
	})
}

func TestAnOlderFormatTakesNoBatchWithTags(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		dir, store := t.TempDir(), archive.New(task.Loop, "live", archivetest.Cluster{Version: version.V4})
		p, err := store.Place(loglet.Request{Location: "file://" + dir})
		require.NoError(t, err)
		record := batch.Record{Count: 1, Entries: batch.PackEntries([][]byte{nil}), Tags: batch.PackTags([]uint64{1})}
		tagged := batch.Encode(7, batch.Boundary{}, time.Now(), []batch.Record{record})
		err = store.Fill(task, p, 1, func(*loop.Task, loglet.Offset, loglet.Offset) ([][]byte, error) { return [][]byte{tagged}, nil })
		require.ErrorContains(t, err, "has tags or is compressed")
		objects, err := filepath.Glob(dir + "/??/*")
		require.NoError(t, err)
		require.Empty(t, objects)
	})
}
