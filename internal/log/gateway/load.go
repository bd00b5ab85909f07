package gateway

import (
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
)

const (
	// loadSeconds is how far back a [Load] looks, at most.
	loadSeconds = 3
	// A burst makes a queue that drains. A log that cannot keep up has one that is long at every
	// look. Streams are pushed back at a few MiB, and the rest of their backlog waits unseen in the
	// clients, so the queue of a fast log is long by its size before it is by its age.
	standingAge   = 250 * time.Millisecond
	standingBytes = 4 << 20
)

// A Load is what one log's appends have lately been like, at one gateway or added up over several.
type Load struct {
	// Rate is the entries acknowledged in a second.
	Rate float64
	// Waits counts the appends that were answered, by their index in [WaitBounds].
	Waits map[int]uint64
	// Backlog is the entries that wait for an answer now.
	Backlog uint64
	// Saturated is set if the appends that wait have not drained for seconds.
	Saturated bool
}

// Add adds another gateway's load.
func (l *Load) Add(other Load) {
	l.Rate, l.Backlog, l.Saturated = l.Rate+other.Rate, l.Backlog+other.Backlog, l.Saturated || other.Saturated
	if l.Waits == nil {
		l.Waits = map[int]uint64{}
	}
	for i, n := range other.Waits {
		l.Waits[i] += n
	}
}

// Prompt reports whether appends were answered, and nearly all in well under the time that makes a queue long.
func (l *Load) Prompt() bool {
	return len(l.Waits) > 0 && !l.Saturated && l.Latency(0.99) <= standingAge/2
}

// Latency is a quantile of the waits, rounded up to a bound, or zero if there were none.
func (l *Load) Latency(quantile float64) time.Duration {
	var total, below uint64
	for _, n := range l.Waits {
		total += n
	}
	for i, bound := range WaitBounds {
		below += l.Waits[i]
		if float64(below) >= quantile*float64(total) || i == len(WaitBounds)-1 {
			return bound * time.Duration(min(total, 1))
		}
	}
	return 0
}

// A look is a logState's counts at one moment.
type look struct {
	at      time.Time
	traffic Traffic
	long    bool // the queue was
}

// look does not call a queue long that waits for a link to be mended, since sending less would not help.
func (g *Gateway) look(log *virtuallog.Log, d *logState) look {
	o, now := &d.outbox, g.endpoint.Now()
	l := look{at: now, traffic: d.traffic}
	l.long = o.queue.Len() > 0 && (now.Sub(o.queue.Items()[0].arrived) > standingAge || o.unsentBytes+o.window.Bytes() > standingBytes)
	if l.long && o.target != nil {
		sequencer := g.peers.Get(log.Chain.Open().Sequencer)
		l.long = !sequencer.Down || now.Sub(sequencer.Since) < standingAge
	}
	return l
}

// sampleLoad is called once a second.
func (g *Gateway) sampleLoad(log *virtuallog.Log, d *logState) {
	if n := len(d.looks); n > 0 && d.looks[n-1].traffic.Waits != d.traffic.Waits {
		g.thisSecond.Add(Load{Waits: waitsBetween(&d.looks[n-1].traffic, &d.traffic)})
	}
	d.looks = append(d.looks[:copy(d.looks, d.looks[max(0, len(d.looks)+1-loadSeconds):])], g.look(log, d))
}

func waitsBetween(before, after *Traffic) (waits map[int]uint64) {
	for i, n := range after.Waits {
		if n > before.Waits[i] {
			if waits == nil {
				waits = map[int]uint64{}
			}
			waits[i] = n - before.Waits[i]
		}
	}
	return waits
}

// forgetLooks reports whether a log has had no appends here since its oldest look, and if so drops the looks until it is next used.
func (g *Gateway) forgetLooks(log *virtuallog.Log) bool {
	d := g.logStates[log]
	if d != nil && d.outbox.queue.Len() == 0 && d.traffic.Waits == d.looks[0].traffic.Waits {
		d.looks = nil
	}
	return d == nil || d.looks == nil
}

// Loaded lists the logs that may have a load at this gateway. The caller must not modify or keep the list.
func (g *Gateway) Loaded() []*virtuallog.Log { return g.used }

// LoadOf returns a log's load at this gateway.
func (g *Gateway) LoadOf(log *virtuallog.Log) (load Load) {
	d := g.logStates[log]
	if d == nil || d.looks == nil {
		return load
	}
	now := g.look(log, d)
	first := d.looks[0]
	load.Rate = float64(now.traffic.Entries-first.traffic.Entries) / max(now.at.Sub(first.at).Seconds(), 1)
	load.Waits = waitsBetween(&first.traffic, &now.traffic)
	for _, r := range d.outbox.queue.Items() {
		for i := range r.Records {
			load.Backlog += uint64(r.Records[i].Count)
		}
	}
	load.Saturated = d.saturated(now)
	return load
}

func (d *logState) saturated(now look) bool {
	return now.long && !slices.ContainsFunc(d.looks, func(l look) bool { return !l.long })
}
