package recovery

import (
	"iter"
	"slices"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
)

// sameHistory reports whether a chain is sure to have the archives, relinks, gaps and salvages that were recorded for an earlier one.
// Finding those takes a walk over every segment. Each trim and each new cursor waits for a manifest, and a busy log has rolled
// since the last. So this looks only at what has changed, and says no unless that is ordinary.
func sameHistory(was, now *chain.Chain, recorded LogRecord) bool {
	if urgent(was, now) || was.Rebuild != now.Rebuild || recorded.Version != was.Version || len(recorded.Relinks)+len(recorded.Gaps)+len(recorded.Salvages) > 0 ||
		now.LostTo > now.Trim || now.Segments.At(0).Start > now.Trim {
		return false
	}
	// These are recorded whether or not any segment is there.
	standing := withArchive(withArchive(nil, now.Policy.Archive), now.Migration.Destination)
	ordinary := func(changed iter.Seq[*chain.Segment]) bool {
		for s := range changed {
			elsewhere := func(p loglet.Placement) bool {
				return !slices.Equal(withArchive(slices.Clone(standing), chain.DestinationOf(p)), standing)
			}
			if s.Shortened || s.Salvages > 0 || s.Unplaced() || slices.ContainsFunc(s.Placements(), elsewhere) {
				return false
			}
		}
		return true
	}
	return ordinary(now.Segments.ChangedSince(was.Segments)) && ordinary(was.Segments.ChangedSince(now.Segments))
}
