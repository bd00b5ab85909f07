package headroom

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A follower that is far behind must gain on its log, though history may be held at its least share for good: on a busy machine
// frames are late whatever is sent. So claims have a limit of their own, which falls only for a queue that shows a full link or disk.
// Such a queue stands, as in CoDel (RFC 8289): no frame passes promptly. And it is longer than the node's own waits for a processor explain.

const (
	// CatchUpFactor is how many times its log's rate a reader needs that is behind.
	CatchUpFactor = 2.5
	// A queue stands if it has lasted for so many intervals. The claims' limit falls while one is claimTarget longer than the base.
	standingIntervals            = 3
	claimTarget                  = 2 * target
	claimDecrease, claimIncrease = 0.7, 1.1
	// The limit rises only to maxUnclaimed times what is met, since readers in arrears take all the rest in one burst.
	maxUnclaimed = 1.25
	// The queues are sampled this often, while there is traffic.
	sampleEvery = interval / 5
	// The base is a queue that goes on standing while the claims get next to nothing, and so is not of their making.
	// Each claimant has a socket whose buffer must drain first, so that takes drainTime for each, up to longestDrain.
	drainTime, longestDrain = 12 * interval, 6 * time.Second
	// The base moves towards a shorter queue over about so many intervals. Noise comes and goes, and the claims starve while it is learned again.
	baseMemory = 1024
	// No busy machine explains it if the appends themselves stand in a queue of starvingQueue.
	starvingQueue = 400 * time.Millisecond
	// A reader that was kept waiting may make up for so much of that time.
	maxArrears = time.Second
)

// A Claim is what a follower that is far behind needs to gain on its log. Whatever it gets beyond that, it gets as a reader of history.
type Claim struct {
	Claimant
	// Rate is in bytes a second. It is zero for any other reader.
	Rate float64
}

// A Claimant is a client, or another node, that reads a log.
type Claimant struct {
	Name string
	Log  uint64
	// Read tells a client's reads apart, since each must gain on the log.
	Read uint64
}

// claims is the limit on all of a node's claims together.
type claims struct {
	// limit is in bytes a second, and last fell at cut.
	limit float64
	cut   time.Time
	room  bucket
	met   meter
	// made is when there was last a claim. due has the time from which each is good for another read.
	made time.Time
	due  map[Claimant]time.Time

	// busy is when the node last waited for a processor or its disk.
	busy time.Time

	// frames is the queue of any frame, appends that of the appends alone, and syncs that of the disk.
	frames, appends, syncs standingQueue
	base                   time.Duration
	// suspected is when readers could last have been the cause of a queue.
	suspected time.Time
}

// A standingQueue has the shortest wait in each of the latest intervals, the present one first.
type standingQueue [standingIntervals]time.Duration

func (q *standingQueue) note(waited time.Duration) { q[0] = min(q[0], waited) }

// endInterval returns the shortest of those waits, and begins the next interval with the present one.
func (q *standingQueue) endInterval(waited time.Duration) time.Duration {
	q.note(waited)
	least := slices.Min(q[:])
	copy(q[1:], q[:])
	q[0] = waited
	return least
}

func (c *claims) sample(now time.Time, p Pressure, appendsQueued time.Duration) {
	c.frames.note(p.Link)
	c.appends.note(appendsQueued)
	c.syncs.note(p.Disk)
	if p.Processor > target || p.Disk > diskTarget {
		c.busy = now
	}
}

// adjust sets the limit at the end of an interval. Crowded is set if history has more than it would beside a standing queue.
func (c *claims) adjust(now time.Time, elapsed time.Duration, p Pressure, appendsQueued time.Duration, crowded bool, share float64) {
	c.met.endInterval(elapsed)
	maps.DeleteFunc(c.due, func(_ Claimant, due time.Time) bool { return now.Sub(due) > longestDrain })
	standing := max(p.onLink(c.frames.endInterval(p.Link)), c.syncs.endInterval(p.Disk))
	starving := p.onLink(c.appends.endInterval(appendsQueued)) > starvingQueue
	if crowded || c.met.rate > share {
		c.suspected = now
	} else if now.Sub(c.suspected).Abs() > min(drainTime*time.Duration(max(len(c.due), 1)), longestDrain) {
		c.base = max(c.base, standing)
	}
	c.base -= max(c.base-max(standing, 0), 0) / baseMemory
	switch {
	case starving:
		c.limit, c.cut = 0, now
	case standing > c.base+claimTarget:
		c.limit, c.cut = claimDecrease*min(c.limit, c.met.rate), now
	case c.onlyBusy(now):
		c.limit = math.MaxInt64
	case c.limit >= maxUnclaimed*c.met.rate+share:
	case p.onLink(p.Link) <= c.base+claimTarget:
		c.limit = max(claimIncrease*c.limit, share/2)
	}
}

// onlyBusy reports whether the node waits for processors or its disk, and has lately had no long queue that this does not explain. Such
// a node sends in bursts, and could use only a small part of any limit, so each claim's own rate is its only bound.
func (c *claims) onlyBusy(now time.Time) bool {
	return now.Sub(c.busy).Abs() < memory && now.Sub(c.cut).Abs() > longestDrain
}

// OnlyBusy reports whether this node has found that it is short of processor time or has a busy disk, and is not short of room on its link.
func (l *Limiter) OnlyBusy() bool { return l != nil && l.claims.onlyBusy(l.loop.Now()) }

// WaitFor is [Limiter.Wait] for a reader of history that may have a claim.
func (l *Limiter) WaitFor(t *loop.Task, c Claim, bytes int) {
	if c.Rate == 0 {
		l.Wait(t, loglet.History, bytes)
		return
	}
	// The reader stands in both lines, and leaves the one when the other has served it.
	served := false
	asHistory := loop.Spawn(t, func(t *loop.Task) (struct{}, error) {
		l.waitUntil(t, loglet.History, bytes, &served)
		return struct{}{}, nil
	})
	defer asHistory.Cancel()
	if asHistory.DoneWithin(t, max(l.untilDue(c), time.Nanosecond)) {
		return
	}
	asClaimant := loop.Spawn(t, func(t *loop.Task) (struct{}, error) {
		inTurn(t, &l.claimants, func() {
			for !served && !l.meet(c, bytes) {
				t.Sleep(interval / 16)
			}
		})
		served = true
		return struct{}{}, nil
	})
	defer asClaimant.Cancel()
	_, _ = loop.First(t, asHistory, asClaimant)
}

// PortionFor returns how many bytes to send another node in one answer, up to some. The appends wait behind each
// answer, so one that meets a claim on a full link is only what the claims may have in an interval.
func (l *Limiter) PortionFor(c Claim, most int) int {
	if l == nil || c.Rate <= 0 || most <= 0 || l.claims.onlyBusy(l.loop.Now()) {
		return most
	}
	return max(int(l.Portion(loglet.History, uint64(most))), int(min(min(c.Rate, l.claims.limit)*interval.Seconds(), float64(most))))
}

// AllowFor is [Limiter.Allow] for a read that may have a claim. One that has is never sent from the followers' share.
func (l *Limiter) AllowFor(c Claim, class loglet.Class, bytes int) bool {
	if l == nil || c.Rate <= 0 {
		return l.Allow(class, bytes)
	}
	// The other node holds its followers to their claims, but may fetch more, as when one leaves it with reads under way.
	// So it is held to its own claim only where the link may be short of room.
	return l.Allow(loglet.History, bytes) || (l.untilDue(c) <= 0 || l.claims.onlyBusy(l.loop.Now())) && l.meet(c, bytes)
}

// untilDue is how long it is until a claim is good for another read. It takes note of a new claim.
func (l *Limiter) untilDue(c Claim) time.Duration {
	if due, ok := l.claims.due[c.Claimant]; ok {
		return -l.loop.Since(due)
	}
	due := l.loop.Now()
	if len(l.claims.due) == 0 {
		l.claims.suspected = due
	}
	if l.claims.onlyBusy(due) { // A read of a share ends with its segment, and its follower has lost time in beginning this one.
		due = due.Add(-maxArrears)
	}
	l.claims.due[c.Claimant] = due
	return 0
}

// meet charges a read to a claim, if the claims' limit has room.
func (l *Limiter) meet(c Claim, bytes int) bool {
	now, all := l.loop.Now(), &l.claims
	idle := now.Sub(all.made).Abs()
	if all.made = now; idle > restartAfter && !all.onlyBusy(now) {
		all.limit = min(all.limit, l.share())
	}
	l.adjust(now)
	if all.room.fill(all.limit, min(idle, time.Second)); all.room <= 0 {
		return false
	}
	all.room -= bucket(bytes)
	all.met.bytes += float64(bytes)
	// The rate is an estimate, so one that was too low must not put the next read off for long.
	lasts := time.Duration(min(float64(bytes)/c.Rate, restartAfter.Seconds()) * float64(time.Second))
	all.due[c.Claimant] = now.Add(max(l.untilDue(c), -maxArrears) + lasts)
	return true
}
