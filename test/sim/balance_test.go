package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/control/balance"
	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

var quickBalance = balance.Options{Window: 200 * time.Millisecond, MinBytes: 50 << 10, MinWeight: 1}

// busyLog makes a log on n1, and appends to it until the scenario ends.
func (s *scenario) busyLog(name string, pinned bool) *client {
	c := s.newClient(name)
	s.succeed(c.create(s.task, s.n1, chain.SwapRequest{ID: s.task.NewID(), Nodes: []string{"n1"}, Pin: &pinned}))
	w, stop := c.newWriter(true), false
	writing := s.task.Go(func(t *loop.Task) {
		for ; !stop; t.Sleep(50 * time.Millisecond) {
			w.add(checker.Batch{Entries: 1}, 0)
			w.flush(t, s.n2, forever)
		}
	})
	s.mending(func() { // At the scenario's end, all that was acknowledged is read back.
		stop = true
		s.soon(time.Second, "the last append has its answer", func() bool { return !writing.Running() })
		c.finish(s.task, s.staying(), nil)
	})
	return c
}

// versions counts the segments and their revisions, and so stays the same only while nothing is handed over or moved.
func (s *scenario) versions() (sum int) {
	for _, c := range s.audit.truth.Chains() {
		for segment := range c.Segments.All() {
			sum += 1 + segment.Version
		}
	}
	return sum
}

func (s *scenario) expectRest() {
	s.wait(500 * time.Millisecond)
	before := s.versions()
	s.wait(10 * quickBalance.Window)
	s.expect(s.versions() == before, "the chains go on changing")
}

func TestBusySequencersSpreadOverTheNodesAndComeToRest(t *testing.T) {
	t.Parallel()
	tell(t, setting{balance: quickBalance, busy: true, large: true}, func(s *scenario) {
		logs := []*client{s.busyLog("pinned", true)}
		for i := range 5 {
			logs = append(logs, s.busyLog(fmt.Sprint("busy", i), false))
		}
		s.soon(3*time.Second, "each node has two sequencers", func() bool {
			count := map[string]int{}
			for _, c := range logs {
				count[c.chain().Open().Sequencer]++
			}
			return count["n1"] == 2 && count["n2"] == 2
		})
		s.expectRest()
		s.expect(logs[0].chain().Open().Number == 0, "the pinned log was handed over")
	})
}

func TestOneBusyLogIsNeverHandedOverForBalance(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, balance: quickBalance, busy: true, large: true}, func(s *scenario) {
		c := s.busyLog("busy", false)
		s.expectRest()
		s.expect(c.chain().Open().Number == 0, "the log was handed over")
	})
}

// pileUp leaves ten sealed segments on the first three nodes, and returns a count of a node's sealed copies.
func (s *scenario) pileUp() (copies func(node string) int) { return s.pileUpOn("quorum") }

func (s *scenario) pileUpOn(protocol string) (copies func(node string) int) {
	for range 10 {
		w := s.newWriter(true)
		w.add(checker.Batch{Entries: 1}, 30<<10)
		s.expect(w.flush(s.task, s.n2, forever), "the append got no answer")
		s.swapTo(protocol, "n1", "n2", "n3")
	}
	return func(node string) (n int) {
		for segment := range s.chain().Segments.All() {
			if segment.End != nil && slices.Contains(segment.Placement.Nodes(), node) {
				n++
			}
		}
		return n
	}
}

func TestSealedCopiesSpreadOverTheNodesAndComeToRest(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, balance: quickBalance}, func(s *scenario) {
		copies := s.pileUp()
		s.soon(8*time.Second, "the nodes hold about 6 copies each", func() bool {
			return !slices.ContainsFunc(s.machines, func(m *machine) bool { return copies(m.name) < 5 || copies(m.name) > 7 })
		})
		s.expectRest()
	})
}

func TestACopyThatCannotBeReadBackReplacesNone(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 4, balance: quickBalance, large: true}, func(s *scenario) {
		tried := false
		mend := s.drop(func(m *message) bool {
			unread := m.to == "n4" && (m.method == "quorum.bulkread" || m.method == "quorum.read")
			tried = tried || unread
			return unread
		})
		copies := s.pileUp()
		s.soon(5*time.Second, "a new copy is read back", func() bool { return tried })
		s.wait(5 * time.Second)
		s.expect(copies("n4") == 0, "a sound copy was given up for one that was never read")
		mend()
		s.soon(30*time.Second, "copies move", func() bool { return copies("n4") > 0 })
	})
}

func TestAMoveForBalanceIsCalledOffIfItsTargetDies(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 4, balance: quickBalance, upkeep: repair.Options{RepairAfter: 300 * time.Millisecond}}, func(s *scenario) {
		copies := s.pileUp()
		s.at(messages("quorum.fill", "", "n4"), func() bool { s.n4.cutPower(); return true })
		s.soon(5*time.Second, "a copy is on its way", func() bool { return s.n4.node == nil })
		s.soon(15*time.Second, "no segment is moving", func() bool {
			return !slices.ContainsFunc(slices.Collect(s.chain().Segments.All()), repair.Shifting)
		})
		s.expect(copies("n1") == 10 && copies("n2") == 10 && copies("n3") == 10, "a copy is missing")
	})
}

func TestSealedCopiesSpreadUnderHeavyAppends(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 4, balance: quickBalance, busy: true, large: true}, func(s *scenario) {
		s.plan.Scrutiny = 0 // The segment grows too long to be read again and again.
		copies := s.pileUp()
		const gap = 7 * time.Millisecond // That makes 36 MiB a second.
		load := s.task.Every(gap, func() {
			w := s.newWriter(true)
			w.add(checker.Batch{Entries: 1}, 256<<10)
			s.task.Go(func(t *loop.Task) { w.flush(t, s.n1, forever) })
		})
		defer load.Cancel()
		s.soon(15*quickBalance.Window, "the empty node has a copy", func() bool { return copies("n4") > 0 })
	})
}

func TestTheCopiesOfStripedSegmentsSpreadAndComeToRest(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 4, balance: quickBalance}, func(s *scenario) {
		s.n4.cutPower()
		s.wait(time.Second)
		s.swapTo("striped", "n1", "n2", "n3")
		copies := s.pileUpOn("striped")
		s.expect(copies("n4") == 0, "the node that is down has a copy")
		s.n4.start()
		s.soon(30*time.Second, "the empty node has copies", func() bool { return copies("n4") >= 5 })
		s.wait(5 * time.Second)
		s.expectRest()
	})
}
