package client

import (
	"context"
	"sync"

	"github.com/switchyard-log/switchyard/api"
)

// maxTailChecks is how many checks of one log run at once. With only one, a
// caller would usually sit out most of a round trip before its own began.
const maxTailChecks = 2

// tailChecks lets callers share tail checks. A caller only ever joins one that
// has not started: an earlier one could miss an append that it must cover.
type tailChecks struct {
	mu      sync.Mutex
	running int
	next    *tailCheck // not started; nil if nobody is waiting
}

type tailCheck struct {
	ctx     context.Context // ends when the last caller leaves
	cancel  context.CancelFunc
	callers int

	done     chan struct{}
	response *api.TailResponse
	err      error
}

// Tail returns the first unwritten position. It covers every append that was
// acknowledged, to anyone, before the call began. Concurrent calls share
// requests, so they are cheap in bulk.
func (l *Log) Tail(ctx context.Context) (uint64, error) {
	response, err := l.checkTail(ctx)
	return response.GetTail(), err
}

// Bounds is [Log.Tail] with the trim point and the fence as well.
func (l *Log) Bounds(ctx context.Context) (*api.TailResponse, error) {
	shared, err := l.checkTail(ctx)
	if err != nil {
		return nil, err
	}
	return &api.TailResponse{Tail: shared.Tail, TrimPoint: shared.TrimPoint, Fence: shared.Fence}, nil
}

func (l *Log) checkTail(ctx context.Context) (*api.TailResponse, error) {
	t := &l.checks
	t.mu.Lock()
	if t.running < maxTailChecks {
		if !l.client.spawn(l.runTailChecks) {
			t.mu.Unlock()
			return nil, ErrClosed
		}
		t.running++
	}
	if t.next == nil {
		t.next = &tailCheck{done: make(chan struct{})}
		t.next.ctx, t.next.cancel = context.WithCancel(context.Background())
	}
	check := t.next
	check.callers++
	t.mu.Unlock()

	select {
	case <-check.done:
		return check.response, check.err
	case <-ctx.Done():
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if check.callers--; check.callers == 0 {
		check.cancel()
		if t.next == check {
			t.next = nil
		}
	}
	return nil, l.client.gaveUp(ctx)
}

func (l *Log) runTailChecks() {
	t := &l.checks
	for {
		t.mu.Lock()
		check := t.next
		t.next = nil
		if check == nil {
			t.running--
			t.mu.Unlock()
			return
		}
		t.mu.Unlock()

		check.response, check.err = query(check.ctx, l.client, func(ctx context.Context, to *conn) (*api.TailResponse, error) {
			return api.NewLogClient(to).Tail(ctx, &api.TailRequest{Log: l.name})
		})
		check.cancel()
		close(check.done)
	}
}
