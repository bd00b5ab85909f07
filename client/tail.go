package client

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/flow/rounds"
)

// tailChecks lets callers share tail checks. A caller only ever joins one that
// has not started: an earlier one could miss an append that it must cover.
type tailChecks struct {
	mu      sync.Mutex
	pacer   rounds.Pacer
	delayed bool       // the next check has a timer
	next    *tailCheck // not started; nil if nobody is waiting
}

type tailCheck struct {
	ctx     context.Context // ends when the last caller leaves
	cancel  context.CancelFunc
	callers int
	// callbacks are callers that never leave.
	callbacks []func(uint64, error)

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

// Bounds is [Log.Tail] with the trim point, the fence and an epoch for [WithEpoch] as well.
func (l *Log) Bounds(ctx context.Context) (*api.TailResponse, error) {
	shared, err := l.checkTail(ctx)
	if err != nil {
		return nil, err
	}
	return proto.CloneOf(shared), nil
}

// SendTail is [Log.Tail] without a goroutine to wait in, for a caller with tens of
// thousands of checks a second. Unless it returns an error it calls done once, from
// a goroutine of the client's that must not be kept long. Only Close makes it give up.
func (l *Log) SendTail(done func(tail uint64, err error)) error {
	_, err := l.joinTailCheck(done)
	return err
}

func (l *Log) joinTailCheck(done func(uint64, error)) (*tailCheck, error) {
	t := &l.checks
	t.mu.Lock()
	defer t.mu.Unlock()
	if l.client.ctx.Err() != nil {
		return nil, ErrClosed
	}
	if t.next == nil {
		t.next = &tailCheck{done: make(chan struct{})}
		t.next.ctx, t.next.cancel = context.WithCancel(context.Background())
	}
	t.next.callers++
	if done != nil {
		t.next.callbacks = append(t.next.callbacks, done)
	}
	check := t.next
	l.startTailCheck()
	return check, nil
}

func (l *Log) checkTail(ctx context.Context) (*api.TailResponse, error) {
	t := &l.checks
	check, err := l.joinTailCheck(nil)
	if err != nil {
		return nil, err
	}
	select {
	case <-check.done:
		return check.response, check.err
	case <-ctx.Done():
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	check.callers--
	if check.callers == 0 {
		check.cancel()
		if t.next == check {
			t.next = nil
		}
	}
	return nil, l.client.gaveUp(ctx)
}

// startTailCheck starts the next check as soon as the pacer allows. The caller holds the lock.
func (l *Log) startTailCheck() {
	t := &l.checks
	switch delay, ok := t.pacer.Delay(time.Now()); {
	case t.next == nil || !ok:
	case delay == 0:
		check := t.next
		t.next = nil
		t.pacer.Start(time.Now())
		if run := func() { l.runTailCheck(check) }; !l.client.spawn(run) {
			go run() // It fails at once, and tells its callers.
		}
	case !t.delayed:
		t.delayed = true
		time.AfterFunc(delay, func() {
			t.mu.Lock()
			defer t.mu.Unlock()
			t.delayed = false
			l.startTailCheck()
		})
	}
}

func (l *Log) runTailCheck(check *tailCheck) {
	began := time.Now()
	check.response, check.err = retryCall(check.ctx, l.client, func(ctx context.Context, to *conn, retry retrier) (*api.TailResponse, error) {
		return watched(ctx, to, stretch(silence, retry.timeouts), func(ctx context.Context, to *conn) (*api.TailResponse, error) {
			return api.NewLogClient(to).Tail(ctx, &api.TailRequest{Log: l.name})
		})
	})
	t := &l.checks
	t.mu.Lock()
	t.pacer.End(time.Since(began))
	l.startTailCheck()
	t.mu.Unlock()

	check.cancel()
	close(check.done)
	for _, done := range check.callbacks {
		done(check.response.GetTail(), check.err)
	}
}
