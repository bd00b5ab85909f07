package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	"github.com/switchyard-log/switchyard/api"
)

func one(entry string) Batch { return Batch{Entries: [][]byte{[]byte(entry)}} }

// A numberedWriter sends numbered entries, and keeps their answers in the order given.
type numberedWriter struct {
	t         *testing.T
	w         *Writer
	sent      []string
	positions []uint64
	errs      []error
}

func (l *numberedWriter) send(n int) {
	l.t.Helper()
	for range n {
		l.sendBatch(one(fmt.Sprint("entry ", len(l.sent))))
	}
}

func (l *numberedWriter) sendBatch(b Batch) {
	l.t.Helper()
	l.sent = append(l.sent, string(b.Entries[0]))
	must(l.t, l.w.Send(bounded(l.t), b, func(position uint64, err error) {
		l.positions, l.errs = append(l.positions, position), append(l.errs, err)
	}))
}

func (l *numberedWriter) flush() {
	l.t.Helper()
	must(l.t, l.w.Flush(bounded(l.t)))
}

// flushFails checks the failure that a flush returns, and then resumes.
func (l *numberedWriter) flushFails(want error) {
	l.t.Helper()
	wantError(l.t, l.w.Flush(bounded(l.t)), want)
	l.w = l.w.Resume()
}

// wantAllLanded checks that the log holds just what was sent, where the answers say.
func (l *numberedWriter) wantAllLanded(f *fakeCluster) {
	l.t.Helper()
	l.flush()
	must(l.t, errors.Join(l.errs...))
	if got := f.contents(); !slices.Equal(got, l.sent) {
		l.t.Fatalf("the log's %d entries are not the %d sent", len(got), len(l.sent))
	}
	if len(l.positions) != len(l.sent) {
		l.t.Fatalf("%d answers to %d Sends", len(l.positions), len(l.sent))
	}
	for i, position := range l.positions {
		if position != uint64(i) {
			l.t.Fatalf("entry %d was answered with position %d", i, position)
		}
	}
}

func newNumberedWriter(t *testing.T, c *Client, opts ...WriterOption) *numberedWriter {
	return &numberedWriter{t: t, w: c.Log("log").NewWriter(opts...)}
}

func wantError(t *testing.T, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got error %v, want %v", err, want)
	}
}

func TestSendsThatPileUpShareAToken(t *testing.T) {
	f := startFake(t, 1)
	l := newNumberedWriter(t, f.dial(t))
	f.nodes[0].holding.shut()
	began := time.Now()
	l.send(5000)
	f.nodes[0].holding.open()
	gaps := uint64(time.Since(began) / requestSpacing)
	l.wantAllLanded(f)
	tokens := uint64(f.nodes[0].landed.Load())
	if tokens > min(2+gaps, 250)+1 {
		t.Errorf("used %d tokens in the time of %d gaps", tokens, gaps)
	}

	l.send(1)
	l.wantAllLanded(f)
	requests := f.received()
	if requests[0].Writer.Epoch == nil {
		t.Error("the writer gave no epoch")
	}
	if settled := requests[len(requests)-1].Settled; settled != tokens {
		t.Errorf("settled is %d after %d answers", settled, tokens)
	}
}

func TestIndependentConditionsAreJudgedOneByOne(t *testing.T) {
	f := startFake(t, 1)
	l := newNumberedWriter(t, f.dial(t), Independent())
	f.nodes[0].holding.shut()
	l.send(20)
	for _, b := range []Batch{
		{Entries: one("late").Entries, ExpectTail: new(uint64(0))},
		{Entries: one("on time").Entries, ExpectTail: new(uint64(20))},
		{Entries: one("new leader").Entries, Fence: 7},
		{Entries: one("old leader").Entries, Fence: 6},
		{Entries: one("still leader").Entries, Fence: 7},
	} {
		l.sendBatch(b)
	}
	f.nodes[0].holding.open()
	l.flushFails(ErrWrongTail)
	for i, want := range []error{ErrWrongTail, nil, nil, ErrFenced, nil} {
		wantError(t, l.errs[20+i], want)
	}
	if e, _ := errors.AsType[*api.Error](l.errs[20]); e.Value != 20 {
		t.Errorf("the error gives the tail as %d", e.Value)
	}
	if got := f.contents()[20:]; !slices.Equal(got, []string{"on time", "new leader", "still leader"}) {
		t.Errorf("the log ends with %q", got)
	}
}

func TestNamedWriterCanReplay(t *testing.T) {
	f := startFake(t, 1)
	c := f.dial(t)
	first := newNumberedWriter(t, c, Named("w", 0))
	first.send(2 * api.MaxUnanswered)
	tooLarge := Batch{Entries: [][]byte{make([]byte, api.MaxBatchBytes+1)}}
	wantError(t, first.w.TrySend(tooLarge, nil), ErrTooLarge)
	first.send(1)
	first.wantAllLanded(f)

	again := newNumberedWriter(t, c, Named("w", 0))
	again.send(len(first.sent) + 10)
	again.wantAllLanded(f)
	for _, request := range f.received() {
		if request.Writer != nil && !request.Writer.Replays {
			t.Fatal("a named writer let the log forget it")
		}
	}
	_, err := c.Log("log").NewWriter(Named("w", 3)).Append(bounded(t), one("other bytes"))
	wantError(t, err, ErrTokenReused)
}

func TestWriterLeavesAFailedNode(t *testing.T) {
	for name, test := range map[string]struct {
		fail func(*fakeNode)
	}{
		"killed":  {func(n *fakeNode) { n.stop() }},
		"frozen":  {func(n *fakeNode) { n.frozen.shut() }},
		"cut off": {func(n *fakeNode) { n.cluster.declareLost(n) }},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFake(t, 3)
			l := newNumberedWriter(t, f.dial(t))
			first := f.nodes[0]
			first.mute.Store(true)
			l.send(100)
			eventually(t, "something landed unanswered", func() bool { return len(f.contents()) > 0 })
			test.fail(first)
			l.send(100)
			l.wantAllLanded(f)

			first.frozen.open()
			eventually(t, "the client hung up, but for a spare", func() bool { return first.conns.Load() <= int64(f.watchesAt(first)) })
		})
	}
}

func TestFrozenNodesAreAvoidedByTheWholeClient(t *testing.T) {
	f := startFake(t, 3)
	f.nodes[0].frozen.shut()
	f.nodes[1].frozen.shut()
	c := f.dial(t)
	l := newNumberedWriter(t, c, Named("w", 0))
	l.send(10)
	l.wantAllLanded(f)
	if c.router.current().node.endpoint != f.nodes[2].endpoint {
		t.Errorf("the client's next call goes to a frozen node")
	}
}

func TestRefusalsAndUnknownsAreRetried(t *testing.T) {
	var requests atomic.Int64
	f := startFake(t, 2, func(f *fakeCluster) {
		for _, n := range f.nodes {
			n.onRequest = func(*api.AppendStreamRequest) error {
				switch requests.Add(1) % 8 {
				case 1, 2, 3:
					return api.Errorf(api.Error_REFUSED, "busy")
				case 6:
					return api.Errorf(api.Error_UNKNOWN, "lost track")
				}
				return nil
			}
		}
	})
	l := newNumberedWriter(t, f.dial(t))
	for range 10 {
		l.send(50)
		l.wantAllLanded(f)
	}
}

func TestSlowCallbacksAreNotBlamedOnTheNode(t *testing.T) {
	virtually(t, 1, func(t *testing.T, f *fakeCluster, log *Log) {
		before, w := f.nodes[0].streams.Load(), log.NewWriter()
		must(t, w.Send(bounded(t), one("a"), func(uint64, error) {
			if err := w.TrySend(one("b"), nil); err != nil {
				t.Error(err)
			}
			sleep(t.Context(), 10*silence)
		}))
		must(t, w.Flush(bounded(t)))
		must(t, w.Flush(bounded(t)))
		if streams := f.nodes[0].streams.Load() - before; streams != 1 {
			t.Errorf("the writer used %d streams", streams)
		}
	})
}

func TestForgottenWriterCarriesOn(t *testing.T) {
	f := startFake(t, 1)
	l := newNumberedWriter(t, f.dial(t))
	for range 3 {
		l.send(100)
		l.wantAllLanded(f)
		f.forgetWriters()
	}
}

func TestOutOfSequenceSpeaksOnlyForTheLastAttempt(t *testing.T) {
	f := startFake(t, 2)
	log := f.dial(t).Log("log")
	send := func(name string) <-chan error {
		w, ended := log.NewWriter(Named(name, 1)), make(chan error, 1)
		t.Cleanup(func() { w.Close() })
		must(t, w.Send(bounded(t), Batch{Entries: [][]byte{[]byte("x")}}, func(_ uint64, err error) { ended <- err }))
		return ended
	}
	wantError(t, <-send("once"), ErrOutOfSequence)

	before := len(f.received())
	f.nodes[0].mute.Store(true)
	ended := send("twice")
	eventually(t, "the first attempt has been sent", func() bool { return len(f.received()) > before })
	f.nodes[0].stop()
	wantError(t, <-ended, ErrUnknown)
}

func TestExpiryIsReportedWhenAnEarlierAttemptMayHaveLanded(t *testing.T) {
	f := startFake(t, 2)
	l := newNumberedWriter(t, f.dial(t))
	f.nodes[0].mute.Store(true)
	l.send(1)
	eventually(t, "it landed", func() bool { return len(f.contents()) == 1 })
	f.forgetWriters()
	f.nodes[0].stop()
	l.flushFails(ErrExpired)
	wantError(t, l.errs[0], ErrExpired)
	if api.AsError(l.errs[0]).Value != 0 {
		t.Error("the error says that it did not land")
	}

	l.send(1)
	l.flush()
	must(t, l.errs[1])
	if got := f.contents(); !slices.Equal(got, l.sent) {
		t.Errorf("the log holds %q", got)
	}
}

func TestFinalErrorDoesNotSpeakForAnEarlierAttempt(t *testing.T) {
	f := startFake(t, 2, func(f *fakeCluster) {
		f.nodes[1].onRequest = func(*api.AppendStreamRequest) error { return api.Errorf(api.Error_FORBIDDEN, "no") }
	})
	l := newNumberedWriter(t, f.dial(t))
	f.nodes[0].mute.Store(true)
	l.send(1)
	eventually(t, "it landed", func() bool { return len(f.contents()) == 1 })
	f.nodes[0].stop()
	l.flushFails(ErrUnknown)
	wantError(t, l.errs[0], ErrUnknown)

	l.send(1)
	l.flushFails(ErrForbidden)
	wantError(t, l.errs[1], ErrForbidden)
	if errors.Is(l.errs[1], ErrUnknown) {
		t.Error("a batch that was only ever turned away is reported as unknown")
	}
}

func TestAppendToAMissingLog(t *testing.T) {
	_, err := startFake(t, 1).dial(t).Log("missing").Append(bounded(t), []byte("a"))
	wantError(t, err, ErrNoSuchLog)
}

func TestFullBufferPushesBack(t *testing.T) {
	f := startFake(t, 1)
	l := newNumberedWriter(t, f.dial(t), BufferBytes(1))
	f.nodes[0].holding.shut()
	l.send(1)
	wantError(t, l.w.TrySend(one("refused"), nil), ErrRefused)
	ctx, cancel := context.WithCancel(t.Context())
	go cancel()
	err := l.w.Send(ctx, one("refused"), nil)
	wantError(t, err, ErrRefused)
	wantError(t, err, context.Canceled)

	f.nodes[0].holding.open()
	l.send(20)
	l.wantAllLanded(f)
}

func TestAbandonedAppendIsUnknownAndKeepsItsBytes(t *testing.T) {
	f := startFake(t, 2)
	log := f.dial(t).Log("log")
	f.nodes[0].holding.shut()
	ctx, cancel := context.WithCancel(t.Context())
	entry := []byte("first")
	failed := make(chan error)
	go func() {
		_, err := log.Append(ctx, entry)
		failed <- err
	}()
	eventually(t, "it was sent", func() bool { return len(f.received()) > 0 })
	cancel()
	wantError(t, <-failed, ErrUnknown)
	clear(entry)

	f.nodes[0].stop()
	_, err := log.Append(bounded(t), []byte("second"))
	must(t, err)
	if got := f.contents(); !slices.Equal(got, []string{"first", "second"}) {
		t.Errorf("the log holds %q", got)
	}
}

func TestCloseFailsWhatIsUnanswered(t *testing.T) {
	f := startFake(t, 1)
	c := f.dial(t)
	l := newNumberedWriter(t, c)
	f.nodes[0].holding.shut()
	l.send(100)
	must(t, c.Close())
	if len(l.errs) != 100 {
		t.Fatalf("%d answers when Close returned", len(l.errs))
	}
	for _, err := range l.errs {
		wantError(t, err, ErrUnknown)
	}
	wantError(t, l.w.TrySend(one("late"), nil), ErrClosed)
	_, err := c.Log("log").Append(bounded(t), nil)
	wantError(t, err, ErrClosed)
}

func TestHeavyWriterMovesToTheSequencer(t *testing.T) {
	f := startFake(t, 3)
	sequencer := f.nodes[2]
	f.locked(func() { f.sequencer = sequencer.endpoint })
	l := newNumberedWriter(t, f.dial(t))
	l.send(1000)
	l.wantAllLanded(f)
	if sequencer.streams.Load() != 0 {
		t.Fatal("a light writer moved")
	}
	large := make([]byte, api.MaxBatchBytes)
	for len(l.sent) < 1200 && sequencer.streams.Load() == 0 {
		large[0]++
		l.sendBatch(Batch{Entries: [][]byte{large}})
	}
	l.send(1)
	l.wantAllLanded(f)
	if sequencer.streams.Load() == 0 {
		t.Fatal("a heavy writer stayed")
	}
}

func TestAPipelineStaysStoppedUntilItIsResumed(t *testing.T) {
	for _, opts := range [][]WriterOption{nil, {Named("w", 0)}} {
		f := startFake(t, 1)
		l := newNumberedWriter(t, f.dial(t), opts...)
		l.send(1)
		l.flush()
		f.nodes[0].holding.shut()
		failed := make(chan error, 1)
		must(t, l.w.TrySend(Batch{ExpectTail: new(uint64(0))}, func(_ uint64, err error) { failed <- err }))
		l.send(3 * api.MaxUnanswered) // Some are sent before the failure is known, and some are not.
		f.nodes[0].holding.open()
		wantError(t, <-failed, ErrWrongTail)
		wantError(t, l.w.TrySend(one("unaware"), nil), ErrStopped)
		l.flushFails(ErrWrongTail)
		for _, err := range l.errs[1:] {
			if wantError(t, err, ErrStopped); errors.Is(err, ErrUnknown) {
				t.Fatal("a stopped batch is said to be unresolved")
			}
		}

		_, err := l.w.Append(bounded(t), Batch{ExpectTail: new(uint64(9))})
		wantError(t, err, ErrWrongTail)
		l.w = l.w.Resume()
		_, err = l.w.Append(bounded(t), one("aware"))
		must(t, err)
		if got := f.contents(); !slices.Equal(got, []string{"entry 0", "aware"}) {
			t.Fatalf("the log holds %q", got)
		}

		must(t, l.w.TrySend(Batch{ExpectTail: new(uint64(0))}, nil))
		l.flushFails(ErrWrongTail)
		l.flush()
	}
}

func TestNothingLandsBehindAReplayOfOtherBytes(t *testing.T) {
	f := startFake(t, 1)
	c := f.dial(t)
	first := newNumberedWriter(t, c, Named("w", 0))
	first.send(3)
	first.wantAllLanded(f)

	again := newNumberedWriter(t, c, Named("w", 0))
	f.nodes[0].holding.shut()
	again.sendBatch(one("changed"))
	again.send(5)
	eventually(t, "the replay is sent", func() bool { return len(f.received()) > 0 && f.nodes[0].streams.Load() == 2 })
	f.nodes[0].holding.open()
	again.flushFails(ErrTokenReused)
	wantError(t, again.errs[0], ErrTokenReused)
	wantError(t, again.errs[5], ErrStopped)
	first.wantAllLanded(f)
}

func TestAnIdleWriterRenewsItsEpochBeforeAnythingIsInDoubt(t *testing.T) {
	const window = 20 * time.Millisecond
	f := startFake(t, 2, func(f *fakeCluster) { f.window = window })
	l := newNumberedWriter(t, f.dial(t))
	l.send(1)
	l.wantAllLanded(f)
	time.Sleep(window)
	f.forgetWriters()

	f.nodes[0].mute.Store(true) // The next append will be sent twice.
	l.send(1)
	eventually(t, "the first attempt is judged", func() bool { return f.nodes[0].landed.Load() == 2 })
	f.nodes[0].stop()
	l.wantAllLanded(f)
}

func TestAPlainAppendExpiresOnlyAfterHalfAWindowWithoutAnAnswer(t *testing.T) {
	const window = 2 * time.Second
	for name, idle := range map[string]time.Duration{"a busy writer": 0, "one that was idle for almost half": window/2 - 10*ms} {
		t.Run(name, func(t *testing.T) {
			virtually(t, 2, func(t *testing.T, f *fakeCluster, _ *Log) {
				f.locked(func() { f.window = window })
				log := f.dial(t).Log("log")
				start := func(entry []byte) <-chan error {
					answer := make(chan error, 1)
					go func() { _, err := log.Append(bounded(t), entry); answer <- err }()
					return answer
				}
				appendOne(t, log)
				time.Sleep(idle)
				f.nodes[0].mute.Store(true)
				older := start(nil)
				time.Sleep(window - idle - 10*ms)
				newer := start(make([]byte, api.CoalesceBytes)) // It is too large to wait for the answer to the other.
				time.Sleep(10 * ms)
				f.forgetWriters() // A window has passed since the first append.
				f.nodes[0].stop()
				wantError(t, <-older, ErrExpired)
				must(t, <-newer)
			})
		})
	}
}

// A failedSend is a stream on which a request goes through, although its sender is told that it failed.
type failedSend struct{ grpc.ClientStream }

func (s failedSend) SendMsg(request any) error {
	return cmp.Or(s.ClientStream.SendMsg(request), io.EOF)
}

func TestAWriterGoesOnAfterARequestThatSeemedToFailWasAnswered(t *testing.T) {
	virtually(t, 1, func(t *testing.T, f *fakeCluster, log *Log) {
		w := log.NewWriter()
		defer w.Close()
		appendTo := func() {
			_, err := w.Append(bounded(t), one("entry"))
			must(t, err)
			synctest.Wait()
		}
		appendTo()
		w.mu.Lock()
		w.stream.stream = failedSend{w.stream.stream}
		w.mu.Unlock()
		appendTo()
		appendTo()
	})
}

// The writer's epoch is fresh when it begins to wait for a connection, and the log has forgotten it by the time it has one.
func TestAWriterRenewsItsEpochAfterALongWaitForAConnection(t *testing.T) {
	const window = 2 * time.Second
	synctest.Test(t, func(t *testing.T) {
		f := startInMemory(t, 2, 0)
		f.locked(func() { f.window = window })
		c := f.dial(t)
		l := newNumberedWriter(t, c)
		l.send(1)
		l.wantAllLanded(f)
		for _, n := range f.nodes {
			n.frozen.shut()
		}
		c.router.current().fail(errLost)
		l.w.mu.Lock()
		l.w.stream.cancel(errLost)
		l.w.mu.Unlock()
		time.Sleep(ms)
		l.send(1)
		time.Sleep(window)
		l.send(1)
		f.forgetWriters()

		// The first attempt is lost, so the second could not tell whether it had landed.
		var lost atomic.Bool
		for _, n := range f.nodes {
			n.onRequest = func(*api.AppendStreamRequest) error {
				if !lost.Swap(true) {
					return api.Errorf(api.Error_UNKNOWN, "no progress")
				}
				return nil
			}
			n.frozen.open()
		}
		l.wantAllLanded(f)
	})
}
