package recovery

import (
	"slices"

	"github.com/switchyard-log/switchyard/internal/meta/lineage"
)

// A machine that misses a restore may be the only one that knows of some log. The restored cluster can then give that log's name
// to another, and delete that. Deletions are recorded by ID, so none of them names the first log.

// missedRestore reports whether some disk has served a restored history that none of the disks which remember a log has served.
func (e *evidence) missedRestore(l *logEvidence) bool {
	parent := lineage.Number(e.descent.Parent())
	if len(e.descent.From) == 0 || len(l.records) == 0 || slices.ContainsFunc(l.records, func(record LogRecord) bool { return record.Store == parent }) {
		return false
	}
	return slices.ContainsFunc(e.served, func(id string) bool { return id != lineage.ID(e.restore) && !slices.Contains(l.served, id) })
}
