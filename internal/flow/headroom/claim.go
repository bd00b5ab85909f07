package headroom

import (
	"maps"
	"time"

	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A follower that is far behind must gain on its log, though history may be held at its least share for good: on a busy
// machine frames queue whatever is sent. So claims have a limit of their own, which falls only for a queue that they cause.
// The node finds that out by trying. If the claims have had next to nothing for a while and the queue is no shorter, it is noise.

const (
	// The claims' limit falls while frames queue for claimTarget longer than noiseMargin times the noise.
	claimTarget   = 2 * target
	noiseMargin   = 1.25
	claimIncrease = 1.1
	// The noise is the longest queue in a probe, during which claims and history had little, unless that was much shorter than in the probe before.
	// Each claimant has a socket whose buffer must drain first, so a probe takes probeTime for each, up to longestProbe.
	probeTime, longestProbe = 6 * interval, 3 * time.Second
	draining                = 0.9
	// If the limit has fallen in more than manyCuts of about the last cutMemory intervals, the claims are held back until the noise is known.
	manyCuts, cutMemory = 0.2, 16
	// That ends once the queue has been short for drainedIntervals.
	drainedIntervals, longestRespite = 8, 16 * time.Second
	// The noise moves towards a shorter queue over about so many intervals.
	noiseMemory = 256
	// No busy machine explains it if the appends themselves queue for starvingQueue.
	starvingQueue = 400 * time.Millisecond
	// A reader that was kept waiting may make up for so much of that time.
	maxArrears = 250 * time.Millisecond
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
	// limit is in bytes a second.
	limit float64
	room  bucket
	met   meter
	// made is when there was last a claim. due has the time from which each is good for another read.
	made time.Time
	due  map[Claimant]time.Time

	noise time.Duration
	// cuts is the part of the latest intervals in which the limit fell. While holding is set, it stays low for the sake of a probe.
	cuts    float64
	holding bool
	// The limit was heldFrom before that, and the queue has been short for so many intervals. No hold begins within respite of released.
	heldFrom float64
	drained  int
	released time.Time
	respite  time.Duration
	// The present probe began at probing. It has seen a queue of longest, and the probe before it one of longestBefore.
	probing                time.Time
	longest, longestBefore time.Duration
}

// adjust sets the limit at the end of an interval. Crowded is set if history has more than it would beside a standing queue.
func (c *claims) adjust(now time.Time, elapsed, queued time.Duration, starving, crowded bool, share float64) {
	c.met.endInterval(elapsed)
	maps.DeleteFunc(c.due, func(_ Claimant, due time.Time) bool { return now.Sub(due) > 2*longestProbe })
	c.measureNoise(now, queued, crowded || c.met.rate > share && !c.holding)
	c.cuts -= c.cuts / cutMemory
	switch {
	case starving:
		c.limit = 0
	case float64(queued) > noiseMargin*float64(c.noise)+float64(claimTarget):
		c.limit, c.cuts = decrease*min(c.limit, c.met.rate), c.cuts+1.0/cutMemory
	case c.limit < maxUnused*c.met.rate+share:
		c.limit = max(claimIncrease*c.limit, share/2)
	}
	c.hold(now, float64(queued) <= noiseMargin*float64(c.noise)+float64(target), crowded, share)
}

// hold keeps the limit low for a probe while it keeps falling. If the queue then goes, the
// link is full: the claims get their limit back, and are left alone for longer and longer.
func (c *claims) hold(now time.Time, drained, crowded bool, share float64) {
	if !c.holding && !crowded && c.cuts > manyCuts && now.Sub(c.released).Abs() >= c.respite {
		c.holding, c.heldFrom, c.drained = true, c.limit, 0
	}
	if !c.holding {
		return
	}
	if c.limit = min(c.limit, share/2); drained {
		c.drained++
	} else {
		c.drained = 0
	}
	if crowded || c.drained >= drainedIntervals {
		c.release(now, min(max(2*c.respite, restartAfter), longestRespite))
	}
}

func (c *claims) release(now time.Time, respite time.Duration) {
	if c.holding {
		c.holding, c.cuts, c.limit, c.released, c.respite = false, 0, max(c.limit, c.heldFrom), now, respite
	}
}

// measureNoise takes note of an interval's queue. Busy is set if readers may have caused it.
func (c *claims) measureNoise(now time.Time, queued time.Duration, busy bool) {
	if queued < c.noise {
		c.noise -= (c.noise - queued) / noiseMemory
	}
	switch c.longest = max(c.longest, queued); {
	case busy:
		c.probing, c.longest, c.longestBefore = now, 0, 0
	case now.Sub(c.probing).Abs() >= min(probeTime*time.Duration(max(len(c.due), 1)), longestProbe):
		if c.longestBefore > 0 && float64(c.longest) >= draining*float64(c.longestBefore) {
			c.noise = max(c.noise, min(c.longest, c.longestBefore))
			c.release(now, 0)
		}
		c.probing, c.longest, c.longestBefore = now, 0, max(c.longest, 1)
	}
}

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
	if l == nil || c.Rate <= 0 || most <= 0 {
		return most
	}
	return max(int(l.Portion(loglet.History, uint64(most))), int(min(min(c.Rate, l.claims.limit)*interval.Seconds(), float64(most))))
}

// AllowFor is [Limiter.Allow] for a read that may have a claim. One that has is never sent from the followers' share.
func (l *Limiter) AllowFor(c Claim, class loglet.Class, bytes int) bool {
	if l == nil || c.Rate <= 0 {
		return l.Allow(class, bytes)
	}
	return l.Allow(loglet.History, bytes) || l.untilDue(c) <= 0 && l.meet(c, bytes)
}

// untilDue is how long it is until a claim is good for another read. It takes note of a new claim.
func (l *Limiter) untilDue(c Claim) time.Duration {
	if due, ok := l.claims.due[c.Claimant]; ok {
		return -l.loop.Since(due)
	}
	l.claims.due[c.Claimant] = l.loop.Now()
	return 0
}

// meet charges a read to a claim, if the claims' limit has room.
func (l *Limiter) meet(c Claim, bytes int) bool {
	now, all := l.loop.Now(), &l.claims
	idle := now.Sub(all.made).Abs()
	if all.made = now; idle > restartAfter {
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
