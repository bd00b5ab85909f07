package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/metastore"
)

// In these scenarios a rebuild has little to go on, and must neither overlook it nor take it for more.

func TestANodeThatRemembersOnlyAnUnfinishedRestoreDoesNotEndTheNext(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.record.Restored(s.now, forever)
		s.n1.cutPower()
		s.n1.wipe()
		s.n2.absent, s.n3.absent = true, true
		for range 2 { // In the first of these stores, n1 notes that it is the only node.
			s.replaceStore(s.fillStore(s.task, nil))
			s.n1.start()
			s.wait(5 * time.Second)
			s.expect(s.audit.truth.Restoration().Stage == metastore.Inventorying, "the restore has got on without any node of the old cluster")
		}
		s.bringBack(s.machines)
		s.soon(rebuildLimit, "the log is found", func() bool { return s.audit.truth.Chain(s.name) != nil })
		s.record.GaveUp(0)
		s.over = true
	})
}

func TestARestoreFindsTheOnlyBatchOfACopyInTheMiddleOfItsStripe(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.drop(messages("quorum.stored", "", "")) // Repair has not got round to it.
		mend := s.drop(messages("quorum.append", "", "n3"))
		s.swapTo("striped")
		striped := s.chain().Open()
		for range 3 * len(striped.Placement.Children) {
			s.write(s.n1)
		}
		// The last batch reaches only n1. The seal copies it to n3, which has none of the earlier ones.
		reconnect := s.drop(func(m *message) bool { return across("n2")(m) && !strings.HasPrefix(m.method, "vouch.") })
		last := s.send(s.n1)
		s.seal(s.n1)
		s.n1.kill() // Or else its commit point would end the segment.
		s.n1.start()
		s.soon(time.Second, "n1 has an operator's word", func() bool { return s.vouchFor(s.task, s.n3, s.n1) == nil })
		mend()
		s.awaitAnswer(last)
		s.awaitSegment(striped.Number + 1)
		s.expect(last.position() < s.chain().Segment(striped.Number).End.Position, "the seal has not found the last batch")
		s.write(s.n1)
		s.wait(time.Second)
		s.n2.kill()
		reconnect()

		s.restore(nil, s.n1)
		s.n1.powered = true // So that a read from it does not take a timeout.
		s.wait(5 * time.Second)
		s.readKept(s.task, last.position()+1)
		s.over = true
	})
}

func TestATrimOutlivesTheDiskOfTheNodeThatDeletedASharedSegment(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.swapTo(centralName)
		s.write(s.n1)
		s.swapTo(centralName)
		s.succeed(s.trim(s.task, s.n1, 1, forever)) // What is left is on no node, so no node deletes a copy of its own later.
		s.wait(15 * time.Second)

		var deleter *machine
		s.net.addRule(func(m *message) bool {
			if m.method == "central.delete" {
				deleter = s.machine(m.from)
			}
			return false
		})
		s.trimAll(s.n1)
		s.soon(time.Minute, "the segment is being deleted", func() bool { return deleter != nil })
		s.wait(10 * time.Millisecond)
		deleter.cutPower()
		deleter.wipe()
		s.restore(nil)
		s.wait(5 * time.Second)
		s.expect(s.chain().Trim == s.tail && (s.chain().Recovery == nil || s.chain().Recovery.Missing == nil), "the log is trimmed to %d of %d: %v", s.chain().Trim, s.tail, s.chain().Refusal())
		s.record.GaveUp(0)
		s.over = true
	})
}

func TestASharedSegmentIsNotDeletedWhileOnlyOneNodeKnowsOfItsTrim(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.swapTo(centralName)
		s.write(s.n1)
		trimmed := s.chain().Open().Placement.ID
		s.swapTo(centralName)
		mend := s.drop(messages("rebuild.flush", "", ""))
		s.expect(s.trim(s.task, s.n1, s.tail, forever) != nil, "a trim that only one node has recorded was acknowledged")
		s.soon(3*time.Second, "the sealed segments are dropped", func() bool { return s.chain().Segments.Len() == 1 })
		s.wait(15 * time.Second)
		s.expect(s.central.segments[trimmed] != nil && len(s.central.segments[trimmed].batches) > 0, "the segment has been deleted")
		mend()
		s.soon(2*time.Minute, "the segment is deleted", func() bool {
			held := s.central.segments[trimmed]
			return held == nil || len(held.batches) == 0
		})
	})
}

// A new node begins its round while it is alone in the store. Before it has listed the archives, another has stored a chain.
func TestANewNodeDoesNotEndARestoreThatBeganAroundIt(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.record.Restored(s.now, forever)
		newcomer := s.addMachine()
		s.drop(func(m *message) bool {
			return across(newcomer.name)(m) && s.machine(m.from) != nil && s.machine(m.to) != nil
		})
		listing := false
		release := s.hold(func(m *message) bool {
			matches := m.from == newcomer.name && m.to == centralName
			listing = listing || matches
			return matches
		})
		s.replaceStore(s.fillStore(s.task, nil))
		newcomer.start()
		s.soon(5*time.Second, "the new node lists the archives", func() bool { return listing })
		s.n1.start()
		s.soon(time.Second, "the log is found", func() bool { return s.audit.truth.Chain(s.name) != nil })
		release()
		s.wait(5 * time.Second)
		s.expect(s.audit.truth.Restoration().Stage < metastore.Complete, "the restore is complete, and two nodes have not answered")
		s.record.GaveUp(0)
		s.over = true
	})
}
