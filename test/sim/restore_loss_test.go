package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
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
	t.Parallel()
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
	s.drop(messages("quorum.hold", "", ""))   // Nor has the holder the batch.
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
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.loseABatchWithoutEntries()
		withTheBatch := s.chain().Segment(1).End.Offset
		s.goOnWithoutTheAbsent()
		s.expect(s.chain().Segment(1).End.Offset == withTheBatch-1, "the chain still has the batch that is lost")
	})
}

func TestStatusNamesTheLossThatAHandoverWaitsFor(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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

// loseTheMiddleOfASegment writes three entries to a log with one replica, seals them, and damages the second. It returns that one's position.
func (s *scenario) loseTheMiddleOfASegment() batch.Position {
	s.swapToOnly(s.n2)
	s.write(s.n1)
	lost := s.write(s.n1).position()
	s.write(s.n1)
	s.sealAndDamage(lost, false)
	return lost
}

// sealAndDamage moves the log from n2 to n1, and then damages the batch on n2 that has a position, and perhaps those before it.
func (s *scenario) sealAndDamage(p batch.Position, earlierToo bool) {
	batches := s.open().batches
	victims := slices.Clone(batches[:1+slices.IndexFunc(batches, func(b batch.Batch) bool { return b.End().Position > p })])
	if !earlierToo {
		victims = victims[len(victims)-1:]
	}
	s.swapToOnly(s.n1)
	s.write(s.n1)
	s.wait(15 * time.Second)
	s.damage(s.n2, victims...)
	s.wait(5 * time.Second)
}

// damage restarts a machine with a bit flipped in each of some batches.
func (s *scenario) damage(m *machine, victims ...batch.Batch) {
	m.cutPower()
	files, err := m.fs.List()
	s.succeed(err)
	for _, f := range files {
		file, err := m.fs.Open(f.Name)
		s.succeed(err)
		data := make([]byte, f.Size)
		_, _ = file.ReadAt(data, 0)
		for _, victim := range victims {
			at := 0
			for _, before := range bytes.SplitAfter(data, victim[:batch.HeaderSize]) { // A batch that was sent twice is stored twice.
				if at += len(before); at < len(data) {
					m.fs.FlipBit(f.Name, 8*int64(at))
				}
			}
		}
	}
	m.lossy = true
	m.start()
}

// giveUp accepts the loss of what cannot be read of a segment, from a position on.
func (s *scenario) giveUp(number uint64, from batch.Position) {
	s.succeed(s.tryToGiveUp(s.task, number, from))
}

// written returns the entries of the append that was answered with a position.
func (s *scenario) written(p batch.Position) []byte {
	return s.sendings[slices.IndexFunc(s.sendings, func(a sending) bool { return a.answered() && a.position() == p })].record.Entries
}

// readsAllBut requires LOST at some positions, and at every other the entry that was written there.
func (s *scenario) readsAllBut(lost ...batch.Position) {
	for p := s.chain().Trim; p < s.tail; p++ {
		got, err := ask(s.task, s.n1, forever, func(t *loop.Task, n *node) (entries [][]byte, _ error) {
			for chunk, err := range n.engine.Gateway.Read(t, n.engine.Logs.Get(s.name), gateway.Range{From: &p, To: new(p + 1)}) {
				for _, piece := range chunk.Pieces {
					entries = slices.AppendSeq(entries, piece.All())
				}
				if err != nil {
					return entries, err
				}
			}
			return entries, nil
		})
		if slices.Contains(lost, p) {
			s.expect(len(got) == 0 && api.AsError(err).GetCode() == api.Error_LOST, "position %d was given up, and gives %q and %v", p, got, err)
		} else {
			s.expect(err == nil && bytes.Equal(batch.PackEntries(got), s.written(p)), "position %d gives %q and %v", p, got, err)
		}
	}
}

func TestASegmentWithAHoleOutlivesARestore(t *testing.T) {
	t.Parallel()
	for name, restoresFirst := range map[string]bool{"accepted before it": false, "accepted during it": true} {
		t.Run(name, func(t *testing.T) {
			tell(t, setting{nodes: 3, replicas: 1}, func(s *scenario) {
				lost := s.loseTheMiddleOfASegment()
				if restoresFirst {
					s.restore(nil)
					s.wait(15 * time.Second)
				}
				s.giveUp(s.chain().Holding(lost).Number, lost)
				s.soon(rebuildLimit, "the log goes on", func() bool { return s.chain().Refusal() == nil })
				s.wait(15 * time.Second)
				s.readsAllBut(lost)
				s.restore(nil)
				s.expect(s.awaitRebuild(s.task), "the log does not go on: %v", s.chain().Refusal())
				s.readsAllBut(lost)
				s.readKept(s.task, lost)
				s.over = true
			})
		})
	}
}

// The last segment's description still links to the one that was given up, and no other says where the one before that ends.
func TestARestoreKeepsToALossThatWasAcceptedBeforeIt(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"no backup", "a backup from before the loss", "a trim into the gap", "a segment that keeps its start"} {
		t.Run(kind, func(t *testing.T) {
			tell(t, setting{nodes: 3, replicas: 1}, func(s *scenario) {
				s.swapToOnly(s.n1)
				s.write(s.n1)
				s.swapToOnly(s.n2)
				lost := s.write(s.n1).position()
				if kind == "a segment that keeps its start" {
					lost = s.write(s.n1).position()
				}
				s.sealAndDamage(lost, kind != "a segment that keeps its start")
				var backup *metastore.Backup
				if kind == "a backup from before the loss" {
					backup = s.backUpMetadata(s.task)
				}
				s.giveUp(s.chain().Holding(lost).Number, lost)
				s.wait(5 * time.Second) // The damaged copy is deleted.
				if kind == "a trim into the gap" {
					s.swapToOnly(s.n3)
					s.succeed(s.trim(s.task, s.n1, lost, forever))
					s.wait(15 * time.Second)
				}
				for range 2 {
					s.restore(backup)
					s.soon(rebuildLimit, "the log goes on", func() bool { return s.chain().Recovery == nil })
					s.wait(15 * time.Second)
					s.readsAllBut(lost)
				}
				s.readKept(s.task, lost)
				s.over = true
			})
		})
	}
}

func TestWhatWasGivenUpDoesNotComeBackWithAMachineThatReturnsInARestore(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"no backup", "a backup from before the loss", "it is late"} {
		t.Run(kind, func(t *testing.T) {
			tell(t, setting{nodes: 5}, func(s *scenario) {
				s.swapTo("quorum", "n1", "n2", "n3")
				s.write(s.n1)
				lost := s.write(s.n1).position()
				s.write(s.n1)
				old, batches := s.chain().Open(), s.open().batches
				victim := batches[slices.IndexFunc(batches, func(b batch.Batch) bool { return b.End().Position > lost })]
				for range 2 {
					s.swapTo("quorum", "n1", "n2", "n4")
					s.write(s.n1)
				}
				s.wait(15 * time.Second)
				var backup *metastore.Backup
				if kind == "a backup from before the loss" {
					backup = s.backUpMetadata(s.task)
				}
				s.n3.cutPower()
				s.n3.lossy = true
				s.damage(s.n1, victim)
				s.damage(s.n2, victim)
				s.wait(30 * time.Second) // Repair has set out to replace n3.
				s.giveUp(old.Number, lost)
				if kind == "it is late" {
					s.restore(backup, s.n3)
				} else {
					s.restore(backup)
				}
				s.soon(rebuildLimit, "the log goes on", func() bool { return s.chain().Recovery == nil })
				now := s.chain().Segment(old.Number).Placement
				s.expect(!slices.ContainsFunc(old.Placement.Members, now.Has), "the segment has an old copy again: %v", now)
				s.wait(5 * time.Second)
				s.readsAllBut(lost)
				s.readKept(s.task, lost)
				s.over = true
			})
		})
	}
}

// The rehearsal ran on copies of the disks. It sealed the segment that the live log still has open, and archived it.
func TestARehearsalsCopyOfTheOpenSegmentDoesNotStopARestoreWithoutOneMachine(t *testing.T) {
	t.Parallel()
	for _, since := range []int{0, 3} {
		t.Run(fmt.Sprint(since, " appends since"), func(t *testing.T) {
			tell(t, setting{nodes: 5}, func(s *scenario) {
				s.swapTo("quorum", "n1", "n2", "n3")
				s.write(s.n1)
				batches := slices.Clone(s.open().batches)
				s.operate(func(t *loop.Task, e *engine.Engine) error {
					p := loglet.Placement{Protocol: archiveName, ID: t.NewID()}
					return e.Logs.Protocols[archiveName].Fill(t, p, loglet.Offset(len(batches)), func(_ *loop.Task, from, _ loglet.Offset) ([][]byte, error) {
						return [][]byte{batches[from]}, nil
					})
				})
				for range since {
					s.write(s.n1)
				}
				s.wait(15 * time.Second)
				s.restore(nil, s.n5)
				s.soon(rebuildLimit, "the log goes on", func() bool { return s.chain().Recovery == nil })
				s.readKept(s.task, s.tail)
				s.over = true
			})
		})
	}
}

// The rehearsal's seal found a batch that only the missing machine has.
func TestARehearsalsCopyThatIsLongerThanEveryNodesDoesNotStopARestore(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.swapTo("quorum", "n2", "n1", "n3")
		s.write(s.n1)
		s.wait(15 * time.Second)
		mend := s.drop(messages("quorum.append", "n2", ""))
		w := s.newWriter(true)
		w.add(checker.Batch{Entries: 1}, 0)
		w.flush(s.task, s.n2, 20*time.Millisecond)
		batches := slices.Clone(s.open().batches)
		s.operate(func(t *loop.Task, e *engine.Engine) error {
			p := loglet.Placement{Protocol: archiveName, ID: t.NewID()}
			return e.Logs.Protocols[archiveName].Fill(t, p, loglet.Offset(len(batches)), func(_ *loop.Task, from, _ loglet.Offset) ([][]byte, error) {
				return [][]byte{batches[from]}, nil
			})
		})
		s.expect(s.chain().Open().Number == 1 && int(s.open().committed) < len(batches), "the last batch has committed")
		s.restore(nil, s.n2)
		mend()
		s.soon(rebuildLimit, "the log goes on", func() bool { return s.chain().Recovery == nil })
		s.readKept(s.task, s.tail)
		s.over = true
	})
}

func TestASegmentThatHasLostItsDescriptionKeepsTheRest(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 3, replicas: 1}, func(s *scenario) {
		s.swapToOnly(s.n1)
		unproven := s.write(s.n1).position() // Only the lost description said that this is final, so it is saved to a file.
		s.swapToOnly(s.n2)
		lost := s.write(s.n1).position()
		s.write(s.n1)
		s.write(s.n1)
		s.sealAndDamage(lost, true)
		s.restore(nil)
		s.wait(15 * time.Second)
		s.giveUp(s.chain().Holding(lost).Number, unproven)
		for range 2 {
			s.soon(rebuildLimit, "the log goes on", func() bool { return s.chain().Recovery == nil })
			s.wait(15 * time.Second)
			s.readsAllBut(unproven, lost)
			s.restore(nil)
		}
		s.expect(s.awaitRebuild(s.task), "the log does not go on: %v", s.chain().Refusal())
		s.readKept(s.task, unproven)
		s.over = true
	})
}

func TestATrimmedSegmentThatHasLostItsDescriptionKeepsTheRest(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 3, replicas: 1}, func(s *scenario) {
		s.swapToOnly(s.n2)
		damaged := s.write(s.n1).position()
		s.write(s.n1)
		kept := s.write(s.n1).position()
		s.succeed(s.trim(s.task, s.n1, kept, forever))
		s.sealAndDamage(damaged, true)
		s.restore(nil)
		s.wait(15 * time.Second)
		s.giveUp(s.chain().Holding(kept).Number, kept)
		s.soon(rebuildLimit, "the log goes on", func() bool { return s.chain().Recovery == nil })
		s.wait(15 * time.Second)
		s.readsAllBut()
		s.readKept(s.task, s.tail)
		s.over = true
	})
}

// The operator confirms the log on the way to accepting its loss, and so lets the trim go on.
func TestAHeldTrimThatGoesOnAfterAnAcceptedLossIsNoPartOfIt(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 3}, func(s *scenario) {
		s.write(s.n1)
		s.swapTo("quorum", "n1", "n2", "n3")
		before := s.tail
		s.write(s.n1)
		ref := engine.Ref{Name: s.name}
		s.operate(func(t *loop.Task, e *engine.Engine) error { return e.SetCursor(t, ref, "reader", 0) })
		s.succeed(s.trim(s.task, s.n1, before, forever))
		s.wait(15 * time.Second)
		s.restore(nil, s.n3)
		s.expectRecovering("may hold a later part")
		remnants := s.audit.remnants(s.name)
		s.readKept(s.task, s.client.acceptLoss(s.task))
		s.soon(time.Second, "n1 knows that the log has gone on", func() bool { return s.n1.node.engine.Store.Chain(s.name).Recovery == nil })
		s.operate(func(t *loop.Task, e *engine.Engine) error { return e.DeleteCursor(t, ref, "reader") })
		s.soon(time.Minute, "the log is trimmed", func() bool { return s.chain().Segments.At(0).Start == before })
		s.audit.checkLoss(s.name, remnants)
		s.over = true
	})
}
