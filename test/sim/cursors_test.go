package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/loop"
)

func (s *scenario) changeCursor(t *loop.Task, m *machine, change cursorChange) error {
	change.Log.Name = s.name
	_, err := ask(t, m, forever, func(t *loop.Task, n *node) (any, error) {
		return nil, change.make(t, n.engine)
	})
	return err
}

// The transaction of a deletion is held up. The reader retries at another node, and goes on.
func TestADeletionThatWasHeldUpSparesTheCursorThatIsSetAfterIt(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.succeed(s.changeCursor(s.task, s.n1, cursorChange{Name: "reader"}))
		arrive := s.hold(messages("store.commit", "n1", ""))
		s.inBackground(func(t *loop.Task) error { return s.changeCursor(t, s.n1, cursorChange{Name: "reader", Delete: true}) })
		s.wait(20 * time.Millisecond)
		s.succeed(s.changeCursor(s.task, s.n2, cursorChange{Name: "reader", Delete: true}))
		s.succeed(s.changeCursor(s.task, s.n2, cursorChange{Name: "reader"}))

		arrive()
		s.wait(time.Second)
		s.succeed(s.trim(s.task, s.n2, s.tail, forever))
		s.expect(s.chain().Trim == 0, "the log was trimmed past its cursor")
	})
}

func TestOfATrimAndACursorThatRaceOnlyOneWins(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		arrive, refusal := s.hold(messages("store.commit", "n1", "")), error(nil)
		s.inBackground(func(t *loop.Task) error {
			refusal = s.changeCursor(t, s.n1, cursorChange{Name: "reader"})
			return nil
		})
		s.wait(20 * time.Millisecond)
		s.succeed(s.trim(s.task, s.n2, s.tail, forever))
		arrive()
		s.wait(time.Second)
		s.expect(api.AsError(refusal).GetCode() == api.Error_TRIMMED, "a cursor below the trim point was answered with %v", refusal)
	})
}

// On a slow store many callers give up and call again, and that must not send their commits all at once.
func TestANewCursorThatIsGivenUpLetsNoOtherGoEarly(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		commits, isCommit := 0, messages("store.commit", "n1", "")
		s.hold(func(m *message) bool {
			if isCommit(m) {
				commits++
			}
			return isCommit(m)
		})
		var calls []*loop.Task
		for i := range 10 {
			change, n := cursorChange{Name: fmt.Sprint("reader.", i)}, s.n1.node
			change.Log.Name = s.name
			calls = append(calls, n.loop.Go(func(t *loop.Task) { _ = change.make(t, n.engine) }))
			s.wait(10 * time.Millisecond)
		}
		before := commits
		for i := 1; i < len(calls); i += 2 {
			calls[i].Cancel()
		}
		s.wait(10 * time.Millisecond) // The first commit has not timed out yet.
		s.expect(before > 0 && commits == before, "%d commits were under way, and then %d", before, commits)
		for _, call := range calls {
			call.Cancel()
		}
	})
}

func TestASwapDoesNotCompeteWithCursors(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		version, moves := s.chain().Version, 0
		for i := range 64 {
			defer s.inBackground(func(t *loop.Task) error {
				for {
					if s.changeCursor(t, s.machines[i%3], cursorChange{Name: fmt.Sprint("reader.", i)}) == nil {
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
