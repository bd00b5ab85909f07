package sim

import (
	"testing"
	"time"
)

// The sequencer gets every ping, probe and tail check, and no append.
func TestALogLeavesASequencerThatGetsPingsButNoAppends(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, large: true}, func(s *scenario) {
		s.drop(messages("sequencer.submit", "", "n1"))
		a := s.start(s.n3)
		s.soon(5*time.Second, "the append has its answer", a.answered)
		s.expect(s.chain().Open().Sequencer != "n3", "the node that may have been at fault has taken the log")
	})
}

func TestOneGatewayThatStarvesMovesNoLogThatServesAnother(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, large: true}, func(s *scenario) {
		s.drop(func(m *message) bool { return messages("sequencer.submit", "n3", "")(m) && m.to != "n3" })
		s.mending(s.task.Every(200*time.Millisecond, func() { s.start(s.n2) }).Cancel)
		s.start(s.n3)
		s.wait(20 * time.Second)
		s.expect(s.chain().Open().Sequencer == "n1", "the log has moved to %s", s.chain().Open().Sequencer)
	})
}

// So it looks from a gateway behind a backlog of seconds, at either end.
func TestAppendsThatReachTheSequencerMoveNoLogHoweverLateTheirAnswers(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, large: true}, func(s *scenario) {
		s.hold(messages("sequencer.submit"+replySuffix, "n1", ""))
		s.mending(s.task.Every(200*time.Millisecond, func() { s.start(s.n2); s.start(s.n3) }).Cancel)
		s.wait(20 * time.Second)
		s.expect(s.chain().Open().Sequencer == "n1", "the log has moved to %s", s.chain().Open().Sequencer)
	})
}

func TestADormantLogLeavesASequencerThatGetsPingsButNoAppends(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.write(s.n2)
		s.awaitDormancy()
		s.drop(messages("sequencer.submit", "", "n1"))
		s.soon(5*time.Second, "the append has its answer", s.start(s.n3).answered)
	})
}
