package grpcapi

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/switchyard-log/switchyard/api"
)

const (
	// A round takes at most roundCalls calls, and starts at least roundGap after the one before. Each
	// asks the store, so while many callers share them the gap is longer by gapPerCall, up to maxRoundGap.
	roundCalls  = 1024
	roundGap    = 5 * time.Millisecond
	gapPerCall  = 2 * time.Millisecond
	maxRoundGap = 40 * time.Millisecond
	// roundTimeout outlasts everything that a round waits for.
	roundTimeout = 15 * time.Second
	// maxRoundQueue is how many calls may wait, and maxCallsOfOne how many of those may be one caller's.
	maxRoundQueue = 32 << 10
	maxCallsOfOne = 4 << 10
)

// rounds serves calls in groups. Each of 10,000 readers may move its cursor every second, and if
// each call went to the loop and to the store by itself, appends and handovers would queue behind them.
// A call waits for a round that begins after it arrived, so its answer is as fresh as if it had asked alone.
type rounds[Request, Answer any] struct {
	// serve answers each of the requests, or fails them all.
	serve func(context.Context, []Request) ([]Answer, error)

	mu      sync.Mutex
	waiting []*waitingCall[Request, Answer]
	ofEach  map[string]int
	running bool
}

type waitingCall[Request, Answer any] struct {
	ctx     context.Context
	caller  string
	request Request
	answer  Answer
	err     error
	done    chan struct{}
}

func (r *rounds[Request, Answer]) call(ctx context.Context, caller string, request Request) (none Answer, _ error) {
	c := &waitingCall[Request, Answer]{ctx: ctx, caller: caller, request: request, done: make(chan struct{})}
	if !r.join(c) {
		return none, api.Errorf(api.Error_REFUSED, "too many such calls are waiting at this node; try again")
	}
	select {
	case <-c.done:
		return c.answer, c.err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

func (r *rounds[Request, Answer]) join(c *waitingCall[Request, Answer]) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.waiting) >= maxRoundQueue || r.ofEach[c.caller] >= maxCallsOfOne {
		return false
	}
	if !r.running {
		r.running, r.ofEach = true, map[string]int{}
		go r.run()
	}
	r.waiting = append(r.waiting, c)
	r.ofEach[c.caller]++
	return true
}

// run ends when no call is waiting. Once the loop has stopped, each round fails at once.
func (r *rounds[Request, Answer]) run() {
	for calls := r.take(); len(calls) > 0; calls = r.take() {
		began := time.Now()
		r.round(calls)
		if len(calls) < roundCalls {
			time.Sleep(min(roundGap+time.Duration(len(calls)-1)*gapPerCall, maxRoundGap) - time.Since(began))
		}
	}
}

// take returns the calls of the next round. Those whose callers have given up are dropped.
func (r *rounds[Request, Answer]) take() (calls []*waitingCall[Request, Answer]) {
	r.mu.Lock()
	defer r.mu.Unlock()
	n := 0
	for ; n < len(r.waiting) && len(calls) < roundCalls; n++ {
		c := r.waiting[n]
		if r.ofEach[c.caller]--; r.ofEach[c.caller] == 0 {
			delete(r.ofEach, c.caller)
		}
		if c.ctx.Err() == nil {
			calls = append(calls, c)
		}
	}
	r.waiting, r.running = slices.Delete(r.waiting, 0, n), len(calls) > 0
	return calls
}

func (r *rounds[Request, Answer]) round(calls []*waitingCall[Request, Answer]) {
	ctx, cancel := context.WithTimeout(context.Background(), roundTimeout)
	defer cancel()
	requests := make([]Request, len(calls))
	for i, c := range calls {
		requests[i] = c.request
	}
	answers, err := r.serve(ctx, requests)
	for i, c := range calls {
		if c.err = err; err == nil {
			c.answer = answers[i]
		}
		close(c.done)
	}
}
