//go:build !race

// An append of unknown outcome also matches the error that caused that, such as ErrStopped, which promises
// that the batch is not in the log and never will be. A caller that sends stopped batches again appends them twice.

package e2e

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
)

// A deafenedConn loses what the node sends, once it is told to.
type deafenedConn struct {
	net.Conn
	deaf *atomic.Bool
}

func (c deafenedConn) Read(b []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(b); err != nil || !c.deaf.Load() {
			return n, err
		}
	}
}

// answersAfterALongCut returns the answers to two batches that landed in a log with a table of some size.
func answersAfterALongCut(t *testing.T, tableBytes uint64, flushed error) <-chan error {
	c := start(t, small)
	log := c.createLog(t, "orders", nil)
	require.NoError(t, log.SetPolicy(bounded(t), &api.Policy{DedupWindow: durationpb.New(2 * time.Second), DedupBytes: tableBytes}, client.Confirmed))
	await(t, "the window is in force", func() bool {
		must(log.Append(bounded(t), []byte("other")))(t)
		return must(log.Bounds(bounded(t)))(t).DedupWindowMs == 2000
	})

	var deaf, cut atomic.Bool
	user := must(client.Dial(c.Endpoints(), client.WithDialer(func(ctx context.Context, endpoint string) (net.Conn, error) {
		if cut.Load() {
			return nil, errors.New("no route to host")
		}
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", endpoint)
		return deafenedConn{conn, &deaf}, err
	})))(t)
	defer user.Close()
	w := user.Log("orders").NewWriter()
	for range 30 { // A busy writer has several requests in flight.
		must(w.Append(bounded(t), client.Batch{Entries: [][]byte{[]byte("earlier")}}))(t)
	}

	// Two batches land, but their answers are lost, and the client is cut off for longer than the log remembers it.
	cut.Store(true)
	deaf.Store(true)
	answers := make(chan error, 2)
	for _, entries := range [][][]byte{{[]byte("first"), []byte("of two")}, {[]byte("second")}} {
		require.NoError(t, w.Send(bounded(t), client.Batch{Entries: entries}, func(_ uint64, err error) { answers <- err }))
	}
	for range 80 {
		must(log.Append(bounded(t), []byte("other")))(t)
		time.Sleep(100 * time.Millisecond)
	}
	require.True(t, slices.Contains(readAll(t, log), "second"), "the test needs the second batch to have landed")
	deaf.Store(false)
	cut.Store(false)

	require.ErrorIs(t, w.Flush(bounded(t)), flushed)
	return answers
}

func TestAWriterThatIsCutOffForLongerThanTheWindowGetsItsAnswers(t *testing.T) {
	t.Parallel()
	answers := answersAfterALongCut(t, api.MaxDedupBytes, nil)
	require.NoError(t, <-answers)
	require.NoError(t, <-answers)
}

// Nothing has been trimmed, so the log still has both tokens.
func TestAWriterThatTheTableHadNoRoomForGetsItsAnswersFromTheLog(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "cut-off-writer-expires", "the log has forgotten this writer") {
		return
	}
	answers := answersAfterALongCut(t, 64<<10, nil)
	require.NoError(t, <-answers)
	require.NoError(t, <-answers)
}

func TestABatchThatLandedIsNotReportedAsStopped(t *testing.T) {
	t.Parallel()
	answers := answersAfterALongCut(t, 64<<10, client.ErrExpired) // It has no room for idle writers.
	require.ErrorIs(t, <-answers, client.ErrExpired)
	second := <-answers
	require.ErrorIs(t, second, client.ErrUnknown)
	require.False(t, errors.Is(second, client.ErrStopped), "the batch is in the log, and its error matches ErrStopped: %v", second)
}
