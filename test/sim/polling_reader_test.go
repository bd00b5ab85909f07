package sim

import (
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/headroom"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/loop"
)

// Trims may wait for a reader that asks again and again for all up to the tail, just as for a follower.
// The links have no limit. Short pauses stand for the nodes' waits for a processor.
func TestAReaderThatPollsCatchesUpOnBusyMachines(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 4, busy: true, relaying: true, large: true}, func(s *scenario) {
		s.plan.Scrutiny = 0 // The segment grows too long to be read again and again.
		b := s.busy(0)
		defer b.stop()
		for i, m := range s.machines {
			e := m.node.engine
			e.Headroom.MinShare, e.Headroom.FollowShare = headroom.DefaultMinShare, headroom.DefaultFollowShare
			b.tasks = append(b.tasks, s.task.Go(func(t *loop.Task) {
				for period := time.Duration(41+6*i) * time.Millisecond; ; t.Sleep(period) {
					s.task.After(period-10*time.Millisecond, s.pause(m))
				}
			}))
		}
		s.wait(5 * time.Second)
		r := &follower{machine: s.n4}
		r.task = s.task.Go(func(t *loop.Task) {
			for ; ; t.Sleep(10 * time.Millisecond) {
				_ = s.read(t, r.machine, gateway.Range{From: new(r.next)}, forever, &r.next)
			}
		})
		b.add(r)
		before := b.furthestBehind()
		s.wait(20 * time.Second)
		s.expect(b.furthestBehind() < before/2, "the reader was %d entries behind, and 20 s later is %d behind", before, b.furthestBehind())
	})
}
