package quorum

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/switchyard-log/switchyard/internal/transport/rpc"
)

// serveAt has members b and c each take so long for a batch, one batch after another.
func (s *relayStage) serveAt(b, c time.Duration) {
	s.caller.RelayAbove = 1 << 40
	if s.free == nil {
		s.free = map[string]time.Time{}
	}
	free, takes := s.free, map[string]time.Duration{"b": b, "c": c}
	s.link = func(_, to string, f rpc.Frame, deliver func()) {
		if len(f.Blobs) == 0 {
			deliver()
			return
		}
		free[to] = s.Now().Add(max(0, free[to].Sub(s.Now())) + takes[to])
		s.After(free[to].Sub(s.Now()), deliver)
	}
}

// saturate keeps 12 MiB in flight, as a sequencer does, until so many batches have committed. It returns the members that dropped out.
func (s *relayStage) saturate(batches int) []string {
	const size, window = 256 << 10, 48
	s.committed = 0
	for sent := 0; s.committed < batches; s.Sleep(time.Millisecond) {
		for ; sent < min(batches, s.committed+window); sent++ {
			s.append(size)
		}
		assert.LessOrEqual(s.t, len(s.appender.kept)*size, maxLagBytes+3*window*size)
	}
	return s.appender.Failing()
}

func TestUnderSaturationTheLastMemberIsWaitedFor(t *testing.T) {
	relayScenario(t, 3, func(s *relayStage) {
		for range 3 { // Each in turn gets less of a machine that is too busy.
			s.serveAt(2*time.Millisecond, 4*time.Millisecond)
			assert.Empty(t, s.saturate(400))
			s.serveAt(4*time.Millisecond, 2*time.Millisecond)
			assert.Empty(t, s.saturate(400))
		}
	})
}

func TestUnderSaturationAMuchSlowerMemberStillDropsOut(t *testing.T) {
	relayScenario(t, 3, func(s *relayStage) {
		s.serveAt(2*time.Millisecond, 20*time.Millisecond)
		assert.Equal(t, []string{"c"}, s.saturate(500))
	})
}

func TestNoBatchWaitsForALaggingMemberWhileTheMajorityCopes(t *testing.T) {
	relayScenario(t, 3, func(s *relayStage) {
		s.serveAt(time.Millisecond/2, 5*time.Millisecond)
		s.load(300, 256<<10)
		assert.Equal(t, []string{"c"}, s.appender.Failing())
		assert.Less(t, s.worst, 10*time.Millisecond)
	})
}

// Its first commit is as slow as the rest, so nothing but the time on the network shows the queue.
func TestASegmentThatBeginsOnAFullLinkKeepsAMemberThatIsLate(t *testing.T) {
	relayScenario(t, 3, func(s *relayStage) {
		s.Sleep(2 * time.Second)
		s.placement.Members = slices.Clone(s.placement.Members)
		for i := range s.placement.Members {
			s.placement.Members[i].Copy++
		}
		s.appender = s.caller.Open(s.placement).(*appender)
		s.serveAt(200*time.Millisecond, 2*time.Second)
		s.append(256 << 10)
		s.Sleep(time.Second)
		assert.Empty(t, s.appender.Failing())
		s.Sleep(500 * time.Millisecond)
		assert.Equal(t, []string{"c"}, s.appender.Failing(), "once the link has room again")
	})
}
