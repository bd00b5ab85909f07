package client

import (
	"context"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/test/bufconn"

	"github.com/switchyard-log/switchyard/api"
)

// These tests run in virtual time, on a network that takes none. So a duration is exactly what the client chose to wait.

const ms = time.Millisecond

// virtually runs a test against n nodes, with a client that has the default timeouts and has appended by way of the first.
func virtually(t *testing.T, n int, test func(*testing.T, *fakeCluster, *Log)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // for gRPC to finish closing
		f := startFake(t, n, func(f *fakeCluster) { f.inMemory = map[string]*bufconn.Listener{} })
		log := f.dial(t, byDefault).Log("log")
		appendOne(t, log)
		test(t, f, log)
	})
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

func TestHowSoonEachCallLeavesASilentNode(t *testing.T) {
	type prepare func(*testing.T, *fakeCluster, *Log) (call func())
	for name, test := range map[string]struct {
		least, most time.Duration
		prepare
	}{
		"a quiet writer": {100 * ms, 100 * ms, func(t *testing.T, _ *fakeCluster, log *Log) func() { return func() { appendOne(t, log) } }},
		"a busy writer": {60 * ms, 60 * ms, func(t *testing.T, _ *fakeCluster, log *Log) func() {
			for range busySends {
				appendOne(t, log)
			}
			return func() { appendOne(t, log) }
		}},
		"a writer that the standby will tell": {120 * ms, 120 * ms, func(t *testing.T, f *fakeCluster, log *Log) func() {
			f.locked(func() { f.sequencer, f.standby = f.nodes[0].endpoint, f.nodes[2].endpoint })
			for f.nodes[2].listeners.Load() == 0 {
				appendOne(t, log)
			}
			return func() { appendOne(t, log) }
		}},
		"a follower": {60 * ms, 60 * ms, follow},
		"a new read": {290 * ms, 290 * ms, func(t *testing.T, _ *fakeCluster, log *Log) func() {
			return func() {
				for _, err := range log.Read(bounded(t)) {
					must(t, err)
				}
			}
		}},
		"a tail check": {60 * ms, 60 * ms, func(t *testing.T, _ *fakeCluster, log *Log) func() {
			return func() { _, err := log.Tail(bounded(t)); must(t, err) }
		}},
		"a new client": {120 * ms, 120 * ms, func(t *testing.T, f *fakeCluster, _ *Log) func() {
			return func() { appendOne(t, f.dial(t, byDefault).Log("log")) }
		}},
		"a change": {120 * ms, 120 * ms, func(t *testing.T, _ *fakeCluster, log *Log) func() {
			return func() { _, err := log.Swap(bounded(t), nil); must(t, err) }
		}},
	} {
		t.Run(name, func(t *testing.T) {
			virtually(t, 3, func(t *testing.T, f *fakeCluster, log *Log) {
				call := test.prepare(t, f, log)
				synctest.Wait()
				f.nodes[0].frozen.shut()
				takes(t, test.least, test.most, call)
			})
		})
	}
}

func TestASecondSilentNodeCostsOneMargin(t *testing.T) {
	virtually(t, 5, func(t *testing.T, f *fakeCluster, log *Log) {
		f.nodes[0].frozen.shut()
		f.nodes[1].frozen.shut()
		takes(t, 140*ms, 140*ms, func() { appendOne(t, log) })
	})
}

func TestNobodyTriesANodeThatIsKnownToBeGone(t *testing.T) {
	virtually(t, 4, func(t *testing.T, f *fakeCluster, log *Log) {
		f.locked(func() { f.up = []string{f.nodes[0].endpoint, f.nodes[3].endpoint} })
		appendOne(t, log)
		time.Sleep(time.Hour)
		for _, n := range f.nodes[:3] {
			n.frozen.shut()
		}
		takes(t, 100*ms, 100*ms, func() { appendOne(t, log) })
		if tried := f.nodes[1].accepted.Load() + f.nodes[2].accepted.Load(); tried > 0 {
			t.Errorf("it made %d connections to nodes that are gone", tried)
		}
	})
}

func TestANodeThatIsSaidToBeGoneIsTheLastResort(t *testing.T) {
	virtually(t, 2, func(t *testing.T, f *fakeCluster, log *Log) {
		f.locked(func() { f.up = []string{f.nodes[0].endpoint} })
		appendOne(t, log)
		f.nodes[0].stop()
		takes(t, 0, 0, func() { appendOne(t, log) })
	})
}

func TestACallerThatGivesUpSoonerLeavesInTheSameTime(t *testing.T) {
	for name, test := range map[string]struct {
		most time.Duration
		call func(context.Context, *Log) error
	}{
		"a new writer each time": {70 * ms, func(ctx context.Context, log *Log) error {
			w := log.NewWriter()
			defer w.Close()
			_, err := w.Append(ctx, Batch{})
			return err
		}},
		"the shared writer": {100 * ms, func(ctx context.Context, log *Log) error { _, err := log.Append(ctx); return err }},
		"a tail check":      {70 * ms, func(ctx context.Context, log *Log) error { _, err := log.Tail(ctx); return err }},
		"a read": {300 * ms, func(ctx context.Context, log *Log) (err error) {
			for _, err = range log.Read(ctx) {
			}
			return err
		}},
		"a change": {120 * ms, func(ctx context.Context, log *Log) error { _, err := log.Swap(ctx, nil); return err }},
	} {
		t.Run(name, func(t *testing.T) {
			virtually(t, 3, func(t *testing.T, f *fakeCluster, log *Log) {
				f.nodes[0].frozen.shut()
				takes(t, 0, test.most, func() {
					for range 1000 {
						ctx, cancel := context.WithTimeout(t.Context(), 13*ms)
						err := test.call(ctx, log)
						cancel()
						if synctest.Wait(); err == nil {
							return
						}
					}
				})
			})
		})
	}
}

func TestWhatOneCallLearnsMovesTheIdleOnesToo(t *testing.T) {
	virtually(t, 3, func(t *testing.T, f *fakeCluster, log *Log) {
		next := follow(t, f, log)
		time.Sleep(time.Minute) // The follower's heartbeats have slowed down.
		f.nodes[0].frozen.shut()
		takes(t, 60*ms, 70*ms, func() {
			_, err := log.Tail(bounded(t))
			must(t, err)
			next()
			appendOne(t, log)
		})
	})
}

// stallEverywhere makes every node silent for a while during an append, as an overloaded cluster is. It returns how many connections that cost.
func stallEverywhere(t *testing.T, f *fakeCluster, log *Log, d time.Duration) (connections int64) {
	for _, n := range f.nodes {
		connections -= n.accepted.Load()
		n.frozen.shut()
	}
	time.AfterFunc(d, f.nodes[0].frozen.open)
	appendOne(t, log)
	for _, n := range f.nodes {
		n.frozen.open()
	}
	time.Sleep(300 * ms)
	for _, n := range f.nodes {
		connections += n.accepted.Load()
	}
	return connections
}

func TestASlowClusterIsNotLeftAndHedgesDieOut(t *testing.T) {
	virtually(t, 5, func(t *testing.T, f *fakeCluster, log *Log) {
		var cost []int64
		for range 5 {
			cost = append(cost, stallEverywhere(t, f, log, 135*ms))
			time.Sleep(3 * time.Second) // The budget is full again, so it is the estimator that stops them.
		}
		if !slices.Equal(cost, []int64{1, 0, 0, 0, 0}) || f.nodes[0].streams.Load() != 1 {
			t.Errorf("the stalls cost %v connections, and the writer has had %d streams", cost, f.nodes[0].streams.Load())
		}
		for range 120 { // The margin comes down again.
			time.Sleep(time.Second)
			appendOne(t, log)
		}
		f.nodes[0].frozen.shut()
		takes(t, 100*ms, 100*ms, func() { appendOne(t, log) })
	})
}

func TestAPauseOfTheLogDoesNotSlowTheNextHedge(t *testing.T) {
	virtually(t, 3, func(t *testing.T, f *fakeCluster, log *Log) {
		var paused gate
		for _, n := range f.nodes {
			n.onTail = paused.pass
		}
		paused.shut()
		time.AfterFunc(55*ms, paused.open)
		tail := func() { _, err := log.Tail(bounded(t)); must(t, err) }
		tail()
		f.nodes[0].frozen.shut()
		takes(t, 60*ms, 60*ms, tail)
	})
}

func TestHedgesAreRationed(t *testing.T) {
	virtually(t, 2, func(t *testing.T, f *fakeCluster, log *Log) {
		// Each node goes silent as soon as the client has come to it, so every hedge wins and teaches the estimator nothing.
		hop := func(i int) func() {
			f.nodes[i%2].frozen.shut()
			f.nodes[1-i%2].frozen.open()
			return func() { appendOne(t, log) }
		}
		for i := range maxTokens / tokensPerHedge {
			takes(t, 100*ms, 100*ms, hop(i))
		}
		takes(t, defaultTimeouts.silence, 3*defaultTimeouts.silence/2, hop(maxTokens/tokensPerHedge))
	})
}

func TestAClientWithOneEndpointHedgesOnANewConnection(t *testing.T) {
	virtually(t, 2, func(t *testing.T, f *fakeCluster, _ *Log) {
		c, err := Dial([]string{"balancer:1"}, WithDialOptions(), WithDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			if f.nodes[0].frozen.opened.Load() != nil {
				return f.inMemory[f.nodes[1].endpoint].DialContext(ctx)
			}
			return f.inMemory[f.nodes[0].endpoint].DialContext(ctx)
		}))
		must(t, err)
		defer c.Close()
		appendOne(t, c.Log("log"))
		f.nodes[0].frozen.shut()
		takes(t, 100*ms, 100*ms, func() { appendOne(t, c.Log("log")) })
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
	for name, prepare := range map[string]func(*testing.T, *fakeCluster, *Log) func(){
		"a writer":   func(t *testing.T, _ *fakeCluster, log *Log) func() { return func() { appendOne(t, log) } },
		"a follower": follow,
		"a change": func(t *testing.T, _ *fakeCluster, log *Log) func() {
			return func() { _, err := log.Swap(bounded(t), nil); must(t, err) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			virtually(t, 5, func(t *testing.T, f *fakeCluster, log *Log) {
				call := prepare(t, f, log)
				f.cutOff(f.nodes[:2]...)
				takes(t, 0, api.FirstHeartbeat, call)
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

func TestANodeThatMakesNoProgressAndSaysNothingIsLeftInTheEnd(t *testing.T) {
	for sends, want := range map[int]time.Duration{0: 2 * defaultTimeouts.stall, busySends: defaultTimeouts.stall} {
		virtually(t, 2, func(t *testing.T, f *fakeCluster, log *Log) {
			for range sends {
				appendOne(t, log)
			}
			f.nodes[0].holding.shut()
			takes(t, want, want+10*ms, func() { appendOne(t, log) })
		})
	}
}

// The node that a hedge leaves may already have passed the append on. Whatever the next node says, the append may then be in the log.
func TestAHedgeLeavesTheFirstAttemptInDoubt(t *testing.T) {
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

func TestAHeavyWriterListensToAStandbyThatHasJustFailed(t *testing.T) {
	virtually(t, 3, func(t *testing.T, f *fakeCluster, log *Log) {
		log.client.nodes.all[2].noteFailure(log.client.nodes)
		f.locked(func() { f.sequencer, f.standby = f.nodes[0].endpoint, f.nodes[2].endpoint })
		for range 2 * heavyBytes / answerWeight {
			appendOne(t, log)
		}
		synctest.Wait()
		f.nodes[0].frozen.shut()
		f.locked(func() { f.sequencer = f.nodes[2].endpoint })
		takes(t, 0, 2*ms, func() { appendOne(t, log) }) // The fake standby looks every millisecond.
		takes(t, 0, 0, func() { _, err := log.Tail(bounded(t)); must(t, err) })
	})
}

func TestTimeoutsAdapt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ns := newNodes([]string{"a:1", "b:1", "c:1", "d:1", "e:1"}, options{timeouts: defaultTimeouts})
		if got := ns.probeTimeout(2); got != 120*ms {
			t.Errorf("two frozen nodes stretch the timeout to %v", got)
		}
		if got := ns.probeTimeout(6); got != 480*ms {
			t.Errorf("six timeouts stretch it to %v", got)
		}
		const roundTrip = 600 * ms
		for range 3 {
			ns.observe(roundTrip)
		}
		if ns.currentMargin() <= roundTrip || ns.silenceTimeout(0) <= api.SlowestHeartbeat+ns.currentMargin() {
			t.Errorf("on a slow network the margin is %v, and the timeout %v", ns.currentMargin(), ns.silenceTimeout(0))
		}
		for range 200 {
			time.Sleep(time.Second)
			ns.observe(0)
		}
		if got := ns.currentMargin(); got != ns.margin {
			t.Errorf("back on a fast network the margin is %v", got)
		}
	})
}

func TestWatchdogCountsAPauseAsOneTick(t *testing.T) {
	virtually(t, 2, func(t *testing.T, f *fakeCluster, log *Log) {
		c, err := log.client.nodes.acquire()
		must(t, err)
		defer c.release()
		ctx, cancel := c.attempt(t.Context())
		dog := watchdog{conn: c, cancel: cancel}
		defer dog.stop()
		dog.start(api.FirstHeartbeat, 0)
		dog.timer.Reset(time.Hour) // as if the process were stopped
		takes(t, time.Hour+30*ms, time.Hour+30*ms, func() { <-ctx.Done() })
		wantError(t, context.Cause(ctx), errOvertaken)
	})
}

func TestAWriterThatIsQueuedStays(t *testing.T) {
	virtually(t, 2, func(t *testing.T, f *fakeCluster, log *Log) {
		f.nodes[0].holding.shut()
		f.nodes[0].queueing.Store(true)
		time.AfterFunc(20*time.Second, f.nodes[0].holding.open)
		takes(t, 20*time.Second, 20*time.Second+10*ms, func() { appendOne(t, log) })
	})
}

func TestAQuietWriterThatReconnectsDoesNotHedgeAsWell(t *testing.T) {
	virtually(t, 3, func(t *testing.T, f *fakeCluster, log *Log) {
		appendOne(t, log)
		f.nodes[1].frozen.shut() // It is accepting thousands of others.
		time.AfterFunc(500*ms, f.nodes[1].frozen.open)
		f.nodes[0].stop()
		appendOne(t, log)
		if accepted := f.nodes[2].accepted.Load(); accepted != 0 {
			t.Errorf("the third node has had %d connections", accepted)
		}
	})
}
