package blob_test

import (
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/blob"
)

// breakingBucket has an object "x", and drops the connection of any download after so many bytes.
func breakingBucket(t *testing.T, after int) blob.Store {
	store := faultyBucket(t, func(w http.ResponseWriter, r *http.Request, s3 http.Handler) {
		answer := httptest.NewRecorder()
		s3.ServeHTTP(answer, r)
		maps.Copy(w.Header(), answer.Header())
		w.WriteHeader(answer.Code)
		if r.Method != http.MethodGet || answer.Body.Len() <= after {
			w.Write(answer.Body.Bytes())
			return
		}
		w.Write(answer.Body.Bytes()[:after])
		w.(http.Flusher).Flush()
		panic(http.ErrAbortHandler)
	})
	require.NoError(t, store.Put(t.Context(), "x", strings.NewReader("0123456789")))
	return store
}

func TestABrokenDownloadGoesOnWhereItBroke(t *testing.T) {
	store := breakingBucket(t, 2)
	require.Equal(t, "0123456789", string(get(t, store, "x")))
	data, err := store.GetRange(t.Context(), "x", 3, 5)
	require.NoError(t, err)
	require.Equal(t, "34567", string(data))
}

func TestADownloadThatNeverGetsAByteFails(t *testing.T) {
	_, err := breakingBucket(t, 0).GetRange(t.Context(), "x", 3, 5)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}

func TestABrokenDownloadDoesNotGoOnInAnotherVersion(t *testing.T) {
	store := breakingBucket(t, 6)
	body, err := store.Get(t.Context(), "x")
	require.NoError(t, err)
	defer body.Close()
	require.NoError(t, store.Put(t.Context(), "x", strings.NewReader("abcdefghij")))
	data, err := io.ReadAll(body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.Equal(t, "012345", string(data))
}
