package sim

import (
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
)

func TestARepairersDecisionDoesNotOutliveARebuild(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 4}, func(s *scenario) {
		s.swapTo("quorum", "n1", "n2", "n3")
		s.write(s.n1)
		s.restore(nil, s.n4)
		s.wait(time.Second)
		held := s.chain()
		decision := held.Segment(0).Revised(func(s *chain.Segment) { s.Whole = false })

		s.bringBack([]*machine{s.n4})
		s.soon(rebuildLimit, "the log is rebuilt again", func() bool { return s.chain().Rebuild != held.Rebuild })
		s.expect(s.chain().Revise([]*chain.Segment{decision}) == nil, "a placement from before the rebuild would be put back")
		s.expect(s.awaitRebuild(s.task), "the log does not go on")
	})
}
