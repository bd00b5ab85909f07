package health

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/internal/transport/rpc/rpctest"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

const month = 30 * 24 * time.Hour

// clocks is node a, whose clock is right, among peers whose clocks the test sets.
type clocks struct {
	*loop.Task
	*rpctest.Network
	a     *Table
	wrong map[string]time.Duration
}

func withClocks(t *testing.T, wrong map[string]time.Duration, body func(*clocks)) {
	looptest.Run(t, func(task *loop.Task) {
		c := &clocks{Task: task, Network: rpctest.New(task.Loop), wrong: wrong}
		c.a = New(c.Join("a"), func() Report { return Report{Incarnation: 1} })
		for _, name := range []string{"b", "c"} {
			pingMethod.Handle(c.Join(name), func(_ string, _ *heartbeat, reply func(*Report, error)) {
				reply(&Report{Incarnation: 1, Clock: c.Now().Add(c.wrong[name]).UnixNano()}, nil)
			})
		}
		body(c)
	})
}

// expect checks for some seconds that a's time is at or just behind that of a clock which is so far out.
func (c *clocks) expect(t *testing.T, offset time.Duration) {
	t.Helper()
	c.Sleep(time.Second)
	for range 100 {
		c.Sleep(37 * time.Millisecond)
		require.WithinRange(t, c.a.Time(), c.Now().Add(offset-10*time.Millisecond), c.Now().Add(offset))
	}
}

func TestTheTimeIsAMajoritys(t *testing.T) {
	for _, offsets := range [][]time.Duration{{0, month}, {0, -month}, {-month, month}, {month, month}, {-month, -month}} {
		withClocks(t, map[string]time.Duration{"b": offsets[0], "c": offsets[1]}, func(c *clocks) {
			require.Zero(t, c.a.Time(), "no node is a majority until it knows the others")
			c.a.SetNodes([]string{"b", "c"})
			c.expect(t, slices.Sorted(slices.Values(append(offsets, 0)))[1])
		})
	}
}

func TestTheTimeGoesOnWithoutAMajorityOfRightClocks(t *testing.T) {
	withClocks(t, map[string]time.Duration{"b": -month}, func(c *clocks) {
		c.a.SetNodes([]string{"b", "c"})
		c.expect(t, 0)
		c.Isolate("c")
		c.expect(t, 0)
		c.Isolate("b")
		c.expect(t, 0)
	})
}

func TestTheTimeFollowsAMajorityThatIsSetBack(t *testing.T) {
	withClocks(t, map[string]time.Duration{"b": month, "c": month}, func(c *clocks) {
		c.a.SetNodes([]string{"b", "c"})
		c.expect(t, month)
		c.wrong["c"] = 0
		c.expect(t, 0)
	})
}

func TestANodeThatWasAloneForgetsItsOwnTime(t *testing.T) {
	withClocks(t, map[string]time.Duration{"b": -month, "c": -month}, func(c *clocks) {
		c.a.SetNodes([]string{"a"})
		c.expect(t, 0)
		c.Isolate("c")
		c.a.SetNodes([]string{"b", "c"})
		c.expect(t, -month)
	})
}

func TestASlowAnswerDoesNotSetTheTimeBack(t *testing.T) {
	withClocks(t, nil, func(c *clocks) {
		c.a.SetNodes([]string{"b", "c"})
		c.expect(t, 0)
		c.Intercept = func(_, _ string, _ rpc.Frame, deliver func()) { c.After(30*time.Millisecond, deliver) }
		c.expect(t, 0)
	})
}
