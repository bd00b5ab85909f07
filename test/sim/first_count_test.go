package sim

import (
	"testing"
	"time"
)

// A disk that does not know an incarnation of a segment passes for an older copy. So no other node may
// learn of an incarnation before its first count is on the disk.
func TestAnIncarnationThatDiesBeforeItsFirstCountIsInNoSegment(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.n3.kill()
		s.n3.start()
		s.stallDisk(s.n3)
		s.wait(20 * time.Millisecond)
		s.swapTo("quorum")
		for _, m := range s.chain().Open().Placement.Members {
			s.expect(m.Incarnation != s.n3.node.engine.Incarnation, "the segment names an incarnation that n3's disk does not know")
		}
		s.n3.kill()
		s.n3.start()
		s.write(s.n1)
	})
}
