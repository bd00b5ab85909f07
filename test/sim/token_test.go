package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// pulsar#5218.
func TestARetryIsNoDuplicateOfAWriteThatNeverCommits(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.drop(messages("quorum.append", "n1", ""))
		a := s.send(s.n2)
		retry := s.task.Go(func(t *loop.Task) { a.writer.send(t, s.n3, forever, a.appending) })
		s.wait(100 * time.Millisecond)
		s.expect(!a.answered(), "the retry was answered before anything had committed")

		s.n1.cutPower()
		s.soon(time.Second, "both attempts have their answers", func() bool { return !retry.Running() && !a.task.Running() })
		s.expect(a.position() == 1 && s.write(s.n2).position() == 2, "the append did not land once")
	})
}

// redpanda#3039.
func TestARetryThroughAnotherNodeAfterAHandoverLandsOnce(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.drop(messages("sequencer.submit.reply", "n1", "n3"))
		a := s.send(s.n3)
		a.task.Cancel()
		s.n1.kill()
		s.n3.kill()
		s.n3.start()
		s.n1.start()
		s.awaitSegment(1)
		s.expect(s.retry(a, s.n2).Value == 1 && s.write(s.n2).position() == 2, "the append did not land once")
	})
}

// redpanda#5026.
func TestATokenIsRefusedForOtherBytes(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		a := s.write(s.n2)
		s.swapTo(centralName, "n3")
		err := a.writer.reuse(s.task, s.n1, forever, a.appending)
		s.expect(errors.Is(err, &api.Error{Code: api.Error_TOKEN_REUSED}), "other bytes were answered: %v", err)
	})
}

// redpanda#5356.
func TestATokenOutlivesItsEntry(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		a := s.write(s.n2)
		s.swapTo("quorum")
		s.trimAll(s.n1)
		for _, m := range s.machines {
			m.cutPower()
			m.start()
		}
		s.awaitSegment(2)
		s.wait(100 * time.Millisecond)
		s.expect(s.retry(a, s.n3) == dedup.Answer{Value: 1}, "the retry did not get its first position")
	})
}

func TestAForgottenWriterIsNeverAppendedAgain(t *testing.T) {
	t.Parallel()
	limits := dedup.DefaultLimits
	limits.Window, limits.Bytes = time.Second, 64<<10 // It has no room for idle writers.
	tell(t, setting{limits: limits}, func(s *scenario) {
		first := s.write(s.n2)
		_, err := s.checkTail(s.task, s.n2, forever) // The next writer's epoch is above zero.
		s.succeed(err)
		second := s.write(s.n2)
		s.wait(2 * limits.Window)
		s.write(s.n2)
		s.swapTo("quorum", "n3")
		for _, a := range []sending{first, second} {
			s.expect(s.retry(a, s.n2).Code == api.Error_EXPIRED, "a forgotten writer was taken for a new one")
		}
	})
}

// The retry is sent inside the window, but only after the pause can it follow another writer's append.
func TestAPauseOfAllNodesDoesNotCountAgainstTheWindow(t *testing.T) {
	t.Parallel()
	limits := dedup.DefaultLimits
	limits.Window, limits.Bytes = time.Second, 64<<10
	tell(t, setting{limits: limits}, func(s *scenario) {
		a := s.write(s.n2)
		var resumes []func()
		for _, m := range s.machines {
			resumes = append(resumes, s.pause(m))
		}
		s.wait(2 * limits.Window)
		for _, resume := range resumes {
			resume()
		}
		s.write(s.n1)
		s.expect(s.retry(a, s.n2) == dedup.Answer{Value: 1}, "the retry did not get its first position")
	})
}

// manyWriters has so many writers append that a checkpoint takes many batches.
func (s *scenario) manyWriters() {
	const n = 45_000
	ids, records := make([]checker.AppendID, n), make([]batch.Record, n)
	for i := range records {
		a := s.newWriter(true).add(checker.Batch{Entries: 1}, 0)
		ids[i], records[i] = a.id, a.record
	}
	s.submit(s.task, s.n1, forever, records, func(i int, answer dedup.Answer, err error) {
		s.record.EndAppend(ids[i], s.now, answer.Value, err)
	})
	s.swapTo("quorum", "n1", "n2")
	s.soon(time.Second, "the checkpoint has committed", func() bool { return s.open().checkpointed && int(s.open().committed) == len(s.open().batches) })
	s.expect(len(s.open().batches) > 2, "the checkpoint has %d batches", len(s.open().batches))
}

// pulsar#23003.
func TestASlowRebuildOfTheWritersTableIsLeftToFinish(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, replicas: 5, large: true}, func(s *scenario) {
		s.manyWriters()
		s.wait(time.Second)
		s.n2.kill() // The standby goes too, so that the table must come from the disks.
		s.n1.kill()
		var resumes []func()
		s.at(messages("store.commit", "", ""), func() bool {
			for _, m := range s.machines[2:] {
				resumes = append(resumes, s.stallDisk(m))
			}
			return false
		})
		s.soon(3*time.Second, "another node is taking over", func() bool { return len(resumes) > 0 })
		a, b := s.send(s.n4), s.send(s.n5)
		taking := s.chain().Successor
		s.wait(2500 * time.Millisecond)
		s.expect(len(s.audit.dossiers[taking.Placement.ID].batches) == 0, "the rebuild was not slow")

		for _, resume := range resumes {
			resume()
		}
		s.awaitAnswer(a)
		s.awaitAnswer(b)
		s.awaitSegment(2)
		s.expect(s.chain().Open().ID == taking.ID, "the rebuild was started again elsewhere")
	})
}

func TestASegmentThatEndsInsideItsCheckpointKeepsItsEntriesAndTheCheckpointBefore(t *testing.T) {
	t.Parallel()
	tell(t, setting{large: true}, func(s *scenario) {
		first := s.write(s.n2)
		s.manyWriters()
		var last sending
		s.at(messages("sequencer.announce", "n1", ""), func() bool {
			last = sending{writer: s.newWriter(true)}
			last.appending = last.writer.add(checker.Batch{Entries: 1}, 0)
			last.task = s.task.Go(func(t *loop.Task) { last.writer.flush(t, s.n3, forever) })
			return false
		})
		mend := s.drop(func(m *message) bool {
			return messages("quorum.append", "n1", "")(m) && batch.Batch(m.frame.Blobs[0]).Kind() == batch.CheckpointEnd
		})
		s.swapTo("quorum")
		s.wait(200 * time.Millisecond)
		s.expect(last.answered() && s.chain().Open().Number == 2, "the append waited for the checkpoint")
		s.succeed(s.trim(s.task, s.n2, s.tail, forever))
		s.wait(200 * time.Millisecond)
		cut := s.open() // The chain may drop it as soon as the next segment has a checkpoint.

		for _, m := range s.machines { // Every table in memory is lost.
			m.cutPower()
		}
		mend()
		s.n2.start()
		s.n3.start()
		s.waitsForTheOperator(s.n3, "the log has been handed over", s.hasOpened(3))
		s.expect(cut.segment.End.Partial, "the segment has a whole checkpoint")
		position := last.position()
		s.expect(s.retry(first, s.n3).Value == 1 && s.retry(last, s.n3).Value == uint64(position), "a retry did not get its first position")
	})
}
