package sim

import (
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// With a round trip this long, the disks and the loops take no time to speak of.
const longRoundTrip = 40 * time.Millisecond

// A simulated client is at its node, so the figures add the round trip that a real one has.
const clientsRoundTrip = 1

// stretchLinks makes every message take exactly half of longRoundTrip.
func (s *scenario) stretchLinks() {
	s.mending(s.net.addRule(func(m *message) bool {
		s.net.deliverAfter(longRoundTrip/2, m)
		return true
	}))
	s.wait(time.Second)
}

// meanRoundTrips starts a call every so often, and returns how long they take after the first few.
func (s *scenario) meanRoundTrips(gap time.Duration, call func(*loop.Task)) float64 {
	const warmUp, calls = 50, 200
	var total time.Duration
	_ = loop.Each(s.task, make([]struct{}, warmUp+calls), func(t *loop.Task, i int, _ struct{}) error {
		t.Sleep(time.Duration(i) * gap)
		began := s.now
		if call(t); i >= warmUp {
			total += s.now - began
		}
		return nil
	})
	return clientsRoundTrip + float64(total)/float64(calls*longRoundTrip)
}

func TestATailCheckThroughAGatewayTakesThreeRoundTrips(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.stretchLinks()
		took := s.meanRoundTrips(1300*time.Microsecond, func(t *loop.Task) {
			_, err := s.checkTail(t, pick(s.dice, s.n3, s.n4, s.n5), forever)
			s.succeed(err)
		})
		// The client's own pacing adds up to a tenth, which makes 3.3.
		s.expect(took < 3.2, "a tail check takes %.2f round trips", took)
	})
}

// A replica's question to its witnesses is one more.
func TestDeliveryThroughGatewaysTakesUnderFourRoundTrips(t *testing.T) {
	t.Parallel()
	for limit, in := range map[float64]setting{4: withoutWitnesses(5), 5: {nodes: 5}} {
		tell(t, in, func(s *scenario) {
			s.stretchLinks()
			reader := s.follow(s.n4)
			defer reader.task.Cancel()
			took := s.meanRoundTrips(17*time.Millisecond, func(t *loop.Task) {
				w := s.newWriter(true)
				a := w.add(checker.Batch{Entries: 1}, 0)
				for w.flush(t, s.n5, forever); reader.next <= batch.Position(a.answer.Value); {
					t.Sleep(time.Millisecond / 2)
				}
			})
			s.expect(took < limit, "an entry takes %.2f round trips to reach a reader", took)
		})
	}
}

// The handover that replaces a lost replica comes just after a failover, and so meets its backlog.
func TestABurstTakesNoLongerAfterAReplicaIsReplacedThanAfterASwap(t *testing.T) {
	t.Parallel()
	burstAfter := func(handOver func(*scenario)) (took time.Duration) {
		tell(t, setting{nodes: 7}, func(s *scenario) {
			s.stretchLinks()
			s.write(s.n1)
			handOver(s)
			s.awaitSegment(1)
			s.wait(time.Second)
			began := s.now
			_ = loop.Each(s.task, make([]struct{}, 15), func(t *loop.Task, _ int, _ struct{}) error {
				w := s.newWriter(true)
				w.add(checker.Batch{Entries: 1}, 128<<10)
				s.expect(w.flush(t, s.sequencer(), 10*time.Second), "an append was not answered")
				return nil
			})
			took = s.now - began
		})
		return took
	}
	afterSwap := burstAfter(func(s *scenario) { s.swapTo("quorum", "n1", "n2", "n4") })
	afterLoss := burstAfter(func(s *scenario) { s.n3.cutPower() })
	if afterLoss > afterSwap+longRoundTrip/2 {
		t.Errorf("a burst took %v after a swap, and %v after the loss of a replica", afterSwap, afterLoss)
	}
}
