package client

import (
	"testing"
	"testing/synctest"
	"time"
)

// A heavy writer hears of a swap only with the new sequencer's first answer, so it has no connection there yet.
func TestNoAppendWaitsWhileAHeavyWriterConnectsToTheNextSequencer(t *testing.T) {
	virtually(t, 4, func(t *testing.T, f *fakeCluster, log *Log) {
		l, next := moveWriter(t, f, log), f.nodes[1]
		synctest.Wait()
		next.frozen.shut()
		accepted := next.accepted.Load()
		f.locked(func() { f.sequencer = next.endpoint })
		for range 3 {
			l.send(3)
			takes(t, 0, 0, l.flush)
			synctest.Wait()
		}
		if next.accepted.Load() == accepted {
			t.Fatal("it is not connecting to the next sequencer's node")
		}

		next.frozen.open()
		synctest.Wait()
		l.send(3)
		takes(t, 0, 0, l.flush)
		if l.wantAllLanded(f); next.streams.Load() != 1 {
			t.Error("it has not moved")
		}
	})
}

func TestOnlyAQuietWriterHoldsItsAppendsBehindThoseThatAreUnanswered(t *testing.T) {
	for _, test := range []struct {
		earlier int
		apart   time.Duration
		want    int
	}{
		{1, 2 * ms, 6},
		{1, 60 * ms, 6}, // as in a failover
		{1, slowAnswer, 1},
		{100, 2 * ms, 6},
		{100, slowAnswer / 5, 6}, // The last is sent once the first is slow.
	} {
		virtually(t, 3, func(t *testing.T, f *fakeCluster, log *Log) {
			l := &numberedWriter{t: t, w: log.NewWriter(), sent: []string{""}, positions: []uint64{0}}
			l.send(test.earlier)
			l.flush()
			f.nodes[0].holding.shut()
			for range 6 {
				l.send(1)
				time.Sleep(test.apart)
			}
			l.w.mu.Lock()
			out := l.w.queue.window.Len()
			l.w.mu.Unlock()
			if out != test.want {
				t.Errorf("%d requests are out, in the case %+v", out, test)
			}
			f.nodes[0].holding.open()
			l.flush()
			l.wantAllLanded(f)
		})
	}
}

func TestALightWriterStaysWhereItIs(t *testing.T) {
	virtually(t, 3, func(t *testing.T, f *fakeCluster, log *Log) {
		f.locked(func() { f.sequencer = f.nodes[2].endpoint })
		l := &numberedWriter{t: t, w: log.NewWriter(), sent: []string{""}, positions: []uint64{0}}
		for range 300 {
			l.send(1)
			time.Sleep(10 * ms)
		}
		if l.wantAllLanded(f); f.nodes[2].streams.Load() != 0 {
			t.Error("it has moved to the sequencer's node")
		}
	})
}
