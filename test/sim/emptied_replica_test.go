package sim

import (
	"testing"

	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
)

// On three nodes n1 and n2 commit an append that n3 misses. n2 loses that write, and n1, which alone could tell, returns empty.
func TestAReplicaThatLosesItsLastWriteDoesNotEndASegmentBesideAnEmptiedOne(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "emptied-replica-counts") {
		return
	}
	tell(t, setting{}, func(s *scenario) {
		s.keepInUse()
		earlier, mend := s.n2.backUp(), s.drop(messages("quorum.append", "", "n3"))
		last := s.write(s.n1)
		s.n1.cutPower()
		s.n2.cutPower()
		s.n1.wipe()
		s.n2.restore(earlier)
		mend()
		s.n1.start()
		s.n2.start()
		s.keepsOrWaits(last)
	})
}
