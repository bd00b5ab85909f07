package sim

// The segment in which a fence was raised has been trimmed away, and the open one is given up with its checkpoint.
// The fence was raised before the lost positions, so a leader that was shut out must stay so.

import (
	"fmt"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// appendUnderFence appends a record with a fence and no entries, outside the history.
func (s *scenario) appendUnderFence(m *machine, token int, fence uint64) dedup.Answer {
	return s.appendAsLeader(m, token, batch.Record{Fence: fence})
}

func (s *scenario) appendAsLeader(m *machine, token int, record batch.Record) dedup.Answer {
	record.Writer, record.HasGeneration = batch.NameWriter("", fmt.Sprint("leader ", token)), true
	record.Sign()
	answers, err := askLog(s.task, s.client, m, 20*time.Second, func(t *loop.Task, n *node, log *virtuallog.Log) ([]dedup.Answer, error) {
		return appendWithEpochIfAsked(t, n, log, record)
	})
	s.succeed(err)
	return answers[0]
}

func TestAFenceThatWasRaisedBeforeALostSegmentOutlivesIt(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 7}, func(s *scenario) {
		s.readAll(s.n1)
		s.expect(!s.appendUnderFence(s.n1, 1, 7).Failed(), "the fence was not raised")
		s.swapTo("quorum", "n1", "n2", "n3")
		s.trimAll(s.n1)
		s.expect(s.appendUnderFence(s.n1, 2, 3).Code == api.Error_FENCED, "the old leader is not shut out")
		s.wait(time.Second)

		survivor := s.standby()
		for _, m := range []*machine{s.n1, s.n2, s.n3} {
			m.cutPower()
		}
		s.wait(3 * time.Second)
		s.acceptLoss(survivor, new(s.chain().Open().Start))
		s.soon(10*time.Second, "the log has gone on", func() bool { return s.chain().LostTo > 0 })
		answer := s.appendUnderFence(survivor, 3, 3)
		s.expect(answer.Code == api.Error_FENCED, "the fence was raised to 7 in a segment that was not lost, and an append with fence 3 has landed at %d", answer.Value)
	})
}

// The metadata store is lost with every copy of the log, so only the other nodes' manifests know of the fence.
func TestAFenceOutlivesALostSegmentThatARestoreCannotFind(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 7}, func(s *scenario) {
		s.readAll(s.n1)
		s.expect(!s.appendUnderFence(s.n1, 1, 7).Failed(), "the fence was not raised")
		s.swapTo("quorum", "n1", "n2", "n3")
		s.trimAll(s.n1)
		s.wait(15 * time.Second)

		s.restore(nil, s.n1, s.n2, s.n3)
		s.wait(15 * time.Second)
		s.acceptLoss(s.n4, new(s.chain().Open().Restored.Position))
		s.soon(10*time.Second, "the log has gone on", func() bool { return s.chain().Recovery == nil && s.chain().LostTo > 0 })
		answer := s.appendUnderFence(s.n4, 2, 3)
		s.expect(answer.Code == api.Error_FENCED, "the fence was raised to 7 before the lost positions, and an append with fence 3 has landed at %d", answer.Value)
	})
}

// The lost segment has a raise of the fence, a reset, and a raise in the generation after that.
func TestALostEndShutsEveryOldLeaderOut(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 7}, func(s *scenario) {
		s.readAll(s.n1)
		s.expect(!s.appendUnderFence(s.n1, 1, 3).Failed(), "the fence was not raised")
		s.swapTo("quorum", "n1", "n2", "n3")
		s.trimAll(s.n1)
		for i, record := range []batch.Record{{Fence: 7}, {EndsGeneration: true}, {Fence: 9, Generation: 1}} {
			s.expect(!s.appendAsLeader(s.n1, 10+i, record).Failed(), "%+v has not landed", record)
		}
		s.wait(time.Second)

		survivor := s.standby()
		for _, m := range []*machine{s.n1, s.n2, s.n3} {
			m.cutPower()
		}
		s.wait(3 * time.Second)
		s.acceptLoss(survivor, new(s.chain().Open().Start))
		s.soon(10*time.Second, "the log has gone on", func() bool { return s.chain().LostTo > 0 })
		token := 20
		check := func(when string) {
			for _, old := range []batch.Record{{Fence: 3}, {Fence: 7}, {Fence: 8, Generation: 1}, {Fence: 9, Generation: 1}} {
				token++
				s.expect(s.appendAsLeader(survivor, token, old).Code == api.Error_FENCED, "%s, fence %d of generation %d has landed", when, old.Fence, old.Generation)
			}
			token++
			next := batch.Record{Fence: 4, Generation: uint64(s.chain().LostTo)}
			s.expect(!s.appendAsLeader(survivor, token, next).Failed(), "%s, a new leader is shut out", when)
		}
		check("after the loss")

		for _, m := range s.machines[3:] {
			m.cutPower()
		}
		for _, m := range s.machines[3:] {
			m.start()
		}
		s.wait(10 * time.Second)
		check("after a restart of every node")
	})
}
