package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/transport/rpc/rpctest"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

// The window is kept full, and the sequencer answers so many MiB a second.
func TestALogsCreditIsAboutWhatItsSequencerAnswersInAMoment(t *testing.T) {
	for rate, want := range map[float64]float64{1: 1.5, 10: 9, 100: 30, 1000: 54} {
		looptest.Run(t, func(task *loop.Task) {
			o := newOutbox(&Gateway{endpoint: rpctest.New(task.Loop).Join("a")}, nil)
			o.window.MaxLatency = func() time.Duration { return timeouts.Backlog } // The disks take no time.
			for range int(max(rate, 20)) * 20 {
				for o.window.Bytes() < o.window.Size() {
					o.window.Sent(task.Now(), api.CoalesceBytes)
				}
				task.Sleep(time.Duration(float64(time.Second) * api.CoalesceBytes / (1 << 20) / rate))
				o.window.Answered(task.Now())
			}
			require.InEpsilon(t, want, float64(o.limit().Bytes)/(1<<20), 0.05, "at %v MiB/s", rate)
		})
	}
}
