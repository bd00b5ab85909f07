package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/loop"
)

// advice is where a node would send the clients of the log. Asking is also what has it watch the other nodes.
func (s *scenario) advice(m *machine) []string {
	routes := m.node.engine.Gateway.Routes(s.task)
	if to, known := routes.Elsewhere["log"]; known {
		return to
	}
	return routes.Otherwise
}

func (s *scenario) cutFrom(name string, from ...string) {
	s.drop(func(m *message) bool {
		return m.from == name && slices.Contains(from, m.to) || m.to == name && slices.Contains(from, m.from)
	})
}

func TestANodeThatIsCutOffNamesTheOthers(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"n1", "n2"} { // the sequencer, and another
		tell(t, setting{nodes: 3}, func(s *scenario) {
			m := map[string]*machine{"n1": s.n1, "n2": s.n2}[name]
			others := slices.DeleteFunc([]string{"n1", "n2", "n3"}, func(other string) bool { return other == name })
			s.write(m)
			s.cutFrom(name, others...)
			s.start(m)
			s.soon(400*time.Millisecond, "the node advises the others", func() bool { return slices.Equal(s.advice(m), others) })
			s.expect(s.advice(s.n3) == nil, "n3 advises %q", s.advice(s.n3))
		})
	}
}

func TestANodeThatIsCutOffTogetherWithTheSequencerNamesTheOthers(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.write(s.n5)
		s.drop(across("n1", "n5"))
		s.start(s.n5)
		s.soon(400*time.Millisecond, "the node advises the others", func() bool { return slices.Equal(s.advice(s.n5), []string{"n2", "n3", "n4"}) })
	})
}

func TestANodeThatHasLostOnlyTheSequencerNamesThoseThatHaveNot(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		m, want := s.n5, []string{"n2", "n3", "n4"}
		if s.chain().Open().Standby == m.name { // It would take the log over.
			m, want = s.n4, []string{"n2", "n3", "n5"}
		}
		s.write(m)
		s.cutFrom(m.name, "n1")
		s.start(m)
		s.soon(500*time.Millisecond, "the node advises the others", func() bool { return slices.Equal(s.advice(m), want) })
	})
}

// Otherwise every failover would have all the clients of all the nodes connect to one another.
func TestNobodyIsAdvisedToLeaveWhileASequencerIsReplaced(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.write(s.n2)
		s.hold(messages("quorum.seal", "", ""))
		s.pause(s.n1)
		s.start(s.n2)
		for range 100 {
			s.wait(10 * time.Millisecond)
			s.expect(s.advice(s.n2) == nil, "n2 advises %q", s.advice(s.n2))
		}
		s.expect(s.chain().Open().Sequencer == "n1", "the failover was not held up")
	})
}

// laggingAdvice floods the log through n5, and returns the first nodes that n5 names as faster within some time.
func (s *scenario) laggingAdvice(within time.Duration) []string {
	flooding := s.task.Go(func(t *loop.Task) { (&scenario{client: s.client, task: t}).flood(s.n5, 8) })
	defer s.soon(10*time.Second, "the flood is answered", func() bool { return !flooding.Running() })
	defer s.heal()
	for began := s.now; s.now-began < within; s.wait(time.Second) {
		if to := s.n5.node.engine.Gateway.Routes(s.task).Faster["log"]; to != nil {
			return to
		}
	}
	return nil
}

func TestANodeWhoseOwnLinkHoldsAppendsUpNamesTheOthers(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, large: true, busy: true}, func(s *scenario) {
		s.slowToReceive(messages("", "n5", ""), 256<<10)
		to := s.laggingAdvice(6 * time.Second)
		s.expect(slices.Equal(to, []string{"n1", "n2", "n3", "n4"}), "n5 advises %q", to)
	})
}

func TestNobodyIsAdvisedToLeaveForAnOverload(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, large: true, busy: true}, func(s *scenario) {
		s.throttle(messages("", "", ""), 1<<20)
		to := s.laggingAdvice(10 * time.Second)
		s.expect(to == nil, "n5 advises %q", to)
	})
}
