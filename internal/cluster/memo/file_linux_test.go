package memo

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func runDir(t *testing.T) string {
	dir, err := os.MkdirTemp(DefaultRunDir, "memo-test")
	if err != nil {
		t.Skip("there is no tmpfs: ", err)
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	return dir
}

func TestAMemoOutlivesItsProcessAndHasOneKeeper(t *testing.T) {
	dir := runDir(t)
	path := Path(dir, "n1", "data")
	require.NotEqual(t, path, Path(dir, "n1", "other/data"))
	m, release, err := Open(path)
	require.NoError(t, err)
	m.Begin(Start{Key: key, Incarnation: 10})
	m.NoteCount(10, 1)
	for id := range uint64(5000) {
		m.NoteExtent(id, 9)
	}
	_, _, err = Open(path)
	require.ErrorIs(t, err, ErrInUse)
	release()
	m.NoteExtent(1, 10) // It must not touch what is no longer mapped.

	m, release, err = Open(path)
	require.NoError(t, err)
	defer release()
	require.Len(t, m.Begin(Start{Key: key, Last: 10, Count: 1, Incarnation: 11}).Extents, 5000)
}

func TestAMemoIsKeptOnlyWhereNoOtherUserCanWrite(t *testing.T) {
	path := Path(runDir(t), "n1", "data")
	require.NoError(t, os.Mkdir(filepath.Dir(path), 0o700))
	require.NoError(t, os.Chmod(filepath.Dir(path), 0o777))
	_, _, err := Open(path)
	require.ErrorContains(t, err, "this user's own")
}

func TestOnlyTheLatestMemosOutliveTheirProcesses(t *testing.T) {
	dir := runDir(t)
	running := Path(dir, "running", "data")
	_, release, err := Open(running)
	require.NoError(t, err)
	defer release()
	require.NoError(t, os.Chtimes(running, time.Time{}, time.Unix(1, 0)))
	for i := range keptFiles + 20 {
		_, release, err := Open(Path(dir, "n1", fmt.Sprint(i)))
		require.NoError(t, err)
		release()
	}
	left, err := os.ReadDir(filepath.Dir(running))
	require.NoError(t, err)
	require.Len(t, left, keptFiles+1)
	require.FileExists(t, running)
	require.FileExists(t, Path(dir, "n1", fmt.Sprint(keptFiles+19)))
}
