package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

// uses reports whether any segment that holds something names a node.
func (s *scenario) uses(m *machine) bool {
	return slices.ContainsFunc(slices.Collect(s.chain().Segments.All()), func(segment *chain.Segment) bool {
		return !segment.Empty() && slices.Contains(segment.Nodes(), m.name)
	})
}

func (s *scenario) diskState(m *machine) health.DiskState {
	return m.node.engine.Peers.Get(m.name).DiskState
}

// The log is idle, so nothing but the node's own count touches the disk.
func TestABadDiskLosesItsLogsAtOnceAndItsCopiesAfterRepairAfter(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*scenario) func(){
		"hung": func(s *scenario) func() { return s.n1.node.stalled.close(&s.clock) },
		"dead": func(s *scenario) func() { return s.n1.killDisk() },
		"slow": func(s *scenario) func() { return s.n1.slowDisk(250 * time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, setting{nodes: 4}, func(s *scenario) {
				s.swapTo("quorum", "n1", "n2", "n3")
				s.wait(5 * time.Second)
				began := s.now
				s.mending(harm(s))
				s.soon(6*time.Second, "the open segment has left", func() bool { return !slices.Contains(s.chain().Open().Nodes(), "n1") })
				s.write(s.n1)
				s.wait(began + repair.Defaults.RepairAfter - time.Second - s.now)
				s.expect(s.uses(s.n1), "the copies moved early")
				s.soon(4*time.Second, "the copies have moved", func() bool { return !s.uses(s.n1) })
			})
		})
	}
}

func TestTwoSlowDisksAreLeftWithoutAStormOfHandovers(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.mending(s.n1.slowDisk(250 * time.Millisecond))
		s.mending(s.n2.slowDisk(250 * time.Millisecond))
		s.trickle(s.n3, 12*time.Second)
		open := s.chain().Open()
		s.expect(open.Number <= 3 && !slices.Contains(open.Nodes(), "n1") && !slices.Contains(open.Nodes(), "n2"),
			"segment %d is on %v", open.Number, open.Nodes())
	})
}

func TestADiskIsSlowOnlyBesideTwoFasterOnes(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 4}, func(s *scenario) {
		var mends []func()
		for _, m := range s.machines[:3] {
			mends = append(mends, s.mending(m.slowDisk(800*time.Millisecond)))
		}
		s.trickle(s.n4, 30*time.Second)
		s.expect(s.diskState(s.n1) == health.DiskWorking, "with one fast disk, n1 has the state %v", s.diskState(s.n1))
		mends[2]()
		s.soon(10*time.Second, "n1 and n2 are slow", func() bool {
			return s.diskState(s.n1) == health.DiskSlow && s.diskState(s.n2) == health.DiskSlow
		})
	})
}

func TestStorageThatSlowsDownForEveryNodeMovesNothing(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.wait(5 * time.Second)
		s.trickle(s.n1, 2*time.Second)
		for _, m := range s.machines {
			s.mending(m.slowDisk(60 * time.Millisecond))
		}
		s.drop(messages("vouch.ask", "", "n4")) // So these two count only as often as an idle node must.
		s.drop(messages("vouch.ask", "", "n5"))
		s.trickle(s.n1, 10*time.Second)
		s.expect(s.chain().Open().Number == 0, "the log was handed over because %s", s.chain().Open().Origin.Reason)
	})
}

func TestAPassingFaultMovesNoCopiesAndItsNodeIsPassedOverForAWhile(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 4}, func(s *scenario) {
		mend := s.mending(s.n3.killDisk())
		s.trickle(s.n1, 3*time.Second)
		mend()
		s.soon(2*time.Second, "n3 is well", func() bool { return s.n1.node.engine.Peers.Get("n3").Degraded == "" })
		s.wait(2500 * time.Millisecond)
		for range 8 {
			s.swapTo("quorum")
			s.expect(!slices.Contains(s.chain().Open().Nodes(), "n3"), "n3 got a segment while it had a penalty")
		}
		s.wait(2 * repair.Defaults.RepairAfter)
		s.expect(s.uses(s.n3), "the copy on n3 was moved")
	})
}

// A deletion seals the log, has the nodes record it, and then swaps the chain for a tombstone. If it waited
// for a bad disk in between, the log would be handed over meanwhile, and the deletion would begin again for ever.
func TestALogIsDeletedThoughOneNodesDiskIsBad(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*scenario) func(){
		"hung": func(s *scenario) func() { return s.stallDisk(s.n4) },
		"slow": func(s *scenario) func() { return s.n4.slowDisk(800 * time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, setting{nodes: 4}, func(s *scenario) {
				s.operate(func(t *loop.Task, e *engine.Engine) error {
					return e.CreateLog(t, "scratch", chain.SwapRequest{ID: t.NewID()})
				})
				s.wait(5 * time.Second)
				s.mending(harm(s))
				_, err := ask(s.task, s.n1, 10*time.Second, func(t *loop.Task, n *node) (any, error) { return nil, n.engine.DeleteLog(t, "scratch", 1) })
				s.succeed(err)
			})
		})
	}
}
