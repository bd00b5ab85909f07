package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// These scenarios lose disks together with the store, so that an operator must accept a loss.

// goOnWithoutTheAbsent has the operator accept the loss. What is left must be readable, and the log must go on.
func (s *scenario) goOnWithoutTheAbsent() {
	kept := s.client.acceptLoss(s.task)
	s.expect(kept == s.tail, "positions from %d on were given up, of %d", kept, s.tail)
	s.readKept(s.task, kept)
	s.goOnAfterLoss(s.task)
	s.over = true
}

func TestNodesThatListedACopyAtDifferentTimesSettleOnOneChain(t *testing.T) {
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.swapTo("quorum", "n1", "n2", "n3")
		s.write(s.n1)
		s.wait(15 * time.Second)
		s.restore(nil, s.n4, s.n5)
		s.wait(time.Second) // So far n1 alone has listed the copies. The others will find its own damaged.
		s.n1.corrupt(1)
		s.wait(20 * time.Second)

		settled := s.chain().Rebuild
		s.wait(20 * time.Second)
		s.expect(s.chain().Rebuild == settled, "the nodes still replace each other's chains")
		s.goOnWithoutTheAbsent()
	})
}

// loseABatchWithoutEntries leaves the second segment on n3 alone, without its last batch, which only records a refusal.
func (s *scenario) loseABatchWithoutEntries() {
	s.swapTo("quorum", "n1", "n2", "n3")
	s.write(s.n1)
	s.write(s.n1)
	s.drop(messages("quorum.stored", "", "")) // Repair has not got round to it.
	mend := s.drop(messages("quorum.append", "", "n3"))
	w := s.newWriter(true)
	w.add(checker.Batch{Entries: 1, ExpectTail: new(uint64(7))}, 0)
	s.expect(w.flush(s.task, s.n1, forever), "the append has no answer")
	request := chain.SwapRequest{Nodes: []string{"n4", "n5", "n1"}}
	s.n3.kill()
	mend()
	s.succeed(s.swap(s.task, s.n1, request, forever))
	s.write(s.n1)
	s.wait(15 * time.Second)
	s.restore(nil, s.n1, s.n2)
	s.n1.powered, s.n2.powered = true, true // So that reading what is lost does not take a timeout for each attempt.
	s.heal()
	s.wait(15 * time.Second)
}

func TestALostBatchWithoutEntriesIsGivenUpToo(t *testing.T) {
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.loseABatchWithoutEntries()
		withTheBatch := s.chain().Segment(1).End.Offset
		s.goOnWithoutTheAbsent()
		s.expect(s.chain().Segment(1).End.Offset == withTheBatch-1, "the chain still has the batch that is lost")
	})
}

func TestStatusNamesTheLossThatAHandoverWaitsFor(t *testing.T) {
	tell(t, setting{}, func(s *scenario) {
		// The last batch only records a refusal. Neither its append nor a repair reaches n3.
		s.drop(func(m *message) bool { return strings.HasPrefix(m.method, "quorum.") && m.to == "n3" })
		w := s.newWriter(true)
		w.add(checker.Batch{Entries: 1, ExpectTail: new(uint64(7))}, 0)
		s.expect(w.flush(s.task, s.n1, forever), "the append has no answer")
		s.swapTo("quorum", "n1")
		s.wait(time.Second)
		backup := s.backUpMetadata(s.task)
		s.addMachine()
		s.restore(backup, s.n1, s.n2)
		s.n1.powered, s.n2.powered = true, true
		s.heal()
		s.wait(15 * time.Second)

		giveUp := func(segment uint64) {
			_, err := ask(s.task, s.n3, forever, func(t *loop.Task, n *node) (any, error) {
				return n.engine.AcceptLoss(t, engine.Ref{Name: s.name}, segment, new(batch.Position(1)))
			})
			s.succeed(err)
		}
		giveUp(s.chain().Open().Number)
		s.wait(10 * time.Second)
		s.awaitProblemWith(s.n3, fmt.Sprintf("accept-loss %s --from 0 --to 1", s.name))
		giveUp(0)
		s.goOnAfterLoss(s.task)
		s.readKept(s.task, 1)
		s.over = true
	})
}

func TestStatusNamesALostBatchWithoutEntries(t *testing.T) {
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.loseABatchWithoutEntries()
		kept := s.tail
		_, err := ask(s.task, s.n4, forever, func(t *loop.Task, n *node) (any, error) { // The operator names only the tail.
			return n.engine.AcceptLoss(t, engine.Ref{Name: s.name}, s.chain().Open().Number, &kept)
		})
		s.succeed(err)
		s.wait(10 * time.Second)
		s.awaitProblemWith(s.n4, fmt.Sprintf("accept-loss %s --from 1 --to 3", s.name))

		_, err = ask(s.task, s.n4, forever, func(t *loop.Task, n *node) (any, error) {
			return n.engine.AcceptLoss(t, engine.Ref{Name: s.name}, 1, &s.chain().Segment(1).End.Position)
		})
		s.succeed(err)
		s.readKept(s.task, kept)
		s.over = true
	})
}
