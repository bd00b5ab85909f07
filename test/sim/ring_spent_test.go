package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// The store is lost before the ring has erased anything, which a busy one never does.
func TestARestoreSetsAsideNothingThatAHolderSawTrimmedOrDeleted(t *testing.T) {
	t.Parallel()
	for name, remove := range map[string]func(*scenario){
		"trimmed": func(s *scenario) {
			for range 2 {
				s.succeed(s.swap(s.task, s.n1, chain.SwapRequest{}, forever))
			}
			s.succeed(s.trim(s.task, s.n1, s.tail, forever))
		},
		"deleted": func(s *scenario) {
			s.record.GaveUp(0) // The record knows of no deletions.
			s.operate(func(t *loop.Task, e *engine.Engine) error { return e.DeleteLog(t, s.name, t.NewID()) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, fiveFast, func(s *scenario) {
				holder, _ := s.awaitHolder()
				s.operate(func(t *loop.Task, e *engine.Engine) error { // Something has once been given up.
					if err := e.Store.Keep(t, metastore.Kept{Log: "other", Placement: loglet.Placement{Protocol: "quorum", ID: t.NewID()}}); err != nil {
						return err
					}
					return e.Recorder.RecordKept(t)
				})
				last := s.write(s.n1)
				s.wait(time.Second)
				remove(s)
				s.wait(time.Second)
				s.replaceStore(s.fillStore(s.task, nil))
				s.record.Restored(s.now, forever)
				for _, m := range s.machines {
					m.start()
				}
				s.soon(time.Minute, "the holder has looked through its ring", func() bool { n, _ := s.audit.truth.Node(holder.name); return n.Rescued != 0 })
				s.expect(!slices.Contains(holder.setAside(), last.position()), "the holder has set aside %v", holder.setAside())
				s.over = true
			})
		})
	}
}
