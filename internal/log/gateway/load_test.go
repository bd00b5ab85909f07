package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/flow/fifo"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/transport/rpc/rpctest"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

func TestALogIsSaturatedWhileItsQueueIsLongAtEveryLook(t *testing.T) {
	type queue struct {
		bytes int
		age   time.Duration
	}
	large, old, short := queue{12 << 20, 180 * time.Millisecond}, queue{100, time.Second}, queue{1 << 20, 10 * time.Millisecond}
	for name, test := range map[string]struct {
		looks     []queue
		saturated bool
	}{
		"a stream that is pushed back":    {[]queue{short, large, large, large}, true},
		"a slow log":                      {[]queue{old, old, old}, true},
		"a busy log":                      {[]queue{short, short, short}, false},
		"bursts that drain":               {[]queue{large, large, short, large}, false},
		"a burst that has only just come": {[]queue{large}, false},
	} {
		looptest.Run(t, func(task *loop.Task) {
			g, log := &Gateway{endpoint: rpctest.New(task.Loop).Join("a"), logStates: map[*virtuallog.Log]*logState{}}, new(virtuallog.Log)
			outbox := &g.logState(log).outbox
			for _, q := range test.looks {
				task.Sleep(time.Second)
				outbox.queue, outbox.unsentBytes = fifo.Queue[*Request]{}, q.bytes
				outbox.queue.Push(&Request{progress: progress{arrived: task.Now().Add(-q.age)}})
				g.sampleLoad(log, g.logState(log))
			}
			require.Equal(t, test.saturated, g.LoadOf(log).Saturated, name)
		})
	}
}
