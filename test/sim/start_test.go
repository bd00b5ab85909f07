package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// restart has a node serve clients again while the answers to its pings are held
// for a time: those of one node, or with a blank those of all.
func (s *scenario) restart(m *machine, late string, by time.Duration) {
	m.kill()
	release := s.hold(messages("peers.ping.reply", late, m.name))
	m.start()
	s.soon(time.Second, "the node serves clients", m.ready)
	s.task.After(by, release)
}

// createOther makes a second log through a node, and returns its first segment.
func (s *scenario) createOther(m *machine, nodes ...string) *chain.Segment {
	other := s.newClient("other")
	s.succeed(other.create(s.task, m, chain.SwapRequest{ID: 2, Nodes: nodes}))
	return other.chain().Segment(0)
}

func TestANodeThatHasJustStartedWaitsToHearFromAMajority(t *testing.T) {
	t.Parallel()
	for name, late := range map[string]time.Duration{"not yet heard": 30 * time.Millisecond, "taken to be down": 250 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			tell(t, setting{nodes: 4}, func(s *scenario) {
				s.restart(s.n4, "", late)
				s.succeed(s.swap(s.task, s.n4, chain.SwapRequest{}, forever))
				s.restart(s.n4, "", late)
				s.createOther(s.n4)
			})
		})
	}
}

func TestANewLogDoesNotPassOverANodeThatIsYetToAnswer(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 4}, func(s *scenario) {
		s.restart(s.n4, "n2", 30*time.Millisecond)
		first := s.createOther(s.n4, "n2")
		s.expect(first.Sequencer == "n2", "the sequencer is %s", first.Sequencer)
	})
}

func TestOnlyAMissingMajorityDelaysANewLogAndNotForLong(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.pause(s.n3)
		s.wait(time.Second)
		began := s.now
		first := s.createOther(s.n1)
		s.expect(slices.ContainsFunc(first.Placement.Members, func(m loglet.Member) bool { return m.Incarnation == 0 }), "no member was down")
		s.expect(s.now-began < 100*time.Millisecond, "with one node down it took %v", s.now-began)

		s.pause(s.n2)
		s.wait(time.Second)
		began = s.now
		err := s.newClient("third").create(s.task, s.n1, chain.SwapRequest{ID: 3})
		s.expect(err != nil && s.now-began < time.Second, "with two down it gave %v after %v", err, s.now-began)
	})
}

func TestAStoppingSequencerHandsOverToNodesThatHaveJustReturned(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		for _, m := range []*machine{s.n2, s.n3} {
			s.restart(m, "", 0)
			s.wait(300 * time.Millisecond)
		}
		s.write(s.n2)
		s.expect(s.chain().Open().Sequencer == "n1", "the log has moved already")
		_, err := ask(s.task, s.n1, forever, func(t *loop.Task, n *node) (any, error) {
			n.engine.Drain(t, time.Second)
			return nil, nil
		})
		s.succeed(err)
		open := s.chain().Open()
		s.expect(open.Sequencer != "n1" && open.Origin.Kind == chain.ForStopping, "the log is on %s, since %s", open.Sequencer, open.Origin.Reason)
	})
}
