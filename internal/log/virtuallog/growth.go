package virtuallog

import (
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/headroom"
	"github.com/switchyard-log/switchyard/internal/flow/stripe"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

const (
	// A log's growth is measured over at least growthPeriod. A log that has paused keeps its last rate, so that its followers make use of the pause.
	growthPeriod = 500 * time.Millisecond
	// A growth that has slowed is forgotten over about so many periods.
	growthMemory = 4
	// A follower is catching up if it is more than catchUpTime and catchUpBytes behind.
	catchUpTime, catchUpBytes = time.Second, 1 << 20
)

// A growth is how many bytes a second a log gained, until it reached a position at some time.
type growth struct {
	rate float64
	to   batch.Position
	at   time.Time
}

// measureGrowth takes note of a commit point that has just been given out.
func (l *Log) measureGrowth() {
	g := &l.growth
	elapsed := l.logs.Since(g.at).Abs()
	if elapsed < growthPeriod {
		return
	}
	if !g.at.IsZero() {
		// On busy machines a log grows in bursts. A follower must go on reading between them, so the rate falls only slowly.
		latest := float64(l.BytesAfter(g.to)) / elapsed.Seconds()
		g.rate = max(latest, g.rate+(latest-g.rate)/growthMemory)
	}
	g.to, g.at = l.commitPoint.Position, l.logs.Now()
}

// Growth is how many bytes a second the log has lately gained, as far as this node's readers have shown it.
func (l *Log) Growth() float64 { return l.growth.rate }

// CatchingUp reports whether a follower is so far behind that it reads as history does, with a claim. It is at a position, and its last entry had a time.
func (l *Log) CatchingUp(p batch.Position, last batch.Time) bool {
	return l.commitPoint.Time.UTC().Sub(last.UTC()) > catchUpTime && l.BytesAfter(p) > catchUpBytes
}

// claim is how many bytes a second this node must fetch so that each of its followers that is behind gains on the log.
// It is never zero, which would be no claim.
func (l *Log) claim() float64 { return max(l.CatchUpRate()*float64(l.behind)/stripe.Slots, 1) }

// mayClaim reports whether the reader has a claim while it is behind. Where a link may be full, only followers do.
func (s *scan) mayClaim() bool { return s.Follow || s.logs.Headroom.OnlyBusy() }

// noteBehind counts a follower among those that are behind, or no longer does.
func (s *scan) noteBehind(behind bool) {
	slots := 0
	if behind {
		slots = s.Share.Count()
	}
	s.behind, s.counted = s.behind+slots-s.counted, slots
}

// CatchUpRate is how many bytes a second a follower needs to gain on the log. The
// estimate is kept fresh by being asked for, since such a reader never waits at the tail.
func (l *Log) CatchUpRate() float64 {
	if l.logs.Since(l.growth.at).Abs() >= growthPeriod {
		l.Poll()
	}
	return headroom.CatchUpFactor * l.growth.rate
}
