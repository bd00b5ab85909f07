package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

// abandonSwap has the first of some nodes record its successor, and lose power with the next few before it does any more.
// The swap is then forgotten, as a handover for a pin or for slowness would be.
func (s *scenario) abandonSwap(lost int, nodes ...string) {
	s.drop(messages("sequencer.close", nodes[0], "n1"))
	s.drop(messages("quorum.seal", nodes[0], "n1"))
	release := s.hold(func(m *message) bool {
		next := s.chain().Successor
		return m.from == storeName && m.to == nodes[0] && next != nil && next.Sequencer == nodes[0] && next.Origin.Kind != ""
	})
	s.inBackground(func(t *loop.Task) error { return s.swap(t, s.n1, chain.SwapRequest{Nodes: nodes}, time.Second) })
	s.soon(time.Second, "the successor is recorded", func() bool {
		next := s.chain().Successor
		return next != nil && next.Sequencer == nodes[0] && next.Origin.Kind != ""
	})
	for _, name := range nodes[:lost] {
		s.machine(name).cutPower()
	}
	release()
}

// A log whose only copy is at its sequencer has no standby's successor, like one on the etcd protocol.
func TestASuccessorWhoseDriverDiedKeepsNoNodeFromRetiring(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, replicas: 1}, func(s *scenario) {
		resume := s.hold(messages("controller.takeover.reply", "", ""))
		mend := s.hold(func(m *message) bool { return messages("", storeName, "n1")(m) && s.chain().Successor != nil })
		s.abandonSwap(1, "n2")
		_, err := ask(s.task, s.n3, forever, func(t *loop.Task, n *node) (any, error) {
			return nil, n.engine.Logs.Get(s.name).Update(t, func(c *chain.Chain) (*chain.Change, error) {
				change := &chain.Change{Head: c.Head}
				change.Head.Swap = nil
				return change, nil
			})
		})
		s.succeed(err)
		s.n2.start()
		mend()
		resume()
		s.wait(3 * time.Second)
		s.expect(s.chain().Successor != nil && s.chain().Successor.Sequencer == "n2", "the successor was not left behind")
		s.soon(15*time.Second, "the chain no longer names the successor", func() bool { return s.chain().Successor == nil })
	})
}

// The successor never began, and the open segment and the metadata store have all their nodes. Its guards say so.
func TestALogFailsOverThoughASwapHasLostItsNewNodes(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 7}, func(s *scenario) {
		s.abandonSwap(2, "n4", "n5", "n6")
		s.write(s.n2)
		s.n1.kill()
		s.n1.start()
		s.soon(30*time.Second, "the log takes an append", s.send(s.n2).answered)
	})
}

// The guards no longer know whether they have voted.
func TestALogFailsOverThoughASwapHasLostItsNewNodesAndItsGuardsRestart(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "successor-lost-in-swap", "not so that the log takes an append") {
		return
	}
	tell(t, setting{nodes: 7}, func(s *scenario) {
		s.abandonSwap(2, "n4", "n5", "n6")
		for _, m := range []*machine{s.n1, s.n2} {
			m.kill()
			m.start()
		}
		s.soon(30*time.Second, "the log takes an append", s.send(s.n3).answered)
	})
}

// n4 is cut off with n5 and n6, where its begin commits. Its guards hear from it only once they have been asked to drop it.
func TestASuccessorThatItsGuardsHaveVotedAgainstNeverAnswers(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 7}, func(s *scenario) {
		var rejoin func()
		s.at(messages("handover.vote", "n4", ""), func() bool {
			rejoin = s.isolateNewNodes()
			return false
		})
		release := s.hold(messages("handover.vote", "n4", ""))
		s.swapToNewNodes()
		s.soon(15*time.Second, "the log takes an append", s.send(s.n2).answered)
		release()
		s.wait(time.Second)
		_, err := s.checkTail(s.task, s.n4, time.Second)
		s.expect(err != nil, "n4 answers")
		rejoin()
	})
}

func TestASuccessorThatHasBegunIsNotVotedOut(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 7}, func(s *scenario) {
		var rejoin func()
		s.at(messages("quorum.append", "n4", "n5"), func() bool {
			rejoin = s.isolateNewNodes()
			return false
		})
		s.swapToNewNodes()
		s.wait(10 * time.Second)
		s.expect(s.chain().Open().Number == 0 && s.chain().Successor.Sequencer == "n4", "the successor was dropped")
		rejoin()
	})
}

// No vote arrives. The open segment has ended by then, so the next attempt has no guards.
func TestASwapOutlivesItsGuards(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 7}, func(s *scenario) {
		s.drop(messages("handover.vote", "", ""))
		s.swapToNewNodes()
		s.awaitSegment(1)
		s.write(s.n2)
	})
}

func (s *scenario) swapToNewNodes() {
	s.inBackground(func(t *loop.Task) error {
		return s.swap(t, s.n1, chain.SwapRequest{Nodes: []string{"n4", "n5", "n6"}}, time.Second)
	})
	s.wait(100 * time.Millisecond)
}

// isolateNewNodes cuts n4, n5 and n6 off from the rest, but for votes.
func (s *scenario) isolateNewNodes() (rejoin func()) {
	isNew := func(name string) bool { return name == "n4" || name == "n5" || name == "n6" }
	return s.drop(func(m *message) bool {
		return isNew(m.from) != isNew(m.to) && !strings.HasPrefix(m.method, "handover.vote")
	})
}

// n2's write times out, its watch then says that the successor is recorded, and it hears no more from the store. It asks without end.
func TestASuccessorThatIsStuckIsNotWaitedForWithoutEnd(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		recorded := func() bool {
			next := s.chain().Successor
			return next != nil && next.Origin.Kind != ""
		}
		s.drop(func(m *message) bool {
			return recorded() && across(storeName)(m) && (m.from == "n2" || m.to == "n2" && !strings.HasPrefix(m.method, "store.watch"))
		})
		release := s.hold(func(m *message) bool { return recorded() && m.from == storeName && m.to == "n2" })
		s.inBackground(func(t *loop.Task) error {
			return s.swap(t, s.n1, chain.SwapRequest{Nodes: []string{"n2"}}, time.Second)
		})
		s.soon(time.Second, "the successor is recorded", recorded)
		s.wait(storeTimeout + 100*time.Millisecond)
		release()
		s.wait(10 * time.Millisecond)
		s.n1.kill()
		s.n1.start()
		s.soon(30*time.Second, "the log takes an append", s.send(s.n3).answered)
	})
}

// The protocol stores its commit point with each write. A restore would take that for a handover which the guards may yet refuse.
func TestNothingFollowsABeginDuringItsVote(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.hold(messages("handover.vote.reply", "", ""))
		release := s.hold(messages("central.append.reply", "", ""))
		s.inBackground(func(t *loop.Task) error {
			return s.swap(t, s.n1, chain.SwapRequest{Layout: chain.Layout{Protocol: centralName}}, time.Second)
		})
		s.wait(100 * time.Millisecond)
		s.send(s.n2)
		release()
		s.wait(20 * time.Millisecond)
		stored := s.central.segment(s.chain().Successor.Placement)
		s.expect(len(stored.batches) == 1 && stored.commit == 0, "it has %d batches, and its commit point is %d", len(stored.batches), stored.commit)
	})
}

// The request is lost with the machine, which is back before anybody takes it for down. The sequencer mends nothing while it waits.
func TestASequencerDoesNotWaitForANodeThatRestartedAsItWasAskedToTakeOver(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.write(s.n1)
		s.wait(time.Second)
		asked := false
		s.at(messages("controller.takeover", "n1", "n2"), func() bool { asked = true; return true })
		s.inBackground(func(t *loop.Task) error {
			return s.swap(t, s.n1, chain.SwapRequest{Nodes: []string{"n2"}}, time.Second)
		})
		s.soon(time.Second, "n2 has been asked", func() bool { return asked })
		s.n2.cutPower()
		s.n2.start()
		s.soon(2*time.Second, "the log has been handed over", func() bool { return s.chain().Open().Number > 0 })
	})
}
