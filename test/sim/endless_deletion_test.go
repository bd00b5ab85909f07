package sim

// A deletion waits for every node to save its manifest, and one takes far longer over that than the replicas take to prepare a
// segment. Its disk is not slow enough to be judged bad. The sequencer must not get to reopen the log each time.

import (
	"slices"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/loop"
)

func TestALogIsDeletedThoughOneSoundDiskIsSlowerThanTheRest(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.readAll(s.n1)
		for _, m := range s.machines[:4] {
			s.mending(m.slowDisk(40 * time.Millisecond))
		}
		s.mending(s.n5.slowDisk(350 * time.Millisecond))
		s.wait(10 * time.Second)
		_, err := ask(s.task, s.n2, 30*time.Second, func(t *loop.Task, n *node) (any, error) { return nil, n.engine.DeleteLog(t, s.name, 1) })
		if err != nil {
			s.expect(false, "after 30 s the deletion gave %q, and the log had been handed over %d times", err, s.chain().Open().Number)
		}
		s.over = true
	})
}

// The nodes have recorded a deletion whose node dies before it seals the log. A restore, however much later, must not take the log for deleted.
func TestADeletionThatWasAbandonedDoesNotStopARestore(t *testing.T) {
	t.Parallel()
	for name, restarts := range map[string]bool{"the others run on": false, "the only other that knows restarts": true} {
		t.Run(name, func(t *testing.T) {
			tell(t, setting{nodes: 6}, func(s *scenario) {
				s.swapTo("quorum", "n1", "n2", "n3")
				s.wait(time.Second)
				bystanders := slices.DeleteFunc(slices.Clone(s.machines[3:]), func(m *machine) bool { return m == s.standby() })
				deleter, other := bystanders[0], bystanders[1]
				s.drop(messages("rebuild.deletion.reply", "", ""))
				s.drop(func(m *message) bool { return restarts && m.method == "rebuild.deletion" && m.to != other.name })
				s.inBackground(func(t *loop.Task) error {
					_, err := ask(t, deleter, time.Second, func(t *loop.Task, n *node) (any, error) { return nil, n.engine.DeleteLog(t, s.name, 1) })
					return err
				})
				s.wait(100 * time.Millisecond)
				deleter.kill()
				if restarts {
					other.kill()
				}
				s.heal()
				s.wait(time.Minute)
				s.write(s.n1)
				s.restoreWithout()
			})
		})
	}
}

// The store is lost before the log has rolled. Nothing shows whether the deletion happened, but once an operator says that it did not, no entry is lost.
func TestALogKeepsItsTailIfItsDeletionWasAbandonedJustBeforeARestore(t *testing.T) {
	t.Parallel()
	for name, oneMissing := range map[string]bool{"all answer": false, "one machine is missing": true} {
		t.Run(name, func(t *testing.T) {
			tell(t, setting{nodes: 6}, func(s *scenario) {
				s.swapTo("quorum", "n1", "n2", "n3")
				s.wait(time.Second)
				deleter := slices.DeleteFunc(slices.Clone(s.machines[3:]), func(m *machine) bool {
					return m == s.standby() || s.chain().Open().Placement.HeldBy(m.name)
				})[0]
				s.drop(messages("rebuild.deletion.reply", "", ""))
				s.inBackground(func(t *loop.Task) error {
					_, err := ask(t, deleter, time.Second, func(t *loop.Task, n *node) (any, error) { return nil, n.engine.DeleteLog(t, s.name, 1) })
					return err
				})
				s.wait(100 * time.Millisecond)
				deleter.kill()
				s.heal()
				s.write(s.n1)
				tail := s.tail
				if oneMissing {
					s.restore(nil, deleter)
				} else {
					s.restore(nil)
				}
				s.wait(rebuildLimit)
				s.expect(s.chain().Readable() != nil, "a log that may have been deleted is not disabled")
				s.operate(func(t *loop.Task, e *engine.Engine) error { return e.ConfirmLog(t, engine.Ref{Name: s.name}) })
				s.soon(rebuildLimit, "the log goes on", func() bool { return s.chain().Recovery == nil })
				s.expect(s.write(s.n2).position() == tail, "the log does not go on at %d", tail)
				s.bringBack(s.machines)
			})
		})
	}
}

// What a deletion does between its seal and its commit takes longer than a sequencer leaves to whoever has sealed its segment.
func TestALogIsDeletedThoughItsFenceIsSlowToRead(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.readAll(s.n1)
		s.mending(s.net.addRule(func(m *message) bool {
			if m.from != s.n5.name || m.method != "quorum.read" && m.method != "quorum.bulkread" {
				return false
			}
			s.net.deliverAfter(400*time.Millisecond, m)
			return true
		}))
		_, err := ask(s.task, s.n5, 30*time.Second, func(t *loop.Task, n *node) (any, error) { return nil, n.engine.DeleteLog(t, s.name, 1) })
		if err != nil {
			s.expect(false, "after 30 s the deletion gave %q, and the log had been handed over %d times", err, s.chain().Open().Number)
		}
		s.over = true
	})
}
