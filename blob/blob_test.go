package blob_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/blob/blobtest"
)

func eachStore(t *testing.T, test func(*testing.T, blob.Store)) {
	blobtest.Each(t, func(t *testing.T, location string) {
		store, err := blob.Open(t.Context(), location)
		require.NoError(t, err)
		test(t, store)
	})
}

func get(t *testing.T, store blob.Store, name string) []byte {
	body, err := store.Get(t.Context(), name)
	require.NoError(t, err)
	defer body.Close()
	data, err := io.ReadAll(body)
	require.NoError(t, err)
	return data
}

// large takes several parts to upload.
func large() []byte {
	data := make([]byte, 20<<20+1)
	rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func TestListsAndDeletes(t *testing.T) {
	eachStore(t, func(t *testing.T, store blob.Store) {
		list := func(prefix string) []blob.Object {
			objects, err := store.List(t.Context(), prefix)
			require.NoError(t, err)
			return objects
		}
		require.Empty(t, list("a/"))
		for _, name := range []string{"b", "a/2", "a/10", "a-1"} {
			require.NoError(t, store.Put(t.Context(), name, strings.NewReader(name)))
		}
		require.Equal(t, []blob.Object{{"a-1", 3}, {"a/10", 4}, {"a/2", 3}, {"b", 1}}, list(""))
		require.Equal(t, []blob.Object{{"a/10", 4}}, list("a/1"))

		for range 2 {
			require.NoError(t, store.Delete(t.Context(), "a/10"))
		}
		require.Equal(t, []blob.Object{{"a/2", 3}}, list("a/"))
		_, err := store.Get(t.Context(), "a/10")
		require.ErrorIs(t, err, blob.ErrNotFound)
		_, err = store.GetRange(t.Context(), "a/10", 0, 1)
		require.ErrorIs(t, err, blob.ErrNotFound)
	})
}

func TestStreamsAndReadsRanges(t *testing.T) {
	eachStore(t, func(t *testing.T, store blob.Store) {
		data := large()
		require.NoError(t, store.Put(t.Context(), "large", io.MultiReader(bytes.NewReader(data))))
		require.True(t, bytes.Equal(data, get(t, store, "large")))

		part, err := store.GetRange(t.Context(), "large", 9<<20, 100)
		require.NoError(t, err)
		require.Equal(t, data[9<<20:][:100], part)
		_, err = store.GetRange(t.Context(), "large", int64(len(data)-1), 2)
		require.Error(t, err)
	})
}

func TestFailedPutChangesNothing(t *testing.T) {
	eachStore(t, func(t *testing.T, store blob.Store) {
		require.NoError(t, store.Put(t.Context(), "x", strings.NewReader("old")))
		broken := errors.New("broken")
		for _, head := range [][]byte{{1}, large()} {
			require.ErrorIs(t, store.Put(t.Context(), "x", io.MultiReader(bytes.NewReader(head), iotest.ErrReader(broken))), broken)
			require.Equal(t, "old", string(get(t, store, "x")))
		}
	})
}

func TestRefusesBadNames(t *testing.T) {
	for _, location := range []string{"/tmp", "file://relative/path", "s3:///x", "s3://key:secret@bucket", "s3://bucket?typo=1"} {
		_, err := blob.Open(t.Context(), location)
		require.Error(t, err, location)
		require.NotContains(t, err.Error(), "secret")
	}
	eachStore(t, func(t *testing.T, store blob.Store) {
		for _, name := range []string{"", "../x", "/x", "a//b", ".unfinished/x"} {
			require.Error(t, store.Put(t.Context(), name, strings.NewReader("x")), name)
		}
	})
}
