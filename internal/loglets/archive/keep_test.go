package archive_test

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/blob/blobtest"
	"github.com/switchyard-log/switchyard/internal/loglets/archive"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loglet/loglettest"
	"github.com/switchyard-log/switchyard/loop"
)

// interceptedBucket returns the URL of a bucket whose requests first pass a function, which may refuse them.
func interceptedBucket(t *testing.T, allow func(*http.Request) bool) string {
	t.Setenv("BLOBTEST_S3", "")
	bucket, err := url.Parse(blobtest.S3(t))
	require.NoError(t, err)
	endpoint, err := url.Parse(bucket.Query().Get("endpoint"))
	require.NoError(t, err)
	forward := httputil.NewSingleHostReverseProxy(endpoint)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if allow(r) {
			forward.ServeHTTP(w, r)
		} else {
			w.WriteHeader(http.StatusForbidden)
		}
	}))
	t.Cleanup(proxy.Close)
	return "s3://bucket/prefix?endpoint=" + proxy.URL
}

// The takeover comes while each of the deletion's requests in turn is on its way, up to that which removes the index.
// Its first attempt to copy the segment fails.
func TestASegmentOutlivesItsOldOwnersDeletionWhereverATakeoverMeetsThat(t *testing.T) {
	for held, last := int64(1), false; !last; held++ {
		var (
			countdown   atomic.Int64
			refuse      atomic.Bool
			sent, taken = make(chan string), make(chan struct{})
		)
		location := interceptedBucket(t, func(r *http.Request) bool {
			if countdown.Add(-1) == 0 {
				sent <- r.Method
				<-taken
			}
			return r.Method != http.MethodPut || !strings.Contains(r.URL.Path, "index.kept") || !refuse.Swap(false)
		})
		p, content := chain.Archived{Log: 7}.At(1, location), [][]byte{[]byte("first"), []byte("second")}
		do := func(n loglettest.Node, f func(*loop.Task, *archive.Store) error) error {
			return n.Loop.Do(t.Context(), func(task *loop.Task) error { return f(task, n.Store.(*archive.Store)) })
		}
		claim := func(n loglettest.Node, from string) error {
			return do(n, func(task *loop.Task, s *archive.Store) error { return s.Claim(task, p, from) })
		}
		remove := func(task *loop.Task, s *archive.Store) error { return s.Delete(task, p) }
		old, restored := startNodeOf(t, "old"), startNodeOf(t, "restored")
		require.NoError(t, do(old, func(task *loop.Task, s *archive.Store) error {
			return s.Fill(task, p, 2, func(*loop.Task, loglet.Offset, loglet.Offset) ([][]byte, error) { return content, nil })
		}))

		var deleting sync.WaitGroup
		countdown.Store(held)
		deleting.Go(func() { _ = do(old, remove) })
		last = <-sent == http.MethodDelete
		refuse.Store(true)
		err := claim(restored, "old")
		var halfWay error
		if err != nil {
			halfWay, err = claim(restored, ""), claim(restored, "old")
		}
		close(taken)
		deleting.Wait()
		require.NoError(t, err)
		if !refuse.Load() {
			require.Equal(t, &chain.NotOwnerError{Location: location, Owner: "old"}, halfWay)
		}

		var (
			batches [][]byte
			listed  []loglet.Placement
		)
		require.NoError(t, do(restored, func(task *loop.Task, s *archive.Store) (err error) {
			if batches, err = s.Read(task, p, loglet.Range{To: 2, Limit: 100}); err == nil {
				listed, err = s.List(task, location)
			}
			return err
		}), "request %d was on its way", held)
		require.Equal(t, bytes.Join(content, nil), bytes.Join(batches, nil))
		require.Len(t, listed, 1)

		require.NoError(t, do(restored, remove))
		blobs, err := blob.Open(t.Context(), location)
		require.NoError(t, err)
		left, err := blobs.List(t.Context(), "00/")
		require.NoError(t, err)
		require.Empty(t, left)
	}
}

// An accepted loss gives up whatever is not held.
func TestAPartThatTheStoreOnlyRefusesToSendIsNotTakenForLost(t *testing.T) {
	var refuse atomic.Bool
	location := interceptedBucket(t, func(r *http.Request) bool { return !refuse.Load() || !strings.HasSuffix(r.URL.Path, ".000000") })
	n, p := startNode(t), chain.Archived{Log: 7}.At(1, location)
	_, err := loop.Run(t.Context(), n.Loop, func(task *loop.Task) (any, error) {
		return nil, n.Store.Fill(task, p, 1, func(*loop.Task, loglet.Offset, loglet.Offset) ([][]byte, error) {
			return [][]byte{[]byte("batch")}, nil
		})
	})
	require.NoError(t, err)
	held := func() ([]loglet.Span, error) {
		return loop.Run(t.Context(), n.Loop, func(task *loop.Task) ([]loglet.Span, error) { return loglet.Held(task, n.Store, p, 0) })
	}
	refuse.Store(true)
	_, err = held()
	require.ErrorContains(t, err, "answers, but")

	refuse.Store(false)
	blobs, err := blob.Open(t.Context(), location)
	require.NoError(t, err)
	require.NoError(t, blobs.Put(t.Context(), "00/0000000000000001.000000", strings.NewReader("b")))
	spans, err := held()
	require.NoError(t, err, "a part that has been cut short is lost")
	require.Empty(t, spans)
}

func TestPartsAreNotTakenForLostBecauseTheirIndexCannotBeHad(t *testing.T) {
	var refuse atomic.Bool
	location := interceptedBucket(t, func(r *http.Request) bool { return !refuse.Load() || !strings.HasSuffix(r.URL.Path, ".index") })
	n, p := startNode(t), chain.Archived{Log: 7}.At(1, location)
	require.NoError(t, n.Loop.Do(t.Context(), func(task *loop.Task) error {
		return n.Store.Fill(task, p, 1, func(*loop.Task, loglet.Offset, loglet.Offset) ([][]byte, error) {
			return [][]byte{[]byte("batch")}, nil
		})
	}))
	refuse.Store(true)
	_, err := loop.Run(t.Context(), n.Loop, func(task *loop.Task) ([]loglet.Span, error) { return loglet.Held(task, n.Store, p, 0) })
	require.ErrorContains(t, err, "may be intact")
}
