// Package headroom limits a node's readers and repair to what the appends leave of its link, its processors and its disk.
//
// Nobody knows those capacities, and on virtual machines they drift. But when one is exceeded, work waits, and package health
// measures that as a [Pressure]. So the limit falls while work waits and rises while it does not, as with LEDBAT (RFC 6817).
// The appender measures its replicas' links too, since a link that queues each connection apart lets heartbeats pass.
//
// Readers of history fill any link, so they are limited on every node while some log is in use: any node may be a writer's gateway,
// and a replica after the next roll. Followers at the tail want no more than the log's rate, and to hold them back only makes
// more work later. So they are limited only on a node that takes appends over a link that is full, or for a backlog (backlog.go).
//
// Reads must finish too, so there are shares that are sent whatever the limit is: for history and for followers,
// both to the node's own clients and to other nodes. The last has a little more than the log's own rate besides, which is what all its stripe
// servers need together. A follower that is far behind reads as history does, but has a [Claim]. Trims may wait for any
// reader. So at a node that is [Limiter.OnlyBusy] every reader has a claim, and the other nodes' share of history is as large as one.
//
// Repair has a rate of its own, and a [Slowdown] by the same measure.
package headroom

import (
	"container/list"
	"math"
	"time"

	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// A share is a fraction of the rate of the node's appends, which its link is known to carry.
	shareOfAppends = 1.0 / 8
	// DefaultMinShare is the usual [Limiter.MinShare].
	DefaultMinShare = 2 << 20
	// DefaultFollowShare is the usual [Limiter.FollowShare].
	DefaultFollowShare = 32 << 20
	// Frames that queue for longer than target lower the limit.
	target = 10 * time.Millisecond
	// So do syncs that wait for longer than diskTarget, but only as far as diskFloor, since some disks are that uneven by themselves.
	diskTarget, diskFloor = 2 * time.Millisecond, 32 << 20
	// A round trip waits for a processor about waitsPerTrip times.
	waitsPerTrip = 4
	// The limit is set anew at every interval, to a fraction of what was sent or to a little more than it was.
	interval           = 25 * time.Millisecond
	decrease, increase = 0.8, 1.05
	// A long queue lowers it in proportion, since a commit that waits for witnesses passes through five queues in turn.
	deepestDecrease = 0.5
	// Readers of history would use all of a limit that has never been tried. So while there are any it rises only to
	// maxUnused times what is sent, and those that come after a pause of restartAfter start with a share more than that.
	// Until frames then first queue, the limit rises by startIncrease.
	maxUnused     = 2
	restartAfter  = time.Second
	startIncrease = 1.15
	// A smaller read than minPortion costs more in calls than it saves in queueing.
	minPortion = 64 << 10
	// A node takes appends if it has had one within memory.
	memory = 4 * interval
	// The stripe servers may fetch each appended byte so many times. A batch that two stripes share is fetched twice.
	fetchesPerAppend = 1.25
)

// A Pressure is how long a node's work waits for each thing that its appends share with the rest.
type Pressure struct {
	// Processor is the longest recent wait. Link is that of a round trip, whose waits for processors it includes. Disk is that of a sync.
	Processor, Link, Disk time.Duration
}

// onLink returns the part of a frame's wait that the processors do not explain. It is negative if they would explain more.
func (p Pressure) onLink(waited time.Duration) time.Duration {
	return waited - waitsPerTrip*p.Processor
}

// A bucket is a token bucket that may go into debt, so that a read of any size gets through in the end.
type bucket float64

// fill adds what a rate brings in some time. At most an interval's worth is saved up.
func (b *bucket) fill(rate float64, elapsed time.Duration) {
	*b = min(*b+bucket(rate*elapsed.Seconds()), bucket(rate*interval.Seconds()))
}

// A meter has the bytes of the present interval, and a moving mean of the earlier ones in bytes a second.
type meter struct{ bytes, rate float64 }

func (m *meter) endInterval(elapsed time.Duration) {
	m.bytes, m.rate = 0, (m.rate+m.bytes/elapsed.Seconds())/2
}

// A line is the clients of one class, who take turns at a share.
type line struct {
	share   bucket
	waiting list.List // of *loop.Signal
}

// A Limiter is one node's. A replica or a reader may have a nil one, which allows everything.
type Limiter struct {
	// MinShare is the least that a share is, and FollowShare the least for followers, in bytes a second.
	MinShare, FollowShare float64

	loop     *loop.Loop
	pressure func() (_ Pressure, inUse bool)
	// limit is in bytes a second. It is infinite until frames have first queued, or history has been read.
	limit    float64
	starting bool
	// All reads are charged to spare, and those that their share covers are charged to that too.
	spare                            bucket
	follow, history                  bucket
	followingClients, historyClients line
	filled, appended, sentHistory    time.Time

	// adjusted is when the present interval began, and sampled when the pressure was last read. The link last had a queue at linkFull.
	adjusted, sampled, linkFull time.Time
	// queued is what an append said at the time told.
	queued time.Duration
	told   time.Time
	// Of the appends that the node has taken, ended are those that it sent no further.
	sent, taken, ended meter
	claims             claims
	// claimants are the clients that wait for their claims to be met, in turn.
	claimants list.List
	backlog   backlog
}

// New returns a limiter that has seen no append. Pressure also says whether any log is in use.
func New(l *loop.Loop, pressure func() (_ Pressure, inUse bool)) *Limiter {
	return &Limiter{MinShare: DefaultMinShare, FollowShare: DefaultFollowShare, loop: l, pressure: pressure, limit: math.Inf(1), claims: claims{due: map[Claimant]time.Time{}}}
}

// Appended takes note of an append, and of how long its segment's appends have lately queued on the
// network. Last is set unless this node has to send it on, and so has less room for stripe servers.
func (l *Limiter) Appended(bytes int, last bool, queued time.Duration) {
	if l == nil {
		return
	}
	// A relay whose link is full is sent to the end of the path. It is then told its delay less that of the member
	// before it, whose moving mean still has the wait behind this link. That is far below zero, and says nothing.
	if l.appended = l.loop.Now(); queued > -target || l.appended.Sub(l.told).Abs() > drainTime {
		l.queued, l.told = queued, l.appended
	}
	l.taken.bytes += float64(bytes)
	if last {
		l.ended.bytes += float64(bytes)
	}
	l.adjust(l.appended)
}

func (l *Limiter) takesAppends() bool { return l.loop.Since(l.appended) <= memory }

func (l *Limiter) sendsHistory() bool { return l.loop.Since(l.sentHistory) <= restartAfter }

func (l *Limiter) share() float64 { return max(shareOfAppends*l.taken.rate, l.MinShare) }

// queues returns the node's pressure, whose Link is the longest that any frames now wait, and how long the appends do.
func (l *Limiter) queues() (p Pressure, appendsQueued time.Duration) {
	if l.takesAppends() || l.sendsHistory() {
		p, _ = l.pressure()
	}
	if l.takesAppends() {
		appendsQueued = l.queued
		p.Link = max(p.Link, l.queued)
	}
	return p, appendsQueued
}

// adjust sets the limit anew if an interval is over.
func (l *Limiter) adjust(now time.Time) {
	if now.Sub(l.sampled).Abs() < sampleEvery {
		return
	}
	p, appendsQueued := l.queues()
	l.claims.sample(now, p, appendsQueued)
	if l.sampled = now; p.onLink(p.Link) > target {
		l.linkFull = now
	}
	elapsed := now.Sub(l.adjusted).Abs()
	if elapsed < interval {
		return
	}
	l.sent.endInterval(elapsed)
	l.taken.endInterval(elapsed)
	l.ended.endInterval(elapsed)
	crowded := l.limit > 2*l.share() || l.claims.onlyBusy(now) && l.history <= 0
	l.claims.adjust(now, elapsed, p, appendsQueued, crowded, l.share())
	if p.Link > target {
		factor := decrease
		if len(l.claims.due) == 0 { // Claims keep a longer queue on purpose, which says nothing of how far this limit is too high.
			factor = min(decrease, max(float64(target)/float64(p.Link), deepestDecrease))
		}
		l.limit, l.starting = max(factor*min(l.limit, l.sent.rate), l.share()), false
	} else if p.Disk > diskTarget && l.limit >= diskFloor {
		l.limit, l.starting = max(decrease*min(l.limit, l.sent.rate), diskFloor), false
	} else if used := l.limit < maxUnused*l.sent.rate; used && l.starting {
		l.limit *= startIncrease
	} else if used || !l.sendsHistory() {
		l.limit *= increase
	}
	l.adjusted = now
}

// Portion returns how many bytes to read for a client at a time, up to some. They are sent in one burst, which appends queue behind.
func (l *Limiter) Portion(class loglet.Class, most uint64) uint64 {
	if l == nil {
		return most
	} else if l.beginHistory(class); !l.takesAppends() && !l.sendsHistory() {
		return most
	}
	return uint64(min(max(l.limit*target.Seconds()/2, minPortion), float64(most)))
}

// Allow reports whether about so many bytes may be sent to another node now, and charges them if so. It allows all but clients' reads.
// A read that is refused can go to another copy, which is better than to wait for this one.
func (l *Limiter) Allow(class loglet.Class, bytes int) bool {
	switch {
	case l == nil:
	case class == loglet.Follow:
		return l.take(&l.follow, class, bytes)
	case class == loglet.History:
		return l.take(&l.history, class, bytes)
	}
	return true
}

// Wait returns when so many bytes may be sent to a client. Those of a class take turns.
func (l *Limiter) Wait(t *loop.Task, class loglet.Class, bytes int) {
	l.waitUntil(t, class, bytes, new(bool))
}

// waitUntil is Wait, but takes nothing once served is set. Otherwise it sets that.
func (l *Limiter) waitUntil(t *loop.Task, class loglet.Class, bytes int, served *bool) {
	clients := &l.historyClients
	if class == loglet.Follow {
		clients = &l.followingClients
	}
	if clients.waiting.Len() > 0 || *served || !l.take(&clients.share, class, bytes) {
		inTurn(t, &clients.waiting, func() {
			for !*served && !l.take(&clients.share, class, bytes) {
				t.Sleep(interval / 16)
			}
		})
	}
	*served = true
}

// inTurn calls f once the tasks that were waiting before this one have left.
func inTurn(t *loop.Task, waiting *list.List, f func()) {
	turn := new(loop.Signal)
	place := waiting.PushBack(turn)
	defer func() {
		waiting.Remove(place)
		if next := waiting.Front(); next != nil {
			next.Value.(*loop.Signal).Broadcast()
		}
	}()
	for waiting.Front() != place {
		turn.Wait(t)
	}
	f()
}

// limits reports whether a class of reads is subject to the limit now.
func (l *Limiter) limits(class loglet.Class) bool {
	if class == loglet.Follow {
		return l.takesAppends() && l.loop.Since(l.linkFull).Abs() <= restartAfter
	} else if l.takesAppends() {
		return true
	}
	_, inUse := l.pressure()
	return inUse
}

// beginHistory takes note of a read. If it is the first of history for a while, the limit starts again from what has been tried.
func (l *Limiter) beginHistory(class loglet.Class) {
	if class == loglet.History && l.limits(class) {
		if !l.sendsHistory() {
			l.limit, l.starting = min(l.limit, maxUnused*l.sent.rate+l.share()), true
		}
		l.sentHistory = l.loop.Now()
	}
}

func (l *Limiter) take(share *bucket, class loglet.Class, bytes int) bool {
	now := l.loop.Now()
	l.adjust(now)
	l.beginHistory(class)
	elapsed := min(now.Sub(l.filled).Abs(), time.Second)
	l.filled = now
	l.spare.fill(min(l.limit, math.MaxInt64), elapsed)
	followShare, historyShare := max(l.share(), l.FollowShare), l.share()
	if l.claims.onlyBusy(now) {
		historyShare += CatchUpFactor * l.taken.rate
	}
	l.follow.fill(followShare+fetchesPerAppend*l.ended.rate, elapsed)
	l.history.fill(historyShare, elapsed)
	l.followingClients.share.fill(followShare, elapsed)
	l.historyClients.share.fill(l.share(), elapsed)

	switch {
	case !l.limits(class):
	case *share > 0:
		*share -= bucket(bytes)
	case l.spare <= 0:
		return false
	}
	l.spare = max(l.spare-bucket(bytes), min(l.spare, -bucket(bytes))) // What is sent beyond the limit must not pile up debt.
	l.sent.bytes += float64(bytes)
	return true
}
