package virtuallog

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// A heat counts the times that this node has heard of new entries in a log. The count halves in every [RestAfter].
//
// So one append never makes a log busy, and a log with an append every few seconds stays busy through a chance gap.
type heat struct {
	count float64
	asOf  time.Time
}

const (
	busyHeat = 1.25
	// maxHeat lets the busiest log count as idle about 40 s after its last append.
	maxHeat = 20
)

func (h heat) at(now time.Time) float64 {
	return h.count * math.Exp2(-float64(now.Sub(h.asOf).Abs())/float64(RestAfter))
}

func (h *heat) add(now time.Time) { *h = heat{min(h.at(now)+1, maxHeat), now} }

// Busy reports whether the log has lately grown more than once, as far as this node knows, so that another append is likely soon.
func (l *Log) Busy() bool { return l.heat.at(l.logs.Now()) > busyHeat }

// Busiest lists the logs that are awake and [Log.Busy], beginning with those whose next append is likely to come soonest.
func (ls *Logs) Busiest() (busy []*Log) {
	now := ls.Now()
	for _, l := range ls.awake {
		if l.heat = (heat{l.heat.at(now), now}); l.heat.count > busyHeat {
			busy = append(busy, l)
		}
	}
	slices.SortFunc(busy, func(a, b *Log) int { return cmp.Compare(b.heat.count, a.heat.count) })
	return busy
}
