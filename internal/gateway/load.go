package gateway

import (
	"time"

	"github.com/switchyard-log/switchyard/internal/virtuallog"
)

// loadSeconds is how far back a [Load] looks, at most.
const loadSeconds = 3

// A Load is what one log's appends have lately been like, at one gateway or added up over several.
type Load struct {
	// Rate is the entries acknowledged in a second.
	Rate float64
	// Waits counts the appends that were answered, by their index in [WaitBounds].
	Waits map[int]uint64
	// Backlog is the entries that wait for an answer now.
	Backlog uint64
	// Standing is the least age that the oldest waiting append had at any look. A burst
	// drains and leaves it at zero. A log that cannot keep up never gets to drain.
	Standing time.Duration
}

// Add adds another gateway's load.
func (l *Load) Add(other Load) {
	l.Rate, l.Backlog, l.Standing = l.Rate+other.Rate, l.Backlog+other.Backlog, max(l.Standing, other.Standing)
	if l.Waits == nil {
		l.Waits = map[int]uint64{}
	}
	for i, n := range other.Waits {
		l.Waits[i] += n
	}
}

// Latency is a quantile of the waits, rounded up to a bound, or zero if there were none.
func (l *Load) Latency(quantile float64) time.Duration {
	var total, below uint64
	for _, n := range l.Waits {
		total += n
	}
	for i, bound := range WaitBounds {
		if below += l.Waits[i]; float64(below) >= quantile*float64(total) || i == len(WaitBounds)-1 {
			return bound * time.Duration(min(total, 1))
		}
	}
	return 0
}

// A look is a door's counts at one moment.
type look struct {
	at      time.Time
	traffic Traffic
	oldest  time.Duration
}

func (d *door) look(now time.Time) look {
	l := look{at: now, traffic: d.traffic}
	if len(d.outbox.queue) > 0 {
		l.oldest = now.Sub(d.outbox.queue[0].arrived)
	}
	return l
}

// sampleLoads is called once a second.
func (g *Gateway) sampleLoads() {
	for _, d := range g.doors {
		d.looks = append(d.looks[:copy(d.looks, d.looks[max(0, len(d.looks)+1-loadSeconds):])], d.look(g.endpoint.Now()))
	}
}

// LoadOf returns a log's load at this gateway.
func (g *Gateway) LoadOf(log *virtuallog.Log) (load Load) {
	d := g.doors[log]
	if d == nil {
		return load
	}
	now := d.look(g.endpoint.Now())
	first := d.looks[0]
	load.Rate = float64(now.traffic.Entries-first.traffic.Entries) / max(now.at.Sub(first.at).Seconds(), 1)
	for i, n := range now.traffic.Waits {
		if n > first.traffic.Waits[i] {
			load.Add(Load{Waits: map[int]uint64{i: n - first.traffic.Waits[i]}})
		}
	}
	for _, r := range d.outbox.queue {
		for i := range r.records {
			load.Backlog += uint64(r.records[i].Count)
		}
	}
	load.Standing = now.oldest
	for _, l := range d.looks {
		load.Standing = min(load.Standing, l.oldest)
	}
	return load
}
