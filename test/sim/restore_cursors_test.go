package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// The power fails just after the last answer, and the node that gave it never returns.
func TestARestoreKeepsTheCursorsAndThePolicyThatWereAcknowledged(t *testing.T) {
	t.Parallel()
	for name, withBackup := range map[string]bool{"with no backup": false, "with an older backup": true} {
		t.Run(name, func(t *testing.T) {
			tell(t, setting{}, func(s *scenario) {
				ref := engine.Ref{Name: s.name}
				do := func(m *machine, f func(*loop.Task, *engine.Engine) error) {
					_, err := ask(s.task, m, forever, func(t *loop.Task, n *node) (any, error) { return nil, f(t, n.engine) })
					s.succeed(err)
				}
				set := func(name string, p batch.Position) {
					do(s.n3, func(t *loop.Task, e *engine.Engine) error { return e.SetCursor(t, ref, name, p) })
				}
				for range 8 {
					s.write(s.n1)
				}
				set("ahead", 1)
				set("back", 7)
				var backup *metastore.Backup
				if withBackup {
					backup = s.backUpMetadata(s.task)
				}
				set("ahead", 6)
				set("gone", 1)
				s.wait(11 * time.Second)
				policy := chain.Policy{Retain: chain.Limit{Age: time.Hour}}
				do(s.n3, func(t *loop.Task, e *engine.Engine) error { return e.SetPolicy(t, ref, policy) })
				set("back", 3)
				set("new", 2)
				do(s.n3, func(t *loop.Task, e *engine.Engine) error { return e.DeleteCursor(t, ref, "gone") })

				s.restore(backup, s.n3)
				defer s.keepVouching(s.machines[:2]).Cancel() // Three nodes have no witnesses to do that.
				s.soon(rebuildLimit, "the log goes on", func() bool { return s.chain().Recovery == nil })
				var cursors []metastore.Cursor
				do(s.n1, func(t *loop.Task, e *engine.Engine) error {
					err := e.Store.SyncCursors(t)
					cursors = e.Store.Cursors.Of(s.chain().ID, "")
					return err
				})
				want := []metastore.Cursor{{Name: "ahead", Position: 6}, {Name: "back", Position: 3}, {Name: "new", Position: 2}}
				s.expect(slices.Equal(cursors, want), "the cursors are %v", cursors)
				s.expect(s.chain().Policy == policy, "the policy is %+v", s.chain().Policy)
				s.bringBack(s.machines)
			})
		})
	}
}

// The move back is not acknowledged. The one after it is, and goes forwards, but not as far as the manifests have the cursor.
func TestACursorIsNotAcknowledgedBelowWhereTheManifestsHaveIt(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		set := func(p batch.Position) error {
			_, err := ask(s.task, s.n1, forever, func(t *loop.Task, n *node) (any, error) {
				return nil, n.engine.SetCursor(t, engine.Ref{Name: s.name}, "reader", p)
			})
			return err
		}
		s.succeed(set(9))
		s.wait(time.Second)
		s.drop(messages("rebuild.flush", "", ""))
		s.expect(set(2) != nil && set(3) != nil, "a restore would put the cursor beyond a position that was acknowledged")
	})
}

// As above, but the move forwards goes to another node, whose manifest is the only one with the move back.
func TestACursorIsNotAcknowledgedOnOneManifest(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.succeed(s.setCursorAt(s.n2, 9))
		s.wait(11 * time.Second)
		s.n1.manifestFails, s.n3.manifestFails = true, true
		s.expect(s.setCursorAt(s.n1, 2) != nil, "one manifest was enough for a move back")
		s.expect(s.setCursorAt(s.n2, 3) != nil, "a restore without n2 would put the cursor beyond a position that was acknowledged")
		s.n1.manifestFails, s.n3.manifestFails = false, false
		s.succeed(s.setCursorAt(s.n2, 4))
		s.drop(messages("rebuild.flush", "", ""))
		s.succeed(s.setCursorAt(s.n2, 5)) // A move forwards waits for no disk.
	})
}

func (s *scenario) setCursorAt(m *machine, p batch.Position) error {
	_, err := ask(s.task, m, forever, func(t *loop.Task, n *node) (any, error) {
		return nil, n.engine.SetCursor(t, engine.Ref{Name: s.name}, "reader", p)
	})
	return err
}

func TestTheFirstAttemptAtACursorOutlastsASlowMoment(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		for _, m := range s.machines {
			s.mending(m.slowDisk(1500 * time.Millisecond))
		}
		s.succeed(s.setCursorAt(s.n2, 0))
	})
}

func TestACursorIsSetThoughEveryManifestIsSlowToSave(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.write(s.n1)
		for _, m := range s.machines {
			s.mending(m.slowDisk(1500 * time.Millisecond))
		}
		for began := s.now; ; {
			// Each attempt has a new name, so that none finds its manifest saved already.
			_, err := ask(s.task, s.n2, forever, func(t *loop.Task, n *node) (any, error) {
				return nil, n.engine.SetCursor(t, engine.Ref{Name: s.name}, fmt.Sprint("reader", int64(s.now)), s.tail)
			})
			if err == nil {
				return
			}
			s.expect(s.now-began < 10*time.Second, "no cursor can be set: %v", err)
		}
	})
}

// A log that is being written makes each manifest differ from the last, so none is found saved already.
func TestANodeIsAdmittedAndASharedSegmentDeletedThoughEveryManifestIsSlowToSave(t *testing.T) {
	t.Parallel()
	tell(t, setting{large: true}, func(s *scenario) {
		for _, m := range s.machines {
			s.mending(m.slowDisk(1500 * time.Millisecond))
		}
		writing := s.task.Go(func(t *loop.Task) {
			for {
				w := s.newWriter(true)
				w.add(checker.Batch{Entries: 1}, 0)
				w.flush(t, s.n1, 300*time.Millisecond)
				t.Sleep(100 * time.Millisecond)
			}
		})
		defer writing.Cancel()
		s.wait(20 * time.Second)
		for began := s.now; ; {
			_, err := ask(s.task, s.n2, forever, func(t *loop.Task, n *node) (any, error) { return nil, n.engine.Recorder.FlushEverywhere(t) })
			if err == nil {
				break
			}
			s.expect(s.now-began < 30*time.Second, "no shared segment can be deleted: %v", err)
		}
		s.addMachine().start()
		s.soon(time.Minute, "n4 is admitted", func() bool {
			n, known := s.audit.truth.Node("n4")
			return known && !n.Joining
		})
	})
}
