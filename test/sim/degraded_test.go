package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/control/placement"
	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

// A log that lacks a prompt replica commits by way of its witnesses, in three fsyncs. These scenarios time how long that lasts.

// appendSteadily appends through n5 every 5 ms. It returns a function that says when the
// median of the latest appends was last over twice that of the first second's.
func (s *scenario) appendSteadily() (lastSlow func() time.Duration) {
	const latest = 21
	var (
		waits      []time.Duration
		calm, slow time.Duration
	)
	median := func(of []time.Duration) time.Duration { return slices.Sorted(slices.Values(of))[len(of)/2] }
	load := s.task.Go(func(t *loop.Task) {
		for ; ; t.Sleep(5 * time.Millisecond) {
			w := s.newWriter(true)
			w.add(checker.Batch{Entries: 1}, 0)
			s.task.Go(func(t *loop.Task) {
				began := s.now
				for !w.flush(t, s.machine("n5"), forever) {
				}
				if waits = append(waits, s.now-began); calm > 0 && median(waits[len(waits)-latest:]) > 2*calm {
					slow = s.now
				}
			})
		}
	})
	s.mending(load.Cancel)
	s.wait(time.Second)
	calm = median(waits)
	return func() time.Duration { return slow }
}

// delayLink adds a delay to whatever a machine sends.
func (s *scenario) delayLink(m *machine, delay time.Duration) {
	s.mending(s.net.addRule(func(x *message) bool {
		if x.from == m.name {
			s.net.deliverAfter(delay, x)
		}
		return x.from == m.name
	}))
}

const limp = 15 * time.Millisecond

func TestALogIsBackToOneFsyncWithinASecond(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*scenario){
		"a killed follower":           func(s *scenario) { s.n3.kill() },
		"a frozen follower":           func(s *scenario) { s.pause(s.n3) },
		"a follower with a slow disk": func(s *scenario) { s.mending(s.n3.slowDisk(limp)) },
		"a follower with a slow link": func(s *scenario) { s.delayLink(s.n3, limp) },
		"a killed sequencer":          func(s *scenario) { s.n1.kill() },
		"a frozen sequencer":          func(s *scenario) { s.pause(s.n1) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tell(t, setting{nodes: 5, busy: true, timed: true, commit: api.CommitFast}, func(s *scenario) {
				lastSlow := s.appendSteadily()
				began := s.now
				fault(s)
				s.wait(4 * time.Second)
				took, handovers := max(lastSlow()-began, 0), s.chain().Open().Number
				t.Logf("appends were slow for %v, with %d handovers", took, handovers)
				s.expect(took < time.Second && handovers >= 1 && handovers <= 2, "appends were slow for %v, with %d handovers", took, handovers)
			})
		})
	}
}

func TestALogStaysWhereAHandoverWouldNotMakeItFaster(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		fault func(*scenario)
		most  uint64
	}{
		"every disk is slow": {func(s *scenario) {
			for _, m := range s.machines {
				s.mending(m.slowDisk(limp))
			}
		}, 0},
		"a follower stalls now and then": {func(s *scenario) {
			for range 8 {
				resume := s.stallDisk(s.n3)
				s.wait(200 * time.Millisecond)
				resume()
				s.wait(50 * time.Millisecond)
			}
		}, 0},
		"the slow follower is pinned": {func(s *scenario) {
			s.swapToLayout(chain.Layout{Protocol: "quorum", Replicas: 3})
			s.mending(s.n3.slowDisk(limp))
		}, 1},
		// Each spare is tried once.
		"the spares are as slow": {func(s *scenario) {
			for _, m := range s.machines[2:] {
				s.mending(m.slowDisk(limp))
			}
		}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tell(t, setting{nodes: 5, busy: true}, func(s *scenario) {
				s.appendSteadily()
				test.fault(s)
				s.wait(6 * time.Second)
				handovers := uint64(s.chain().Open().Number)
				s.expect(handovers <= test.most, "there were %d handovers", handovers)
			})
		})
	}
}

// appendHeavily appends 6 MB a second through n1, which is heavy traffic for every copy.
func (s *scenario) appendHeavily() {
	load := s.task.Go(func(t *loop.Task) {
		for ; ; t.Sleep(4 * time.Millisecond) {
			w := s.newWriter(true)
			w.add(checker.Batch{Entries: 1}, 24<<10)
			s.task.Go(func(t *loop.Task) {
				for !w.flush(t, s.n1, forever) {
				}
			})
		}
	})
	s.mending(load.Cancel)
	s.wait(300 * time.Millisecond)
}

// A backlog or a lack of processors makes a copy late for a second or two, and any other node would have the same.
func TestAHeavyLogLeavesALateCopyOnlyIfItStaysLate(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, busy: true, timed: true, large: true, commit: api.CommitFast}, func(s *scenario) {
		blamed := func() bool { return s.n1.node.engine.Placer.Penalty("n3").Fault == placement.Limped }
		s.appendHeavily()
		for range 2 { // At this rate, each leaves a backlog that takes over a second to work off.
			mend := s.mending(s.n3.slowDisk(limp))
			s.wait(700 * time.Millisecond)
			mend()
			s.wait(1500 * time.Millisecond)
		}
		s.expect(!blamed() && s.chain().Open().Number == 0, "n3 was blamed, or the log is at segment %d", s.chain().Open().Number)

		// The log now rolls every 1.4 s, so no one segment sees the copy late for long.
		s.succeed(s.swap(s.task, s.n1, chain.SwapRequest{Layout: chain.Layout{SegmentBytes: 8 << 20}, Nodes: []string{"n1", "n2", "n3"}}, forever))
		s.mending(s.n3.slowDisk(limp / 3))
		s.soon(4*time.Second, "the log leaves n3", func() bool { return blamed() && !slices.Contains(s.chain().Open().Placement.Nodes(), "n3") })
	})
}

// Between two appends the slow follower has every batch, and the sequencer keeps none.
func TestALightLogLeavesAFollowerThatLimps(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, busy: true, commit: api.CommitFast}, func(s *scenario) {
		s.mending(s.n3.slowDisk(limp))
		s.trickle(s.n1, 3*time.Second)
		open := s.chain().Open()
		s.expect(open.Number == 1 && !slices.Contains(open.Placement.Nodes(), "n3"), "segment %d is on %q", open.Number, open.Placement.Nodes())
	})
}

// The follower is alone in its zone, so the log stays on it. No later batch shows that it has recovered.
func TestAFollowerThatLimpedIsNotBlamedAgainByALogThatHasGoneIdle(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, zones: 3, busy: true, commit: api.CommitFast}, func(s *scenario) {
		mend := s.mending(s.n3.slowDisk(limp))
		s.trickle(s.n1, 2*time.Second)
		mend()
		placer := s.n1.node.engine.Placer
		s.expect(placer.Penalty("n3").Fault == placement.Limped && s.chain().Open().Number == 0, "the log has moved, or n3 has not been blamed")
		s.wait(2 * placement.MinBackoff)
		s.expect(placer.Health("n3") == placement.Healthy, "n3 is still avoided")
	})
}
