package virtuallog

import (
	"time"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

const (
	// A log's growth is measured over at least growthPeriod, and counts as ended if there has been none for growthLasts.
	growthPeriod, growthLasts = 500 * time.Millisecond, 5 * time.Second
	// A follower that is behind needs so many times the log's rate.
	catchUpFactor = 1.5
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
		g.rate = float64(l.BytesAfter(g.to)) / elapsed.Seconds()
	}
	g.to, g.at = l.commitPoint.Position, l.logs.Now()
}

// CatchUpRate is how many bytes a second a follower needs to gain on the log. The
// estimate is kept fresh by being asked for, since such a reader never waits at the tail.
func (l *Log) CatchUpRate() float64 {
	age := l.logs.Since(l.growth.at).Abs()
	if age >= growthPeriod {
		l.Poll()
	}
	if age > growthLasts {
		return 0
	}
	return catchUpFactor * l.growth.rate
}
