package health

import (
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/transport/rpc"
)

// inCalmCluster is inCluster once the bystanders have slowed down.
func inCalmCluster(t *testing.T, body func(*cluster)) {
	inCluster(t, func(c *cluster) {
		for _, table := range c.nodes {
			table.Relaxes = true
		}
		c.Sleep(3 * useLasts)
		body(c)
	})
}

// Node c has only just got its first client, and e is a bystander. Each is lost at every point between two heartbeats.
func TestBystandersMissANodeWithWorkAsPromptlyAsEver(t *testing.T) {
	for victim, limit := range map[string]time.Duration{"a": promptly, "c": promptly, "e": promptly + bystanderEvery - beatEvery} {
		for offset := time.Duration(0); offset < bystanderEvery; offset += time.Millisecond {
			inCalmCluster(t, func(c *cluster) {
				c.Sleep(offset)
				if victim == "c" {
					c.nodes["c"].Quicken()
					c.Sleep(beatCost)
				}
				c.Isolate(victim)
				c.Sleep(limit)
				for name, table := range c.nodes {
					for _, p := range table.All() {
						if want := p.Name == victim && name != victim; p.Lost != want {
							t.Errorf("without %s, %s takes %s for lost: %v", victim, name, p.Name, p.Lost)
						}
					}
				}
			})
		}
	}
}

// framesIn counts the frames that each node sends in a while.
func (c *cluster) framesIn(d time.Duration) map[string]int {
	sent := map[string]int{}
	c.Intercept = func(from, _ string, _ rpc.Frame, deliver func()) {
		sent[from]++
		deliver()
	}
	c.Sleep(d)
	return sent
}

func TestBystandersKeepTheFastPaceOnlyUnderHeavyTraffic(t *testing.T) {
	const fast, slow, pings = 4 * int(time.Second/beatEvery), 4 * int(time.Second/bystanderEvery), 24
	inCalmCluster(t, func(c *cluster) {
		if sent := c.framesIn(time.Second); sent["a"] < fast || sent["e"] < slow || sent["e"] > slow+pings {
			t.Errorf("in a second the nodes sent %v", sent)
		}
		c.Every(tick, func() { c.nodes["a"].fill(Sending, "b", func(error) {}) })
		c.Sleep(3 * heavyWithin)
		if sent := c.framesIn(time.Second); sent["b"] < fast || sent["e"] < fast {
			t.Errorf("with heavy traffic to b, the nodes sent %v", sent)
		}
	})
}

// The gaps let the work begin and end at every point between two heartbeats, and between two pings.
func TestAChangeOfPaceRaisesNoSuspicionAndEarnsNoLongerTimeout(t *testing.T) {
	inCalmCluster(t, func(c *cluster) {
		c.Every(beatCost, func() {
			if suspects := c.nodes["d"].self.said.Suspects; len(suspects) > 0 {
				t.Errorf("d suspects %v", suspects)
			}
		})
		for range 40 {
			c.nodes["e"].Quicken()
			c.Sleep(useLasts + 61*time.Millisecond + beatCost)
		}
		if timeout := c.nodes["d"].Get("e").estimator.timeout(minOverdue); timeout != minOverdue {
			t.Errorf("e has earned a timeout of %v", timeout)
		}
	})
}
