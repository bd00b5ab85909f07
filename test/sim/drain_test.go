package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

var quickRepair = repair.Options{RepairAfter: 300 * time.Millisecond}

func (s *scenario) drain(t *loop.Task, at, m *machine, d time.Duration) error {
	_, err := ask(t, at, forever, func(t *loop.Task, n *node) (any, error) { return nil, n.engine.DrainNode(t, m.name, d, t.NewID()) })
	return err
}

func (s *scenario) mayStop(at, m *machine) bool {
	p, err := ask(s.task, at, forever, func(t *loop.Task, n *node) (repair.Progress, error) { return n.engine.Drainage(t, m.name) })
	s.succeed(err)
	return p.Done
}

// drainAndStop takes n1 down, which is the sequencer, and returns a check of whether the first segment still has its copy there.
func (s *scenario) drainAndStop(d time.Duration) (holds func() bool) {
	s.succeed(s.drain(s.task, s.n2, s.n1, d))
	s.soon(2*time.Second, "n1 may be stopped", func() bool { return s.mayStop(s.n2, s.n1) })
	open := s.chain().Open()
	s.expect(open.Sequencer != "n1" && (len(s.machines) == 3 || !slices.Contains(open.Nodes(), "n1")), "the open segment is on %v", open.Nodes())
	s.n1.cutPower()
	s.write(s.n2)
	return func() bool { return slices.Contains(s.chain().Segments.At(0).Nodes(), "n1") }
}

func TestADrainedNodesCopiesWaitForItUntilTheTimeIsUp(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, upkeep: quickRepair}, func(s *scenario) {
		holds := s.drainAndStop(4 * time.Second)
		s.wait(2 * time.Second)
		s.expect(holds(), "the copy was made again during the drain")
		s.soon(5*time.Second, "the copy is made again", func() bool { return !holds() })
	})
}

func TestADrainedNodesCopyIsMadeAgainOnceAnotherIsLost(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, upkeep: quickRepair}, func(s *scenario) {
		holds := s.drainAndStop(20 * time.Second)
		s.wait(time.Second)
		s.n3.cutPower()
		s.soon(3*time.Second, "the copy is made again", func() bool { return !holds() })
	})
}

func TestADrainedNodeGetsNoWorkAfterARestartUntilItIsUndrained(t *testing.T) {
	t.Parallel()
	tell(t, setting{upkeep: quickRepair}, func(s *scenario) {
		s.drainAndStop(time.Hour)
		s.n1.start()
		s.wait(time.Second)
		s.swapTo("quorum", "n1")
		s.expect(s.chain().Open().Sequencer != "n1", "the drained node has become the sequencer")
		_, err := ask(s.task, s.n2, forever, func(t *loop.Task, n *node) (any, error) { return nil, n.engine.UndrainNode(t, "n1") })
		s.succeed(err)
		s.wait(time.Second)
		s.swapTo("quorum", "n1")
		s.expect(s.chain().Open().Sequencer == "n1", "the node gets no work after its drain")
	})
}

func TestOfTwoDrainsThatTogetherCostAMajorityOnlyOneIsGranted(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		var refusals []error
		_ = loop.Each(s.task, []*machine{s.n2, s.n3}, func(t *loop.Task, _ int, m *machine) error {
			if err := s.drain(t, m, m, time.Second); err != nil {
				refusals = append(refusals, err)
			}
			return nil
		})
		s.expect(len(refusals) == 1 && strings.Contains(refusals[0].Error(), "no majority"), "the refusals were %v", refusals)
	})
}

func TestADrainCountsTheNodesThatAreDown(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.succeed(s.drain(s.task, s.n1, s.n2, 5*time.Second))
		s.n3.cutPower()
		s.wait(time.Second)
		s.expect(!s.mayStop(s.n1, s.n2), "the node may be stopped, though another has died since its drain")
		err := s.drain(s.task, s.n1, s.n2, time.Hour)
		s.expect(err != nil && strings.Contains(err.Error(), "bring back or undrain n3"), "the answer was %v", err)
	})
}

func TestADrainCountsTheCopiesThatAMoveIsAboutToLeave(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, balance: quickBalance, large: true}, func(s *scenario) {
		s.hold(func(m *message) bool { return m.method == "quorum.fill" && (m.to == "n4" || m.to == "n5") })
		s.pileUp()
		var moving *chain.Segment
		s.soon(5*time.Second, "a copy is on its way", func() bool {
			for segment := range s.chain().Segments.All() {
				if repair.Shifting(segment) {
					moving = segment
				}
			}
			return moving != nil
		})
		var target, kept string
		for _, m := range moving.Moving.Members {
			if moving.Placement.Has(m) {
				kept = m.Node
			} else {
				target = m.Node
			}
		}
		s.succeed(s.drain(s.task, s.n1, s.machine(target), time.Second))
		err := s.drain(s.task, s.n1, s.machine(kept), time.Second)
		s.expect(err != nil && strings.Contains(err.Error(), "copies of a segment"), "the answer was %v", err)
	})
}

func TestADrainWaitsWhileTheNodeMayHaveTheOnlyIntactCopy(t *testing.T) {
	t.Parallel()
	tell(t, setting{upkeep: repair.Options{ScrubEvery: time.Second}, large: true}, func(s *scenario) {
		victim := s.writeBatch()
		s.swapTo("quorum")
		whole := func() bool { return s.chain().Segments.At(0).Whole }
		s.soon(5*time.Second, "the segment is whole", whole)
		mend := s.drop(func(m *message) bool { return m.method == "quorum.fill" })
		for _, m := range []*machine{s.n2, s.n3} {
			s.damage(m, victim)
			s.wait(2 * time.Second)
		}
		s.soon(5*time.Second, "the damage is found", func() bool { return !whole() })
		s.succeed(s.drain(s.task, s.n2, s.n1, time.Minute))
		s.wait(time.Second)
		s.expect(!s.mayStop(s.n2, s.n1), "n1 may be stopped, though no other node can read one of its batches")
		mend()
		s.soon(30*time.Second, "the damage is mended", whole)
		s.soon(5*time.Second, "n1 may be stopped", func() bool { return s.mayStop(s.n2, s.n1) })
	})
}
