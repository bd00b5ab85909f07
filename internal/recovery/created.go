package recovery

import (
	"cmp"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/loop"
)

// A new log is saved at once, since a restore that lacks a machine does not go on by itself with a log that no manifest names.
// To make all the records again for each new log would take half of a node's time while thousands are being made.
// So among many logs a new one's record is only added, and the others stay as they were last made and encoded.

// restPerLog spaces those saves, each of which still writes the whole file. It is less than making a record again would take.
const restPerLog = 4 * time.Microsecond

// noteChain has a change to a chain saved at once, if no copy would show it.
func (b *Recorder) noteChain(name string) {
	switch was, now := b.recorded[name], b.logs.Store.Chain(name); {
	case was == nil && now != nil && len(b.recorded) > fewLogs:
		b.created = append(b.created, name)
		b.wanted.Broadcast()
	case urgent(was, now):
		b.ask()
	}
}

// saveCreatedUntil saves the records of new logs until a time, or until a whole save is asked for.
func (b *Recorder) saveCreatedUntil(t *loop.Task, end time.Time) {
	var rested time.Time
	for b.served == b.asked && t.Now().Before(end) {
		switch {
		case len(b.created) == 0:
			if !b.wanted.WaitFor(t, end.Sub(t.Now())) {
				return
			}
		case t.Now().Before(rested):
			b.wanted.WaitFor(t, rested.Sub(t.Now()))
		case b.settled() && b.recordCreated(t):
			b.save(t)
			rested = t.Now().Add(time.Duration(len(b.recorded)) * restPerLog)
		default:
			b.ask()
		}
	}
}

// recordCreated reports whether all the new logs needed only a record of their own.
func (b *Recorder) recordCreated(t *loop.Task) bool {
	names := b.created
	b.created = nil
	for _, name := range names {
		c := b.logs.Store.Chain(name)
		if was := b.recorded[name]; !urgent(was, c) {
			continue // It is listed twice, or a whole save has had it.
		} else if was != nil || c == nil || c.Rebuild != 0 || c.Recovery != nil {
			return false
		}
		i, found := slices.BinarySearchFunc(b.manifest.Logs, c.ID, func(record LogRecord, id uint64) int { return cmp.Compare(record.ID, id) })
		if found {
			return false
		}
		b.manifest.Logs, b.encodedLogs = slices.Insert(b.manifest.Logs, i, b.recordLog(t, c, LogRecord{})), slices.Insert(b.encodedLogs, i, nil)
		b.recorded[name] = c
	}
	return true
}
