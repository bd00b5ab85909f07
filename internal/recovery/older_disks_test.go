package recovery_test

import (
	"testing"

	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
)

// restoreOlderDisks is [TestARestoreOfOlderDisksKeepsWhatWasArchivedSince], with a second segment that looks like a rehearsal's.
func restoreOlderDisks(t *testing.T, lineage bool, restore uint64) {
	tell(t, func(s *scenario) {
		first := s.write(chain.Description{Lineage: lineage}, 6)
		s.manifest.Logs[0].Open = chain.Link{ID: first.description.Segment.ID, End: first.batches[3].End()}
		next := first.next(6)
		next.Lineage, next.Restore = lineage, restore
		s.write(next, 5).commit = 6
		s.restore()
		s.expect("0-6 6-11", "is read-only")
	})
}

func TestARestoreOfOlderDisksKeepsWhatAnOlderVersionArchivedSince(t *testing.T) {
	if knownbug.Open(t, "older-disks-drop-archive") {
		return
	}
	restoreOlderDisks(t, false, 0)
}

func TestARestoreOfOlderDisksKeepsWhatWasArchivedAfterARestoreThatTheyMissed(t *testing.T) {
	if knownbug.Open(t, "older-disks-drop-archive") {
		return
	}
	restoreOlderDisks(t, true, 7)
}
