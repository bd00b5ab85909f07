package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

// awaitProblemWith waits until a node's status has a problem with some text.
func (s *scenario) awaitProblemWith(m *machine, text string) {
	s.soon(5*time.Second, "the status says "+text, func() bool {
		problems, _ := ask(s.task, m, forever, func(t *loop.Task, n *node) ([]string, error) { return n.engine.Problems(t), nil })
		return slices.ContainsFunc(problems, func(p string) bool { return strings.Contains(p, text) })
	})
}

func TestALogIsNotSealedByChoiceWhileTheStoreOnlyAnswersReads(t *testing.T) {
	t.Parallel()
	choices := map[string]func(*scenario){
		"a swap": func(s *scenario) {
			s.at(messages("quorum.prepare", "n1", ""), func() bool { s.mending(s.store.fill()); return false })
			s.inBackground(func(t *loop.Task) error { return s.swap(t, s.n1, chain.SwapRequest{}, forever) })
		},
		"a lost replica": func(s *scenario) {
			s.mending(s.store.fill())
			s.n3.kill()
		},
	}
	for name, choose := range choices {
		t.Run(name, func(t *testing.T) {
			tell(t, setting{nodes: 4}, func(s *scenario) {
				choose(s)
				s.awaitProblemWith(s.n2, "the metadata store takes no writes")
				s.write(s.n2)
				s.heal()
				s.awaitSegment(1)
			})
		})
	}
}

func TestASwapToADeadProtocolHoldsUpNoOtherHandover(t *testing.T) {
	t.Parallel()
	for name, victim := range map[string]string{"the sequencer is lost": "n1", "a replica is lost": "n3"} {
		t.Run(name, func(t *testing.T) {
			tell(t, setting{nodes: 4}, func(s *scenario) {
				revive := s.drop(across(centralName))
				s.inBackground(func(t *loop.Task) error {
					return s.swap(t, s.n4, chain.SwapRequest{Layout: chain.Layout{Protocol: centralName}}, forever)
				})
				s.awaitProblemWith(s.n4, "cannot swap to "+centralName)

				s.machine(victim).kill()
				s.soon(centralTimeout/2, "the log has a new segment", func() bool { return s.chain().Open().Number == 1 })
				s.write(s.n4)
				s.awaitProblemWith(s.n4, "cannot swap to "+centralName)

				revive()
				s.soon(3*time.Second, "the swap is made", func() bool { return s.chain().Open().Placement.Protocol == centralName })
			})
		})
	}
}

// The swap has yet to fail, so nothing has set it aside.
func TestTheFirstTryAtADeadProtocolHoldsUpNoOtherHandover(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 4}, func(s *scenario) {
		s.drop(across(centralName))
		s.inBackground(func(t *loop.Task) error {
			return s.swap(t, s.n4, chain.SwapRequest{Layout: chain.Layout{Protocol: centralName}}, forever)
		})
		s.soon(time.Second, "the swap has been asked for", func() bool { return s.chain().Swap != nil })
		s.wait(10 * time.Millisecond)
		s.n3.kill()
		s.soon(centralTimeout/2, "the log has a new segment", s.hasOpened(1))
	})
}

func TestADeletionSealsNothingIfTheStoreFillsWhileItWaitsForTheStandby(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.at(messages("sequencer.progress", "n1", "n2"), func() bool { s.mending(s.store.fill()); return true })
		_, err := ask(s.task, s.n1, 3*time.Second, func(t *loop.Task, n *node) (any, error) { return nil, n.engine.DeleteLog(t, s.name, 1) })
		s.expect(err != nil && s.store.full > 0, "the deletion gave %v", err)
		s.write(s.n3)
	})
}

// Only on a simulated clock is every node sure to be healthy. A segment rightly leaves out one that has just been late.
func TestASwapToStripesUsesEveryHealthyNode(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.write(s.n1)
		s.succeed(s.swap(s.task, s.n1, chain.SwapRequest{Layout: chain.Layout{Protocol: "striped", Stripes: 3}, Nodes: []string{"n4"}}, forever))
		open := s.chain().Open()
		s.expect(open.Sequencer == "n4" && len(open.Placement.Nodes()) == 5, "the swap opened %+v", open)
	})
}
