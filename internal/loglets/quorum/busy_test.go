package quorum

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

const witnessTime = 10 * time.Millisecond

type slowWitness struct {
	Witness
	stage *relayStage
}

func (slowWitness) HasWitnesses() bool { return true }

func (w slowWitness) WhenWitnessed(acknowledge func()) { w.stage.After(witnessTime, acknowledge) }

// lagScenario is a fast segment whose batches reach c late by *lag, and whose witnesses take witnessTime. It counts the requests for those in *asked.
func lagScenario(t *testing.T, busy bool, body func(s *relayStage, lag *time.Duration, asked *int)) {
	relayScenario(t, 3, func(s *relayStage) {
		s.Sleep(time.Second)
		for _, r := range s.replicas {
			r.witness = slowWitness{r.witness, s}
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

func TestMembersThatAllWaitForProcessorsDoNotCallTheWitnesses(t *testing.T) {
	lagScenario(t, false, func(s *relayStage, lag *time.Duration, asked *int) {
		*lag = witnessTime / 2
		for range 20 { // Every node's ticks come late.
			s.load(5, 100)
			looptest.Pause(s.Task, *lag)
		}
		s.load(20, 100)
		*asked = 0
		s.load(100, 100)
		assert.Zero(t, *asked)
		s.load(2000, 100)
		assert.Positive(t, *asked, "on calm machines the same lag is a slow member")
	})
}

// The members' waits for a processor are rare, so the witnesses would be quick. Those waits must not hide a copy that is always late.
func TestHiccupsOfAllTheMembersDoNotExcuseOneThatLimps(t *testing.T) {
	lagScenario(t, false, func(s *relayStage, lag *time.Duration, _ *int) {
		*lag = witnessTime * 3 / 2
		for range 2 * limpFor / (100 * time.Millisecond) {
			looptest.Pause(s.Task, maxStarved)
			s.load(50, 100)
			s.load(50, 100)
		}
		assert.Equal(t, []string{"c"}, s.appender.Limping())
		assert.Equal(t, witnessTime, s.worst.Truncate(time.Millisecond))
	})
}

func TestABusyLoopStillRelaysOnceItsLinkIsFull(t *testing.T) {
	relayScenario(t, 3, func(s *relayStage) {
		looptest.SetBusy(s.Task, true)
		s.limitUplink(1.2)
		s.load(2000, 1<<10)
		assert.Less(t, s.worst, 7*time.Millisecond)
		assert.Less(t, s.sentBy("a"), 2100)
	})
}
