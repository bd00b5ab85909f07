package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// These scenarios are about a successor that cannot be ended, so that an operator must give it up.

// acceptLoss gives up the open segment from a position on. Given none, it only asks what would be lost.
func (s *scenario) acceptLoss(m *machine, giveUp *batch.Position) {
	_, err := ask(s.task, m, forever, func(t *loop.Task, n *node) (any, error) {
		_, err := n.engine.AcceptLoss(t, engine.Ref{Name: s.name}, s.chain().Open().Number, giveUp)
		return nil, err
	})
	s.succeed(err)
	s.over = giveUp != nil
}

// land appends an entry with a token, outside the history, which cannot follow a log across a gap.
func (s *scenario) land(m *machine, token int) uint64 {
	record := batch.Record{Writer: batch.NameWriter("", fmt.Sprint(token)), Count: 1, Entries: batch.PackEntries([][]byte{[]byte("entry")})}
	record.Sign()
	answers, err := askLog(s.task, s.client, m, 20*time.Second, func(t *loop.Task, n *node, log *virtuallog.Log) ([]dedup.Answer, error) {
		return appendWithEpochIfAsked(t, n, log, record)
	})
	s.succeed(err)
	s.expect(answers[0].Code == 0, "the append was answered %v", answers[0])
	return answers[0].Value
}

// cutOff parts some machines from the others and from the store. They still reach each other.
func (s *scenario) cutOff(machines ...*machine) (mend func()) {
	inside := func(name string) bool {
		return slices.ContainsFunc(machines, func(m *machine) bool { return m.name == name })
	}
	party := func(name string) bool { return name == storeName || s.machine(name) != nil }
	return s.drop(func(m *message) bool { return party(m.from) && party(m.to) && inside(m.from) != inside(m.to) })
}

// runningBystander returns n4, or n5 if n4 was drawn as the standby and has been stopped as that.
func (s *scenario) runningBystander() *machine {
	if s.n4.ready() {
		return s.n4
	}
	return s.n5
}

func TestALogGoesOnAfterItsSuccessorIsGivenUp(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 7}, func(s *scenario) {
		s.readAll(s.n1)
		for _, m := range []*machine{s.standby(), s.n2, s.n3} {
			m.cutPower()
		}
		s.wait(3 * time.Second)
		s.acceptLoss(s.n1, new(batch.Position))
		s.soon(10*time.Second, "the log has gone on", func() bool { return s.chain().Open().Number > 0 })
		s.expect(s.land(s.runningBystander(), 1) == uint64(s.chain().LostTo), "the log does not go on after the gap")
	})
}

func TestARetryOfAnAcceptedLossSaysWhatWasLost(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 7}, func(s *scenario) {
		s.readAll(s.n1)
		for _, m := range []*machine{s.standby(), s.n2, s.n3} {
			m.cutPower()
		}
		s.wait(3 * time.Second)
		s.acceptLoss(s.n1, new(batch.Position))
		s.soon(10*time.Second, "the log has gone on", func() bool { return s.chain().Open().Number > 0 })
		lost, err := ask(s.task, s.runningBystander(), forever, func(t *loop.Task, n *node) ([2]batch.Position, error) {
			lost, err := n.engine.AcceptLoss(t, engine.Ref{Name: s.name}, 0, new(batch.Position))
			return [2]batch.Position{lost.From, lost.To}, err
		})
		s.succeed(err)
		s.expect(lost == [2]batch.Position{s.chain().Segment(0).End.Position, s.chain().LostTo}, "the retry says that %v was lost", lost)
	})
}

func TestASuccessorThatWasGivenUpForgetsWhatItHadDecided(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 7}, func(s *scenario) {
		s.readAll(s.n1)
		successor := s.standby()
		reconnect := s.drop(func(m *message) bool { return across(storeName)(m) && across(successor.name)(m) })
		mend := s.cutOff(successor, s.n2, s.n3)
		s.land(successor, 1)
		s.wait(3 * time.Second)
		s.acceptLoss(s.n1, new(batch.Position))
		s.soon(10*time.Second, "the log has gone on", func() bool { return s.chain().Open().Number > 0 })
		for token := 2; token < 6; token++ {
			s.land(s.n1, token)
		}

		// The successor hears of the loss only when it is the standby of a segment with the same number as its own.
		mend()
		s.wait(2 * time.Second)
		_, err := askLog(s.task, s.client, s.n1, forever, func(t *loop.Task, _ *node, log *virtuallog.Log) (any, error) {
			return nil, log.Update(t, func(c *chain.Chain) (*chain.Change, error) {
				return c.Amend(c.Open(), func(open *chain.Segment) { open.Standby = successor.name }), nil
			})
		})
		s.succeed(err)
		reconnect()
		s.soon(10*time.Second, "the successor has heard", func() bool { return successor.node.engine.Store.Recorded(s.name) })
		s.wait(100 * time.Millisecond)
		s.succeed(s.swap(s.task, s.n1, chain.SwapRequest{Nodes: []string{successor.name}}, forever))
		s.expect(s.chain().Open().Sequencer == successor.name, "the successor has not taken over")
		gap := uint64(s.chain().LostTo)
		s.expect(s.land(s.n1, 2) == gap, "a retry did not get its first position")
		s.expect(s.land(s.n1, 1) == gap+4, "an entry that was given up is taken for a duplicate")
	})
}

func TestAskingWhatALossWouldCostDoesNotStopALog(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 7}, func(s *scenario) {
		// A swap's nodes all lose power once its successor is recorded.
		doomed := []*machine{s.n4, s.n5, s.machine("n6")}
		s.drop(messages("quorum.seal", "n4", "n1"))
		s.drop(messages("quorum.seal", "n4", "n2"))
		s.drop(messages("sequencer.close", "n4", "n1"))
		s.inBackground(func(t *loop.Task) error {
			return s.swap(t, s.n1, chain.SwapRequest{Nodes: []string{"n4", "n5", "n6"}}, time.Second)
		})
		s.soon(time.Second, "the successor is recorded", func() bool { return s.chain().Successor.Origin.Kind == chain.ForSwap })
		for _, m := range doomed {
			m.cutPower()
		}
		s.wait(3 * time.Second)
		s.write(s.n2)

		s.acceptLoss(s.n1, nil)
		s.write(s.n2)
	})
}

func TestASequencerWhoseRollWasGivenUpRejoinsTheLog(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 7}, func(s *scenario) {
		s.readAll(s.n1)
		mend := func() {}
		s.at(func(m *message) bool {
			return messages("quorum.append", "n1", "")(m) && len(batch.Batch(m.frame.Blobs[0]).Description()) > 0
		}, func() bool { mend = s.cutOff(s.n1, s.n2, s.n3); return false })
		s.drop(messages("sequencer.announce", "n1", ""))
		s.inBackground(func(t *loop.Task) error {
			return s.swap(t, s.n1, chain.SwapRequest{Nodes: []string{"n1", "n2", "n3"}}, time.Second)
		})
		s.wait(3 * time.Second)
		s.expect(!s.n1.node.engine.Store.Recorded(s.name), "n1 has not rolled")

		// The next successor is recorded and does not begin, so n1 comes back to the segment that it has left.
		begin := s.hold(func(m *message) bool { return m.method == "quorum.append" })
		s.acceptLoss(s.n4, new(batch.Position))
		s.soon(20*time.Second, "the roll is given up", func() bool { return s.chain().Open().Contested })
		mend()
		s.soon(10*time.Second, "n1 has heard", func() bool { return s.n1.node.engine.Store.Recorded(s.name) })
		begin()
		s.expect(s.land(s.n1, 1) == uint64(s.chain().LostTo), "the log does not go on after the gap")
	})
}

func TestAReaderOfASuccessorThatWasGivenUpIsToldOfTheGap(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 7}, func(s *scenario) {
		s.readAll(s.n1)
		successor := s.standby()
		mend := s.cutOff(successor, s.n2, s.n3)
		s.land(successor, 1)
		var (
			next batch.Position
			err  error
		)
		reader := s.task.Go(func(t *loop.Task) {
			_, err = askLog(t, s.client, successor, forever, func(t *loop.Task, n *node, log *virtuallog.Log) (any, error) {
				for c, err := range n.engine.Gateway.Read(t, log, gateway.Range{Follow: true}) {
					if err != nil {
						return nil, err
					}
					next = c.Position + batch.Position(c.Count)
				}
				return nil, nil
			})
		})
		s.soon(time.Second, "the reader has the successor's entry", func() bool { return next == 2 })
		s.wait(3 * time.Second)
		s.acceptLoss(s.n1, new(batch.Position))
		for token := 2; token < 6; token++ {
			s.land(s.n1, token)
		}

		mend()
		s.soon(20*time.Second, "the reader has got further", func() bool { return next != 2 || !reader.Running() })
		s.expect(next == 2 && api.AsError(err).GetCode() == api.Error_LOST, "the reader went on to position %d, with error %v", next, err)
	})
}

// awaitUnrecordedHandover lets the next successor take over, and cuts its nodes off before the store has heard.
func (s *scenario) awaitUnrecordedHandover() (successor *machine) {
	s.at(func(m *message) bool {
		return m.method == "quorum.append" && len(batch.Batch(m.frame.Blobs[0]).Description()) > 0
	}, func() bool {
		var group []*machine
		for _, name := range s.chain().Successor.Nodes() {
			group = append(group, s.machine(name))
		}
		successor = s.machine(s.chain().Successor.Sequencer)
		s.cutOff(group...)
		s.drop(messages("sequencer.announce", successor.name, ""))
		return false
	})
	s.soon(time.Minute, "a successor has taken over", func() bool { return successor != nil && !successor.node.engine.Store.Recorded(s.name) })
	return successor
}

// giveUpUnrecordedHandover has the next successor answer an append, and then has an operator give it up.
// It returns the position of that append, and a machine at which the log has gone on.
func (s *scenario) giveUpUnrecordedHandover() (given uint64, _ *machine) {
	given = s.land(s.awaitUnrecordedHandover(), 1)
	s.wait(3 * time.Second)
	lost := s.chain().Successor.Nodes()
	other := s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return m.ready() && !slices.Contains(lost, m.name) })]
	s.acceptLoss(other, new(batch.Position))
	s.soon(30*time.Second, "the log has gone on", func() bool { return s.chain().Open().Number > 0 })
	return given, other
}

func TestASecondAcceptedLossGivesNoPositionAfterTheFirstGapAgain(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 9}, func(s *scenario) {
		s.readAll(s.n1)
		allowHandovers := s.drop(messages("quorum.prepare", "", ""))
		for _, m := range []*machine{s.standby(), s.n2, s.n3} {
			m.cutPower()
		}
		s.n1.kill()
		s.n1.start()
		s.wait(3 * time.Second)
		s.acceptLoss(s.n1, new(batch.Position))
		allowHandovers()

		given, other := s.giveUpUnrecordedHandover()
		again := s.land(other, 2)
		s.expect(again > given && given > 1, "position %d was given out, and then position %d", given, again)
	})
}

func TestASecondAcceptedLossKeepsNoBatchThatTheSuccessorLeftOut(t *testing.T) {
	t.Parallel()
	secondLossAfterALoneBatch(t, false)
}

func TestASecondAcceptedLossKeepsNoBatchThatTheSuccessorLeftOutThoughItCanBeRead(t *testing.T) {
	t.Parallel()
	secondLossAfterALoneBatch(t, true)
}

// The successor is cut off with its nodes, and n1 may be one. To stay readable the batch goes to n2 too, without n1 hearing so, and n2 is kept out of the successor.
func secondLossAfterALoneBatch(t *testing.T, readable bool) {
	tell(t, setting{nodes: 9}, func(s *scenario) {
		// One batch is on n1 alone. The first loss keeps it, since the successor is known to be empty.
		s.readAll(s.n1)
		if readable {
			s.drop(messages("quorum.append.reply", "n2", "n1"))
			s.drop(messages("quorum.prepare", "", "n2"))
		}
		mend := s.drop(func(m *message) bool {
			spared := m.to == "n1" || readable && m.to == "n2" && m.method == "quorum.append"
			return !spared && slices.Contains([]string{"quorum.append", "quorum.check", "quorum.prepare", "quorum.seal"}, m.method)
		})
		s.send(s.n1).task.Cancel()
		s.acceptLoss(s.n1, new(batch.Position))
		s.expect(s.chain().Open().AcceptedEnd.Position == 2, "the accepted end is at %+v", s.chain().Open().AcceptedEnd)
		// The sequencer's word is then to be had after all, so the next successor begins before that batch.
		s.drop(messages("quorum.seal", "", ""))
		mend()

		s.giveUpUnrecordedHandover()
		s.record.GaveUp(0)
		end := s.chain().Segment(0).End.Position
		s.expect(end <= 1, "a successor gave position 1 to an append, and the segment before it ends at %d", end)
	})
}

// A client renews its writer if it is told that the append cannot have landed, which a gateway that had sent it twice could not say.
func TestAnAppendAfterAnAcceptedLossIsKnownNotToHaveLandedEvenInAFailover(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 7}, func(s *scenario) {
		s.readAll(s.n1)
		for _, m := range []*machine{s.standby(), s.n2, s.n3} {
			m.cutPower()
		}
		s.wait(3 * time.Second)
		s.acceptLoss(s.n1, new(batch.Position))
		s.soon(10*time.Second, "the log has gone on", func() bool { return s.chain().Open().Number > 0 })
		s.wait(time.Second)
		via := s.machine("n6")
		s.drop(messages("sequencer.submit", via.name, ""))

		record := batch.Record{Writer: batch.NameWriter("", "from before the loss"), HasEpoch: true}
		record.Sign()
		answers, err := askLog(s.task, s.client, via, time.Second, func(t *loop.Task, n *node, log *virtuallog.Log) ([]dedup.Answer, error) {
			return loop.Await(t, func(done func([]dedup.Answer, error)) { n.engine.Gateway.Append(log, []batch.Record{record}, done) })
		})
		s.succeed(err)
		s.expect(answers[0] == dedup.Answer{Code: api.Error_EXPIRED, Value: 1}, "the append was answered %v", answers[0])
	})
}
