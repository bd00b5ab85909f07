package repair

import (
	"cmp"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/background"
	"github.com/switchyard-log/switchyard/internal/log/sequencer"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loop"
)

// A policy is applied to a log that is awake every second. Nothing is appended to a dormant log, so its policy
// is applied only when it wakes, when its chain changes, when a cursor moves, when a quota is set, or when one of its segments comes of age.

// datesEvery bounds a wait for something that may come sooner than it seems, such as a misdated segment's age.
const datesEvery = time.Minute

func (k *Repairer) logWoke(log *virtuallog.Log) {
	if w := k.logStates[log]; w != nil && !w.Deleted && k.watchful(w) {
		w.trimming.Trigger()
	}
}

// followQuotas has the logs looked at again once they are under a quota of bytes stored, since [Repairer.overdue] then rolls even a small
// segment that has been trimmed. One pass serves all the quotas that were set meanwhile.
func (k *Repairer) followQuotas() {
	pass := k.newJob("applying quotas", background.After(retainEvery), func(t *loop.Task) error {
		for i, w := range k.allLogStates() {
			if t.Breathe(i); w == nil || w.Deleted {
				continue
			}
			if own := k.sequencers.Sequencer(w.Log); own != nil && own.HasStoredQuota() {
				k.reviewTrim(w)
			}
		}
		return nil
	})
	k.logs.Store.OnQuota(func(_ string, q metastore.Quota) {
		if q.StoredBytes > 0 {
			pass.Trigger()
		}
	})
}

// awaitDeadline has a dormant log's policy applied when that could next do anything. It was last
// applied to a chain whose stopwatch had a reading, when the open segment had an age.
func (k *Repairer) awaitDeadline(w *logState, own *sequencer.Sequencer, applied *chain.Chain, elapsed, age time.Duration) {
	var waits []time.Duration
	c := w.Chain
	if own.CommitPoint().Position > own.Segment.Start {
		archiveAge := cmp.Or(c.Policy.ArchiveAfter, idleAge)
		for _, due := range []time.Duration{retainEvery, trimmedAge, idleAge, c.Policy.Retain.Age / 2, c.Policy.Cursors.Age / 2, archiveAge} {
			if due > age { // These are the ages that [Repairer.overdue] goes by.
				waits = append(waits, due-age)
			}
		}
		if c.Policy.Archive.Protocol != "" && age >= archiveAge {
			waits = append(waits, datesEvery) // The roll waits for room in the metadata store.
		}
	}
	for _, limit := range []time.Duration{c.Policy.Retain.Age, c.Policy.Cursors.Age} {
		if young := applied.Segment(applied.Young(limit, elapsed)); limit > 0 && young.End != nil {
			waits = append(waits, min(cmp.Or(max(limit-applied.Age(young, elapsed), 0), datesEvery), datesEvery))
		}
	}
	if k.cursorsMoved(w) {
		waits = append(waits, retainEvery)
	} else if c.TrimTarget > c.Trim && !w.held {
		w.held, k.held = true, append(k.held, w)
		if !k.watchingCursors.Running() {
			k.watchingCursors = k.Go(k.watchCursors)
		}
	}
	if len(waits) > 0 {
		w.trimming.TriggerIn(max(slices.Min(waits), retainEvery))
	}
}

// watchCursors lasts while cursors hold back the trims of any dormant logs. It looks at those logs only after some cursor has changed.
func (k *Repairer) watchCursors(t *loop.Task) {
	for seen := metastore.Revision(-1); len(k.held) > 0; t.Sleep(retainEvery) {
		if revision := k.logs.Store.CursorsRevision(); revision != seen {
			seen = revision
			k.held = slices.DeleteFunc(k.held, func(w *logState) bool {
				if w.held = !w.Deleted && w.Chain.TrimTarget > w.Chain.Trim; w.held && k.cursorsMoved(w) {
					w.held = false
					k.reviewTrim(w)
				}
				return !w.held
			})
		}
	}
}
