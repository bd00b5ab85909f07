package virtuallog

import (
	"slices"
	"time"
)

// RestAfter is how long a log stays awake once nothing happens to it.
const RestAfter = 10 * time.Second

// Stir notes that something has happened to the log, or is under way.
func (l *Log) Stir() { l.stir(l.logs.Now()) }

func (l *Log) stir(now time.Time) {
	if l.stirred.IsZero() {
		l.logs.awake = append(l.logs.awake, l)
	}
	l.stirred = now
	l.logs.stirs++
}

// Changes returns a number that stands still while no log is stirred and nothing is written to the metadata store.
func (ls *Logs) Changes() uint64 { return ls.stirs + ls.Store.Changes() }

// Busiest lists the logs that are [Log.Busy], beginning with those whose next append is likely to come soonest.
func (ls *Logs) Busiest() (busy []*Log) {
	now := ls.Now()
	for _, l := range ls.awake {
		if l.busyAt(now) {
			busy = append(busy, l)
		}
	}
	slices.SortFunc(busy, func(a, b *Log) int { return b.grew[1].Compare(a.grew[1]) })
	return busy
}

// Awake lists the logs that have lately been stirred. It takes no time for the others, of which there may be thousands.
func (ls *Logs) Awake() []*Log {
	now := ls.Now()
	ls.awake = slices.DeleteFunc(ls.awake, func(l *Log) bool {
		if l.Deleted || now.Sub(l.stirred) >= RestAfter {
			l.stirred = time.Time{}
		}
		return l.stirred.IsZero()
	})
	return slices.Clone(ls.awake)
}
