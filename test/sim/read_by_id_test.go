package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// servesFirstEntry reports whether a read at a machine gets the first entry of a client's log.
func (s *scenario) servesFirstEntry(c *client, m *machine, byID bool) bool {
	served, _ := askLog(s.task, c, m, 3*time.Second, func(t *loop.Task, n *node, log *virtuallog.Log) (bool, error) {
		for chunk, err := range n.engine.Gateway.Read(t, log, gateway.Range{To: new(batch.Position(1)), ByID: byID}) {
			if err != nil || chunk.Count > 0 {
				return err == nil, err
			}
		}
		return false, nil
	})
	return served
}

func toOrFromTheStore(m *message) bool {
	return strings.HasPrefix(m.method, "store.") || m.method == "metastore.hint"
}

func TestAReadByIDNeedsNeitherTheStoreNorASequencer(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{3, 5} {
		tell(t, setting{nodes: nodes, replicas: nodes}, func(s *scenario) {
			s.swapTo("quorum", "n1")
			s.wait(time.Second)
			s.drop(toOrFromTheStore)
			s.n1.kill()
			for _, m := range s.machines[nodes/2+1:] {
				m.kill()
			}
			s.wait(time.Second)
			s.expect(!s.servesFirstEntry(s.client, s.n2, true), "a minority has served a read")
			s.n1.start()
			s.wait(2 * time.Second)
			s.expect(s.servesFirstEntry(s.client, s.n2, true), "a majority is up, and does not serve the read")
			s.expect(!s.servesFirstEntry(s.client, s.n2, false), "a read by name was served, though n1 may be on an older disk")
		})
	}
}

// The nodes that miss the announcement are all that are left afterwards, and never hear from the store again.
func TestAReadByIDGetsNothingOfALogThatHasBeenDeleted(t *testing.T) {
	t.Parallel()
	for _, unaware := range [][]string{{"n1", "n2"}, {"n1", "n2", "n3"}} {
		tell(t, setting{nodes: 5}, func(s *scenario) {
			c := s.newClient("scratch")
			s.succeed(c.create(s.task, s.n1, chain.SwapRequest{ID: 2, Nodes: []string{"n1", "n2", "n3"}}))
			c.finish(s.task, s.machines, nil)
			s.wait(time.Second)
			s.drop(func(m *message) bool {
				return slices.Contains(unaware, m.to) && (toOrFromTheStore(m) || m.method == "rebuild.deletion")
			})
			_, err := ask(s.task, s.n5, forever, func(t *loop.Task, n *node) (any, error) { return nil, n.engine.DeleteLog(t, c.name, 1) })
			s.expect((err == nil) == (len(unaware) == 2), "with %v unaware, the deletion gave %v", unaware, err)
			s.n4.kill()
			s.n5.kill()
			s.n3.kill()
			s.n3.start()
			s.wait(2 * time.Second)
			s.expect(s.servesFirstEntry(c, s.n1, true) == (err != nil), "the read disagrees with the deletion, which gave %v", err)
		})
	}
}
