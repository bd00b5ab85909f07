package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

func TestNoNodeMakesALogThatTheSmallestCouldNotCarry(t *testing.T) {
	t.Parallel()
	tell(t, setting{large: true}, func(s *scenario) {
		s.n1.node.engine.Memory, s.n3.node.engine.Memory = 1<<30, 1<<20
		s.crowd(1, 0)
		s.wait(time.Second)
		s.operate(func(t *loop.Task, e *engine.Engine) error {
			err := e.CreateLog(t, "third", chain.SwapRequest{ID: 100})
			s.expect(err != nil && strings.Contains(err.Error(), "node n3 has memory for 2"), "the answer is %v", err)
			return nil
		})
	})
}

func TestOneTenantsLogsLeaveRoomForAnothers(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "unbounded-logs") {
		return
	}
	tell(t, setting{large: true}, func(s *scenario) {
		s.n1.node.engine.Memory = 8 << 20 // That is for 18 logs.
		s.operate(func(t *loop.Task, e *engine.Engine) error {
			for i := range 20 {
				_ = e.CreateLog(t, fmt.Sprint("acme-", i), chain.SwapRequest{ID: t.NewID()}) // The last are refused.
			}
			return e.CreateLog(t, "neighbour", chain.SwapRequest{ID: t.NewID()})
		})
	})
}
