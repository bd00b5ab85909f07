package client

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/switchyard-log/switchyard/api"
)

// moveWriter has a heavy writer send until it has a stream to the third node, which holds its appends.
// The first node takes a millisecond over each request, and the writer keeps it two behind.
func moveWriter(t *testing.T, f *fakeCluster, log *Log, onOldRequest func()) *ledger {
	f.locked(func() { f.sequencer = f.nodes[2].endpoint })
	f.nodes[2].holding.shut()
	f.nodes[0].onRequest = func(*api.AppendStreamRequest) error {
		time.Sleep(ms)
		onOldRequest()
		return nil
	}
	l := &ledger{t: t, w: log.NewWriter()}
	for time.Sleep(ms / 2); f.nodes[2].streams.Load() == 0; synctest.Wait() {
		l.sendBatch(Batch{Entries: [][]byte{append(fmt.Append(nil, len(l.sent)), make([]byte, api.StepBytes)...)}})
		if len(l.sent) > 2 {
			time.Sleep(ms)
		}
	}
	return l
}

func TestAWriterThatMovesTakesTheAcknowledgementsOfItsOldStream(t *testing.T) {
	virtually(t, 3, func(t *testing.T, f *fakeCluster, log *Log) {
		l := moveWriter(t, f, log, func() {})
		takes(t, ms/2, 3*ms, l.flush)
		l.send(3)
		f.nodes[2].holding.open()
		wantLandedAfterOne(l, f)
	})
}

func TestAWriterThatMovesDoesNotWaitLongForItsOldStream(t *testing.T) {
	virtually(t, 3, func(t *testing.T, f *fakeCluster, log *Log) {
		var slow atomic.Bool
		l := moveWriter(t, f, log, func() {
			if slow.Load() {
				time.Sleep(time.Second)
			}
		})
		slow.Store(true)
		f.nodes[2].holding.open()
		takes(t, 10*ms, api.FirstHeartbeat, l.flush)
		l.send(3)
		wantLandedAfterOne(l, f)
	})
}

// wantLandedAfterOne is wantAllLanded for a log that had an empty entry already.
func wantLandedAfterOne(l *ledger, f *fakeCluster) {
	l.flush()
	l.sent, l.positions = append([]string{""}, l.sent...), append([]uint64{0}, l.positions...)
	l.wantAllLanded(f)
}
