package quorum

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/switchyard-log/switchyard/internal/transport/rpc"
)

// limitUplink has a's link carry so many batches in a millisecond, and forgets what was known of it. Batches of 1 KiB then make a heavy load.
func (s *relayStage) limitUplink(batches float64) {
	s.caller.uplink, s.caller.RelayAbove = uplink{}, 100<<10
	free := s.Now()
	s.network.Queue = func(string) time.Duration { return max(free.Sub(s.Now()), 0) }
	s.link = func(from, _ string, f rpc.Frame, deliver func()) {
		if from != "a" || len(f.Blobs) == 0 {
			deliver()
			return
		}
		free = s.Now().Add(max(free.Sub(s.Now()), 0) + time.Duration(float64(time.Millisecond)/batches))
		s.After(free.Sub(s.Now()), deliver)
	}
}

func TestAHeavyLoadIsRelayedOnlyUntilTheLinkHasShownRoom(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		relayScenario(t, replicas, func(s *relayStage) {
			s.limitUplink(8)
			s.load(15, 1<<10)
			assert.Equal(t, 15, s.sentBy("a"))
			s.load(100, 1<<10)
			s.load(100, 1<<10)
			assert.Equal(t, 100*(replicas-1), s.sentBy("a"))
		})
	}
}

// As on a machine whose processors are all busy, every frame takes up to 20 ms longer than it could.
func TestLateAnswersAreNotTakenForAFullLink(t *testing.T) {
	relayScenario(t, 3, func(s *relayStage) {
		s.caller.uplink = uplink{}
		s.link = func(_, _ string, _ rpc.Frame, deliver func()) {
			s.After(time.Duration(s.Rand.Int64N(int64(20*time.Millisecond))), deliver)
		}
		s.load(100, heavyBatch/2)
		s.load(500, heavyBatch/2)
		assert.Equal(t, 2*500, s.sentBy("a"))
	})
}

func TestALinkThatCannotCarryEveryCopyIsTriedBrieflyAndEverMoreRarely(t *testing.T) {
	for _, c := range []struct {
		replicas int
		room     float64
		worst    time.Duration
	}{{3, 1.2, 7 * time.Millisecond}, {3, 1.8, 4 * time.Millisecond}, {5, 2, 10 * time.Millisecond}} {
		relayScenario(t, c.replicas, func(s *relayStage) {
			s.limitUplink(c.room)
			s.load(2000, 1<<10)
			assert.Less(t, s.worst, c.worst)
			assert.Less(t, s.sentBy("a"), 2100)
			s.load(2000, 1<<10)
			assert.Equal(t, 2000, s.sentBy("a"))
		})
	}
}

func TestALinkSettlesOnTheWidestFanoutThatItHasRoomFor(t *testing.T) {
	for room := range toAll + 1 {
		var (
			u       uplink
			batches [toAll + 1]int
			last    fanout
		)
		for i := range 10_000 {
			last = u.carry(time.Unix(1, 0).Add(time.Duration(i)*time.Millisecond), last > room)
			batches[last]++
		}
		assert.Greater(t, batches[room], 9800, "%v", batches)
	}
}

func TestAFullLinkDoesNotExcuseARelayThatIsLost(t *testing.T) {
	relayScenario(t, 3, func(s *relayStage) {
		s.caller.uplink.full = s.Now()
		s.lose(func(from, to string) bool { return from == "b" || to == "b" })
		s.load(200, heavyBatch)
		assert.Equal(t, 200, s.committed)
		assert.Less(t, s.worst, 100*time.Millisecond)
	})
}
