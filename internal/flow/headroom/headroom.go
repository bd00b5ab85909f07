// Package headroom limits what a node sends to readers to what the appends leave of its link.
//
// Nobody knows a link's capacity, and on virtual machines it drifts. But when it is exceeded, appends queue on
// their way to the replicas, and the appender measures that. So the limit falls while they queue and rises while they
// do not, as with LEDBAT (RFC 6817). A node that takes no appends has no limit.
//
// Reads must finish too, so there is a share that is sent whatever the limit is: one for the node's own clients, one for other
// nodes' reads of history, and one for their followers. The last is a little more than the log's own rate, which is what all its stripe servers need together.
package headroom

import (
	"container/list"
	"math"
	"time"

	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// DefaultShare is the usual [Limiter.Share].
	DefaultShare = 32 << 20
	// Appends that queue for longer than target lower the limit.
	target = 10 * time.Millisecond
	// The limit is set anew at every interval, to a fraction of what was sent or to a little more than it was.
	interval           = 25 * time.Millisecond
	decrease, increase = 0.8, 1.05
	// A node that has had no append for memory has no limit. It takes up the last one again with its next append.
	memory = 4 * interval
	// Readers of history fill any link. So when a node that serves them becomes a replica, after
	// restartAfter without appends, its limit starts from the bottom and not from wherever it was.
	restartAfter = time.Second
	// The stripe servers may fetch each appended byte so many times. A batch that two stripes share is fetched twice.
	fetchesPerAppend = 1.25
)

// A bucket is a token bucket that may go into debt, so that a read of any size gets through in the end.
type bucket float64

// fill adds what a rate brings in some time. At most an interval's worth is saved up.
func (b *bucket) fill(rate float64, elapsed time.Duration) {
	*b = min(*b+bucket(rate*elapsed.Seconds()), bucket(rate*interval.Seconds()))
}

// A Limiter is one node's. A replica may have a nil one, which allows everything.
type Limiter struct {
	// Share is the least that each of the three gets, in bytes a second.
	Share float64

	loop *loop.Loop
	// limit is in bytes a second. It is infinite until appends have first queued.
	limit float64
	// All reads are charged to spare, and those that their share covers are charged to that too.
	spare                         bucket
	follow, history, clients      bucket
	filled, appended, sentHistory time.Time
	waiting                       list.List // of *loop.Signal

	// These are of the interval that began at adjusted.
	adjusted      time.Time
	sent, fetched float64
	queued        time.Duration
	// sendRate and followRate are moving means, in bytes a second.
	sendRate, followRate float64
}

// New returns a limiter that has seen no append.
func New(l *loop.Loop) *Limiter { return &Limiter{Share: DefaultShare, loop: l, limit: math.Inf(1)} }

// Appended takes note of an append, and of how long its segment's appends have lately queued on the
// network. The bytes are zero if this node has to send them on, since it then has less room for stripe servers.
func (l *Limiter) Appended(bytes int, queued time.Duration) {
	if l == nil {
		return
	}
	now := l.loop.Now()
	if now.Sub(l.appended) > restartAfter && now.Sub(l.sentHistory) < memory {
		l.limit, l.spare = l.Share, 0
	}
	if now.Sub(l.appended) > memory {
		l.adjusted, l.sent, l.fetched, l.queued = now, 0, 0, 0
	}
	l.appended, l.fetched, l.queued = now, l.fetched+fetchesPerAppend*float64(bytes), max(l.queued, queued)
	elapsed := now.Sub(l.adjusted)
	if elapsed < interval {
		return
	}
	l.sendRate = (l.sendRate + l.sent/elapsed.Seconds()) / 2
	l.followRate = (l.followRate + l.fetched/elapsed.Seconds()) / 2
	if l.queued > target {
		l.limit = max(decrease*min(l.limit, l.sendRate), l.Share)
	} else {
		l.limit *= increase
	}
	l.adjusted, l.sent, l.fetched, l.queued = now, 0, 0, 0
}

// Allow reports whether about so many bytes may be sent to another node now, and charges them if so. It allows all but clients' reads.
// A read that is refused can go to another copy, which is better than to wait for this one.
func (l *Limiter) Allow(class loglet.Class, bytes int) bool {
	switch {
	case l == nil:
	case class == loglet.Follow:
		return l.take(&l.follow, bytes)
	case class == loglet.History:
		l.sentHistory = l.loop.Now()
		return l.take(&l.history, bytes)
	}
	return true
}

// Wait returns when so many bytes may be sent to a client. Clients take turns.
func (l *Limiter) Wait(t *loop.Task, class loglet.Class, bytes int) {
	if class == loglet.History {
		l.sentHistory = t.Now()
	}
	turn := new(loop.Signal)
	place := l.waiting.PushBack(turn)
	defer func() {
		l.waiting.Remove(place)
		if next := l.waiting.Front(); next != nil {
			next.Value.(*loop.Signal).Broadcast()
		}
	}()
	for l.waiting.Front() != place {
		turn.Wait(t)
	}
	for !l.take(&l.clients, bytes) {
		t.Sleep(interval / 16)
	}
}

func (l *Limiter) take(share *bucket, bytes int) bool {
	now := l.loop.Now()
	if now.Sub(l.appended) > memory {
		return true
	}
	elapsed := min(now.Sub(l.filled), time.Second)
	l.filled = now
	l.spare.fill(min(l.limit, math.MaxInt64), elapsed)
	l.follow.fill(l.Share+l.followRate, elapsed)
	l.history.fill(l.Share, elapsed)
	l.clients.fill(l.Share, elapsed)

	switch {
	case *share > 0:
		*share -= bucket(bytes)
		l.spare = max(l.spare-bucket(bytes), min(l.spare, -bucket(bytes))) // The shares may exceed the limit, and must not pile up debt.
	case l.spare > 0:
		l.spare -= bucket(bytes)
	default:
		return false
	}
	l.sent += float64(bytes)
	return true
}
