package blob_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/blob"
)

func TestADirectoryThatWasInUseIsNotBegunAgainUnasked(t *testing.T) {
	put := func(store blob.Store) error { return store.Put(t.Context(), "a/b/object", strings.NewReader("x")) }
	for name, use := range map[string]func(blob.Store) error{
		"put": put,
		"listed": func(store blob.Store) error {
			_, err := store.List(t.Context(), "")
			return err
		},
		"read": func(store blob.Store) error {
			_, err := store.GetRange(t.Context(), "old", 0, 1)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			store, away := blob.Directory(dir), filepath.Join(t.TempDir(), "away")
			require.NoError(t, os.WriteFile(filepath.Join(dir, "old"), []byte("x"), 0o600))
			require.NoError(t, use(store))

			require.NoError(t, os.Rename(dir, away))
			require.ErrorContains(t, put(store), "mount its volume")
			require.NoError(t, os.Mkdir(dir, 0o700))
			require.ErrorContains(t, put(store), "mkdir -p "+filepath.Join(dir, ".unfinished"))
			require.NoError(t, os.Remove(dir), "the mount point is still empty")
			require.NoError(t, os.Rename(away, dir))
			require.NoError(t, put(store))

			require.NoError(t, os.RemoveAll(dir))
			require.NoError(t, os.MkdirAll(filepath.Join(dir, ".unfinished"), 0o700))
			require.NoError(t, put(store))
		})
	}
}

func TestAStrayFileDoesNotMakeABareMountPointPassForItsVolume(t *testing.T) {
	dir := t.TempDir()
	store := blob.Directory(dir)
	require.NoError(t, store.Put(t.Context(), "object", strings.NewReader("x")))
	require.NoError(t, os.Rename(dir, filepath.Join(t.TempDir(), "away")))
	require.NoError(t, os.Mkdir(dir, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "NOT_MOUNTED"), nil, 0o600))
	_, err := store.List(t.Context(), "")
	require.NoError(t, err)
	require.ErrorContains(t, store.Put(t.Context(), "object", strings.NewReader("x")), "mount its volume")
}

func TestADirectoryIsNotBegunOnTheVolumeOfOneThatIsAway(t *testing.T) {
	volume := t.TempDir()
	used, next := blob.Directory(filepath.Join(volume, "used")), blob.Directory(filepath.Join(volume, "next"))
	require.ErrorContains(t, next.CheckNeighbours(t.Context(), []blob.Directory{used}), "mount its volume")
	require.NoError(t, blob.Directory(t.TempDir()).CheckNeighbours(t.Context(), []blob.Directory{used}))
	require.NoError(t, used.Begin(t.Context()))
	require.NoError(t, next.CheckNeighbours(t.Context(), []blob.Directory{used}))
}
