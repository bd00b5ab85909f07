package server

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/switchyard-log/switchyard/api"
)

const (
	// A node holds up to nodeBudget of unanswered appends, and one stream up to streamBudget of that.
	nodeBudget   = 48 << 20
	streamBudget = 12 << 20
	// Beyond that, appends wait their turn: up to maxWaiting of them, for up to maxWait.
	maxWaiting = 48 << 20
	maxWait    = time.Second
	// requestOverhead is what an append costs beyond its bytes.
	requestOverhead = 256
)

var errOverloaded = api.Errorf(api.Error_REFUSED, "this node is overloaded; try again")

// A budget bounds the memory of appends. It is first come, first served, and each
// stream waits with one request at a time, so a greedy writer gets no more turns than any other.
type budget struct {
	held     *semaphore.Weighted
	waiting  atomic.Int64
	refusals atomic.Uint64
}

func newBudget() *budget { return &budget{held: semaphore.NewWeighted(nodeBudget)} }

func (b *budget) acquire(ctx context.Context, bytes int64) error {
	if b.held.TryAcquire(bytes) {
		return nil
	}
	defer b.waiting.Add(-bytes)
	if b.waiting.Add(bytes) > maxWaiting {
		return b.refuse()
	}
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	if b.held.Acquire(ctx, bytes) != nil {
		return b.refuse()
	}
	return nil
}

func (b *budget) refuse() error {
	b.refusals.Add(1)
	return errOverloaded
}

func (b *budget) release(bytes int64) { b.held.Release(bytes) }

// A share is part of the budget, which goes back when its last holder drops it.
type share struct {
	budget  *budget
	bytes   int64
	holders atomic.Int32
}

// share is acquire for memory that may have several holders. The caller is the first.
func (b *budget) share(ctx context.Context, bytes int64) (*share, error) {
	if err := b.acquire(ctx, bytes); err != nil {
		return nil, err
	}
	s := &share{budget: b, bytes: bytes}
	s.hold()
	return s, nil
}

func (s *share) hold() { s.holders.Add(1) }

func (s *share) drop() {
	if s.holders.Add(-1) == 0 {
		s.budget.release(s.bytes)
	}
}
