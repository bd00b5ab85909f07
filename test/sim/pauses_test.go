package sim

import (
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

// These tests count what a handover adds to the worst latency of a steady stream of appends. They make
// either the fsyncs or the round trips so slow that nothing else counts, and measure in those units.
const slowFsync = 40 * time.Millisecond

func (s *scenario) slowFsyncs() {
	for _, m := range s.machines {
		m.node.diskDelay = slowFsync
	}
	s.wait(time.Second)
}

// added is how much worse the worst append through a gateway is around an event than before it, in some unit.
// Where every commit waits for witnesses it takes several of those, and the unit is the worst append from before.
func (s *scenario) added(gateway *machine, unit time.Duration, event func(*loop.Task) error) float64 {
	var worst, calm time.Duration
	load := s.task.Go(func(t *loop.Task) {
		for ; ; t.Sleep(unit / 10) {
			s.task.Go(func(t *loop.Task) {
				began, a := s.now, s.start(gateway)
				for !a.answered() {
					t.Sleep(unit / 40)
				}
				worst = max(worst, s.now-began)
			})
		}
	})
	s.wait(10 * unit)
	worst = 0
	s.wait(10 * unit)
	calm = worst
	open := s.chain().Open().Number
	s.succeed(event(s.task))
	s.awaitSegment(open + 1)
	load.Cancel()
	s.wait(20 * unit)
	if hasWitnesses(s.machines) && s.chain().Layout.Witnessed {
		unit = calm
	}
	return float64(worst-calm) / float64(unit)
}

func TestWhatAHandoverAddsToTheWorstLatency(t *testing.T) {
	t.Parallel()
	swapTo := func(nodes ...string) func(*scenario, *loop.Task) error {
		return func(s *scenario, t *loop.Task) error {
			return s.swap(t, s.n1, chain.SwapRequest{Nodes: nodes}, forever)
		}
	}
	for _, test := range []struct {
		name               string
		event              func(*scenario, *loop.Task) error
		fsyncs, roundTrips float64
		// Under the witnessed rule the unit is a commit. One of slow fsyncs outlasts a drain, so the batches in flight are written again.
		slowCommits, farCommits float64
		// The fast rule is measured in fsyncs and round trips. A begin waits for witnesses, which adds three fsyncs and a
		// round trip. After a failover it lacks a replica, and so every batch does.
		fastFsyncs, fastRoundTrips float64
	}{
		{"a roll", swapTo("n1", "n2", "n3"), 0.7, 1.1, 1.2, 0.9, 0.7 + 3, 1.1 + 1},
		{"a swap", swapTo("n3", "n4", "n2"), 0.7, 1.6, 1.2, 1.1, 0.7 + 3, 1.6 + 1},
		// The links have only just become slow, so detection may take up to three units.
		{"a failover", func(s *scenario, _ *loop.Task) error { s.n1.cutPower(); return nil }, 3.2, 3 + 5, 2.2, 3.5, 3.2 + 4, 3 + 5 + 2},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			check := func(in setting, slow func(*scenario), unit time.Duration, limit float64, units string) {
				in.timed = true
				tell(t, in, func(s *scenario) {
					slow(s)
					added := s.added(s.machine("n6"), unit, func(t *loop.Task) error { return test.event(s, t) })
					t.Logf("it adds %.2f %s", added, units)
					s.expect(added <= limit, "it adds %.2f %s", added, units)
				})
			}
			check(withoutWitnesses(6), (*scenario).slowFsyncs, slowFsync, test.fsyncs, "fsyncs")
			check(withoutWitnesses(6), (*scenario).stretchLinks, longRoundTrip, test.roundTrips, "round trips")
			check(setting{nodes: 6, commit: api.CommitWitnessed}, (*scenario).slowFsyncs, slowFsync, test.slowCommits, "commits of slow fsyncs")
			check(setting{nodes: 6, commit: api.CommitWitnessed}, (*scenario).stretchLinks, longRoundTrip, test.farCommits, "commits over long links")
			check(setting{nodes: 6, commit: api.CommitFast}, (*scenario).slowFsyncs, slowFsync, test.fastFsyncs, "fsyncs under the fast rule")
			check(setting{nodes: 6, commit: api.CommitFast}, (*scenario).stretchLinks, longRoundTrip, test.fastRoundTrips, "round trips under the fast rule")
		})
	}
}

// keepBusy appends 30,000 entries a second through a machine, until the scenario ends.
func (s *scenario) keepBusy(m *machine) {
	load := s.task.Go(func(t *loop.Task) {
		for ; ; t.Sleep(2 * time.Millisecond) {
			w := s.newWriter(true)
			w.add(checker.Batch{Entries: 60}, 0)
			s.task.Go(func(t *loop.Task) {
				for !w.flush(t, m, forever) {
				}
			})
		}
	})
	s.mending(load.Cancel)
	s.wait(700 * time.Millisecond)
}

// failsOverPromptly freezes the sequencer. Detection ends when the standby starts to seal.
func (s *scenario) failsOverPromptly() {
	var sealed time.Duration
	open := s.chain().Open()
	s.at(messages("quorum.seal", s.standby().name, ""), func() bool { sealed = s.now; return false })
	lost := s.now
	s.pause(s.machine(open.Sequencer))
	s.awaitSegment(open.Number + 1)
	const roundTrip = time.Millisecond // at the most
	s.expect(sealed-lost < 10*time.Millisecond+2*roundTrip, "the standby started to seal after %v", sealed-lost)
}

func TestASequencerIsMissedWithinTenMilliseconds(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]func(*scenario){
		"of a busy log":                        func(s *scenario) { s.keepBusy(s.n2) },
		"of a quiet log, written on that node": func(s *scenario) { s.trickle(s.n1, 300*time.Millisecond) },
		"just after it has moved": func(s *scenario) {
			s.swapTo("", "n3")
			s.trickle(s.n3, 50*time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, setting{nodes: 5, timed: true}, func(s *scenario) {
				before(s)
				s.failsOverPromptly()
			})
		})
	}
}

func TestASequencerThatOnlyItsStandbyMissesForAMomentKeepsTheLog(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, timed: true}, func(s *scenario) {
		s.keepBusy(s.n2)
		release := s.hold(messages("", "n1", s.standby().name))
		s.wait(60 * time.Millisecond)
		release()
		s.wait(20 * time.Millisecond)
		s.expect(s.chain().Open().Number == 0, "the log has failed over")
	})
}
