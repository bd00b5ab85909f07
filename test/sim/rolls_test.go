package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// The sequencer's node holds a copy of every segment, so its disk would be the first to fill up.
func TestAFullSegmentTakesTheLogToANodeWithTwiceTheRoom(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		capacity int64
		moves    bool
	}{
		"with a third of the room": {terabyte / 3, true},
		"with two thirds":          {2 * terabyte / 3, false},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, setting{nodes: 5}, func(s *scenario) {
				s.succeed(s.swap(s.task, s.n1, chain.SwapRequest{Layout: chain.Layout{SegmentBytes: 128 << 10}, Nodes: []string{"n1"}}, forever))
				s.n1.fs.SetCapacity(test.capacity)
				s.wait(3 * time.Second)
				before := s.chain().Open()
				s.expect(before.Sequencer == "n1", "the log has moved to %s before its segment was full", before.Sequencer)

				w := s.newWriter(true)
				w.add(checker.Batch{Entries: 1}, 200<<10)
				s.expect(w.flush(s.task, s.n2, forever), "the append got no answer")
				s.awaitSegment(before.Number + 1)
				open := s.chain().Open()
				s.expect(open.Origin.Kind == chain.ForFull && (open.Sequencer != "n1") == test.moves, "the sequencer is %s, because %s", open.Sequencer, open.Origin.Reason)
			})
		})
	}
}

// A new standby has no deduplication table at first, and would have to replay the segment in a failover.
func TestRollsKeepTheStandby(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.succeed(s.swap(s.task, s.n1, chain.SwapRequest{Layout: chain.Layout{SegmentBytes: 128 << 10}, Nodes: []string{"n1"}}, forever))
		w, first := s.newWriter(true), s.chain().Open()
		for roll := range uint64(8) {
			w.add(checker.Batch{Entries: 1}, 200<<10)
			s.expect(w.flush(s.task, s.n2, forever), "the append got no answer")
			s.awaitSegment(first.Number + 1 + roll)
			s.expect(s.chain().Open().Standby == first.Standby, "the standby went from %s to %s", first.Standby, s.chain().Open().Standby)
		}
	})
}

// backlog has each machine's gateway take 2 MiB of appends, which is what its own window lets out at first.
func (s *scenario) backlog() {
	for _, m := range s.machines {
		w := s.newWriter(true)
		for range 8 {
			w.add(checker.Batch{Entries: 1}, 250<<10)
		}
		s.task.Go(func(t *loop.Task) {
			for !w.flush(t, m, forever) {
			}
		})
	}
}

// beginning returns the dossier of the successor, if that has written its begin.
func (s *scenario) beginning() *dossier {
	if next := s.chain().Successor; next != nil {
		if d := s.audit.dossiers[next.Placement.ID]; d != nil && len(d.batches) > 0 {
			return d
		}
	}
	return nil
}

// swapWithoutAcknowledgements has n4 write its begin and hear from no replica, with a backlog behind it.
func (s *scenario) swapWithoutAcknowledgements() *dossier {
	s.hold(messages("quorum.append", "", ""))
	s.inBackground(func(t *loop.Task) error {
		return s.swap(t, s.n1, chain.SwapRequest{Nodes: []string{"n4", "n5", "n3"}}, forever)
	})
	s.soon(time.Second, "the successor has written its begin", func() bool { return s.beginning() != nil })
	first := s.beginning()
	s.backlog()
	s.wait(100 * time.Millisecond)
	return first
}

// A window that started small would take several fsyncs over what has gathered during the swap.
func TestTheBacklogOfASwapSharesTheFsyncOfItsBegin(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, large: true, busy: true}, func(s *scenario) {
		sent := 0
		for _, b := range s.swapWithoutAcknowledgements().batches {
			sent += len(b)
		}
		s.expect(sent > 4<<20, "only %d bytes have followed the begin", sent)
	})
}

// The batches of the attempt that failed may still be queued on the links. More of them would stall this attempt too.
func TestAHandoverThatIsTriedAgainSendsNothingBehindItsBegin(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, large: true, busy: true}, func(s *scenario) {
		first := s.swapWithoutAcknowledgements()
		var retry *dossier
		s.soon(10*time.Second, "a handover is tried again", func() bool {
			retry = s.beginning()
			if retry == nil || retry == first {
				return false
			}
			description, err := chain.ReadDescription(retry.batches[0])
			s.succeed(err)
			return description.Segment.Origin.Retry
		})
		s.backlog()
		s.wait(500 * time.Millisecond)
		s.expect(len(retry.batches) == 1, "%d batches have followed the begin", len(retry.batches)-1)
	})
}

// After each roll the standby prepares a successor of its own. Here the sequencer records the next roll's
// meanwhile, and the standby hears of that before the sequencer does.
func TestAStandbyLeavesAloneASuccessorThatAppearsWhileItPreparesItsOwn(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.succeed(s.swap(s.task, s.n1, chain.SwapRequest{Layout: chain.Layout{SegmentBytes: 128 << 10}, Nodes: []string{"n1"}}, forever))
		s.wait(100 * time.Millisecond)
		w, first := s.newWriter(true), s.chain().Open()
		fill := func() {
			w.add(checker.Batch{Entries: 1}, 200<<10)
			s.expect(w.flush(s.task, s.n2, forever), "the append got no answer")
		}
		prepared := s.hold(messages("quorum.prepare", first.Standby, ""))
		fill()
		s.awaitSegment(first.Number + 1)
		s.wait(20 * time.Millisecond)

		var heard func()
		s.at(messages("store.commit", "n1", ""), func() bool { heard = s.hold(messages("", storeName, "n1")); return false })
		fill()
		s.soon(time.Second, "the next roll is recorded", func() bool { return s.chain().Successor != nil })
		roll := s.chain().Successor.ID
		s.wait(5 * time.Millisecond)
		prepared()
		s.wait(30 * time.Millisecond)
		heard()
		s.awaitSegment(first.Number + 2)
		s.expect(s.chain().Open().ID == roll, "the roll's successor was ended, and the segment opened because %s", s.chain().Open().Origin.Reason)
	})
}

// The files that a busy log writes over are on the nodes that had its earlier segments.
func TestABusyLogRollsOnTheSameNodes(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 7, large: true, busy: true}, func(s *scenario) {
		s.succeed(s.swap(s.task, s.n1, chain.SwapRequest{Layout: chain.Layout{SegmentBytes: 5 << 20}, Nodes: []string{"n1"}}, forever))
		w, first := s.newWriter(true), s.chain().Open()
		for s.chain().Open().Number < first.Number+3 {
			w.add(checker.Batch{Entries: 1}, 500<<10)
			s.expect(w.flush(s.task, s.n1, forever), "the append got no answer")
			open := s.chain().Open().Placement
			s.expect(len(open.Filter(func(m loglet.Member) bool { return slices.Contains(first.Placement.Nodes(), m.Node) }).Members) == 3,
				"the log went from %v to %v", first.Placement.Nodes(), open.Nodes())
			s.expect(slices.Equal(open.HolderNodes(), first.Placement.HolderNodes()), "the fourth copy went from %v to %v", first.Placement.HolderNodes(), open.HolderNodes())
		}
	})
}
