package quorum

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

// lagScenario is a fast segment on a busy loop, whose batches reach c late by *lag. It counts the requests for witnesses in *asked.
func lagScenario(t *testing.T, body func(s *relayStage, lag *time.Duration, asked *int)) {
	relayScenario(t, 3, func(s *relayStage) {
		s.Sleep(time.Second)
		for _, r := range s.replicas {
			r.HasWitnesses = func() bool { return true }
		}
		s.appender.bare = true
		lag, asked := time.Duration(0), 0
		s.link = func(_, to string, f rpc.Frame, deliver func()) {
			if _, _, method, _ := f.Parse(); string(method) == firmMethod.Name {
				asked++
			}
			if to == "c" && len(f.Blobs) > 0 {
				s.After(lag, deliver)
			} else {
				deliver()
			}
		}
		looptest.SetBusy(s.Task, true)
		body(s, &lag, &asked)
	})
}

func TestOnlyABusyLoopWaitsOutAMembersShortDelay(t *testing.T) {
	for _, busy := range []bool{false, true} {
		lagScenario(t, func(s *relayStage, lag *time.Duration, asked *int) {
			looptest.SetBusy(s.Task, busy)
			*lag = busyPatience / 2
			s.load(100, 100)
			s.Sleep(*lag)
			assert.Equal(t, 100, s.committed)
			assert.Equal(t, busy, *asked == 0)
		})
	}
}

func TestABusyLoopWaitsOnlyOnceForAMemberThatHasStalled(t *testing.T) {
	lagScenario(t, func(s *relayStage, lag *time.Duration, _ *int) {
		*lag = time.Second
		s.load(100, 100)
		assert.Equal(t, 100, s.committed)
		assert.Equal(t, minPatience+busyPatience, s.worst.Truncate(time.Millisecond)) // The rest is the round trips.
		s.load(100, 100)
		assert.Equal(t, 100, s.committed)
		assert.Less(t, s.worst, minPatience)
	})
}

func TestABusyLoopDoesNotExcuseAMemberThatLimps(t *testing.T) {
	lagScenario(t, func(s *relayStage, lag *time.Duration, _ *int) {
		*lag = busyPatience / 2
		s.load(int(2*limpFor/time.Millisecond), 100)
		assert.Equal(t, []string{"c"}, s.appender.Limping())
		s.load(100, 100)
		assert.Equal(t, 100, s.committed)
		assert.Less(t, s.worst, minPatience)
	})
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
