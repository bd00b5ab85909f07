package sim

import (
	"testing"
	"time"
)

// The sequencer's writes queue for so long that each times out, while its pings and its begins get through. Any other node could serve.
func TestALogOnEtcdLeavesASequencerWhoseUplinkIsSlow(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, large: true}, func(s *scenario) {
		s.swapTo(centralName, "n1")
		s.mending(s.net.addRule(func(m *message) bool {
			next := s.chain().Successor
			if !messages("central.append", "n1", "")(m) || next != nil && next.Sequencer == "n1" && s.audit.dossiers[next.Placement.ID].committed == 0 {
				return false
			}
			s.net.deliverAfter(10*time.Second, m)
			return true
		}))
		s.mending(s.task.Every(200*time.Millisecond, func() { s.start(s.n2) }).Cancel)
		s.soon(30*time.Second, "the log has left n1", func() bool { return s.chain().Open().Sequencer != "n1" })
	})
}

// The sequencer has queued more than its link carries in half a minute, and each begin of its own waits behind that.
func TestALogLeavesASequencerThatCannotSucceedItself(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 7, busy: true, large: true}, func(s *scenario) {
		s.swapTo("striped", "n1")
		b := s.busy(0)
		defer b.stop()
		s.wait(2 * time.Second)
		s.n1.link = &link{rate: busyRate / 10}
		s.soon(10*time.Second, "the log has left n1", func() bool { return s.chain().Open().Sequencer != "n1" })
		s.wait(2 * time.Second)
		b.worstLag(time.Second) // The appends must go on.
		s.n1.link = nil
		clear(s.net.links) // What n1 sends next no longer waits for what it has queued.
	})
}

// Whenever n1 has the log its answers queue, so another node takes over. Without the log n1 looks well.
func TestAPinnedLogReturnsEverMoreRarelyToANodeThatCannotServeIt(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, large: true}, func(s *scenario) {
		s.succeed(s.tryPin(new(true), "", "n1", "n2", "n3"))
		s.drop(messages("sequencer.submit.reply", "n1", ""))
		s.drop(messages("sequencer.probe.reply", "n1", ""))
		s.mending(s.task.Every(200*time.Millisecond, func() { s.start(s.n2) }).Cancel)
		s.wait(45 * time.Second)
		returns := 0
		for segment := range s.chain().All() {
			if segment.Origin.Reason == "the log is pinned to n1" {
				returns++
			}
		}
		s.expect(returns >= 1 && returns <= 2, "the log returned to n1 %d times", returns)
	})
}

// None of the sequencer's writes arrives, and the first node that it asks to take over never hears of it.
func TestALogLeavesASequencerThatCannotSucceedItselfThoughItsRescuerFails(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, large: true}, func(s *scenario) {
		s.hold(func(m *message) bool { return messages("quorum.append", "n1", "")(m) && m.to != "n1" })
		s.at(messages("controller.takeover", "n1", ""), func() bool { return true })
		s.start(s.n1)
		s.soon(20*time.Second, "the log has left n1", func() bool { return s.chain().Open().Sequencer != "n1" })
	})
}
