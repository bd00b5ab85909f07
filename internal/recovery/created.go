package recovery

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

// A new log is saved at once, since a restore that lacks a machine does not go on by itself with a log that no manifest names.
// To make all the records again for each new log would take half of a node's time while thousands are being made.
// So among many logs a new one's record is only added, and the others stay as they were last made and encoded.

// restPerLog spaces those saves, each of which still writes the whole file. It is less than making a record again would take.
const restPerLog = 4 * time.Microsecond

// noteChain has a change to a chain saved at once, if no copy would show it.
func (b *Recorder) noteChain(name string) {
	was, now := b.recorded[name], b.logs.Store.Chain(name)
	b.noteHeld(now)
	if now != nil && (was == nil || was.ID != now.ID) {
		b.unsaved[name] = now.ID
	} else if now == nil {
		delete(b.unsaved, name)
	}
	switch {
	case was == nil && now != nil && len(b.recorded) > fewLogs:
		b.created = append(b.created, name)
		b.wanted.Broadcast()
	case urgent(was, now):
		b.ask()
	}
}

// AwaitCreated waits until this node has saved a manifest that names a new log, since a restore
// disables a log that no node remembers. That save began with the log, so it has usually ended.
// A disk that fails or hangs holds up nothing: the other nodes are saving theirs too.
func (b *Recorder) AwaitCreated(t *loop.Task, name string) {
	for end := t.Now().Add(announceTimeout); b.unsaved[name] != 0 && t.Now().Before(end); {
		b.ended.WaitFor(t, end.Sub(t.Now()))
	}
}

// noteSaved is called as each save ends.
func (b *Recorder) noteSaved() {
	maps.DeleteFunc(b.unsaved, func(name string, id uint64) bool { return b.recorded[name] != nil && b.recorded[name].ID == id })
	b.ended.Broadcast()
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

// recordCreated reports whether all the new logs needed only a record of their own. Otherwise it adds none.
func (b *Recorder) recordCreated(t *loop.Task) bool {
	var records []LogRecord
	names, chains := b.created, map[uint64]*chain.Chain{}
	b.created = nil
	for _, name := range names {
		c := b.logs.Store.Chain(name)
		if was := b.recorded[name]; !urgent(was, c) {
			continue // A whole save has had it.
		} else if was != nil || c == nil || c.Rebuild != 0 || c.Recovery != nil {
			return false
		}
		if chains[c.ID] == c {
			continue // It is listed twice.
		}
		_, found := slices.BinarySearchFunc(b.manifest.Logs, c.ID, func(record LogRecord, id uint64) int { return cmp.Compare(record.ID, id) })
		if found || chains[c.ID] != nil {
			return false
		}
		records, chains[c.ID] = append(records, b.recordLog(t, c, LogRecord{})), c
	}
	for _, record := range records {
		b.recorded[record.Name] = chains[record.ID]
	}
	b.mergeRecords(records)
	return true
}

// mergeRecords puts new records in their places in the manifest. It goes from the end, so that each old record moves only once.
func (b *Recorder) mergeRecords(records []LogRecord) {
	slices.SortFunc(records, func(a, b LogRecord) int { return cmp.Compare(a.ID, b.ID) })
	old := len(b.manifest.Logs)
	logs, encoded := append(b.manifest.Logs, records...), append(b.encodedLogs, make([][]byte, len(records))...)
	for before, record := range slices.Backward(records) {
		for ; old > 0 && logs[old-1].ID > record.ID; old-- {
			logs[old+before], encoded[old+before] = logs[old-1], encoded[old-1]
		}
		logs[old+before], encoded[old+before] = record, nil
	}
	b.manifest.Logs, b.encodedLogs = logs, encoded
}
