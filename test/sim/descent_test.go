package sim

import (
	"testing"

	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

func TestACopyDeniesDescentOnlyIfItsWholeLineIsKnown(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.operate(func(t *loop.Task, e *engine.Engine) error {
			copyOf := func(name, source string, id uint64) engine.Log {
				s.succeed(e.CreateStandby(t, name, chain.SwapRequest{ID: t.NewID()}, &chain.Source{Log: source, ID: id}))
				log, err := e.LatestLog(t, name)
				s.succeed(err)
				return log
			}
			const stranger = 7
			root := s.chain().ID
			child := copyOf("child", s.name, root).Chain().ID
			grandchild := copyOf("grandchild", "child", child)
			s.expect(grandchild.MayDescendFrom(root) && grandchild.MayDescendFrom(child), "a copy denies its own line")
			s.expect(!grandchild.MayDescendFrom(stranger), "a copy takes a stranger for its ancestor")
			s.expect(copyOf("orphan", "gone", 1).MayDescendFrom(stranger), "a copy vouches for a source that is gone")
			s.expect(copyOf("stepchild", s.name, 1).MayDescendFrom(stranger), "a copy takes a namesake for its source")
			return nil
		})
		s.readAll(s.n1)
		s.over = true
	})
}
