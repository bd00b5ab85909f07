package headroom

import (
	"math"
	"time"

	"github.com/switchyard-log/switchyard/loop"
)

// After a pause the writers have a backlog, and every entry of it would be sent to each follower as soon as it commits. That
// takes the processors and links that the rest of the backlog needs. So all clients' reads together get only the followers'
// least share while appends are slow, and catch up afterwards. Light readers need no more than that, and are not delayed.
//
// The backlog of a failover is gone within a moment either way. Readers that yielded to it would leave the nodes' caches, and then
// catch up from the replicas' disks just as the lost node's clients make their spares. So a pause must be long to count.
//
// Appends are slow for good under a flood, or on slow disks, and readers must not starve then. So they
// yield only after an append that took far longer than the earlier ones, and for a time in proportion to that.
const (
	// Appends are slow for slowLasts after one has taken slowAppend.
	slowAppend, slowLasts = 60 * time.Millisecond, 100 * time.Millisecond
	// An append shows a pause if it took leastPause, and pauseFactor times as long as any before it. Those count half after each pauseHalfLife.
	leastPause    = time.Second
	pauseFactor   = 2
	pauseHalfLife = 2 * time.Second
	// Readers yield for at most yieldFactor times as long as the pause, and never for over longestYield.
	yieldFactor  = 4
	longestYield = 30 * time.Second
)

// A backlog is what a node's own clients' appends show of one.
type backlog struct {
	// longest is the longest that an append had lately taken when the last slow one was answered, at slow.
	longest time.Duration
	slow    time.Time
	// Readers do not yield beyond until.
	until time.Time
	// owed is how much longer they have yielded than not. It is bounded too, since pauses may follow each other without end.
	owed time.Duration

	readers line
	filled  time.Time
}

// Answered takes note of how long an append of one of this node's clients took.
func (l *Limiter) Answered(took time.Duration) {
	if l == nil || took < slowAppend {
		return
	}
	b, now := &l.backlog, l.loop.Now()
	elapsed, yielded := now.Sub(b.slow).Abs(), time.Duration(0)
	if b.owed < longestYield {
		yielded = max(min(elapsed, slowLasts, b.until.Sub(b.slow)), 0)
	}
	b.owed = max(b.owed+yielded-(elapsed-yielded), 0)
	before := time.Duration(float64(b.longest) * math.Exp2(-float64(elapsed)/float64(pauseHalfLife)))
	if until := now.Add(min(yieldFactor*took, longestYield)); took >= leastPause && took > pauseFactor*before && until.After(b.until) {
		b.until = until
	}
	b.longest, b.slow = max(before, took), now
}

func (l *Limiter) backlogged() bool {
	return l.loop.Since(l.backlog.slow).Abs() < slowLasts && l.loop.Now().Before(l.backlog.until) && l.backlog.owed < longestYield
}

// Yield returns when a backlog of appends, if there is one, allows so many bytes to be sent to a client.
func (l *Limiter) Yield(t *loop.Task, bytes int) {
	if !l.backlogged() {
		return
	}
	b := &l.backlog
	inTurn(t, &b.readers.waiting, func() {
		for ; l.backlogged(); t.Sleep(interval / 4) {
			b.readers.share.fill(l.FollowShare, min(t.Since(b.filled).Abs(), time.Second))
			if b.filled = t.Now(); b.readers.share > 0 {
				b.readers.share -= bucket(bytes)
				return
			}
		}
	})
}
