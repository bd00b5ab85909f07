package recovery

import (
	"cmp"
	"slices"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// A client's trim may wait for days behind a cursor, and may be cancelled meanwhile. Two manifests have the trim, and two have its
// cancellation, before the client is told. To bring back a cancelled trim would destroy entries, and to drop one only keeps them.
// So a restore takes a held trim from the latest manifest, never from a backup, and only if it cannot have missed a cancellation.

// heldTrimOf returns a chain's [LogRecord.HeldTrim].
func (b *Recorder) heldTrimOf(c *chain.Chain) batch.Position {
	if c.TrimAsked <= c.Trim {
		return 0
	}
	return c.TrimAsked
}

// heldTrim returns the position up to which the rebuilt log is still to be trimmed, or zero.
// If the operator has chosen a history, the disks may be of another, in which the position meant other entries.
func (w *walk) heldTrim() batch.Position {
	if len(w.records) == 0 || len(w.e.missing()) > 1 || !w.e.remembers || len(w.e.descent.From) > 0 {
		return 0
	}
	latest := slices.MaxFunc(w.records, func(a, b LogRecord) int { return cmp.Compare(a.Version, b.Version) })
	if history := w.e.latestHistory(w.logEvidence); history != 0 && !slices.Contains(latest.Restores, history) ||
		slices.ContainsFunc(w.records, func(other LogRecord) bool { return other.Store != latest.Store }) {
		return 0 // Versions can be compared only within one store.
	}
	if backup := w.backedUp(); backup.Covers(latest.Store, int64(latest.Version)) {
		return min(latest.HeldTrim, backup.TrimAsked)
	}
	return latest.HeldTrim
}
