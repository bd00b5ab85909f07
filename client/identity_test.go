package client

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/api"
)

// firstWriter is the name in the first request that the cluster received.
func (f *fakeCluster) firstWriter() string { return f.received()[0].Writer.Name }

func TestAWriterThatWaitsForRoomOutlivesItsEpoch(t *testing.T) {
	var (
		full     atomic.Bool
		refusals atomic.Int64
	)
	full.Store(true)
	f := startFake(t, 1, func(f *fakeCluster) {
		f.nodes[0].onRequest = func(*api.AppendStreamRequest) error {
			if !full.Load() {
				return nil
			}
			refusals.Add(1)
			return api.Errorf(api.Error_REFUSED, "no room").With(1)
		}
	})
	l := newNumberedWriter(t, f.dial(t))
	l.send(3)
	eventually(t, "it is refused again", func() bool { return refusals.Load() > 1 })
	name := f.firstWriter()
	f.locked(func() { f.forgotten[name] = true })
	full.Store(false)
	l.wantAllLanded(f)
}

func TestAWriterThatTheTableHasNoRoomForSendsLittleInVain(t *testing.T) {
	const n = 300
	f := startFake(t, 1, func(f *fakeCluster) { f.full = true })
	l := newNumberedWriter(t, f.dial(t), Named("w", 0))
	l.send(n)
	l.wantAllLanded(f)
	sent := 0
	for _, request := range f.received() {
		sent += len(request.Batches)
	}
	if sent > 10*n {
		t.Fatalf("%d batches were sent to land %d", sent, n)
	}
}

func TestAWriterGoesOnThoughEveryEpochIsOldWhenItArrives(t *testing.T) {
	f := startFake(t, 1, func(f *fakeCluster) {
		f.window = 10 * time.Millisecond
		f.nodes[0].onTail = func() { time.Sleep(f.window) }
	})
	l := newNumberedWriter(t, f.dial(t))
	for range 2 {
		l.send(1)
		l.wantAllLanded(f)
	}
}

// After an accepted loss, a log's age may be below the epochs that it gave before.
func TestASharedWriterDropsAnEpochThatTheLogDoesNotKnow(t *testing.T) {
	f := startFake(t, 1)
	log := f.dial(t).Log("log")
	_, err := log.Append(bounded(t), []byte("a"))
	must(t, err)
	name := f.firstWriter()
	f.locked(func() { f.unborn = name })
	_, err = log.Append(bounded(t), []byte("b"))
	wantError(t, err, ErrInvalid)
	_, err = log.Append(bounded(t), []byte("c"))
	must(t, err)
}

// Without the ID, a later log of the name would take the epoch for one of its own.
func TestAnEpochGoesWithItsLogsID(t *testing.T) {
	f := startFake(t, 1, func(f *fakeCluster) { f.logID = 7 })
	_, err := f.dial(t).Log("log").Append(bounded(t), []byte("a"))
	must(t, err)
	var writer *api.Writer
	f.locked(func() { writer = f.requests[0].Writer })
	if writer.Epoch == nil || writer.LogId != 7 {
		t.Fatalf("the writer is %v", writer)
	}
}

func TestWhatMayHaveLandedInADeletedLogDoesNotLandInTheNext(t *testing.T) {
	f := startFake(t, 2, func(f *fakeCluster) {
		f.nodes[1].onRequest = func(request *api.AppendStreamRequest) error {
			if request.Writer.GetName() == f.firstWriter() {
				return api.Errorf(api.Error_NO_SUCH_LOG, "deleted").With(1)
			}
			return nil
		}
	})
	l := newNumberedWriter(t, f.dial(t), Independent())
	f.nodes[0].mute.Store(true)
	l.send(1)
	eventually(t, "it landed", func() bool { return len(f.contents()) == 1 })
	f.nodes[0].stop()
	l.flushFails(ErrUnknown)
	wantError(t, l.errs[0], ErrUnknown)
	l.send(1)
	l.flush()
	if got := f.contents(); !slices.Equal(got, l.sent) {
		t.Fatalf("the two logs hold %q", got)
	}
}

func TestABatchThatIsTurnedAwayLeavesItsTokenFree(t *testing.T) {
	var expired atomic.Bool
	f := startFake(t, 1, func(f *fakeCluster) {
		f.nodes[0].onRequest = func(*api.AppendStreamRequest) error {
			if expired.CompareAndSwap(true, false) {
				return api.Errorf(api.Error_UNAUTHENTICATED, "the access token has expired")
			}
			return nil
		}
	})
	w := f.dial(t).Log("log").NewWriter(Named("w", 0))
	expired.Store(true)
	_, err := w.Append(bounded(t), one("a"))
	wantError(t, err, ErrUnauthenticated)
	_, err = w.Resume().Append(bounded(t), one("a"))
	must(t, err)
}

func TestAnAppendThatTellsOfNoFailureDoesNotRestartThePipeline(t *testing.T) {
	w := startFake(t, 1).dial(t).Log("log").NewWriter()
	failed := make(chan error, 1)
	must(t, w.TrySend(Batch{ExpectTail: new(uint64(7))}, func(_ uint64, err error) { failed <- err }))
	wantError(t, <-failed, ErrWrongTail)
	_, err := w.Append(bounded(t), Batch{Entries: [][]byte{make([]byte, api.MaxBatchBytes+1)}})
	wantError(t, err, ErrTooLarge)
	wantError(t, w.TrySend(one("unaware"), nil), ErrStopped)
}

func TestAnAppendThatBeginsAfterAnAcceptedLossDoesNotExpire(t *testing.T) {
	virtually(t, 3, func(t *testing.T, f *fakeCluster, log *Log) {
		f.nodes[0].stop()
		time.Sleep(time.Minute)
		f.forgetWriters()
		f.locked(func() { f.epoch = 2_000_000_000_000 })

		// Its first attempt goes unanswered, as in a failover.
		f.nodes[1].holding.shut()
		time.AfterFunc(time.Second, func() { f.nodes[1].frozen.shut(); f.declareLost(f.nodes[1]) })
		appendOne(t, log)
	})
}

// The writer's stream has stayed open through the loss, and breaks before the node has answered.
func TestAnAppendOnAStreamThatOutlivedAnAcceptedLossDoesNotExpire(t *testing.T) {
	virtually(t, 3, func(t *testing.T, f *fakeCluster, log *Log) {
		time.Sleep(10 * time.Second)
		f.forgetWriters()
		f.locked(func() { f.epoch = 2_000_000_000_000 })

		f.nodes[0].holding.shut()
		time.AfterFunc(time.Second, func() { f.nodes[0].frozen.shut(); f.declareLost(f.nodes[0]) })
		appendOne(t, log)
	})
}

func TestAnAppendDoesNotExpireWithOneThatWasUnderWayInAnAcceptedLoss(t *testing.T) {
	virtually(t, 3, func(t *testing.T, f *fakeCluster, _ *Log) {
		l := newNumberedWriter(t, f.dial(t), Independent())
		l.send(2 * busySends) // A quiet writer would hold its next batch back anyway.
		l.flush()
		f.nodes[0].holding.shut()
		older := make(chan error, 1)
		must(t, l.w.TrySend(one("older"), func(_ uint64, err error) { older <- err }))
		time.Sleep(10 * time.Second)
		f.forgetWriters()

		time.AfterFunc(time.Second, func() { f.nodes[0].frozen.shut(); f.declareLost(f.nodes[0]) })
		_, err := l.w.Append(bounded(t), one("newer"))
		must(t, err)
		wantError(t, <-older, ErrExpired)
	})
}

func TestAWriterWhoseEveryAnswerTakesSecondsGoesOn(t *testing.T) {
	virtually(t, 3, func(t *testing.T, f *fakeCluster, log *Log) {
		const delay = 2 * leastLossOutage
		n := f.nodes[0]
		n.onRequest = func(*api.AppendStreamRequest) error {
			n.holding.shut()
			time.AfterFunc(delay, n.holding.open)
			return nil
		}
		for range 5 {
			takes(t, 0, 2*delay+time.Second, func() { appendOne(t, log) })
		}
	})
}

func TestAWriterThatFailsIfRefusedStops(t *testing.T) {
	var refused atomic.Bool
	f := startFake(t, 1, func(f *fakeCluster) {
		f.nodes[0].onRequest = func(*api.AppendStreamRequest) error {
			if refused.Swap(true) {
				return nil
			}
			return api.Errorf(api.Error_REFUSED, "no room").With(1)
		}
	})
	w := f.dial(t).Log("log").NewWriter(Named("w", 0), Independent(), FailIfRefused())
	defer w.Close()
	_, err := w.Append(bounded(t), Batch{Entries: [][]byte{[]byte("refused")}})
	wantError(t, err, ErrRefused)
	_, err = w.Append(bounded(t), Batch{Entries: [][]byte{[]byte("under its token")}})
	wantError(t, err, ErrStopped)
	_, err = w.Resume().Append(bounded(t), Batch{Entries: [][]byte{[]byte("refused")}})
	must(t, err)
}
