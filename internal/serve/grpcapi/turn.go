package grpcapi

import (
	"context"
	"sync/atomic"
	"time"
)

// Suppose that 12,000 writers each have a backlog of 100 KB. If the node read their requests and
// refused those that did not fit, each would reconnect and send it all again, and the node would do little but
// read and refuse. So once a log's appends are queueing, a stream waits for its turn before its request
// is read. The request stays in the socket meanwhile, and TCP holds the writer back.
//
// A turn is part of the budget, so one whose request is slow to arrive is taken back.
const turnLimit = 250 * time.Millisecond

// A turn is room in the budget for a request that is about to be read.
type turn struct {
	budget *budget
	log    logKey
	bytes  int
	waited time.Duration
	expiry *time.Timer
	over   atomic.Bool
}

// hasQueue reports whether any of a log's requests are waiting.
func (b *budget) hasQueue(log logKey) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.queue(log) != nil
}

// awaitTurn is given the size of a message. What its batches will cost is not known yet, so the turn has room to spare.
func (b *budget) awaitTurn(ctx context.Context, log logKey, size int) (*turn, error) {
	t, began := &turn{budget: b, log: log, bytes: 2 * size}, time.Now()
	if err := b.await(ctx, log, "", &waiter{bytes: t.bytes, unread: true, stream: true}); err != nil {
		return nil, err
	}
	t.waited = time.Since(began)
	t.expiry = time.AfterFunc(turnLimit, func() { t.keep(0) })
	return t, nil
}

// use ends the turn, if there is one. It reports whether the caller now holds so many bytes of the budget, and otherwise it holds none.
func (t *turn) use(bytes int) bool {
	if t == nil {
		return false
	}
	t.expiry.Stop()
	if bytes > t.bytes {
		t.keep(0)
		return false
	}
	return t.keep(bytes)
}

func (t *turn) keep(bytes int) bool {
	if t.over.Swap(true) {
		return false
	}
	t.budget.releaseUnused(t.log, t.bytes-bytes)
	return true
}
