package sim

import (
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
		for chunk, err := range n.engine.Gateway.Read(t, log, gateway.Range{From: new(batch.Position), To: new(batch.Position(1)), ByID: byID}) {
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
	for _, nodes := range []int{3, 4} {
		tell(t, setting{nodes: nodes}, func(s *scenario) {
			s.swapTo("quorum", "n1", "n2", "n3")
			s.wait(time.Second)
			s.drop(toOrFromTheStore)
			s.n1.kill()
			s.n3.kill()
			s.wait(time.Second)
			s.expect(!s.servesFirstEntry(s.client, s.n2, true), "two silent nodes could have deleted the log")
			s.n1.start()
			s.wait(2 * time.Second)
			s.expect(s.servesFirstEntry(s.client, s.n2, true), "a majority is up, and does not serve the read")
			s.expect(!s.servesFirstEntry(s.client, s.n2, false), "a read by name was served, though n1 may be on an older disk")
		})
	}
}

// n3 hears nothing more from the store. The store and the sequencer are then lost, and n3 has only n2 to ask.
func TestAReadByIDGetsNothingThatAnotherNodeKnowsToBeGone(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*scenario, *client) error{
		"trimmed": func(s *scenario, c *client) error { return c.trim(s.task, s.n1, 1, forever) },
		"deleted": func(s *scenario, c *client) error {
			_, err := ask(s.task, s.n1, forever, func(t *loop.Task, n *node) (any, error) { return nil, n.engine.DeleteLog(t, c.name, 1) })
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, setting{}, func(s *scenario) {
				c := s.newClient("scratch")
				s.succeed(c.create(s.task, s.n1, chain.SwapRequest{ID: 2, Nodes: []string{"n1", "n2", "n3"}}))
				c.finish(s.task, s.machines, nil)
				s.wait(time.Second)
				s.drop(func(m *message) bool { return m.to == "n3" && (toOrFromTheStore(m) || m.method == "rebuild.deletion") })
				s.succeed(change(s, c))
				s.drop(func(m *message) bool { return toOrFromTheStore(m) || m.method == "sequencer.tail" })
				s.n1.kill()
				s.wait(2 * time.Second)
				s.expect(!s.servesFirstEntry(c, s.n3, true), "n3 has served the entry")
			})
		})
	}
}

// Three nodes cannot rule out that the other two have deleted the log, once the store had come down to those.
func TestThreeNodesOfFiveServeNoReadByID(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.swapTo("quorum", "n1", "n2", "n3")
		s.wait(time.Second)
		s.drop(toOrFromTheStore)
		s.n1.kill()
		s.n2.kill()
		s.wait(2 * time.Second)
		s.expect(!s.servesFirstEntry(s.client, s.n4, true), "n4 has served the entry")
	})
}
