package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
)

func (s *scenario) tryPin(pin *bool, protocol string, nodes ...string) error {
	request := chain.SwapRequest{Layout: chain.Layout{Protocol: protocol}, Nodes: nodes, Pin: pin}
	return s.swap(s.task, s.machine(s.chain().Open().Sequencer), request, forever)
}

// isOn reports whether the open segment has exactly these nodes, and the first as its sequencer.
func (s *scenario) isOn(nodes ...string) bool {
	open := s.chain().Open()
	return open.Sequencer == nodes[0] && slices.Equal(open.Nodes(), slices.Sorted(slices.Values(nodes)))
}

func (s *scenario) pinWarnings(m *machine) (n int) {
	for _, warning := range s.clusterStatus(m).Warnings {
		n += strings.Count(warning, "pinned")
	}
	return n
}

func TestAPinOutlastsSwapsUntilItIsLifted(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 6, zones: 3}, func(s *scenario) {
		s.succeed(s.tryPin(new(true), "", "n4", "n3", "n5"))
		for _, protocol := range []string{"quorum", "striped", "quorum", "quorum"} {
			s.swapTo(protocol)
			number := s.chain().Open().Number
			s.trickle(s.n2, time.Second)
			s.expect(s.isOn("n4", "n3", "n5") && s.chain().Open().Number == number, "the log is on %q, because %s", s.chain().Open().Nodes(), s.chain().Open().Origin.Reason)
		}
		s.expect(s.pinWarnings(s.n1) == 0, "status warns of a pin that holds")
		s.expect(s.tryPin(nil, "", "n2") != nil, "a swap left the pinned nodes")
		s.expect(s.tryPin(new(true), "") != nil, "the log was pinned to no nodes")
		s.succeed(s.tryPin(new(false), "", "n1", "n2", "n3"))
		s.trickle(s.n2, time.Second)
		s.expect(s.isOn("n1", "n2", "n3") && s.chain().Layout.Pin == "", "the log is on %q", s.chain().Open().Nodes())
	})
}

func TestAPinDoesNotPutAMajorityInOneZone(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 6, zones: 3}, func(s *scenario) {
		s.succeed(s.tryPin(new(true), "", "n4", "n1", "n5"))
		s.trickle(s.n2, time.Second)
		number := s.chain().Open().Number
		s.trickle(s.n2, 2*time.Second)
		s.expect(s.isOn("n4", "n5", "n3") || s.isOn("n4", "n5", "n6"), "the log is on %q", s.chain().Open().Nodes())
		s.expect(s.chain().Open().Number == number && s.pinWarnings(s.n1) == 1, "the log moved on because %s", s.chain().Open().Origin.Reason)
	})
}

func TestALogOutlivesItsPinnedNodesAndReturnsToThem(t *testing.T) {
	t.Parallel()
	for _, lost := range []string{"n1", "n3"} {
		tell(t, setting{nodes: 5}, func(s *scenario) {
			s.succeed(s.tryPin(new(true), "", "n1", "n2", "n3"))
			s.wait(time.Second)
			s.machine(lost).kill()
			s.write(s.n4)
			s.soon(time.Second, "the log has three replicas, and a pinned sequencer", func() bool {
				open := s.chain().Open()
				return !slices.Contains(open.Nodes(), lost) && open.Sequencer <= "n2" && len(open.Nodes()) == 3
			})
			s.expect(s.pinWarnings(s.n4) == 1, "status does not say that the log is elsewhere")

			s.machine(lost).start()
			s.soon(15*time.Second, "the log is back", func() bool { return s.isOn("n1", "n2", "n3") })
			number := s.chain().Open().Number
			s.trickle(s.n4, 3*time.Second)
			s.expect(s.chain().Open().Number == number && s.pinWarnings(s.n4) == 0, "the log moved on because %s", s.chain().Open().Origin.Reason)
		})
	}
}

func TestAPinnedLogThatIsTooMuchForItsNodesStaysOnThem(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, large: true}, func(s *scenario) {
		s.succeed(s.tryPin(new(true), "", "n1", "n4", "n5"))
		s.throttle(messages("", "n1", ""), 4<<20)
		s.flood(s.n2, 16)
		s.expect(s.isOn("n4", "n1", "n5") || s.isOn("n5", "n1", "n4"), "the log is on %q", s.chain().Open().Nodes())
	})
}
