package grpcapi

import (
	"context"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/flow/quota"
)

// A budget bounds the reads that are starting. A log that is stuck keeps all the places that it is given, so
// each log has a share, and waits only behind its own reads. One connection can begin many reads, so those take turns by client.
type budget struct {
	timeout  time.Duration // of those that wait
	refusal  error
	refusals atomic.Uint64

	mu             sync.Mutex
	inUse, waiting quota.Quota
	// parked counts the reads that have given the node its place back, and still count against their log's half.
	parked quota.Quota
	// queues has one for each log with reads that wait, in the order in which they get a turn.
	queues []*budgetQueue
}

// A budgetQueue is never empty. Each waiter's channel is closed when it has a place.
type budgetQueue struct {
	log     logKey
	waiters quota.Queue[chan struct{}]
}

// A logKey stands for a log's name, which is all that is known of a read when it asks for a place.
type logKey = uint64

var logKeySeed = maphash.MakeSeed()

func keyOf(log string) logKey { return maphash.String(logKeySeed, log) }

// newBudget returns a budget for some kind of read, of which so many may be starting and so many may wait.
func newBudget(kind string, inUse, waiting int, timeout time.Duration) *budget {
	return &budget{
		inUse: quota.Quota{Size: inUse}, waiting: quota.Quota{Size: waiting}, timeout: timeout,
		refusal: api.Errorf(api.Error_REFUSED, "this node has more %s of the log than it can hold; try again", kind),
	}
}

// queue returns nil if none of a log's reads are waiting. The lock is held.
func (b *budget) queue(log logKey) *budgetQueue {
	if i := slices.IndexFunc(b.queues, func(q *budgetQueue) bool { return q.log == log }); i >= 0 {
		return b.queues[i]
	}
	return nil
}

func (b *budget) take(log logKey) bool {
	return 2*(b.inUse.Of(log)+b.parked.Of(log)) < b.inUse.Size && b.inUse.Take(log, 1)
}

// acquire waits for a place, which [budget.placeOf] then returns.
func (b *budget) acquire(ctx context.Context, log logKey, client quota.Client) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	q := b.queue(log)
	if q == nil && b.take(log) {
		return nil
	}
	if !b.waiting.Allows(log, 1) && (q == nil || !q.waiters.Welcomes(client)) {
		return b.refuse()
	}
	b.waiting.Add(log, 1)
	if q == nil {
		q = &budgetQueue{log: log}
		b.queues = append(b.queues, q)
	}
	granted := make(chan struct{})
	turn := q.waiters.Join(client, granted)

	b.mu.Unlock()
	select {
	case <-granted:
	case <-time.After(b.timeout):
	case <-ctx.Done():
	}
	b.mu.Lock()
	select {
	case <-granted:
		return nil
	default:
		q.waiters.Leave(turn)
		b.left(q)
		return b.refuse()
	}
}

func (b *budget) left(q *budgetQueue) {
	b.waiting.Add(q.log, -1)
	if q.waiters.Len() == 0 {
		b.queues = slices.DeleteFunc(b.queues, func(other *budgetQueue) bool { return other == q })
	}
}

func (b *budget) refuse() error {
	b.refusals.Add(1)
	return b.refusal
}

// A place is what one read has of a budget. Any goroutine may call its methods, any number of times.
type place struct {
	budget *budget
	log    logKey
	// in is the quota that counts it, or nil once it has been released.
	in *quota.Quota
}

func (p *place) park()    { p.moveTo(&p.budget.parked) }
func (p *place) release() { p.moveTo(nil) }

func (p *place) moveTo(to *quota.Quota) {
	p.budget.mu.Lock()
	defer p.budget.mu.Unlock()
	if p.in != nil {
		if p.in.Add(p.log, -1); to != nil {
			to.Add(p.log, 1)
		}
		p.in = to
		p.budget.serve()
	}
}

// placeOf returns the place that [budget.acquire] has just given a read.
func (b *budget) placeOf(log logKey) *place { return &place{b, log, &b.inUse} }

// serve lets in the first read of one log after another for as long as any fits. The lock is held.
func (b *budget) serve() {
	for passed := 0; passed < len(b.queues); passed++ {
		q := b.queues[0]
		b.queues = append(b.queues[1:], q)
		if next := q.waiters.Next(); b.take(q.log) {
			q.waiters.Serve(next)
			b.left(q)
			close(next.Request)
			passed = -1
		}
	}
}
