package quorum

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

const witnessTime = 10 * time.Millisecond

// lagScenario is a fast segment whose batches reach c late by *lag, and whose witnesses take witnessTime. It counts the requests for those in *asked.
func lagScenario(t *testing.T, busy bool, body func(s *relayStage, lag *time.Duration, asked *int)) {
	relayScenario(t, 3, func(s *relayStage) {
		s.Sleep(time.Second)
		for _, r := range s.replicas {
			r.HasWitnesses = func() bool { return true }
			r.WhenWitnessed = func(acknowledge func()) { s.After(witnessTime, acknowledge) }
		}
		s.appender.bare = true
		lag, asked := time.Duration(0), 0
		s.link = func(_, to string, f rpc.Frame, deliver func()) {
			if _, _, method, _ := f.Parse(); string(method) == firmMethod.Name && to == "b" {
				asked++
			}
			if to == "c" && len(f.Blobs) > 0 {
				s.After(lag, deliver)
			} else {
				deliver()
			}
		}
		looptest.SetBusy(s.Task, busy)
		s.load(10, 100)
		body(s, &lag, &asked)
	})
}

func TestABusyLoopWaitsNoLongerForAMemberThatHasStalled(t *testing.T) {
	for _, busy := range []bool{false, true} {
		lagScenario(t, busy, func(s *relayStage, lag *time.Duration, _ *int) {
			*lag = time.Second
			s.load(2, 100)
			s.Sleep(2 * witnessTime)
			assert.Equal(t, 2, s.committed)
			assert.Equal(t, minPatience+witnessTime, s.worst.Truncate(time.Millisecond)) // The rest is the round trips.
			s.load(100, 100)
			s.Sleep(witnessTime)
			assert.Equal(t, 100, s.committed)
			assert.Equal(t, witnessTime, s.worst.Truncate(time.Millisecond))
		})
	}
}

func TestABusyLoopAsksLessOfWitnessesThatLoseTheRace(t *testing.T) {
	requests := map[bool]int{}
	for _, busy := range []bool{false, true} {
		lagScenario(t, busy, func(s *relayStage, lag *time.Duration, asked *int) {
			*lag = witnessTime / 2
			s.load(100, 100)
			s.Sleep(*lag)
			assert.Equal(t, 100, s.committed)
			assert.Equal(t, *lag, s.worst.Truncate(time.Millisecond))
			requests[busy] = *asked
		})
	}
	assert.Less(t, 3*requests[true], requests[false])
}

func TestABusyLoopStillRelaysOnceItsLinkIsFull(t *testing.T) {
	relayScenario(t, 3, func(s *relayStage) {
		looptest.SetBusy(s.Task, true)
		s.limitUplink(1.2)
		s.load(2000, 1<<10)
		assert.Less(t, s.worst, 3*busyLinkQueue)
		assert.Less(t, s.sentBy("a"), 2100)
	})
}
