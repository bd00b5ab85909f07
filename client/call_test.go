package client

import (
	"context"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/flow/rounds"
)

func TestTailLeavesAFrozenNode(t *testing.T) {
	f := startFake(t, 2)
	f.fill(3)
	c := f.dial(t)
	f.nodes[0].frozen.shut()
	if tail, err := c.Log("log").Tail(bounded(t)); err != nil || tail != 3 {
		t.Fatalf("got tail %d, %v", tail, err)
	}
	if c.router.current().node.endpoint != f.nodes[1].endpoint {
		t.Errorf("the client's next call goes to the frozen node")
	}
}

func TestTailSharesOnlyChecksThatStartLater(t *testing.T) {
	var slow gate
	f := startFake(t, 1, func(f *fakeCluster) { f.nodes[0].onTail = slow.pass })
	slow.shut()
	defer slow.open()
	log := f.dial(t).Log("log")
	var callers sync.WaitGroup
	wantAtLeast := func(want uint64) {
		callers.Go(func() {
			if tail, err := log.Tail(bounded(t)); err != nil || tail < want {
				t.Errorf("got tail %d, %v; want at least %d", tail, err, want)
			}
		})
	}
	for i := range int64(rounds.MaxOut) {
		wantAtLeast(0)
		eventually(t, "the check has read the tail", func() bool { return f.nodes[0].tails.Load() == i+1 })
	}
	f.fill(1)
	for range 100 {
		wantAtLeast(1)
	}
	eventually(t, "all are waiting", func() bool {
		log.checks.mu.Lock()
		defer log.checks.mu.Unlock()
		return log.checks.next != nil && log.checks.next.callers == 100
	})
	slow.open()
	callers.Wait()
	if checks := f.nodes[0].tails.Load(); checks != rounds.MaxOut+1 {
		t.Errorf("made %d checks", checks)
	}
}

func TestChangeIsNeverHandedToAFrozenNode(t *testing.T) {
	f := startFake(t, 2)
	log := f.dial(t).Log("log")
	_, err := log.Tail(bounded(t))
	must(t, err)
	f.nodes[0].frozen.shut()
	_, err = log.Swap(bounded(t), nil)
	must(t, err)
	f.nodes[0].frozen.open()
	eventually(t, "the node has read all that it was sent", func() bool { return f.nodes[0].conns.Load() == 0 })
	if swaps := f.nodes[0].swaps.Load(); swaps != 0 {
		t.Errorf("the node swapped when it woke")
	}
}

func TestChangeLeavesANodeThatFreezesMeanwhile(t *testing.T) {
	f := startFake(t, 2)
	log := f.dial(t).Log("log")
	f.nodes[0].holding.shut()
	go func() {
		for f.nodes[0].swaps.Load() == 0 && sleep(t.Context(), time.Millisecond) {
		}
		f.nodes[0].frozen.shut()
	}()
	segment, err := log.Swap(bounded(t), nil)
	must(t, err)
	if segment.Sequencer != f.nodes[1].endpoint {
		t.Errorf("answered by %s", segment.Sequencer)
	}
}

func TestRetriedDeleteSucceeds(t *testing.T) {
	var deleted atomic.Bool
	f := startFake(t, 1, func(f *fakeCluster) {
		f.nodes[0].onDelete = func() error {
			if deleted.Swap(true) {
				return api.Errorf(api.Error_NO_SUCH_LOG, "no such log")
			}
			return api.Errorf(api.Error_UNKNOWN, "lost track")
		}
	})
	c := f.dial(t)
	must(t, c.DeleteLog(bounded(t), "log"))
	wantError(t, c.DeleteLog(bounded(t), "log"), ErrNoSuchLog)
}

func TestGivingUpSaysWhy(t *testing.T) {
	f := startFake(t, 1)
	c := f.dial(t)
	f.nodes[0].stop()
	ctx, cancel := context.WithCancel(bounded(t))
	go func() {
		for c.nodes.lastFailure() == "" && sleep(ctx, time.Millisecond) {
		}
		cancel()
	}()
	_, err := c.Log("log").Tail(ctx)
	wantError(t, err, ErrUnknown)
	wantError(t, err, context.Canceled)
	if !strings.Contains(err.Error(), f.nodes[0].endpoint) {
		t.Errorf("%q does not name the node", err)
	}
}

func TestSendTailAnswersEveryCallerOnce(t *testing.T) {
	f := startFake(t, 1)
	f.fill(3)
	c := f.dial(t)
	var answered sync.WaitGroup
	for range 1000 {
		answered.Add(1)
		must(t, c.Log("log").SendTail(func(tail uint64, err error) {
			defer answered.Done()
			if tail != 3 || err != nil {
				t.Errorf("got tail %d, %v", tail, err)
			}
		}))
	}
	answered.Wait()

	f.nodes[0].frozen.shut()
	failed := make(chan error, 1)
	must(t, c.Log("log").SendTail(func(_ uint64, err error) { failed <- err }))
	c.Close()
	if err := <-failed; err == nil {
		t.Error("a frozen node answered")
	}
}

func TestACallThatReachesNoNodeSaysWhy(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	must(t, listener.Close())
	c, err := Dial([]string{listener.Addr().String()})
	must(t, err)
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if err := c.CreateLog(ctx, "orders", nil); !strings.Contains(err.Error(), "connection refused") {
		t.Fatalf("got %q, which does not say that the connection was refused", err)
	}
}
