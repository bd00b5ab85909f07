package sim

import (
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
)

// The sequencer's writes queue for so long that each times out, while its pings and its begins get through. Any other node could serve.
func TestALogOnEtcdLeavesASequencerWhoseUplinkIsSlow(t *testing.T) {
	if knownbug.Open(t, "slow-uplink-stops-log") {
		return
	}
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
