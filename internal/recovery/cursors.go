package recovery

import (
	"slices"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// A cursor that a restore lost, or brought back further on than it was, would let a trim pass its reader. So the manifests have
// the cursors, and two of them have one that is new or has gone back before its reader is told. A move forwards is not
// waited for: to lose one only keeps entries for longer.

// maxRecordedCursors bounds a manifest. Beyond it, each log's record has only its slowest few.
const maxRecordedCursors = 1 << 15

// mirroredCursors are those of all logs, by ID, as of a revision.
type mirroredCursors struct {
	revision metastore.Revision
	logs     map[uint64]map[string]batch.Position
	// behind is set while the mirror may lack the cursors of a log that has gone on after a restore.
	behind bool
}

// mirrorCursors brings [Recorder.cursors] up to date. The cursors' mirror may lag behind that
// of the chains, so it is first made to catch up if a rebuilt log's record is about to be taken from it for the first time.
func (b *Recorder) mirrorCursors(t *loop.Task, chains []*chain.Chain) {
	store := b.logs.Store
	for _, c := range chains {
		if was := b.recorded[c.Name]; c.Rebuild != 0 && c.Recovery == nil && (was == nil || was.Recovery != nil) {
			b.cursors.behind = true
		}
	}
	if b.cursors.behind {
		b.cursors.behind = t.Within(announceTimeout/2, store.SyncCursors) != nil
	}
	if revision := store.CursorsRevision(); revision != b.cursors.revision {
		var logs map[uint64]map[string]batch.Position
		store.Aside(t, func() { logs = store.Cursors.Positions(maxRecordedCursors) })
		b.cursors.revision, b.cursors.logs = revision, logs
	}
}

// HasCursors reports whether two manifests are known to have every cursor of the log with an ID, each no further on than it is.
// A move back at another node may have failed to reach them, so only this node's own rounds count.
func (b *Recorder) HasCursors(log uint64) bool {
	return b.logs.Store.Cursors.OnlyForwardsSince(log) <= b.recordedCursors
}

// recordedCursors merges what the nodes remember of a log's cursors. Of each store the latest record counts. Nothing
// says which of two stores was the later, so a cursor that both had is put where it holds more back.
func (l *logEvidence) recordedCursors() map[string]batch.Position {
	latest := map[uint64]LogRecord{}
	for _, record := range l.records {
		if record.CursorsRevision >= latest[record.Store].CursorsRevision {
			latest[record.Store] = record
		}
	}
	cursors := map[string]batch.Position{}
	for _, record := range latest {
		for name, p := range record.Cursors {
			if other, ok := cursors[name]; !ok || p < other {
				cursors[name] = p
			}
		}
	}
	return cursors
}

// restoreCursors writes the recorded cursors to the store, but moves none forwards if the backup is later than the records.
func (r *Rebuilder) restoreCursors(t *loop.Task, l *logEvidence) error {
	store, cursors := r.logs.Store, l.recordedCursors()
	later := func(record LogRecord) bool { return !l.backedUp().Covers(record.Store, int64(record.CursorsRevision)) }
	if len(cursors) > 0 && !slices.ContainsFunc(l.records, later) {
		if err := store.SyncCursors(t); err != nil {
			return err
		}
		store.Aside(t, func() {
			for _, stored := range store.Cursors.Of(l.id, "") {
				if stored.Position <= cursors[stored.Name] {
					delete(cursors, stored.Name)
				}
			}
		})
	}
	return store.RestoreCursors(t, l.old, l.name, l.id, cursors)
}

// latestSettings returns the record with the log's latest policy. The one that has heard of the highest commit point may not have it.
func (l *logEvidence) latestSettings() LogRecord {
	latest := l.records[len(l.records)-1]
	for _, record := range l.records {
		if record.Store == latest.Store && record.Version > latest.Version && record.Open.Number >= latest.Open.Number {
			latest = record
		}
	}
	if backup := l.backedUp(); backup.Covers(latest.Store, int64(latest.Version)) {
		p := &latest.Policy
		p.Retain, p.Cursors = p.Retain.Or(backup.Policy.Retain), p.Cursors.Or(backup.Policy.Cursors)
	}
	return latest
}

// backedUp may only make the log keep more. A store that has gone back counts its revisions again, so a backup may only seem later.
func (l *logEvidence) backedUp() chain.BackedUp {
	if l.known == nil || l.known.Recovery == nil {
		return chain.BackedUp{}
	}
	return l.known.Recovery.BackedUp
}
