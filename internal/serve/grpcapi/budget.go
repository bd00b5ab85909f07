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

const (
	// A node holds up to nodeBudget of unanswered appends. One log has at most half of that
	// (see package quota), and one stream up to streamBudget.
	nodeBudget   = 144 << 20
	streamBudget = 12 << 20
	// A stream that has waited for its turn may send streamQuantum more without waiting again.
	streamQuantum = 64 << 10
	// Beyond that, appends wait their turn: up to maxWaiting of them, shared in the same way, for up to maxWait.
	maxWaiting = 96 << 20
	maxWait    = time.Second
	// To refuse a stream is to end it, and its writer then sends everything again. So a stream
	// goes on waiting for as long as others of the log are being answered, up to maxStreamWait for a request.
	maxStreamWait = 6 * time.Second
	// requestOverhead is what an append costs beyond its bytes.
	requestOverhead = 256
)

// A budget bounds the memory of appends or, counting one byte for each, the reads that are starting. A log that is stuck keeps all that it is given,
// so each log has a share, and waits only behind its own appends. Those are first come,
// first served, and each stream waits with one request at a time, so a greedy writer gets
// no more turns than any other. One connection can begin many reads, so those take turns by client.
type budget struct {
	timeout  time.Duration // of those that wait
	refusal  error
	refusals atomic.Uint64

	mu             sync.Mutex
	inUse, waiting quota.Quota
	// small is the part of inUse that small requests took without queueing. It and the pace are only for appends.
	small quota.Quota
	pace  *pace
	// intakes lower the pace for the logs that are answered slowly, while they hold anything.
	intakes map[logKey]int
	// queues has one for each log with appends that wait, in the order in which they get a turn.
	queues []*budgetQueue
}

// A budgetQueue is never empty.
type budgetQueue struct {
	log     logKey
	waiters quota.Queue[*waiter]
	moved   time.Time // when one was last let in, or any of the log's requests was answered
}

type waiter struct {
	bytes   int
	granted chan struct{} // nil unless it has had to wait
	// An unread request takes no memory while it waits. See [turn].
	unread, stream bool
	waited         time.Duration // for a turn that it could not use
}

func (w *waiter) memory() int {
	if w.unread {
		return 0
	}
	return w.bytes
}

// A logKey stands for a log's name, which is all that is known of a request when it first takes memory.
type logKey = uint64

var logKeySeed = maphash.MakeSeed()

func keyOf(log string) logKey { return maphash.String(logKeySeed, log) }

// newBudget returns a budget for some kind of request, of which so much may be held and so much may wait.
func newBudget(kind string, inUse, waiting int, timeout time.Duration) *budget {
	return &budget{
		inUse: quota.Quota{Size: inUse}, waiting: quota.Quota{Size: waiting}, timeout: timeout, intakes: map[logKey]int{},
		refusal: api.Errorf(api.Error_REFUSED, "this node has more %s of the log than it can hold; try again", kind),
	}
}

// tryAcquire is acquireAs for a caller that cannot wait.
func (b *budget) tryAcquire(log logKey, bytes int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.queue(log) == nil && b.take(log, bytes)
}

// queue returns nil if none of a log's requests are waiting. The lock is held.
func (b *budget) queue(log logKey) *budgetQueue {
	if i := slices.IndexFunc(b.queues, func(q *budgetQueue) bool { return q.log == log }); i >= 0 {
		return b.queues[i]
	}
	return nil
}

// take is for a request that has no other ahead of it.
func (b *budget) take(log logKey, bytes int) bool {
	small := b.small.Of(log)
	return b.pace.allows(b.inUse.Of(log)-small, small, b.intakes[log]) && b.inUse.Take(log, bytes)
}

// setIntake takes the gateway's word on how much of a log is worth admitting. The caller holds some of the log's room, and has had an answer.
func (b *budget) setIntake(log logKey, bytes int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if bytes == 0 {
		delete(b.intakes, log)
	} else {
		b.intakes[log] = bytes
	}
}

// overtake takes room whoever is waiting, and whatever the pace. A small request's goes back by [budget.releaseSmall].
// Any other is the rest of a turn, and holds the queue up as the turn did.
func (b *budget) overtake(log logKey, bytes int, small bool) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	ok := b.inUse.Take(log, bytes)
	if ok && small {
		b.small.Add(log, bytes)
	}
	return ok
}

func (b *budget) acquireAs(ctx context.Context, log logKey, client quota.Client, bytes int) error {
	return b.await(ctx, log, client, &waiter{bytes: bytes})
}

func (b *budget) await(ctx context.Context, log logKey, client quota.Client, w *waiter) error {
	b.mu.Lock()
	q, began := b.queue(log), time.Now().Add(-w.waited)
	if q == nil && b.take(log, w.bytes) {
		b.mu.Unlock()
		return nil
	}
	if !w.unread && !b.waiting.Allows(log, w.bytes) && (q == nil || !q.waiters.Welcomes(client)) {
		b.mu.Unlock()
		return b.refuse()
	}
	b.waiting.Add(log, w.memory())
	if q == nil {
		q = &budgetQueue{log: log}
		b.queues = append(b.queues, q)
	}
	w.granted = make(chan struct{})
	place := q.waiters.Join(client, w)
	b.mu.Unlock()

	for timeout := time.NewTimer(b.timeout); ; {
		select {
		case <-w.granted:
			return nil
		case <-timeout.C:
		case <-ctx.Done():
		}
		b.mu.Lock()
		left := maxStreamWait - time.Since(began)
		if b.intakes[log] == 0 { // A log that is known to be slow is not stuck for a second without an answer.
			left = min(left, b.timeout-time.Since(q.moved))
		}
		if !w.stream || left <= 0 || ctx.Err() != nil {
			break
		}
		b.mu.Unlock()
		timeout.Reset(left)
	}
	defer b.mu.Unlock()
	select {
	case <-w.granted:
		return nil
	default:
		q.waiters.Leave(place)
		b.left(q, w)
		b.grant() // The next may be smaller.
		return b.refuse()
	}
}

func (b *budget) left(q *budgetQueue, w *waiter) {
	b.waiting.Add(q.log, -w.memory())
	if q.waiters.Len() == 0 {
		b.queues = slices.DeleteFunc(b.queues, func(other *budgetQueue) bool { return other == q })
	}
}

// grant lets in the first append of one log after another, for as long as any fits.
func (b *budget) grant() {
	for passed := 0; passed < len(b.queues); passed++ {
		q := b.queues[0]
		b.queues = append(b.queues[1:], q)
		if w := q.waiters.Next().Request; b.take(q.log, w.bytes) {
			q.waiters.Serve(q.waiters.Next())
			q.moved = time.Now()
			b.left(q, w)
			close(w.granted)
			passed = -1
		}
	}
}

func (b *budget) refuse() error {
	b.refusals.Add(1)
	return b.refusal
}

// release gives back the room of a request that has been answered.
func (b *budget) release(log logKey, bytes int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.answered(log, bytes)
}

func (b *budget) releaseSmall(log logKey, bytes int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.small.Add(log, -bytes)
	b.answered(log, bytes)
}

// releaseUnused gives back room that no request has taken up.
func (b *budget) releaseUnused(log logKey, bytes int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.free(log, bytes)
}

func (b *budget) answered(log logKey, bytes int) {
	b.pace.note(bytes)
	if q := b.queue(log); q != nil {
		q.moved = time.Now()
	}
	b.free(log, bytes)
}

func (b *budget) free(log logKey, bytes int) {
	b.inUse.Add(log, -bytes)
	b.grant()
	if b.inUse.Of(log) == 0 {
		delete(b.intakes, log)
	}
}

// A share is part of the budget, which goes back when its last holder drops it.
type share struct {
	budget  *budget
	log     logKey
	bytes   int
	holders atomic.Int32
}

// share is acquireAs for memory that may have several holders. The caller is the first.
func (b *budget) share(ctx context.Context, log string, bytes int) (*share, error) {
	return b.shareAs(ctx, log, "", bytes)
}

func (b *budget) shareAs(ctx context.Context, log string, client quota.Client, bytes int) (*share, error) {
	s := &share{budget: b, log: keyOf(log), bytes: bytes}
	if err := b.acquireAs(ctx, s.log, client, bytes); err != nil {
		return nil, err
	}
	s.retain()
	return s, nil
}

func (s *share) retain() { s.holders.Add(1) }

func (s *share) drop() {
	if s.holders.Add(-1) == 0 {
		s.budget.release(s.log, s.bytes)
	}
}

// AwaitRoom waits behind the log's other appends until one more would be admitted, and refuses if one would not.
// It takes no room. It is for a caller that knows an append's log before it has spent anything on the entries.
func (s *Server) AwaitRoom(ctx context.Context, log string) error {
	share, err := s.budget.share(ctx, log, requestOverhead)
	if err == nil {
		share.drop()
	}
	return err
}

// Refusals is how many appends and reads have been turned away for lack of room.
func (s *Server) Refusals() uint64 {
	return s.budget.refusals.Load() + s.startingReads.refusals.Load() + s.startingFollowers.refusals.Load()
}
