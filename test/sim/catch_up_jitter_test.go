// If the nodes' round trips vary by more than 10 ms, as on busy machines, they take that for a full link, whatever they
// send, and give history 2 MiB/s. A follower that is more than 64 MiB behind a log of 4 MB/s must catch up all the same.

package sim

import (
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/headroom"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// The links have no limit, so the readers cause none of the delay.
func TestAFollowerThatWasAwayCatchesUpThoughRoundTripsVary(t *testing.T) {
	t.Parallel()
	catchUpThoughRoundTripsVary(t, 3, "n2", 0)
}

// Their node holds no copy, and they are too far apart to share what it fetches.
func TestFollowersAtOneNodeAllCatchUpThoughRoundTripsVary(t *testing.T) {
	t.Parallel()
	catchUpThoughRoundTripsVary(t, 4, "n4", 0, 1000, 2000, 3000)
}

func catchUpThoughRoundTripsVary(t *testing.T, nodes int, through string, from ...batch.Position) {
	tell(t, setting{nodes: nodes, busy: true, relaying: true, large: true}, func(s *scenario) {
		b := s.busy(0)
		defer b.stop()
		for _, m := range s.machines {
			e := m.node.engine
			e.Gateway.StripeBytes = gateway.DefaultStripeBytes
			e.Headroom.MinShare, e.Headroom.FollowShare = headroom.DefaultMinShare, headroom.DefaultFollowShare
		}
		s.plan.Latency = 20 * time.Millisecond
		s.wait(22 * time.Second) // The log has 90 MB, and the nodes have forgotten the shorter round trips.

		for _, next := range from {
			r := &follower{machine: s.machine(through), next: next}
			r.task = s.task.Go(func(t *loop.Task) {
				for ; ; t.Sleep(10 * time.Millisecond) {
					_ = s.read(t, r.machine, gateway.Range{From: new(r.next), Follow: true}, forever, &r.next)
				}
			})
			b.add(r)
		}
		s.wait(2 * time.Second)
		var before []batch.Position
		for _, r := range b.readers {
			before = append(before, s.tail-r.next)
		}
		s.wait(6 * time.Second)
		for i, r := range b.readers {
			after := s.tail - r.next
			t.Logf("follower %d was %d entries behind, and 6 s later is %d behind", i, before[i], after)
			s.expect(after < max(before[i], 250), "follower %d has not gained", i)
		}
	})
}
