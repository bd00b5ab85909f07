package sim

// A copier's reports are records of the standby log, and have no entries.

import (
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// createStandby makes a standby of the made-up source, on the first three nodes.
func (s *scenario) createStandby(name string) {
	s.operate(func(t *loop.Task, e *engine.Engine) error {
		return e.CreateStandby(t, name, chain.SwapRequest{ID: t.NewID(), Nodes: []string{"n1", "n2", "n3"}}, &chain.Source{Log: "source", ID: 1, Start: sourceStart})
	})
}

func (s *scenario) importEntry() {
	_, err := askStandby(s.task, s.n2, func(t *loop.Task, log engine.Log) (bool, error) { return copyOnce(t, log, 1) })
	s.succeed(err)
}

func (s *scenario) tellStandby(record batch.Record) dedup.Answer {
	answers, err := askStandby(s.task, s.n2, func(t *loop.Task, log engine.Log) ([]dedup.Answer, error) { return decideAll(t, log, record) })
	s.succeed(err)
	return answers[0]
}

func TestAStandbyOfAnIdleSourceDoesNotGrow(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.createStandby("standby")
		s.importEntry()
		report := batch.Report{Tail: sourceStart + 1, Generation: 2, Epoch: 300}
		s.tellStandby(report.Record())
		before := s.standbyTail().CommitPoint
		for range 5 {
			s.wait(5 * time.Second)
			report.Complete += 5_000_000
			s.expect(!s.tellStandby(report.Record()).Failed(), "a report has failed")
			s.expect(s.tellStandby(batch.Record{Writer: batch.NameWriter("", "early")}).Code == api.Error_FORBIDDEN, "an append was not refused")
			tail := s.standbyTail()
			s.expect(tail.CommitPoint == before, "the standby has grown from %+v to %+v", before, tail.CommitPoint)
			s.expect(tail.Copy.Source == report, "the standby has heard %+v, and shows %+v", report, tail.Copy.Source)
		}

		// A promotion depends on each of these, so they must outlive the sequencer.
		for _, value := range []*uint64{(*uint64)(&report.Tail), &report.Generation, &report.Epoch} {
			*value++
			s.tellStandby(report.Record())
			lost := s.machine(s.audit.truth.Chain("standby").Open().Sequencer)
			lost.kill()
			lost.start()
			s.soon(10*time.Second, "the node is back", lost.ready)
			s.expect(s.standbyTail().Copy.Source == report, "the next sequencer does not have %+v", report)
		}
	})
}

func TestBatchesWithoutEntriesMakeNoReaderOfTheSourceForked(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.createStandby("standby")
		const entries = 12
		var report batch.Report
		for i := range entries {
			for range i * i % 7 {
				report.Epoch++
				s.tellStandby(report.Record())
			}
			s.importEntry()
		}
		for p := batch.Position(sourceStart + 1); p <= sourceStart+entries; p++ {
			for i, want := range []api.Error_Code{api.Error_CODE_UNSPECIFIED, api.Error_FORKED} {
				segment := uint64(7 + i) // The entries are from segment 7.
				_, err := ask(s.task, s.n4, time.Minute, func(t *loop.Task, n *node) (uint64, error) {
					log, err := n.engine.Logs.Find(t, "standby")
					if err != nil {
						return 0, err
					}
					return n.engine.Gateway.CheckPast(t, log, p, segment)
				})
				s.expect(api.AsError(err).GetCode() == want, "a reader that resumes at %d after segment %d gets %v", p, segment, err)
			}
		}
	})
}

func TestAReaderOfTheSourceIsToldOfAPromotionThoughItsPositionIsTrimmed(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.createStandby("standby")
		s.importEntry()
		_, err := askStandby(s.task, s.n2, func(t *loop.Task, log engine.Log) (batch.Position, error) { return log.Promote(t, nil) })
		s.succeed(err)
		var own []uint64
		for i := range uint64(4) {
			own = append(own, s.audit.truth.Chain("standby").Open().ID)
			tail := s.standbyTail()
			record := batch.Record{Writer: batch.NameWriter("", "w"), Sequence: i, HasEpoch: true, Epoch: tail.Epoch, Count: 1, Entries: batch.PackEntries([][]byte{[]byte("own")})}
			record.Sign()
			answer := s.tellStandby(record)
			s.expect(answer.Code == 0, "an append gets %v", answer)
			s.operate(func(t *loop.Task, e *engine.Engine) error {
				_, err := e.Swap(t, "standby", chain.SwapRequest{ID: t.NewID()})
				return err
			})
		}
		s.operate(func(t *loop.Task, e *engine.Engine) error {
			_, err := e.Trim(t, engine.Ref{Name: "standby"}, sourceStart+4)
			return err
		})
		s.wait(10 * time.Second)
		s.expect(s.audit.truth.Chain("standby").First > 1, "the segments are not dropped")

		s.resumeInStandby(sourceStart+1, 7, api.Error_TRIMMED) // The source's entries are from segment 7.
		s.resumeInStandby(sourceStart+2, 7, api.Error_FORKED)
		s.resumeInStandby(sourceStart+2, own[0], api.Error_TRIMMED)
		s.resumeInStandby(sourceStart+3, own[1], api.Error_TRIMMED)
	})
}

func TestAReaderOfTheSourceIsNotBeyondAForkInATrimmedStandby(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.createStandby("standby")
		for range 6 {
			s.importEntry()
		}
		s.operate(func(t *loop.Task, e *engine.Engine) error {
			_, err := e.Trim(t, engine.Ref{Name: "standby"}, sourceStart+2)
			return err
		})
		s.wait(time.Second)
		s.resumeInStandby(sourceStart+1, 7, api.Error_TRIMMED)
		s.resumeInStandby(sourceStart+1, 8, api.Error_FORKED)
	})
}

// A standby's branch begins only with its promotion, so its restores leave no position. They hide no fork either.
func TestAReaderOfTheSourceIsNotBeyondAForkInAStandbyThatWasRestoredTwice(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.createStandby("standby")
		s.importEntry()
		for range 2 {
			s.wait(15 * time.Second)
			s.restore(nil)
			s.wait(15 * time.Second)
			s.importEntry()
			s.importEntry()
		}
		s.operate(func(t *loop.Task, e *engine.Engine) error {
			if err := e.ConfirmLog(t, engine.Ref{Name: "standby"}); err != nil {
				return err
			}
			_, err := e.Trim(t, engine.Ref{Name: "standby"}, sourceStart+4)
			return err
		})
		s.wait(10 * time.Second)
		s.expect(s.audit.truth.Chain("standby").First > 0, "the segments are not dropped")
		s.resumeInStandby(sourceStart+1, 7, api.Error_TRIMMED)
	})
}

func (s *scenario) resumeInStandby(p batch.Position, segment uint64, want api.Error_Code) {
	_, err := ask(s.task, s.n4, time.Minute, func(t *loop.Task, n *node) (any, error) {
		for _, err := range n.engine.Gateway.Read(t, n.engine.Logs.Get("standby"), gateway.Range{From: &p, After: &segment}) {
			return nil, err
		}
		return nil, nil
	})
	s.expect(api.AsError(err).GetCode() == want, "a reader that resumes at %d after segment %d gets %v", p, segment, err)
}
