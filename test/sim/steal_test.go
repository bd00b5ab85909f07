package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/stripe"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
)

// stayBusy appends 8 MiB a second for a while.
func (s *scenario) stayBusy(d time.Duration) {
	for began := s.now; s.now-began < d; s.wait(100 * time.Millisecond) {
		s.flood(s.n2, 1)
	}
}

// movesForSteal counts the handovers that steal time has caused.
func (s *scenario) movesForSteal() (n int) {
	for number := range s.chain().Open().Number + 1 {
		if strings.Contains(s.chain().Segment(number).Origin.Reason, "withheld its processors") {
			n++
		}
	}
	return n
}

func TestABusyLogLeavesAContendedMachine(t *testing.T) {
	t.Parallel()
	for _, pick := range []func(*chain.Segment) string{
		func(open *chain.Segment) string { return open.Sequencer },
		func(open *chain.Segment) string { return open.Placement.Nodes()[1] },
		func(open *chain.Segment) string { return open.Placement.Holder.Node },
	} {
		tell(t, setting{nodes: 7, large: true, commit: "fast"}, func(s *scenario) {
			victim := s.machine(pick(s.chain().Open()))
			victim.steal = 70
			s.trickle(s.n2, 2*time.Second)
			s.expect(s.movesForSteal() == 0, "a light log has moved")

			s.stayBusy(time.Second)
			victim.steal = 50
			s.stayBusy(time.Second)
			open := s.chain().Open()
			s.expect(s.movesForSteal() == 1, "%d moves", s.movesForSteal())
			s.expect(!slices.Contains(open.Nodes(), victim.name) && !open.Placement.HeldBy(victim.name) && open.Standby != victim.name, "%s still has a part in %+v", victim.name, open)
		})
	}
}

func TestStealTimeMovesNothingIfNothingWouldBeBetter(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name  string
		steal []int
		pin   bool
	}{
		{"most machines have it", []int{70, 70, 50, 0, 0}, false},
		{"it is moderate", []int{50, 50, 0, 0, 0}, false},
		{"no node is spare", []int{0, 70, 0}, false},
		{"the log is pinned", []int{70, 70, 0, 0, 0, 0, 0}, true},
	} {
		tell(t, setting{nodes: len(c.steal), large: true}, func(s *scenario) {
			s.succeed(s.swap(s.task, s.n1, chain.SwapRequest{Nodes: []string{"n1", "n2", "n3"}, Pin: &c.pin}, forever))
			for i, m := range s.machines {
				m.steal = c.steal[i]
			}
			s.wait(2 * time.Second)
			s.stayBusy(time.Second)
			s.expect(s.movesForSteal() == 0, "the log has moved although %s", c.name)
		})
	}
}

func TestHeavyReadersAreSentToNoContendedMachineWhileTwoOthersRemain(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 7}, func(s *scenario) {
		s.swapTo("quorum", "n1", "n2", "n3")
		servers := func() []string {
			s.wait(2 * time.Second)
			s.write(s.n2)
			var advice *stripe.Advice
			from := s.tail - 1
			err := s.readChunks(s.task, s.n4, gateway.Range{From: new(from), To: new(from + 1), Stripe: true}, forever, &from,
				func(chunk gateway.Chunk) bool { advice = chunk.Stripes; return false })
			s.expect(advice != nil, "the stripe had no advice: %v", err)
			return slices.DeleteFunc(advice.Servers, func(name string) bool { return name == "" })
		}
		for _, step := range []struct {
			node  string
			steal int
			want  string
		}{{"n4", 70, "n5 n6 n7"}, {"n5", 70, "n6 n7"}, {"n6", 70, "n6 n7"}, {"n4", 50, "n6 n7"}, {"n4", 40, "n4 n7"}} {
			s.machine(step.node).steal = step.steal
			got := strings.Join(servers(), " ")
			s.expect(got == step.want, "with %d%% stolen from %s, the servers are %s", step.steal, step.node, got)
		}
	})
}
