package sim

import (
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/loop"
)

// In these the replicas relay every batch: n1 sends to n2, which passes it on to n3.

// The sequencer waits for about a commit's time before it goes round the relay, and the append then takes another.
func TestARelayThatFreezesCostsAFewMilliseconds(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		for _, in := range []setting{withoutWitnesses(5), {nodes: 5}} {
			in.replicas, in.relaying = replicas, true
			tell(t, in, func(s *scenario) {
				limit := 12 * time.Millisecond
				for range 20 {
					began, a := s.now, s.start(s.n1)
					if s.awaitAnswer(a); hasWitnesses(s.machines) {
						limit = max(limit, 2*(s.now-began)+6*time.Millisecond)
					}
					s.wait(20*time.Millisecond - (s.now - began))
				}
				s.pause(s.n2)
				a := s.start(s.n1)
				s.soon(limit, "the append has its answer", a.answered)
				s.expect(s.chain().Open().Number == 0, "that took a handover")
			})
		}
	}
}

// The sequencer takes the relay for silent, and sends n3 a batch that n3 is syncing already.
func TestABatchThatComesAgainDuringItsSyncIsNotAcknowledgedEarly(t *testing.T) {
	t.Parallel()
	tell(t, setting{relaying: true}, func(s *scenario) {
		s.stallDisk(s.n2)
		resume := s.stallDisk(s.n3)
		before := s.result.Reached[RelayBypassed]
		a := s.send(s.n1)
		s.expect(s.result.Reached[RelayBypassed] > before, "the batch was not sent again")
		s.expect(!a.answered(), "an append that only n1 had synced was acknowledged")
		resume()
		s.awaitAnswer(a)
	})
}

// A batch overtakes another, and both are being synced when the seal comes.
func TestABatchThatCameEarlyIsNotAcknowledgedAfterASeal(t *testing.T) {
	t.Parallel()
	tell(t, setting{relaying: true}, func(s *scenario) {
		var first *byte
		arrive := s.hold(func(m *message) bool {
			if m.method != "quorum.append" {
				return false
			}
			if first == nil {
				first = &m.frame.Blobs[0][0]
			}
			return first == &m.frame.Blobs[0][0]
		})
		overtaken, early := s.send(s.n1), s.send(s.n1)
		resumes := []func(){s.stallDisk(s.n2), s.stallDisk(s.n3)}
		arrive()
		s.wait(2 * time.Millisecond)

		s.depose(s.n1)
		s.drop(messages("quorum.append.reply", "n3", "n1"))
		s.inBackground(func(t *loop.Task) error { _, err := s.trySeal(t, s.n3); return err })
		s.wait(5 * time.Millisecond)
		for _, resume := range resumes {
			resume()
		}
		s.wait(time.Second)
		s.expect(!overtaken.answered() && !early.answered(), "the deposed sequencer acknowledged an append")
	})
}
