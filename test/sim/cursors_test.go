package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/loop"
)

func (s *story) changeCursor(t *loop.Task, m *machine, change engine.CursorChange) error {
	change.Log.Name = s.name
	_, err := ask(t, m, forever, func(t *loop.Task, n *node) (any, error) {
		return nil, n.engine.ChangeCursors(t, []engine.CursorChange{change})[0]
	})
	return err
}

func TestADeletionThatWasHeldUpSparesTheCursorThatIsSetAfterIt(t *testing.T) {
	tell(t, setting{}, func(s *story) {
		s.succeed(s.changeCursor(s.task, s.n1, engine.CursorChange{Name: "reader"}))
		arrive := s.hold(messages("keeper.cursors", "n1", "n3")) // So n1 gives up on the writer, and writes by itself.
		s.succeed(s.changeCursor(s.task, s.n1, engine.CursorChange{Name: "reader", Delete: true}))
		s.succeed(s.changeCursor(s.task, s.n2, engine.CursorChange{Name: "reader"}))

		arrive()
		s.wait(time.Second)
		s.succeed(s.trim(s.task, s.n2, s.tail, forever))
		s.expect(s.chain().Trim == 0, "the log was trimmed past its cursor")
	})
}

func TestASwapDoesNotCompeteWithCursors(t *testing.T) {
	tell(t, setting{}, func(s *story) {
		version, moves := s.chain().Version, 0
		for i := range 64 {
			defer s.inBackground(func(t *loop.Task) error {
				for {
					if s.changeCursor(t, s.machines[i%3], engine.CursorChange{Name: fmt.Sprint("reader.", i)}) == nil {
						moves++
					}
				}
			}).Cancel()
		}
		s.soon(time.Second, "the cursors have moved", func() bool { return moves > 500 })
		s.expect(s.chain().Version == version, "moving a cursor wrote the key that a handover must win")
		began := s.now
		s.swapTo("quorum")
		s.expect(s.now-began < 100*time.Millisecond, "the swap took %v", s.now-began)
	})
}
