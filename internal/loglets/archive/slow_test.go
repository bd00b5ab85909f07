package archive_test

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/blob/blobtest"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loglet/loglettest"
	"github.com/switchyard-log/switchyard/loop"
)

func fillWithOneBatch(t *testing.T, n loglettest.Node, p loglet.Placement) {
	require.NoError(t, n.Loop.Do(t.Context(), func(task *loop.Task) error {
		return n.Store.Fill(task, p, 1, func(*loop.Task, loglet.Offset, loglet.Offset) ([][]byte, error) {
			return [][]byte{bytes.Repeat([]byte("x"), 60)}, nil
		})
	}))
}

func scrub(t *testing.T, n loglettest.Node, p loglet.Placement) error {
	return n.Loop.Do(t.Context(), func(task *loop.Task) error {
		return n.Store.Fill(task, p, 1, func(*loop.Task, loglet.Offset, loglet.Offset) ([][]byte, error) {
			t.Error("the segment is being written again")
			return nil, errors.New("a scrub has no source")
		})
	})
}

// A trickle sends ten bytes a second.
type trickle struct{ http.ResponseWriter }

func (w trickle) Write(data []byte) (int, error) {
	for i := range data {
		if _, err := w.ResponseWriter.Write(data[i : i+1]); err != nil {
			return i, err
		}
		w.ResponseWriter.(http.Flusher).Flush()
		time.Sleep(100 * time.Millisecond)
	}
	return len(data), nil
}

func TestAPartThatArrivesSlowlyIsNotDamaged(t *testing.T) {
	t.Setenv("BLOBTEST_S3", "")
	bucket, err := url.Parse(blobtest.S3(t))
	require.NoError(t, err)
	endpoint, err := url.Parse(bucket.Query().Get("endpoint"))
	require.NoError(t, err)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, ".000000") {
			w = trickle{w}
		}
		httputil.NewSingleHostReverseProxy(endpoint).ServeHTTP(w, r)
	}))
	t.Cleanup(proxy.Close)
	n, p := startNode(t), chain.Archived{Log: 7, Stamped: true}.At(1, "s3://bucket/prefix?endpoint="+proxy.URL)
	fillWithOneBatch(t, n, p)
	require.NoError(t, scrub(t, n, p))
}

func TestAPartThatIsRefusedIsOutOfReachAndIsNotWrittenAgain(t *testing.T) {
	var refuse atomic.Bool
	location := interceptedBucket(t, func(r *http.Request) bool { return !refuse.Load() || !strings.HasSuffix(r.URL.Path, ".000000") })
	n, p := startNode(t), chain.Archived{Log: 7, Stamped: true}.At(1, location)
	fillWithOneBatch(t, n, p)
	refuse.Store(true)
	err := scrub(t, n, p)
	require.ErrorIs(t, err, chain.ErrOutOfReach)
	require.NotErrorIs(t, err, loglet.ErrCorrupt)
}
