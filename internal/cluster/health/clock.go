package health

import (
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/finding"
)

// A machine can come back from a reboot with a date that is a month out. If it applied
// "keep seven days" by that date, it would delete everything; if it sealed a segment,
// the others would take that segment for a month old. So whatever is deleted for its age
// goes by a majority of the nodes' clocks, which they report with each ping. Any majority
// includes a right clock as long as the wrong ones are a minority.

// maxSkew is how far apart clocks may be and still agree.
const maxSkew = 10 * time.Second

// Reached returns a time that the clocks of a majority of the nodes have reached, and that
// is therefore not in the future. It is the zero time if too few nodes answer.
func (t *Table) Reached() time.Time {
	earliest, _ := t.majorityTime(time.Time{})
	return earliest
}

// Now is this node's clock, unless that disagrees with the majority's.
func (t *Table) Now() time.Time {
	now, _ := t.Agreed()
	return now
}

// Agreed is [Table.Now], and reports whether a majority agrees on the time. If none does, this node's clock may be the wrong one.
func (t *Table) Agreed() (_ time.Time, ok bool) {
	now := t.endpoint.Now()
	agreed := t.DateOf(now.Add(-pingTimeout))
	if !agreed.IsZero() && now.Sub(agreed).Abs() > maxSkew {
		return agreed, true
	}
	return now, !agreed.IsZero()
}

// DateOf returns a date for an event that this node had seen by the given time of its own.
// The date is never before the event, because a majority of the clocks, read after the
// event, had not passed it. It is the zero time until such a majority answers and agrees.
func (t *Table) DateOf(seen time.Time) time.Time {
	earliest, latest := t.majorityTime(seen)
	if latest.Sub(earliest) > maxSkew {
		return time.Time{}
	}
	return latest
}

// majorityTime returns the latest time that a majority of the clocks had reached, and the
// earliest that a majority had not passed. It uses only answers to pings sent since a time.
// This node's clock only orders its own events here, so it may be as wrong as any.
func (t *Table) majorityTime(since time.Time) (earliest, latest time.Time) {
	var clocks []time.Time
	for _, p := range t.peers {
		if p.Up && !p.Asked.Before(since) {
			clocks = append(clocks, time.Unix(0, p.Clock).UTC())
		}
	}
	majority := len(t.peers)/2 + 1
	if !t.listed || len(clocks) < majority {
		return time.Time{}, time.Time{}
	}
	slices.SortFunc(clocks, time.Time.Compare)
	return clocks[len(clocks)-majority], clocks[majority-1]
}

// ClockProblems names the nodes whose clocks disagree with the majority's.
func (t *Table) ClockProblems() []finding.Finding {
	// A node that has just woken from a pause holds answers of very different ages.
	recently := t.endpoint.Now().Add(-pingTimeout)
	earliest, latest := t.majorityTime(recently)
	if apart := latest.Sub(earliest); apart > maxSkew {
		return finding.ClocksApart.Only(apart.Round(maxSkew))
	}
	var problems []finding.Finding
	for _, p := range t.peers {
		if off := time.Unix(0, p.Clock).Sub(latest); p.Up && p.Asked.After(recently) && !latest.IsZero() && off.Abs() > maxSkew {
			direction := "ahead of"
			if off < 0 {
				direction = "behind"
			}
			problems = append(problems, finding.ClockOff.With(p.Name, off.Abs().Round(maxSkew), direction))
		}
	}
	return problems
}

// A Timekeeper bounds the present for what cannot wait until the clocks agree.
type Timekeeper struct {
	table *Table
	began time.Time
	// agreed is the last time that a majority agreed on, and at is this node's clock then.
	agreed, at time.Time
}

// Timekeeper returns a new one.
func (t *Table) Timekeeper() *Timekeeper { return &Timekeeper{table: t, began: t.endpoint.Now()} }

// Now returns the earliest that it may be, and how much later. While no majority agrees, the last agreed
// time runs on, unless it has left the clocks that answer behind, as after a suspend. Failing that, any of those may be right.
// It is not ok in a node's first moments, before others have had time to answer.
func (k *Timekeeper) Now() (_ time.Time, doubt time.Duration, ok bool) {
	own := k.table.endpoint.Now()
	if now, ok := k.table.Agreed(); ok {
		k.agreed, k.at = now, own
		return now, 0, true
	}
	earliest, latest, others := own, own, 0
	for _, p := range k.table.peers {
		if clock := time.Unix(0, p.Clock); p.Name != k.table.endpoint.Name && p.Up && own.Sub(p.Asked) < pingTimeout {
			if others++; clock.Before(earliest) {
				earliest = clock
			} else if clock.After(latest) {
				latest = clock
			}
		}
	}
	switch kept := k.agreed.Add(own.Sub(k.at)); {
	case !k.at.IsZero() && (others == 0 || earliest.Sub(kept) <= maxSkew && kept.Sub(latest) <= maxSkew):
		return kept, 0, true
	case latest.Sub(earliest) > maxSkew:
		return earliest, latest.Sub(earliest), true
	}
	return own, 0, others > 0 || own.Sub(k.began) > pingTimeout
}
