package headroom

import (
	"maps"
	"time"

	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// A reader that was kept waiting may make up for so much of that time.
	maxArrears = 250 * time.Millisecond
	// More claims than fewClaims are suspended for suspendFor once frames have queued for longer than longQueue. On a full
	// link their many connections would crowd out the appends. A few are met even then, since a busy machine has such queues too.
	fewClaims  = 8
	longQueue  = 100 * time.Millisecond
	suspendFor = 5 * time.Second
	// No busy machine explains it if the appends themselves keep queueing for starvingQueue. Every claim is then suspended.
	starvingQueue = 4 * longQueue
	// If frames still queue after inVainAfter, the claims were not the cause. The oldest few are then met, so that all catch up in turn.
	inVainAfter = 2 * suspendFor
)

// A Claim is what a follower that is far behind needs to gain on its log. It is met from the followers' share, which
// the reader would draw on anyway if it were at the tail. Whatever it gets beyond that, it gets as a reader of history.
type Claim struct {
	Claimant
	// Rate is in bytes a second. It is zero for any other reader.
	Rate float64
}

// A Claimant is a client, or another node, that reads a log.
type Claimant struct {
	Name string
	Log  uint64
}

// WaitFor is [Limiter.Wait] for a reader of history that may have a claim.
func (l *Limiter) WaitFor(t *loop.Task, c Claim, bytes int) {
	asHistory := func(t *loop.Task) error {
		l.Wait(t, loglet.History, bytes)
		return nil
	}
	if c.Rate == 0 || l.suspends(c) {
		_ = asHistory(t)
	} else if early := l.untilDue(c); early <= 0 || t.Within(early, asHistory) != nil {
		l.meet(c, bytes)
		inTurn(t, &l.claimants, func() { l.Wait(t, loglet.Follow, l.cost(c, bytes)) })
	}
}

// PortionFor returns how many bytes to send another node in one answer, up to some. A claim is met even on a full link,
// where the appends wait behind each answer. So on such a link an answer is only what the claim earns in an interval.
func (l *Limiter) PortionFor(c Claim, most int) int {
	if c.Rate <= 0 || most <= 0 {
		return most
	}
	return max(int(l.Portion(uint64(most))), int(min(c.Rate*interval.Seconds(), float64(most))))
}

// AllowFor is [Limiter.Allow] for a read that may have a claim.
func (l *Limiter) AllowFor(c Claim, class loglet.Class, bytes int) bool {
	if l != nil && c.Rate > 0 && !l.suspends(c) && l.untilDue(c) <= 0 && l.Allow(loglet.Follow, l.cost(c, bytes)) {
		l.meet(c, bytes)
		return true
	}
	return l.Allow(class, bytes)
}

// suspends reports whether a claim must yield to the appends now. One that must still counts as a claim.
func (l *Limiter) suspends(c Claim) bool {
	if l.loop.Since(l.starved) <= suspendFor {
		l.setDue(c, l.loop.Now())
		return true
	}
	if len(l.claims) <= fewClaims || l.loop.Since(l.queuedLong) > suspendFor {
		return false
	}
	if l.forgetClaims(); len(l.claims) <= fewClaims {
		return false
	}
	if l.loop.Since(l.queueingSince) > inVainAfter && l.isAmongOldest(c.Claimant) {
		return false
	}
	l.setDue(c, l.loop.Now())
	return true
}

// A standing is a claim's place among the others, and the time from which it is good for another read.
type standing struct {
	number uint64
	due    time.Time
}

func (l *Limiter) setDue(c Claim, due time.Time) {
	s, ok := l.claims[c.Claimant]
	if !ok {
		l.claimsMade++
		s.number = l.claimsMade
	}
	s.due = due
	l.claims[c.Claimant] = s
}

func (l *Limiter) isAmongOldest(c Claimant) bool {
	own, ok := l.claims[c]
	older := 0
	for _, s := range l.claims {
		if s.number < own.number {
			older++
		}
	}
	return ok && older < fewClaims
}

// forgetClaims drops the claims that have not been made for a while.
func (l *Limiter) forgetClaims() {
	maps.DeleteFunc(l.claims, func(_ Claimant, s standing) bool { return l.loop.Since(s.due) > restartAfter })
}

// untilDue is how long it is until a claim is good for another read.
func (l *Limiter) untilDue(c Claim) time.Duration {
	if s, ok := l.claims[c.Claimant]; ok {
		return -l.loop.Since(s.due)
	}
	return 0
}

// meet charges a read to a claim.
func (l *Limiter) meet(c Claim, bytes int) {
	if _, ok := l.claims[c.Claimant]; !ok {
		l.forgetClaims()
	}
	// The rate is an estimate, so one that was too low must not put the next read off for long.
	lasts := time.Duration(min(float64(bytes)/c.Rate, restartAfter.Seconds()) * float64(time.Second))
	l.setDue(c, l.loop.Now().Add(max(l.untilDue(c), -maxArrears)+lasts))
}

// cost is what a read counts for in the followers' share. That is less than its size if the log outruns the share.
func (l *Limiter) cost(c Claim, bytes int) int {
	return int(float64(bytes) * min(l.FollowShare/c.Rate, 1))
}
