package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/log/sequencer"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// Four standbys have one past. Two are promoted, and then all four lose their ends, which promotes the other two.
func TestNoTwoHistoriesShareAGeneration(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 7}, func(s *scenario) {
		s.readAll(s.n1)
		var copies []*scenario
		for _, name := range []string{"a", "b", "c", "d"} {
			s.createStandby(name)
			c := *s
			c.client = &client{world: s.world, name: name}
			copies = append(copies, &c)
		}
		var generations []uint64
		token := 0
		lead := func(c *scenario, generation uint64) api.Error_Code {
			token++
			return c.appendAsLeader(s.n4, token, batch.Record{Fence: 100, Generation: generation}).Code
		}
		generationOf := func(c *scenario) uint64 {
			tail, err := ask(s.task, s.n4, time.Minute, func(t *loop.Task, n *node) (*sequencer.Tail, error) {
				log, err := n.engine.LatestLog(t, c.name)
				if err != nil {
					return nil, err
				}
				return log.TailForAppend(t)
			})
			s.succeed(err)
			return tail.Generation
		}
		beginHistory := func(c *scenario) {
			own := generationOf(c)
			s.expect(!slices.Contains(generations, own), "%s is in generation %d, and the earlier histories in %v", c.name, own, generations)
			s.expect(lead(c, own) == api.Error_CODE_UNSPECIFIED, "the leader of %s is shut out", c.name)
			for _, other := range generations {
				s.expect(lead(c, other) == api.Error_FENCED, "a leader of generation %d has written to %s", other, c.name)
			}
			generations = append(generations, own)
		}
		for _, c := range copies[:2] {
			s.operate(func(t *loop.Task, e *engine.Engine) error {
				log, err := e.LatestLog(t, c.name)
				if err == nil {
					_, err = log.Promote(t, nil)
				}
				return err
			})
			beginHistory(c)
			c.swapTo("quorum", "n1", "n2", "n3") // The segment that is lost records the generation.
		}
		s.wait(time.Second)

		for _, m := range s.machines[:3] {
			m.cutPower()
		}
		s.wait(3 * time.Second)
		for _, c := range copies {
			c.acceptLoss(s.n4, new(c.chain().Open().Start))
			s.soon(10*time.Second, "the log has gone on", func() bool { return c.chain().LostTo > 0 })
			beginHistory(c)
		}

		for _, m := range s.machines[3:] {
			m.cutPower()
			m.start()
		}
		s.wait(10 * time.Second)
		for i, c := range copies {
			s.expect(generationOf(c) == generations[2+i], "a restart of every node has changed the generation of %s", c.name)
		}
		s.over = true
	})
}
