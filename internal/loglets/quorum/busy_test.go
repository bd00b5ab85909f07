package quorum

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

func TestABusyLoopWaitsNoLongerForAMemberThatHasStalled(t *testing.T) {
	relayScenario(t, 3, func(s *relayStage) {
		s.Sleep(time.Second)
		for _, r := range s.replicas {
			r.HasWitnesses = func() bool { return true }
		}
		s.appender.bare = true
		s.link = func(_, to string, f rpc.Frame, deliver func()) {
			if to == "c" && len(f.Blobs) > 0 {
				s.After(time.Second, deliver)
			} else {
				deliver()
			}
		}
		looptest.SetBusy(s.Task, true)
		s.load(100, 100)
		assert.Equal(t, 100, s.committed)
		assert.Equal(t, minPatience, s.worst.Truncate(time.Millisecond)) // The rest is the round trips.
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
