package client

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/api"
)

// overload has a call made 400 times at once while a node refuses everything, and then ends the overload.
func overload(t *testing.T, refuse func(*fakeNode, func() error), call func(*Log) error) {
	const calls = 400
	var (
		over     atomic.Bool
		attempts atomic.Int64
		running  sync.WaitGroup
	)
	f := startFake(t, 1, func(f *fakeCluster) {
		refuse(f.nodes[0], func() error {
			if over.Load() {
				return nil
			}
			attempts.Add(1)
			return api.Errorf(api.Error_REFUSED, "overloaded")
		})
	})
	f.fill(1)
	// A node that is slow to answer so many at once must not be taken for silent, since those retries are free.
	c, began := f.dial(t), time.Now()
	for range calls {
		running.Go(func() {
			if err := call(c.Log("log")); err != nil {
				t.Error(err)
			}
		})
	}
	for attempts.Load() < calls+maxCredits+creditsPerSecond/2 && !t.Failed() {
		time.Sleep(time.Millisecond)
	}
	got, allowed := attempts.Load(), calls+maxCredits+creditsPerSecond*time.Since(began).Seconds()
	over.Store(true)
	running.Wait()
	if float64(got) > allowed {
		t.Errorf("%d calls made %d attempts, and the budget allows %.0f", calls, got, allowed)
	}
}

func TestRefusedCallsAreRetriedWithinABudgetAndAllPassWhenTheOverloadEnds(t *testing.T) {
	t.Run("reads", func(t *testing.T) {
		t.Parallel()
		ctx := bounded(t)
		overload(t, func(n *fakeNode, refuse func() error) {
			n.onRead = func(*api.ReadResponse) error { return refuse() }
		}, func(l *Log) error {
			for _, err := range l.Read(ctx) {
				return err
			}
			return nil
		})
	})
	t.Run("appends", func(t *testing.T) {
		t.Parallel()
		ctx := bounded(t)
		overload(t, func(n *fakeNode, refuse func() error) {
			n.onRequest = func(*api.AppendStreamRequest) error { return refuse() }
		}, func(l *Log) error {
			w := l.NewWriter()
			defer w.Close()
			_, err := w.Append(ctx, Batch{Entries: [][]byte{nil}})
			return err
		})
	})
	t.Run("changes", func(t *testing.T) {
		t.Parallel()
		ctx := bounded(t)
		overload(t, func(n *fakeNode, refuse func() error) { n.onDelete = refuse }, func(l *Log) error { return l.client.DeleteLog(ctx, "log") })
	})
}

func TestRetriesThatSucceedReleaseMoreThanTheyTook(t *testing.T) {
	var b retryBudget
	for b.spend(1) {
	}
	b.earn(1)
	for round, want := range []int{1, 2, 4, 8, 16} {
		var passed []*retrier
		for r := (&retrier{owes: true}); r.delay(&b) == 0; r = (&retrier{owes: true}) {
			passed = append(passed, r)
		}
		if len(passed) < want {
			t.Fatalf("in round %d only %d retries had a credit", round, len(passed))
		}
		for _, r := range passed {
			r.succeeded(&b)
		}
	}
}
