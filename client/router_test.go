package client

import (
	"context"
	"fmt"
	"net"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/test/bufconn"

	"github.com/switchyard-log/switchyard/api"
)

// These tests run in virtual time, on a network that takes none. So a duration is exactly what the client chose to wait.

const ms = time.Millisecond

// virtually runs a test against n nodes, with a client that has appended by way of the first and has its spare at the second.
func virtually(t *testing.T, n int, test func(*testing.T, *fakeCluster, *Log)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		f := startInMemory(t, n, 0)
		log := f.dial(t).Log("log")
		appendOne(t, log)
		time.Sleep(linger + ms)
		test(t, f, log)
	})
}

func startInMemory(t *testing.T, n, bufferBytes int) *fakeCluster {
	// In virtual time, Go 1.26's race detector crashes if two threads start timers that are already due, as bufconn does.
	procs := runtime.GOMAXPROCS(1)
	t.Cleanup(func() { runtime.GOMAXPROCS(procs) })
	t.Cleanup(func() { time.Sleep(time.Minute) }) // for gRPC to finish closing
	return startFake(t, n, func(f *fakeCluster) { f.inMemory, f.bufferBytes = map[string]*bufconn.Listener{}, bufferBytes })
}

func (f *fakeCluster) accepted() (connections int64) {
	for _, n := range f.nodes {
		connections += n.accepted.Load()
	}
	return connections
}

func appendOne(t *testing.T, log *Log) {
	t.Helper()
	_, err := log.Append(bounded(t), nil)
	must(t, err)
}

func takes(t *testing.T, least, most time.Duration, do func()) {
	t.Helper()
	began := time.Now()
	if do(); time.Since(began) < least || time.Since(began) > most {
		t.Errorf("it took %v, and should take from %v to %v", time.Since(began), least, most)
	}
}

// follow returns a function that waits until a follower has read one more entry.
func follow(t *testing.T, f *fakeCluster, log *Log) (next func()) {
	entries := make(chan struct{}, 100)
	go func() {
		for range log.Read(t.Context(), Follow(), From(uint64(len(f.contents())))) {
			entries <- struct{}{}
		}
	}()
	synctest.Wait()
	next = func() { f.fill(1); <-entries }
	next()
	return next
}

// calls has each kind of call. Each prepares on a cluster that works, and returns the call itself.
var calls = map[string]func(*testing.T, *fakeCluster, *Log) (call func()){
	"a writer":   func(t *testing.T, _ *fakeCluster, log *Log) func() { return func() { appendOne(t, log) } },
	"a follower": follow,
	"a new read": func(t *testing.T, _ *fakeCluster, log *Log) func() {
		return func() {
			for _, err := range log.Read(bounded(t)) {
				must(t, err)
			}
		}
	},
	"a tail check": func(t *testing.T, _ *fakeCluster, log *Log) func() {
		return func() { _, err := log.Tail(bounded(t)); must(t, err) }
	},
	"a change": func(t *testing.T, _ *fakeCluster, log *Log) func() {
		return func() { _, err := log.Swap(bounded(t), nil); must(t, err) }
	},
}

func forEachCall(t *testing.T, nodes int, test func(t *testing.T, f *fakeCluster, call func())) {
	for name, prepare := range calls {
		t.Run(name, func(t *testing.T) {
			virtually(t, nodes, func(t *testing.T, f *fakeCluster, log *Log) {
				call := prepare(t, f, log)
				synctest.Wait()
				test(t, f, call)
			})
		})
	}
}

func TestEveryCallLeavesALostNodeAsSoonAsItIsTold(t *testing.T) {
	forEachCall(t, 3, func(t *testing.T, f *fakeCluster, call func()) {
		f.nodes[0].frozen.shut()
		time.AfterFunc(20*ms, func() { f.declareLost(f.nodes[0]) })
		takes(t, 20*ms, 25*ms, call) // The fake looks for entries every 5 ms.
	})
}

func TestAWriterMovesWithoutAHandshake(t *testing.T) {
	virtually(t, 3, func(t *testing.T, f *fakeCluster, log *Log) {
		before := f.accepted()
		f.nodes[0].frozen.shut()
		f.declareLost(f.nodes[0])
		if appendOne(t, log); f.accepted() != before {
			t.Errorf("it made %d connections", f.accepted()-before)
		}
		time.Sleep(linger + ms)
		if f.watchesAt(f.nodes[2]) != 1 {
			t.Error("it has no new spare")
		}
	})
}

func TestEveryCallLeavesANodeThatOnlyThisClientCannotReach(t *testing.T) {
	forEachCall(t, 3, func(t *testing.T, f *fakeCluster, call func()) {
		f.nodes[0].frozen.shut()
		takes(t, silence+grace-5*ms, silence+grace+5*ms, call)
	})
}

func TestEveryCallFindsAThirdNodeIfTheSpareIsLostToo(t *testing.T) {
	forEachCall(t, 3, func(t *testing.T, f *fakeCluster, call func()) {
		f.nodes[0].frozen.shut()
		f.nodes[1].frozen.shut()
		f.declareLost(f.nodes[0])
		takes(t, silence+spareTimeout-5*ms, reconnectTimeout+5*ms, call)
	})
}

// The call that mends a cluster must reach some node, though none is serving until it has.
func TestASilentNodeIsLeftEvenIfNoOtherIsServing(t *testing.T) {
	virtually(t, 3, func(t *testing.T, f *fakeCluster, log *Log) {
		f.nodes[0].frozen.shut()
		f.cutOff(f.nodes[1:]...)
		takes(t, silence+grace, 2*reconnectTimeout, func() { _, err := log.Tail(bounded(t)); must(t, err) })
	})
}

func TestASearchLeavesNoSpareAtTheActiveNode(t *testing.T) {
	virtually(t, 2, func(t *testing.T, f *fakeCluster, log *Log) {
		// The writer's stream is stuck, with its keepalives, until the search has come round to its node.
		var stuck gate
		stuck.shut()
		defer stuck.open()
		f.locked(func() { f.nodes[0].onRequest = func(*api.AppendStreamRequest) error { stuck.pass(); return nil } })
		f.nodes[1].frozen.shut()
		before := f.watchesAt(f.nodes[0])
		go func() {
			for f.watchesAt(f.nodes[0]) == before && sleep(t.Context(), 10*ms) {
			}
			time.Sleep(ms)
			stuck.open()
		}()
		appendOne(t, log)
		f.nodes[1].frozen.open()
		time.Sleep(forgiveAfter + 32*linger) // The pause doubles while the spare's node is avoided.

		f.nodes[0].frozen.shut()
		f.declareLost(f.nodes[0])
		takes(t, 0, 0, func() { appendOne(t, log) })
	})
}

func TestASpareThatIsNotServingIsNotConnectedToAgainAtOnce(t *testing.T) {
	virtually(t, 3, func(t *testing.T, f *fakeCluster, log *Log) {
		f.cutOff(f.nodes[:2]...)
		if appendOne(t, log); f.nodes[1].accepted.Load() != 1 {
			t.Errorf("the spare's node has had %d connections", f.nodes[1].accepted.Load())
		}
	})
}

func TestWhatOneCallLearnsMovesTheOthersToo(t *testing.T) {
	virtually(t, 3, func(t *testing.T, f *fakeCluster, log *Log) {
		next := follow(t, f, log)
		// The node goes on sending the follower keepalives, and no entries.
		f.nodes[0].behind.Store(true)
		f.locked(func() {
			f.nodes[0].onRequest = func(*api.AppendStreamRequest) error { return api.Errorf(api.Error_UNKNOWN, "no progress") }
		})
		takes(t, 0, 10*ms, func() { appendOne(t, log); next() })
	})
}

// A writer has no timeout for a node that sends keepalives. It is the node that gives up.
func TestAWriterLeavesANodeThatHasHeldItsAppendsInVain(t *testing.T) {
	virtually(t, 2, func(t *testing.T, f *fakeCluster, log *Log) {
		const hold = 5 * time.Second
		f.nodes[0].holding.shut()
		f.locked(func() {
			f.nodes[0].onRequest = func(*api.AppendStreamRequest) error { return api.Errorf(api.Error_UNKNOWN, "no progress") }
		})
		time.AfterFunc(hold, f.nodes[0].holding.open)
		takes(t, hold, hold+5*ms, func() { appendOne(t, log) })
	})
}

func TestAHeavyWriterGetsItsSpareAtAStandbyThatHadFailed(t *testing.T) {
	virtually(t, 4, func(t *testing.T, f *fakeCluster, log *Log) {
		log.client.nodes.blame(log.client.nodes.all[3], errSilent)
		l := moveWriter(t, f, log)
		time.Sleep(forgiveAfter)
		for range 2 * heavyBytes / answerWeight {
			l.send(1)
			l.flush()
		}
		synctest.Wait()
		f.nodes[2].frozen.shut()
		f.declareLost(f.nodes[2])
		l.send(3)
		if takes(t, 0, 0, l.flush); f.nodes[3].streams.Load() != 1 {
			t.Error("it went by way of another node")
		}
	})
}

func TestANewClientTriesTheNextNodeSoon(t *testing.T) {
	virtually(t, 3, func(t *testing.T, f *fakeCluster, _ *Log) {
		f.nodes[0].frozen.shut()
		takes(t, connectTimeout, connectTimeout, func() { appendOne(t, f.dial(t).Log("log")) })
	})
}

func TestTheSpareIsUpAndInAnotherZone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startInMemory(t, 4, 0)
		f.nodes[0].sameZone = []string{f.nodes[1].endpoint}
		f.locked(func() { f.up = []string{f.nodes[0].endpoint, f.nodes[1].endpoint, f.nodes[3].endpoint} })
		appendOne(t, f.dial(t).Log("log"))
		if time.Sleep(time.Hour); f.watchesAt(f.nodes[3]) != 1 || f.accepted() != 2 {
			t.Errorf("the fourth node has %d spares, of %d connections", f.watchesAt(f.nodes[3]), f.accepted())
		}
	})
}

func TestASpareThatIsLostIsReplaced(t *testing.T) {
	for name, lose := range map[string]func(*fakeCluster){
		"killed": func(f *fakeCluster) { f.nodes[1].stop() },
		"frozen": func(f *fakeCluster) {
			f.nodes[1].frozen.shut()
			f.locked(func() { f.up = []string{f.nodes[0].endpoint, f.nodes[2].endpoint} })
		},
	} {
		t.Run(name, func(t *testing.T) {
			virtually(t, 3, func(t *testing.T, f *fakeCluster, log *Log) {
				lose(f)
				appendOne(t, log)
				if time.Sleep(linger + ms); f.watchesAt(f.nodes[2]) != 1 {
					t.Error("it has no new spare")
				}
			})
		})
	}
}

func TestAClientLooksForASpareLessAndLessOften(t *testing.T) {
	virtually(t, 2, func(t *testing.T, f *fakeCluster, _ *Log) {
		f.cutOff(f.nodes[1])
		appendOne(t, f.dial(t).Log("log"))
		before := f.accepted()
		if time.Sleep(10 * time.Minute); f.accepted()-before > 30 {
			t.Errorf("it made %d attempts", f.accepted()-before)
		}
	})
}

func TestANodeThatIsSaidToBeGoneIsTheLastResort(t *testing.T) {
	virtually(t, 2, func(t *testing.T, f *fakeCluster, log *Log) {
		f.locked(func() { f.up = []string{f.nodes[0].endpoint} })
		appendOne(t, log)
		f.nodes[0].stop()
		takes(t, 0, 10*ms, func() { appendOne(t, log) })
	})
}

// abandoning has each way in which a caller may give up and call again.
var abandoning = map[string]func(context.Context, *Log) error{
	"a new writer each time": func(ctx context.Context, log *Log) error {
		w := log.NewWriter()
		defer w.Close()
		_, err := w.Append(ctx, Batch{})
		return err
	},
	"the shared writer": func(ctx context.Context, log *Log) error { _, err := log.Append(ctx); return err },
	"a tail check":      func(ctx context.Context, log *Log) error { _, err := log.Tail(ctx); return err },
	"a read": func(ctx context.Context, log *Log) (err error) {
		for _, err = range log.Read(ctx) {
		}
		return err
	},
	"a change": func(ctx context.Context, log *Log) error { _, err := log.Swap(ctx, nil); return err },
}

// insist calls again and again with a deadline, until a call succeeds.
func insist(ctx context.Context, log *Log, deadline time.Duration, call func(context.Context, *Log) error) {
	for err := ErrUnknown; err != nil && ctx.Err() == nil; {
		ctx, cancel := context.WithTimeout(ctx, deadline)
		err = call(ctx, log)
		cancel()
	}
}

func TestACallerThatGivesUpSoonerLeavesInTheSameTime(t *testing.T) {
	for name, call := range abandoning {
		t.Run(name, func(t *testing.T) {
			virtually(t, 3, func(t *testing.T, f *fakeCluster, log *Log) {
				f.nodes[0].frozen.shut()
				takes(t, 0, silence+grace+13*ms, func() { insist(bounded(t), log, 13*ms, call) })
			})
		})
	}
}

// A client has one attempt under way at a time, and those at its own silent node must not hold up the search for another.
func TestAClientWithoutASpareGetsPastTwoSilentNodes(t *testing.T) {
	for name, call := range abandoning {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := startInMemory(t, 5, 0)
				log := f.dial(t).Log("log")
				appendOne(t, log)
				for _, n := range f.nodes[:2] {
					n.frozen.shut()
					f.declareLost(n)
				}
				takes(t, 0, 2*reconnectTimeout+maxConnectPause, func() { insist(t.Context(), log, 500*ms, call) })
			})
		})
	}
}

func TestACallerThatGivesUpSoonerAndCallsRarelyLeavesToo(t *testing.T) {
	for name, call := range abandoning {
		t.Run(name, func(t *testing.T) {
			virtually(t, 3, func(t *testing.T, f *fakeCluster, log *Log) {
				f.nodes[0].frozen.shut()
				var err error
				for range 4 {
					time.Sleep(5 * time.Second)
					ctx, cancel := context.WithTimeout(t.Context(), 100*ms)
					err = call(ctx, log)
					cancel()
				}
				must(t, err)
			})
		})
	}
}

func TestOneCallThatWasGivenUpCastsNoSuspicionOnTheNext(t *testing.T) {
	virtually(t, 3, func(t *testing.T, f *fakeCluster, log *Log) {
		f.nodes[0].onTail = func() { time.Sleep(200 * ms) }
		ctx, cancel := context.WithTimeout(t.Context(), 100*ms)
		defer cancel()
		if _, err := log.Tail(ctx); err == nil {
			t.Fatal("the first call was answered")
		}
		time.Sleep(time.Minute)
		_, err := log.Tail(bounded(t))
		must(t, err)
		if n := f.nodes[1].questions.Load(); n != 0 {
			t.Errorf("the spare has had %d questions", n)
		}
	})
}

func TestASlowClusterIsNotLeft(t *testing.T) {
	virtually(t, 3, func(t *testing.T, f *fakeCluster, log *Log) {
		before := f.accepted()
		f.nodes[0].holding.shut()
		time.AfterFunc(20*time.Second, f.nodes[0].holding.open)
		takes(t, 20*time.Second, 20*time.Second+5*ms, func() { appendOne(t, log) })
		if f.accepted() != before || f.nodes[1].questions.Load() != 0 {
			t.Errorf("waiting cost %d connections and %d questions", f.accepted()-before, f.nodes[1].questions.Load())
		}
	})
}

func TestAfterAPauseOfEveryNodeTheOwnHasTimeToCatchUp(t *testing.T) {
	virtually(t, 2, func(t *testing.T, f *fakeCluster, log *Log) {
		f.nodes[0].frozen.shut()
		f.nodes[1].frozen.shut()
		time.AfterFunc(silence+spareTimeout-ms, f.nodes[1].frozen.open)
		time.AfterFunc(silence+2*spareTimeout, f.nodes[0].frozen.open)
		if appendOne(t, log); f.nodes[1].streams.Load() != 0 || f.nodes[1].questions.Load() != 1 {
			t.Errorf("the spare has had %d streams and %d questions", f.nodes[1].streams.Load(), f.nodes[1].questions.Load())
		}
	})
}

func TestACallThatIsStuckBesideOthersThatAreAnsweredIsMadeAgain(t *testing.T) {
	virtually(t, 2, func(t *testing.T, f *fakeCluster, log *Log) {
		var stuck gate
		stuck.shut()
		defer stuck.open()
		follow(t, f, log)
		f.nodes[0].onTail = stuck.pass
		takes(t, silence+stall, 2*silence+stall, func() { _, err := log.Tail(bounded(t)); must(t, err) })
	})
}

func TestAClientWithOneEndpointKeepsItsSpareBehindTheBalancer(t *testing.T) {
	virtually(t, 2, func(t *testing.T, f *fakeCluster, _ *Log) {
		turns := []int{0, 0, 1, 1}
		c, err := Dial([]string{"balancer:1"}, WithDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			to := f.nodes[turns[0]]
			turns = append(turns[1:], turns[0])
			return f.dialInMemory(ctx, to.endpoint)
		}))
		must(t, err)
		defer c.Close()
		appendOne(t, c.Log("log"))
		time.Sleep(2 * forgiveAfter)
		f.nodes[0].frozen.shut()
		f.declareLost(f.nodes[0])
		takes(t, 0, 0, func() { appendOne(t, c.Log("log")) })
	})
}

// cutOff has some nodes hold all appends and reads, and say that every other node might do better.
func (f *fakeCluster) cutOff(nodes ...*fakeNode) {
	for _, n := range nodes {
		routing := &api.Routing{Leave: true}
		for _, other := range f.nodes {
			if other != n {
				routing.Endpoints = append(routing.Endpoints, other.endpoint)
			}
		}
		n.holding.shut()
		n.behind.Store(true)
		n.cutOff.Store(routing)
	}
}

func TestClientsLeaveNodesThatSayTheyAreCutOff(t *testing.T) {
	for _, name := range []string{"a writer", "a follower", "a change"} {
		t.Run(name, func(t *testing.T) {
			virtually(t, 5, func(t *testing.T, f *fakeCluster, log *Log) {
				call := calls[name](t, f, log)
				f.cutOff(f.nodes[:2]...)
				takes(t, 0, silence, call)
			})
		})
	}
}

func TestAClientGoesToANodeThatReachesItsLogThoughNoneReachesEveryLog(t *testing.T) {
	for _, name := range []string{"a writer", "a follower"} {
		t.Run(name, func(t *testing.T) {
			virtually(t, 5, func(t *testing.T, f *fakeCluster, log *Log) {
				call := calls[name](t, f, log)
				for _, n := range f.nodes {
					n.lacksALog.Store(true)
				}
				f.cutOff(f.nodes[0])
				f.nodes[0].cutOff.Store(&api.Routing{Leave: true, Endpoints: []string{f.nodes[3].endpoint}})
				takes(t, 0, silence, call)
				if streams := f.nodes[1].streams.Load() + f.nodes[2].streams.Load(); streams > 0 {
					t.Error("the client went to a node that was not named")
				}
			})
		})
	}
}

func TestAdviceThatCannotBeFollowedAtFirstIsFollowedLater(t *testing.T) {
	virtually(t, 2, func(t *testing.T, f *fakeCluster, log *Log) {
		f.nodes[1].frozen.shut()
		f.cutOff(f.nodes[0])
		time.AfterFunc(200*ms, f.nodes[1].frozen.open)
		takes(t, 200*ms, 200*ms, func() { appendOne(t, log) })
	})
}

func TestAWriterStaysWithANodeThatSaysItIsCutOffIfTheOthersAreDead(t *testing.T) {
	virtually(t, 3, func(t *testing.T, f *fakeCluster, log *Log) {
		f.nodes[1].stop()
		f.nodes[2].frozen.shut()
		f.cutOff(f.nodes[0])
		time.AfterFunc(time.Second, f.nodes[0].holding.open)
		takes(t, time.Second, time.Second+5*ms, func() { appendOne(t, log) })
		if streams := f.nodes[0].streams.Load(); streams != 1 {
			t.Errorf("the writer has had %d streams", streams)
		}
	})
}

// The node that a client leaves may already have passed the append on. Whatever the next node says, the append may then be in the log.
func TestAMoveLeavesTheFirstAttemptInDoubt(t *testing.T) {
	failAt := func(f *fakeCluster, err error) {
		f.locked(func() { f.nodes[1].onRequest = func(*api.AppendStreamRequest) error { return err } })
	}
	for name, test := range map[string]struct {
		answer func(*fakeCluster)
		want   error
	}{
		"the writer has expired": {(*fakeCluster).forgetWriters, ErrExpired},
		"it is turned away": {func(f *fakeCluster) {
			failAt(f, api.Errorf(api.Error_FORBIDDEN, "no"))
		}, ErrUnknown},
		"the log is deleted": {func(f *fakeCluster) {
			failAt(f, api.Errorf(api.Error_NO_SUCH_LOG, "gone").With(1))
		}, ErrUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			virtually(t, 2, func(t *testing.T, f *fakeCluster, log *Log) {
				f.nodes[0].mute.Store(true)
				time.AfterFunc(ms, func() { f.nodes[0].frozen.shut(); test.answer(f) })
				_, err := log.Append(bounded(t), nil)
				if wantError(t, err, test.want); api.AsError(err).Value != 0 || len(f.contents()) != 2 {
					t.Errorf("the error is %v with value %d, and the log has %d entries", err, api.AsError(err).Value, len(f.contents()))
				}
			})
		})
	}
}

// moveWriter has a heavy writer send until it has a stream to the third node, which is the sequencer's.
// The first node takes a millisecond over each request, and the writer keeps it two behind.
func moveWriter(t *testing.T, f *fakeCluster, log *Log) *numberedWriter {
	f.locked(func() { f.sequencer, f.standby = f.nodes[2].endpoint, f.nodes[3].endpoint })
	f.nodes[0].onRequest = func(*api.AppendStreamRequest) error {
		time.Sleep(ms)
		return nil
	}
	l := &numberedWriter{t: t, w: log.NewWriter(), sent: []string{""}, positions: []uint64{0}}
	for time.Sleep(ms / 2); f.nodes[2].streams.Load() == 0; synctest.Wait() {
		l.sendBatch(Batch{Entries: [][]byte{append(fmt.Append(nil, len(l.sent)), make([]byte, api.CoalesceBytes)...)}})
		if len(l.sent) > 3 {
			time.Sleep(ms)
		}
	}
	l.flush()
	return l
}

func TestAWriterThatMovesByChoiceSendsNothingTwice(t *testing.T) {
	virtually(t, 4, func(t *testing.T, f *fakeCluster, log *Log) {
		l := moveWriter(t, f, log)
		l.wantAllLanded(f)
		if landed := f.nodes[0].landed.Load() + f.nodes[2].landed.Load(); landed != int64(len(l.sent)) {
			t.Errorf("%d batches were sent %d times", len(l.sent), landed)
		}
	})
}

func TestAHeavyWriterGoesFromALostSequencerToTheStandby(t *testing.T) {
	virtually(t, 4, func(t *testing.T, f *fakeCluster, log *Log) {
		l := moveWriter(t, f, log)
		synctest.Wait()
		f.nodes[2].frozen.shut()
		l.send(3)
		time.AfterFunc(10*ms, func() { f.declareLost(f.nodes[2]) })
		takes(t, 10*ms, 10*ms, l.flush)
		if l.wantAllLanded(f); f.nodes[3].streams.Load() != 1 {
			t.Error("it went by way of another node")
		}
	})
}

func TestAHeavyWriterDoesNotWaitLongForANodeThatItHasLeft(t *testing.T) {
	virtually(t, 4, func(t *testing.T, f *fakeCluster, log *Log) {
		l := moveWriter(t, f, log)
		f.nodes[2].holding.shut()
		l.send(3)
		synctest.Wait()
		f.locked(func() { f.sequencer = f.nodes[3].endpoint })
		takes(t, linger, linger+5*ms, l.flush)
		l.wantAllLanded(f)
	})
}

// The node has named others that this client cannot reach, and is then silent for a while.
func TestASearchThatFindsNoOtherNodeComesBackToTheClientsOwn(t *testing.T) {
	virtually(t, 2, func(t *testing.T, f *fakeCluster, log *Log) {
		own := f.nodes[0]
		f.nodes[1].frozen.shut()
		f.cutOff(own)
		first := log.NewWriter()
		must(t, first.Send(t.Context(), Batch{}, nil))
		time.Sleep(time.Second)
		own.frozen.shut()
		first.Close()
		time.AfterFunc(30*time.Second, func() {
			own.cutOff.Store(nil)
			own.holding.open()
			own.frozen.open()
		})
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		second := log.NewWriter()
		defer second.Close()
		_, err := second.Append(ctx, Batch{})
		must(t, err)
	})
}

// Each node of a ring reaches three sequencers of five, so a client of all five logs cannot stay anywhere.
func TestAClientThatGoesBackAndForthServesEachOfItsLogs(t *testing.T) {
	const size = 5
	virtually(t, size, func(t *testing.T, f *fakeCluster, log *Log) {
		at := func(i int) *fakeNode { return f.nodes[i%size] }
		f.locked(func() {
			for i, n := range f.nodes {
				n.lacksALog.Store(true)
				n.cutFrom = map[string]*api.Routing{}
				for _, far := range []int{i + 2, i + 3} {
					others := []string{at(far - 1).endpoint, at(far).endpoint, at(far + 1).endpoint}
					n.cutFrom[fmt.Sprint("log", far%size)] = &api.Routing{Leave: true, Endpoints: others}
				}
			}
		})
		var callers sync.WaitGroup
		for i := range size {
			callers.Go(func() {
				for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(time.Duration(1+i) * 20 * ms) {
					takes(t, 0, size*api.Keepalive, func() { appendOne(t, log.client.Log(fmt.Sprint("log", i))) })
				}
			})
		}
		callers.Wait()
	})
}
