package sim

import (
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// Each reset commits, and its caller goes away before it has written the chain's record.
func TestTheRecordOfAStopFollowsAResetThatWasCutShort(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		for generation, fence := range []uint64{api.StopFence, 0} {
			reset := batch.Record{Fence: fence, Generation: uint64(generation), HasGeneration: true, EndsGeneration: true}
			reset.Sign()
			answers, err := askLog(s.task, s.client, s.n3, time.Second, func(t *loop.Task, n *node, log *virtuallog.Log) ([]dedup.Answer, error) {
				return loop.Await(t, func(done func([]dedup.Answer, error)) { n.engine.Gateway.Append(log, []batch.Record{reset}, done) })
			})
			s.expect(err == nil && !answers[0].Failed(), "the reset got %v, %v", answers, err)
			s.soon(3*time.Second, "the record agrees with the log", func() bool { return s.chain().Stop.InForce() == (fence == api.StopFence) })
		}
	})
}
