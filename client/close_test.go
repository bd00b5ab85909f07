package client

import (
	"context"
	"testing"
	"time"
)

// tryAnew appends the first token of a name from a new writer, and closes that after a deadline.
func tryAnew(ctx context.Context, log *Log) error {
	w := log.Only(0).NewWriter(Named("w", 0)) // Even the handle is new.
	defer w.Close()
	_, err := w.Append(ctx, one("a"))
	return err
}

func TestAClosedWritersCallRunsOnAndTheNextWriterWaitsForIt(t *testing.T) {
	virtually(t, 3, func(t *testing.T, f *fakeCluster, log *Log) {
		n := f.nodes[0]
		n.holding.shut()
		time.AfterFunc(5*time.Second, n.holding.open)
		before := n.streams.Load()
		takes(t, 5*time.Second, 5*time.Second+100*ms, func() { insist(bounded(t), log, 70*ms, tryAnew) })
		if streams := n.streams.Load() - before; streams != 2 {
			t.Errorf("it took %d streams", streams)
		}
	})
}

func TestWritersThatAreClosedUnansweredThinOut(t *testing.T) {
	virtually(t, 3, func(t *testing.T, f *fakeCluster, log *Log) {
		n := f.nodes[0]
		n.onTail = func() { time.Sleep(100 * ms) }
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if insist(ctx, log, 70*ms, tryAnew); n.tails.Load() > 60 {
			t.Errorf("%d tries reached the node in a minute", n.tails.Load())
		}
		takes(t, 0, 5*time.Second, func() { must(t, tryAnew(bounded(t), log)) })
	})
}

func TestAClosedWriterSendsNothingMore(t *testing.T) {
	virtually(t, 3, func(t *testing.T, f *fakeCluster, log *Log) {
		f.nodes[0].holding.shut()
		l := newNumberedWriter(t, log.client)
		l.send(1)
		time.Sleep(slowAnswer)
		l.send(1) // A quiet writer holds this back.
		time.Sleep(ms)
		takes(t, 0, 0, func() { l.w.Close() })
		for _, err := range l.errs {
			wantError(t, err, ErrUnknown)
		}
		f.nodes[0].holding.open()
		time.Sleep(time.Minute)
		if got := f.contents(); len(l.errs) != 2 || len(got) != 2 {
			t.Errorf("%d Sends failed, and the log has %q", len(l.errs), got)
		}
	})
}
