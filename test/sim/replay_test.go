package sim

import (
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

func TestAStandbyThatIsReplacedDuringItsReplayAppliesNoBatchTwice(t *testing.T) {
	tell(t, setting{nodes: 4}, func(s *story) {
		// The standby's table falls behind. It and the replicas then take n1 for lost, and is slow to read what it lacks.
		noFeed := s.drop(messages("sequencer.feed", "n4", "n1"))
		for range 3 {
			s.write(s.n1)
		}
		own, replay := s.chain().Successor.ID, func() {}
		s.at(messages("quorum.read.reply", "", "n4"), func() bool { // That read is the seal's.
			replay = s.hold(messages("quorum.read", "n4", ""))
			return false
		})
		begin := s.hold(func(m *message) bool {
			return messages("quorum.append", "n1", "")(m) && len(batch.Batch(m.frame.Blobs[0]).Description()) > 0
		})
		mend := s.drop(messages("", "", "n1"))
		for _, voter := range []string{"n2", "n3", "n4"} {
			s.net.reset("n1", voter)
		}
		s.soon(time.Second, "the standby has sealed the segment", func() bool { return len(s.open().tails) > 0 })
		s.wait(5 * time.Millisecond)
		noFeed()
		mend()
		reconnect := s.hold(messages("sequencer.progress", "n1", "n4"))
		s.send(s.n1)
		s.soon(time.Second, "n1 has replaced the standby's successor", func() bool { return s.chain().SuccessorID() != own })

		// As the standby of a segment that is still open, it could now be fed the same batches.
		s.wait(20 * time.Millisecond)
		replay()
		s.wait(20 * time.Millisecond)
		reconnect()
		begin()
	})
}
