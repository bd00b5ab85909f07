package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/internal/transport/rpc/rpctest"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

func TestAQueueIsBlamedOnTheNodeWhoseLinkHasIt(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		network, names, tables := rpctest.New(task.Loop), []string{"a", "b", "c"}, map[string]*Table{}
		var out, in time.Duration // on a's link
		network.Intercept = func(from, to string, _ rpc.Frame, deliver func()) {
			task.After(15*time.Millisecond+map[string]time.Duration{"a": out}[from]+map[string]time.Duration{"a": in}[to], deliver)
		}
		for _, name := range names {
			tables[name] = New(network.Join(name), func() Report { return Report{Incarnation: 1} })
			tables[name].SetNodes(names)
			task.Sleep(time.Second) // Their stamps need not agree.
		}
		_, known := tables["a"].queued()
		require.False(t, known, "no log is in use")

		task.Every(tick, tables["b"].Quicken)
		expect := func(after, want time.Duration) {
			t.Helper()
			task.Sleep(after)
			for name, want := range map[string]time.Duration{"a": want, "b": 0, "c": 0} {
				queued, known := tables[name].queued()
				require.True(t, known)
				require.InDelta(t, want, queued, float64(time.Millisecond), name)
			}
		}
		expect(time.Second, 0)
		out = 20 * time.Millisecond
		expect(time.Second, out)
		in = 10 * time.Millisecond
		expect(time.Second, out+in)
		expect(2*baseMemory, 0) // The route has got longer.
	})
}

func TestEveryNodeHearsOfADiskWhoseSyncsWait(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		network, names, tables := rpctest.New(task.Loop), []string{"a", "b", "c"}, map[string]*Table{}
		took, degraded := 5*time.Millisecond, map[string]string{}
		for _, name := range names {
			tables[name] = New(network.Join(name), func() Report { return Report{Incarnation: 1, Degraded: degraded[name]} })
			tables[name].SetNodes(names)
		}
		task.Every(tick, tables["b"].Quicken)
		task.Every(time.Millisecond, func() { tables["a"].TimeSync(1<<10, took) })
		heardOf := func(sync time.Duration) time.Duration {
			took = sync
			task.Sleep(time.Second)
			return tables["c"].WorstPressure().Disk
		}
		require.Zero(t, heardOf(took))
		require.Zero(t, heardOf(9*time.Millisecond))
		require.InEpsilon(t, 20*time.Millisecond, heardOf(30*time.Millisecond), 0.1)
		degraded["a"] = "slow"
		require.Zero(t, heardOf(took))
	})
}
