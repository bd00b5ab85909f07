package virtuallog

import (
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/loop"
)

// RestAfter is the default of [Logs.AwakeFor].
const RestAfter = 10 * time.Second

// Stir notes that something has happened to the log, or is under way.
func (l *Log) Stir() { l.stir(l.logs.Now()) }

func (l *Log) stir(now time.Time) {
	if !l.Awake() {
		l.logs.recheck(l)
		if l.logs.awake = append(l.logs.awake, l); len(l.logs.awake) == 1 {
			l.logs.After(l.logs.AwakeFor, l.logs.dropIdle)
		}
	}
	l.stirred = now
	l.logs.stirs++
}

// Awake reports whether the log has lately been stirred on this node.
func (l *Log) Awake() bool { return !l.stirred.IsZero() }

// Changes returns a number that stands still while no log is stirred and nothing is written to the metadata store.
func (ls *Logs) Changes() uint64 { return ls.stirs + ls.Store.Changes() }

// Awake lists the logs that have lately been stirred. It takes no time for the others, of which there may be thousands.
func (ls *Logs) Awake() []*Log { return slices.Clone(ls.awake) }

// OnIdle calls f whenever a log leaves [Logs.Awake].
func (ls *Logs) OnIdle(f func(*Log)) { ls.onIdle = append(ls.onIdle, f) }

// dropIdle takes the logs that have not been stirred off the list. Its timer is set only while the list has any.
func (ls *Logs) dropIdle() {
	var idle []*Log
	now := ls.Now()
	ls.awake = slices.DeleteFunc(ls.awake, func(l *Log) bool {
		if now.Sub(l.stirred) >= ls.AwakeFor {
			l.stirred, idle = time.Time{}, append(idle, l)
		}
		return !l.Awake()
	})
	if len(ls.awake) > 0 {
		ls.After(ls.AwakeFor/8, ls.dropIdle)
	}
	if len(idle) == 0 {
		return
	}
	ls.Go(func(t *loop.Task) {
		for i, l := range idle {
			t.Breathe(i)
			for _, f := range ls.onIdle {
				f(l)
			}
		}
	})
}
