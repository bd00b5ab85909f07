package sim

import (
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

func TestAStandbyThatIsReplacedDuringItsReplayAppliesNoBatchTwice(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 4}, func(s *scenario) {
		// The standby's table falls behind. It and the replicas then take n1 for lost, and is slow to read what it lacks.
		noDelta := s.drop(messages("sequencer.delta", "n4", "n1"))
		for range 3 {
			s.write(s.n1)
		}
		own, replay := s.chain().Successor.ID, func() {}
		s.at(messages("quorum.read.reply", "", "n4"), func() bool { // That read is the seal's.
			replay = s.hold(func(m *message) bool {
				return messages("quorum.read", "n4", "")(m) || messages("sequencer.heads", "n4", "")(m)
			})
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
		noDelta()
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

func TestAStandbyReplaysWithoutReadingTheEntries(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 4}, func(s *scenario) {
		s.write(s.n2)
		s.wait(100 * time.Millisecond)
		s.drop(messages("sequencer.delta", "n4", "n1"))
		s.drop(messages("sequencer.delta.reply", "n1", "n4"))
		var last sending
		for range 5 {
			last = s.write(s.n2)
		}
		s.at(messages("quorum.read.reply", "", "n4"), func() bool { // That read is the seal's.
			s.drop(messages("quorum.read", "n4", ""))
			return false
		})
		s.n1.cutPower()
		s.soon(500*time.Millisecond, "the standby has taken over", func() bool { return s.chain().Open().Sequencer == "n4" })
		s.retry(last, s.n2) // The history's check finds it if this lands again.
	})
}
