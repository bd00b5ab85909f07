package blob_test

import (
	"bytes"
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/blob"
)

// faultyBucket opens a bucket whose requests go to serve, which may pass them on to S3. The server offers HTTP/2.
func faultyBucket(t *testing.T, serve func(w http.ResponseWriter, r *http.Request, s3 http.Handler)) blob.Store {
	backend := s3mem.New()
	require.NoError(t, backend.CreateBucket("bucket"))
	s3 := gofakes3.New(backend).Server()
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { serve(w, r, s3) }))
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	authority := filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, os.WriteFile(authority, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	t.Setenv("AWS_CA_BUNDLE", authority)
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	store, err := blob.Open(t.Context(), "s3://bucket?endpoint="+server.URL)
	require.NoError(t, err)
	return store
}

func TestEveryCallToASilentBucketStalls(t *testing.T) {
	store := faultyBucket(t, func(http.ResponseWriter, *http.Request, http.Handler) { <-t.Context().Done() })
	ctx := blob.WithPatience(t.Context(), 100*time.Millisecond)
	_, err := store.Get(ctx, "x")
	require.ErrorIs(t, err, blob.ErrStalled)
	_, err = store.GetRange(ctx, "x", 0, 1)
	require.ErrorIs(t, err, blob.ErrStalled)
	_, err = store.List(ctx, "")
	require.ErrorIs(t, err, blob.ErrStalled)
	require.ErrorIs(t, store.Delete(ctx, "x"), blob.ErrStalled)
	require.ErrorIs(t, store.Put(ctx, "x", bytes.NewReader(large())), blob.ErrStalled)
	require.ErrorIs(t, store.Put(ctx, "x", stream(large())), blob.ErrStalled)
	require.ErrorIs(t, store.(blob.Sweeper).Sweep(ctx, "", 0), blob.ErrStalled)
}

func TestNoConnectionFromBeforeAStalledDownloadIsUsedAgain(t *testing.T) {
	var (
		stalled, reused atomic.Bool
		before          sync.Map
	)
	store := faultyBucket(t, func(w http.ResponseWriter, r *http.Request, s3 http.Handler) {
		if !stalled.Load() {
			before.Store(r.RemoteAddr, true)
		} else if _, old := before.Load(r.RemoteAddr); old {
			reused.Store(true)
		}
		if r.URL.Path != "/bucket/stalls" {
			s3.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Content-Length", "8")
		io.WriteString(w, "half")
		w.(http.Flusher).Flush()
		<-t.Context().Done()
	})
	body, err := store.Get(blob.WithPatience(t.Context(), slowPatience), "stalls")
	require.NoError(t, err)
	defer body.Close()
	require.NoError(t, store.Put(t.Context(), "x", strings.NewReader("x"))) // This leaves a second connection idle.
	data, err := io.ReadAll(body)
	require.ErrorIs(t, err, blob.ErrStalled)
	require.Equal(t, "half", string(data))

	stalled.Store(true)
	require.Equal(t, "x", string(get(t, store, "x")))
	require.False(t, reused.Load())
}

func TestAStalledPartIsSentAgain(t *testing.T) {
	var stalled atomic.Bool
	store := faultyBucket(t, func(w http.ResponseWriter, r *http.Request, s3 http.Handler) {
		if r.URL.Query().Get("partNumber") == "2" && !stalled.Swap(true) {
			<-t.Context().Done()
			return
		}
		s3.ServeHTTP(w, r)
	})
	require.NoError(t, store.Put(blob.WithPatience(t.Context(), 2*slowPatience), "x", stream(large())))
	require.True(t, stalled.Load())
	require.True(t, bytes.Equal(large(), get(t, store, "x")))
}

// A slow transfer has slowSteps pauses, each far shorter than slowPatience, which together are longer.
const (
	slowPatience = 3 * time.Second
	slowSteps    = 100
	slowPause    = slowPatience * 4 / 3 / slowSteps
)

func TestASlowBucketHasNotStalled(t *testing.T) {
	const step = 32 << 10
	data := large()[:slowSteps*step] // The kernel could take all of this into the sender's buffer at once.
	store := faultyBucket(t, func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		for i := range slowSteps {
			time.Sleep(slowPause)
			if r.Method == http.MethodPut {
				io.CopyN(io.Discard, r.Body, step)
			} else {
				w.Write(data[i*step:][:step])
			}
		}
	})
	ctx := blob.WithPatience(t.Context(), slowPatience)
	put := make(chan error)
	go func() { put <- store.Put(ctx, "x", bytes.NewReader(data)) }()
	got, err := store.GetRange(ctx, "x", 0, int64(len(data)))
	require.NoError(t, <-put)
	require.NoError(t, err)
	require.True(t, bytes.Equal(data, got))
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

// stream hides from a store that data is in memory.
func stream(data []byte) io.Reader { return readerFunc(bytes.NewReader(data).Read) }

func TestASlowCallerIsNoStall(t *testing.T) {
	eachStore(t, func(t *testing.T, store blob.Store) {
		ctx, data := blob.WithPatience(t.Context(), 2*slowPatience), large()
		require.NoError(t, store.Put(t.Context(), "read", bytes.NewReader(data)))
		body, err := store.Get(ctx, "read")
		require.NoError(t, err)
		defer body.Close()

		dawdle := readerFunc(func([]byte) (int, error) { time.Sleep(2*slowPatience + time.Second/2); return 0, io.EOF })
		require.NoError(t, store.Put(ctx, "written", io.MultiReader(dawdle, strings.NewReader("x"))))
		got, err := io.ReadAll(body)
		require.NoError(t, err)
		require.True(t, bytes.Equal(data, got))
	})
}

// A named pipe holds an open, and then a read, as a hung mount does.
func TestAHungDirectoryStalls(t *testing.T) {
	dir := t.TempDir()
	store, pipe := blob.Directory(dir), filepath.Join(dir, "x")
	require.NoError(t, syscall.Mkfifo(pipe, 0o600))
	_, err := store.GetRange(blob.WithPatience(t.Context(), 50*time.Millisecond), "x", 0, 1)
	require.ErrorIs(t, err, blob.ErrStalled)

	writer, err := os.OpenFile(pipe, os.O_RDWR, 0)
	require.NoError(t, err)
	defer writer.Close()
	body, err := store.Get(blob.WithPatience(t.Context(), slowPatience), "x")
	require.NoError(t, err)
	defer body.Close()
	_, err = io.ReadAll(body)
	require.ErrorIs(t, err, blob.ErrStalled)
}

// This is how the archive writes, so no crash can leave it an unfinished upload.
func TestBytesInMemoryAreSentInOneRequest(t *testing.T) {
	var requests atomic.Int32
	store := faultyBucket(t, func(w http.ResponseWriter, r *http.Request, s3 http.Handler) {
		requests.Add(1)
		s3.ServeHTTP(w, r)
	})
	require.NoError(t, store.Put(t.Context(), "x", bytes.NewReader(large())))
	require.EqualValues(t, 1, requests.Load())
}
