package health

import (
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/transport/rpc"
)

// lateWithout has a node's frames held up for longer and longer, while another is cut off.
func (c *cluster) lateWithout(late, absent string) {
	var until time.Time
	c.Intercept = func(from, to string, _ rpc.Frame, deliver func()) {
		switch {
		case from == absent || to == absent:
		case from == late && c.Now().Before(until):
			c.After(until.Sub(c.Now()), deliver)
		default:
			deliver()
		}
	}
	c.Sleep(2 * minTimeout)
	for delay := 2 * promptly; delay < 300*time.Millisecond; delay += delay / 2 {
		until = c.Now().Add(delay)
		if c.Sleep(delay + minTimeout); delay == 2*promptly {
			clear(c.alarms) // The first delay comes without warning.
		}
	}
	c.Intercept = nil
}

func TestTheDelaysOfARecoveryDoNotHideTheNextLoss(t *testing.T) {
	inCluster(t, func(c *cluster) {
		c.lateWithout("a", "e")
		if c.alarms["a"] > 0 {
			t.Fatal("the delays of a recovery were taken for a failure")
		}
		c.Sleep(10 * time.Second)
		c.Isolate("a")
		if c.Sleep(promptly + timeoutFactor*ordinaryDelay); !c.nodes["d"].Get("a").Lost {
			t.Errorf("ten seconds after a recovery, a loss is noticed after %v", c.nodes["d"].Get("a").overdueAfter())
		}
	})
}

func TestTheSameDelaysAreRememberedIfNoRecoveryExplainsThem(t *testing.T) {
	inCluster(t, func(c *cluster) {
		c.lateWithout("a", "")
		c.Sleep(10 * time.Second)
		if c.hiccup("a", 300*time.Millisecond); c.alarms["a"] > 0 {
			t.Error("a delay like those of ten seconds ago was taken for a failure")
		}
	})
}

func TestNodesThatAllHaveHiccupsEarnLongerTimeouts(t *testing.T) {
	inCluster(t, func(c *cluster) {
		for range 10 {
			for _, name := range five[:3] {
				c.hiccup(name, 2*minTimeout)
				c.Sleep(3 * time.Second)
			}
		}
		for name, alarms := range c.alarms {
			if alarms > 1 {
				t.Errorf("%s was taken for lost %d times", name, alarms)
			}
		}
	})
}
