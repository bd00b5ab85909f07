package sim

import (
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/loop"
)

// The simulator has no processors, so one link that all the nodes share stands for those of a nearly saturated machine.
// Each byte crosses it 20 times: to two replicas, six stripe servers and twelve followers. It carries the log 21 times.
// So a backlog can go quickly only if the followers yield to it.
func TestABacklogDrainsBesideFollowersOnANearlySaturatedMachine(t *testing.T) {
	t.Parallel()
	const writers, small = 8, 25
	tell(t, nineBusyNodes, func(s *scenario) {
		b, backlog := s.pauseOnNearlyFullLink(writers, small)
		defer b.stop()
		resumed, atFirst := s.now, backlog()
		for ; backlog() > small; s.wait(100 * time.Millisecond) {
			s.expect(s.now-resumed < 30*time.Second, "%v after the pause, the backlog of %d appends is %d, and the slowest follower is %d behind",
				s.now-resumed, atFirst, backlog(), b.furthestBehind())
		}
		t.Logf("the backlog was gone after %v, with the slowest follower %d behind", s.now-resumed, b.furthestBehind())
	})
}

// appendOnSchedule has an append fall due at every busyGap, for the first of some writers that is free.
// The backlog is how many are due and not acknowledged.
func (b *busyLog) appendOnSchedule(writers int) (backlog func() int) {
	began, taken, acknowledged := b.now, 0, 0
	for range writers {
		b.tasks = append(b.tasks, b.task.Go(func(t *loop.Task) {
			for w := b.newWriter(true); ; acknowledged++ {
				taken++
				t.Sleep(max(0, began+time.Duration(taken)*busyGap-b.now))
				w.add(checker.Batch{Entries: 1}, busyEntry)
				for !w.flush(t, b.sequencer(), 10*time.Second) {
				}
			}
		}))
	}
	return func() int { return int((b.now-began)/busyGap) - acknowledged }
}

// furthestBehind is how many entries the slowest reader has yet to get.
func (b *busyLog) furthestBehind() (entries int) {
	for _, r := range b.readers {
		entries = max(entries, int(b.tail)-int(r.next))
	}
	return entries
}

func (s *scenario) pauseOnNearlyFullLink(writers, small int) (*busyLog, func() int) {
	s.plan.Scrutiny = 0 // The segment grows too long to be read again and again.
	b := s.busy(12)
	b.tasks[len(b.tasks)-1].Cancel() // That load has no limit on the appends under way, as a client has.
	backlog := b.appendOnSchedule(writers)
	shared := &link{rate: 21 * busyRate}
	for _, m := range s.machines {
		m.link = shared
		m.node.engine.Headroom.MinShare = float64(busyRate / 75) // That is the default's part of a log of 150 MB/s.
	}
	s.wait(3 * time.Second)
	s.expect(backlog() <= small && b.furthestBehind() <= small, "the load is too much even before the pause")

	for _, m := range s.machines {
		s.task.After(5*time.Second, s.pause(m))
	}
	s.wait(5 * time.Second)
	return b, backlog
}

// The followers yield to the backlog, and must then catch up without bringing it back.
func TestNoFollowerFallsFurtherBehindThanAPauseLeftIt(t *testing.T) {
	t.Parallel()
	tellUnder(t, nineBusyNodes, func(s *scenario) {
		b, backlog := s.pauseOnNearlyFullLink(32, 25)
		defer b.stop()
		owed := backlog()
		s.wait(10 * time.Second)
		s.expect(b.furthestBehind() <= owed, "a pause of %d entries has left a follower %d behind", owed, b.furthestBehind())
		for began := s.now; b.furthestBehind() > 25; s.wait(100 * time.Millisecond) {
			s.expect(backlog() <= owed/5, "the backlog has come back, and is %d", backlog())
			s.expect(s.now-began < 22*time.Second, "a follower is still %d behind", b.furthestBehind())
		}
		t.Logf("the followers were level at %v", s.now)
	})
}
