package archive_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/loglets/archive"
	"github.com/switchyard-log/switchyard/internal/loglets/archive/archivetest"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

// Release 110b5a70 wrote testdata/format4, from the entries "1" to "20". During an upgrade a node of each release may fill the same placement.
func TestFormat4IsReadAndWrittenAsItWasReleased(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		released, err := filepath.Abs("testdata/format4")
		require.NoError(t, err)
		store := archive.New(task.Loop, "live", archivetest.Cluster{})
		listed, err := store.List(task, "file://"+released)
		require.NoError(t, err)
		require.Len(t, listed, 1)
		extent, err := store.Inspect(task, listed[0])
		require.NoError(t, err)
		batches, err := store.Read(task, listed[0], loglet.Range{To: extent.Tail, Limit: 1 << 20})
		require.NoError(t, err)
		last, err := batch.Intact(batches[len(batches)-1])
		require.NoError(t, err)
		require.EqualValues(t, 20, last.End().Position)

		dir := t.TempDir()
		store = archive.New(task.Loop, "live", archivetest.Cluster{Version: version.V1})
		p, err := store.Place(loglet.Request{Location: "file://" + dir})
		require.NoError(t, err)
		require.Equal(t, "0 ", p.Private)
		p.ID = listed[0].ID
		require.NoError(t, store.Fill(task, p, extent.Tail, func(_ *loop.Task, from, to loglet.Offset) ([][]byte, error) { return batches[from:to], nil }))
		objects, err := filepath.Glob(released + "/??/*")
		require.NoError(t, err)
		require.Len(t, objects, 2)
		for _, name := range objects {
			require.Equal(t, readFile(t, name), readFile(t, dir+name[len(released):]))
		}
	})
}
