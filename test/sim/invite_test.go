package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// falseAlarm has the standby invite appends for a takeover, while the sequencer goes on. The standby's
// requests to end the open segment are held until the result is called.
func (s *scenario) falseAlarm() (release func()) {
	standby := s.standby()
	s.drop(messages("sequencer.close", standby.name, ""))
	release = s.hold(messages("quorum.seal", standby.name, ""))
	s.drop(messages("sequencer.announce", standby.name, "n3")) // Appends through n3 stay with the sequencer.
	s.appendAt(s.n2)
	resume := s.pause(s.n1)
	s.soon(time.Second, "the standby has invited appends", func() bool {
		log := s.n2.node.engine.Logs.Get(s.name)
		return log.Target().Sequencer == standby.name
	})
	resume()
	return release
}

// attempt sends a new writer's append once, and gives its error when the task has ended.
func (s *scenario) attempt(m *machine) (*loop.Task, *error) {
	w, failure := s.newWriter(false), new(error)
	a := w.add(checker.Batch{Entries: 1}, 0)
	return s.task.Go(func(t *loop.Task) {
		s.submit(t, m, forever, []batch.Record{a.record}, func(_ int, answer dedup.Answer, err error) {
			s.record.EndAppend(a.id, s.now, answer.Value, err)
			*failure = err
		})
	}), failure
}

func (s *scenario) outcome(task *loop.Task, failure *error) error {
	s.soon(2*timeouts.Resend, "the attempt has its answer", func() bool { return !task.Running() })
	return *failure
}

// appendAt is write for a log with a short window, which would expire a writer that has an old epoch. It returns the position.
func (s *scenario) appendAt(m *machine) batch.Position {
	w := s.newWriter(false)
	a := w.add(checker.Batch{Entries: 1}, 0)
	for !w.flush(s.task, m, forever) {
	}
	s.expect(!a.answer.Failed(), "the append failed: %v", a.answer.Err())
	return batch.Position(a.answer.Value)
}

var errRefused = api.Errorf(api.Error_REFUSED, "")

// fillTable has new writers append until the deduplication table refuses one.
func (s *scenario) fillTable(m *machine) {
	for !errors.Is(s.outcome(s.attempt(m)), errRefused) {
	}
}

func smallTable() dedup.Limits {
	limits := dedup.DefaultLimits
	limits.Window, limits.Bytes = 200*time.Millisecond, 2<<10
	return limits
}

// The sequencer's refusal comes after the append was sent to the successor, which lands it when there is room again.
func TestAnAppendThatASuccessorHoldsIsNotRefused(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, limits: smallTable()}, func(s *scenario) {
		standby := s.standby()
		release := s.falseAlarm()
		s.fillTable(s.n3)
		task, failure := s.attempt(s.n2)
		s.wait(10 * time.Millisecond)
		s.net.reset(standby.name, "n2")
		err := s.outcome(task, failure)
		s.expect(err != nil, "the table was not full")

		s.wait(2 * smallTable().Window)
		before := s.appendAt(s.n3)
		release()
		s.awaitSegment(1)
		s.expect(s.appendAt(s.n3) == before+2, "the successor did not land the append")
		s.expect(!errors.Is(err, errRefused), "the append was refused, and has landed")
	})
}

// A copy that waited for a later takeover could outlast the log's memory of its writer. The writer's
// fingerprint would still keep it from landing again, so the scenario also counts the standby's answers.
func TestAStandbyThatGivesUpATakeoverKeepsNoAppends(t *testing.T) {
	t.Parallel()
	for _, late := range []bool{false, true} {
		tell(t, setting{nodes: 5, limits: smallTable()}, func(s *scenario) {
			successor := s.chain().SuccessorID()
			mend := s.mending(s.net.addRule(messages("quorum.seal", "", ""))) // They are lost, and no connection breaks.
			release := s.falseAlarm()
			standby, unanswered := s.standby().name, 0
			s.mending(s.net.addRule(func(m *message) bool {
				if messages("sequencer.submit", "", standby)(m) {
					unanswered++
				} else if messages("sequencer.submit.reply", standby, "")(m) {
					unanswered--
				}
				return false
			}))
			if late { // The gateway is idle until the standby has given up.
				s.wait(2 * timeouts.Write)
			}
			s.succeed(s.outcome(s.attempt(s.n2)))
			s.wait(2 * timeouts.Write)
			s.appendAt(s.n3) // The log forgets the writer.
			before := s.appendAt(s.n3)
			s.expect(s.chain().Open().Number == 0, "the takeover did not fail")
			s.expect(unanswered == 0, "the standby still holds %d submissions", unanswered)

			mend()
			release()
			s.n1.cutPower()
			s.expect(s.appendAt(s.n3) == before+1, "the append has landed twice")
			s.awaitSegment(1)
			s.expect(s.chain().Open().ID == successor, "another successor took over")
		})
	}
}

// The old sequencer's refusal arrives when the gateway has sent the append to the new one, which has room.
func TestARefusalOnAnOldStreamIsNoAnswer(t *testing.T) {
	t.Parallel()
	tell(t, setting{limits: smallTable()}, func(s *scenario) {
		s.fillTable(s.n3)
		refuse := s.hold(messages("sequencer.submit.reply", "n1", "n2"))
		task, failure := s.attempt(s.n2)
		s.wait(2 * smallTable().Window)
		before := s.appendAt(s.n3)
		acknowledge := s.hold(messages("sequencer.submit.reply", "n3", "n2"))
		s.swapTo("quorum", "n3")
		s.wait(20 * time.Millisecond)
		s.expect(task.Running() && s.appendAt(s.n3) == before+2, "the append has not landed unanswered in the new segment")
		refuse()
		s.wait(20 * time.Millisecond)
		acknowledge()
		s.succeed(s.outcome(task, failure))
	})
}
