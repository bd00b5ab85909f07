package sim

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/log/sequencer"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// askIfForgotten asks for a writer that has an epoch. The sequencer's "no" is OUT_OF_SEQUENCE, and the gateway's has no code.
func (s *scenario) askIfForgotten(t *loop.Task, via *machine, epoch uint64) (api.Error_Code, error) {
	record := batch.Record{Writer: batch.NameWriter("", "idle"), HasEpoch: true, Epoch: epoch, Sequence: math.MaxUint64}
	record.Sign()
	answers, err := askLog(t, s.client, via, 5*time.Second, func(t *loop.Task, n *node, log *virtuallog.Log) ([]dedup.Answer, error) {
		return loop.Await(t, func(done func([]dedup.Answer, error)) {
			n.engine.Gateway.Ask(log, &gateway.Request{Records: []batch.Record{record}, Caller: gateway.CallerFunc(done)})
		})
	})
	if err != nil {
		return 0, err
	}
	return answers[0].Code, nil
}

// epoch is what a writer would begin with now.
func (s *scenario) epoch(via *machine) uint64 {
	tail, err := askLog(s.task, s.client, via, 5*time.Second, func(t *loop.Task, n *node, log *virtuallog.Log) (*sequencer.Tail, error) {
		return loop.Await(t, func(done func(*sequencer.Tail, error)) { n.engine.Gateway.CheckTail(log, done) })
	})
	s.succeed(err)
	return tail.Epoch
}

// askBehindAnAppend asks when another writer's append has been on its way for a while, and then lets that go on.
func (s *scenario) askBehindAnAppend(via *machine, age time.Duration, epoch uint64) api.Error_Code {
	release := s.hold(messages("sequencer.submit", via.name, ""))
	busy := batch.Record{Writer: batch.NameWriter("", fmt.Sprint("busy", s.task.Now())), HasEpoch: true, Epoch: s.epoch(via)}
	busy.Sign()
	s.inBackground(func(t *loop.Task) error {
		_, err := askLog(t, s.client, via, 5*time.Second, func(t *loop.Task, n *node, log *virtuallog.Log) ([]dedup.Answer, error) {
			return loop.Await(t, func(done func([]dedup.Answer, error)) { n.engine.Gateway.Append(log, []batch.Record{busy}, done) })
		})
		return err
	})
	s.wait(age + 20*time.Millisecond)
	s.inBackground(func(t *loop.Task) error {
		t.Sleep(20 * time.Millisecond)
		release()
		return nil
	})
	code, err := s.askIfForgotten(s.task, via, epoch)
	s.succeed(err)
	return code
}

func TestABusyGatewayAnswersAnIdleWritersQuestionByItself(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		code := s.askBehindAnAppend(s.machine("n5"), 0, 0)
		s.expect(code == 0, "the answer was %v", code)
	})
}

func TestAQuestionGoesToTheSequencerIfTheGatewayHasNoRecentProof(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		code, err := s.askIfForgotten(s.task, s.machine("n5"), 0)
		s.expect(err == nil && code == api.Error_OUT_OF_SEQUENCE, "an idle gateway's answer was %v, %v", code, err)
		code = s.askBehindAnAppend(s.machine("n5"), api.AnswerAge, 0)
		s.expect(code == api.Error_OUT_OF_SEQUENCE, "behind an old append the answer was %v", code)
	})
}

// Its append then stays with the writer, and so cannot be caught in the loss.
func TestAQuestionHasNoAnswerInAnOutageAndIsExpiredAfterTheLoss(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 7}, func(s *scenario) {
		via := s.machine("n6")
		s.write(via)
		s.readAll(s.n1)
		for _, m := range []*machine{s.standby(), s.n2, s.n3} {
			m.cutPower()
		}
		s.inBackground(func(t *loop.Task) error {
			w := s.newWriter(true)
			w.add(checker.Batch{Entries: 1}, 0)
			w.flush(t, via, time.Second)
			return nil
		})
		s.wait(20 * time.Millisecond)
		code, err := s.askIfForgotten(s.task, via, 0)
		s.expect(err != nil, "in the outage the answer was %v", code)

		s.acceptLoss(s.n1, new(batch.Position))
		s.soon(10*time.Second, "the log has gone on", func() bool { return s.chain().Open().Number > 0 })
		s.wait(time.Second)
		code = s.askBehindAnAppend(via, 0, 0)
		s.expect(code == api.Error_EXPIRED, "after the loss the answer was %v", code)

		// Two promotions put a log's epochs beyond its first gap, so no epoch shows that a writer began after that.
		code = s.askBehindAnAppend(via, 0, s.epoch(via))
		s.expect(code == api.Error_OUT_OF_SEQUENCE, "just after the loss, the answer to a high epoch was %v", code)
		s.wait(2 * api.MaxAskIdle)
		code = s.askBehindAnAppend(via, 0, s.epoch(via))
		s.expect(code == 0, "long after the loss the answer was %v", code)
	})
}

// The writer still goes by the window that it was told, and so does not renew its epoch by itself.
func TestOnlyTheSequencerKnowsWhomAShortWindowHasForgotten(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		via := s.machine("n5")
		for _, step := range []struct {
			window, wait time.Duration
			want         api.Error_Code
		}{
			{time.Second, time.Second, api.Error_OUT_OF_SEQUENCE},
			{time.Second, 2 * api.MaxAskIdle, api.Error_OUT_OF_SEQUENCE},
			{0, time.Second, api.Error_OUT_OF_SEQUENCE},
			{0, 2 * api.MaxAskIdle, 0},
		} {
			s.operate(func(t *loop.Task, e *engine.Engine) error {
				return e.SetPolicy(t, engine.Ref{Name: s.name}, chain.Policy{DedupWindow: step.window})
			})
			s.wait(step.wait)
			code := s.askBehindAnAppend(via, 0, s.epoch(via))
			s.expect(code == step.want, "%v into a window of %v the answer was %v", step.wait, step.window, code)
		}
	})
}
