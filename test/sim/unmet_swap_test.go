package sim

// A swap that cannot be met may stay pending. But meanwhile a lost replica must be replaced, a full
// segment must roll, and the log must not be stopped at every attempt without end.

import (
	"slices"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

// askForSwapOntoBadDisks harms the disks of n6 and n7, which hold nothing, lets the cluster notice, and asks for a swap to them.
// The swap may be refused, be made on other nodes or stay pending. The log's own nodes are all sound.
func (s *scenario) askForSwapOntoBadDisks(harm func(*machine) func()) {
	s.mending(harm(s.machine("n6")))
	s.mending(harm(s.machine("n7")))
	s.wait(10 * time.Second)
	s.inBackground(func(t *loop.Task) error {
		return s.swap(t, s.n1, chain.SwapRequest{Nodes: []string{"n1", "n6", "n7"}}, 2*time.Second)
	})
	s.wait(3 * time.Second)
}

func TestASwapOntoBadDisksHoldsUpNoOtherHandover(t *testing.T) {
	t.Parallel()
	harms := map[string]func(*scenario, *machine) func(){
		"dead": func(_ *scenario, m *machine) func() { return m.killDisk() },
		"hung": func(s *scenario, m *machine) func() { return m.node.stalled.close(&s.clock) },
	}
	for name, harm := range harms {
		t.Run(name+" disks, and a replica is lost", func(t *testing.T) {
			tell(t, setting{nodes: 7}, func(s *scenario) {
				s.askForSwapOntoBadDisks(func(m *machine) func() { return harm(s, m) })
				open := s.chain().Open()
				lost := slices.DeleteFunc(open.Placement.Nodes(), func(name string) bool { return name == open.Sequencer })[0]
				s.machine(lost).kill()
				s.soon(30*time.Second, "the open segment has been replaced by one without "+lost, func() bool {
					return !slices.Contains(s.chain().Open().Placement.Nodes(), lost)
				})
			})
		})
		t.Run(name+" disks, and the segment is full", func(t *testing.T) {
			tell(t, setting{nodes: 7}, func(s *scenario) {
				s.succeed(s.swap(s.task, s.n1, chain.SwapRequest{Layout: chain.Layout{SegmentBytes: 64 << 10}, Nodes: []string{"n1", "n2", "n3"}}, forever))
				s.askForSwapOntoBadDisks(func(m *machine) func() { return harm(s, m) })
				full := s.chain().Open().Number
				s.flood(s.n2, 1)
				s.soon(30*time.Second, "a segment of 64 KiB that holds 1 MiB has rolled", func() bool { return s.chain().Open().Number > full })
			})
		})
	}
}

func TestASwapThatCannotBeginDoesNotStopTheLogOverAndOver(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 7, busy: true}, func(s *scenario) {
		s.askForSwapOntoBadDisks(func(m *machine) func() { return m.slowDisk(1600 * time.Millisecond) })
		s.trickle(s.n2, 30*time.Second) // Its first attempts may fail.

		before, began, stopped := s.chain().Open().Number, s.now, time.Duration(0)
		for s.now-began < 30*time.Second {
			sent := s.now
			s.write(s.n2)
			if waited := s.now - sent; waited > 500*time.Millisecond {
				stopped += waited
			}
		}
		s.expect(stopped < 4*time.Second, "long after the swap was asked for, the log stood still for %v of 30 s, and was handed over %d times",
			stopped.Round(time.Second), s.chain().Open().Number-before)
	})
}

// Nothing shows what is wrong with n6 and n7 until a begin is sent to them.
func TestASwapThatKeepsFailingIsSetAsideForEverLonger(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 7, busy: true}, func(s *scenario) {
		mend := s.drop(func(m *message) bool { return m.method == "quorum.append" && (m.to == "n6" || m.to == "n7") })
		s.inBackground(func(t *loop.Task) error {
			return s.swap(t, s.n1, chain.SwapRequest{Nodes: []string{"n1", "n6", "n7"}}, 2*time.Second)
		})
		s.wait(time.Minute)
		before := s.chain().Attempts
		s.wait(time.Minute)
		s.expect(s.chain().Attempts-before <= 12, "%d successors were tried in the second minute", s.chain().Attempts-before)
		s.soon(5*time.Second, "the log serves", s.send(s.n2).answered)
		s.awaitProblemWith(s.n2, "to call the swap off")

		mend()
		s.soon(40*time.Second, "the swap has been made", func() bool { return s.chain().Swap == nil })
	})
}

func TestASwapWhoseBeginNeverCommitsCeasesToStopTheLog(t *testing.T) {
	t.Parallel()
	neverBegins(t, chain.SwapRequest{Nodes: []string{"n1", "n6", "n7"}})
}

func TestASwapThatNeverBeginsCeasesToStopTheLogWhateverItsSequencerAndProtocol(t *testing.T) {
	t.Parallel()
	neverBegins(t, chain.SwapRequest{Nodes: []string{"n5", "n6", "n7"}})
	neverBegins(t, chain.SwapRequest{Nodes: []string{"n6", "n7", "n5"}})
	neverBegins(t, chain.SwapRequest{Nodes: []string{"n1", "n6", "n7"}, Layout: chain.Layout{Protocol: "striped"}})
}

func neverBegins(t *testing.T, request chain.SwapRequest) {
	t.Helper()
	tell(t, setting{nodes: 7, busy: true}, func(s *scenario) {
		s.drop(func(m *message) bool { return m.method == "quorum.append" && (m.to == "n6" || m.to == "n7") })
		s.inBackground(func(t *loop.Task) error {
			return s.swap(t, s.n1, request, 2*time.Second)
		})
		s.wait(30 * time.Second) // Its first attempts may stop the log.
		for began := s.now; s.now-began < 40*time.Second; s.wait(200 * time.Millisecond) {
			sent := s.now
			s.soon(10*time.Second, "the append has its answer", s.send(s.n2).answered)
			s.expect(s.now-sent < 500*time.Millisecond, "long after the swap first failed, an append waited %v", s.now-sent)
		}
	})
}
