// If the nodes' round trips vary by more than 10 ms, as on busy machines, they take that for a full link, whatever they
// send, and give history 2 MiB/s. A follower that is more than 64 MiB behind a log of 4 MB/s must catch up all the same.

package sim

import (
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/headroom"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/loop"
)

// The links have no limit, so the readers cause none of the delay.
func TestAFollowerThatWasAwayCatchesUpThoughRoundTripsVary(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 3, busy: true, relaying: true, large: true}, func(s *scenario) {
		b := s.busy(0)
		defer b.stop()
		for _, m := range s.machines {
			e := m.node.engine
			e.Gateway.StripeBytes = gateway.DefaultStripeBytes
			e.Headroom.MinShare, e.Headroom.FollowShare = headroom.DefaultMinShare, headroom.DefaultFollowShare
		}
		s.plan.Latency = 20 * time.Millisecond
		s.wait(22 * time.Second) // The log has 90 MB, and the nodes have forgotten the shorter round trips.

		r := &follower{machine: s.n2}
		r.task = s.task.Go(func(t *loop.Task) {
			for ; ; t.Sleep(10 * time.Millisecond) {
				_ = s.read(t, r.machine, gateway.Range{From: new(r.next), Follow: true}, forever, &r.next)
			}
		})
		b.add(r)
		s.wait(2 * time.Second)
		before := s.tail - r.next
		s.wait(6 * time.Second)
		after := s.tail - r.next
		s.expect(after < max(before, 250), "the follower was %d entries behind, and 6 s later is %d behind", before, after)
	})
}
