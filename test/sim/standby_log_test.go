package sim

// Copiers write one made-up source to a standby log through different nodes, while machines fail and the log is promoted.

import (
	"fmt"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/log/sequencer"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// The source was trimmed to position 100, and has lost the last ten of every thirty positions from there on. Three entries share each time.
const sourceStart = 100

func lostAtSource(p batch.Position) bool       { return (p-sourceStart)%30 >= 20 }
func timeAtSource(p batch.Position) batch.Time { return batch.Time(1 + p/3) }

func askStandby[T any](t *loop.Task, m *machine, f func(*loop.Task, engine.Log) (T, error)) (T, error) {
	return ask(t, m, 10*time.Second, func(t *loop.Task, n *node) (none T, _ error) {
		log, err := n.engine.LatestLog(t, "standby")
		if err != nil {
			return none, err
		}
		return f(t, log)
	})
}

func decideAll(t *loop.Task, log engine.Log, records ...batch.Record) ([]dedup.Answer, error) {
	return loop.Await(t, func(done func([]dedup.Answer, error)) { log.Append(records, done) })
}

// copyOnce imports a gap or some entries at the standby's tail, and reports whether the log has been promoted.
func copyOnce(t *loop.Task, log engine.Log, entries int) (promoted bool, _ error) {
	tail, err := log.TailForAppend(t)
	if err != nil || tail.Copy.Promoted {
		return err == nil, err
	}
	p := tail.CommitPoint.Position
	if lostAtSource(p) {
		_, err := log.ImportGap(t, p, p+10)
		return false, err
	}
	var records []batch.Record
	for ; len(records) < entries && !lostAtSource(p); p++ {
		entry := batch.Record{Count: 1, Fence: uint64(p), Entries: batch.PackEntries([][]byte{fmt.Append(nil, p)})}
		records = append(records, batch.Imported{Position: p, BatchStart: p, Time: timeAtSource(p), Segment: 7, After: 7}.Mark(entry))
	}
	_, err = decideAll(t, log, records...)
	return false, err
}

func (s *scenario) standbyTail() (tail *sequencer.Tail) {
	s.soon(time.Minute, "the standby log answers", func() bool {
		tail, _ = askStandby(s.task, s.n5, func(t *loop.Task, log engine.Log) (*sequencer.Tail, error) { return log.TailForAppend(t) })
		return tail != nil
	})
	return tail
}

// compareWithSource reads the standby log from a position to its tail.
func compareWithSource(t *loop.Task, log engine.Log, p batch.Position) (batch.Position, error) {
	for chunk, err := range log.Read(t, gateway.Range{From: new(p)}) {
		if lost := api.AsError(err); lost.GetCode() == api.Error_LOST && lostAtSource(p) && lost.Value == uint64(p+10) {
			return compareWithSource(t, log, p+10)
		} else if err != nil {
			return p, err
		}
		spans := chunk.Spans // Each entry has a fence, and so a span, of its own.
		for _, piece := range chunk.Pieces {
			for entry := range piece.All() {
				if string(entry) != fmt.Sprint(p) || spans[0].Time != timeAtSource(p) || spans[0].Fence != uint64(p) {
					return p, fmt.Errorf("position %d has %q with %+v", p, entry, spans[0])
				}
				p, spans = p+1, spans[1:]
			}
		}
	}
	return p, nil
}

func TestAStandbyLogIsAPrefixOfItsSourceUntilItsPromotion(t *testing.T) {
	t.Parallel()
	for round := range uint64(2) {
		tell(t, setting{nodes: 5, firstSeed: 3 * round}, func(s *scenario) {
			_, err := ask(s.task, s.n1, forever, func(t *loop.Task, n *node) (any, error) {
				return nil, n.engine.CreateStandby(t, "standby", chain.SwapRequest{ID: 2}, &chain.Source{Log: "source", ID: 1, Start: sourceStart})
			})
			s.succeed(err)
			var copiers []*loop.Task
			for i, m := range s.machines[:3] {
				copiers = append(copiers, s.inBackground(func(t *loop.Task) error {
					for promoted := false; !promoted; t.Sleep(s.around(40 * time.Millisecond)) {
						promoted, _ = askStandby(t, m, func(t *loop.Task, log engine.Log) (bool, error) { return copyOnce(t, log, 4+3*i) })
					}
					return nil
				}))
			}
			for _, m := range s.machines {
				s.wait(s.around(200 * time.Millisecond))
				m.cutPower()
				s.wait(s.around(200 * time.Millisecond))
				m.start()
			}
			if round%2 == 1 {
				s.wait(3 * time.Second)
				s.restore(nil)
				s.expect(!s.standbyTail().Copy.Promoted, "a restore of the metadata has promoted the log")
			}
			var at batch.Position
			s.soon(time.Minute, "the log is promoted", func() bool {
				at, err = askStandby(s.task, s.n4, func(t *loop.Task, log engine.Log) (batch.Position, error) { return log.Promote(t, nil) })
				return err == nil
			})
			s.expect(at > sourceStart+30, "the copiers have got only to %d", at)
			for _, copier := range copiers {
				s.soon(time.Minute, "the copier has stopped", func() bool { return !copier.Running() })
			}
			for _, m := range s.machines {
				m.cutPower()
			}
			s.heal()

			tail := s.standbyTail()
			s.expect(tail.Copy.Promoted && tail.Copy.At == at && tail.CommitPoint.Position == at, "promoted at %d, and now at %d with %+v", at, tail.CommitPoint.Position, tail.Copy)
			end, err := askStandby(s.task, s.n5, func(t *loop.Task, log engine.Log) (batch.Position, error) {
				return compareWithSource(t, log, sourceStart)
			})
			s.expect(err == nil && end == at, "the read ends at %d and not %d: %v", end, at, err)
			answers, err := askStandby(s.task, s.n5, func(t *loop.Task, log engine.Log) ([]dedup.Answer, error) {
				return decideAll(t, log,
					batch.Record{Writer: batch.NameWriter("", "old"), Epoch: uint64(at), HasEpoch: true},
					batch.Record{Writer: batch.NameWriter("", "new"), Epoch: tail.Epoch, HasEpoch: true})
			})
			s.succeed(err)
			s.expect(answers[0].Code == api.Error_EXPIRED && answers[1] == dedup.Answer{Value: uint64(at)}, "an old writer and a new one got %v", answers)
		})
	}
}
