package sim

import (
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

// A rehearsal does without n5, and removes entries that only n5 holds. The live n5 then joins it, since it has the bytes of a disk that is just late.
func TestALateDiskKeepsTheOnlyCopyOfWhatWasRemovedWithoutIt(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"a deletion", "a trim"} {
		t.Run(kind, func(t *testing.T) {
			tell(t, setting{nodes: 5}, func(s *scenario) {
				n5, alone := s.machines[4], &scenario{client: s.newClient("alone"), task: s.task}
				s.succeed(alone.create(s.task, n5, chain.SwapRequest{ID: 2, Layout: chain.Layout{Replicas: 1}, Nodes: []string{"n5"}}))
				alone.write(n5)
				only := alone.chain().Open().Placement.Members[0].Copy
				if kind == "a trim" {
					s.succeed(alone.swap(s.task, s.n1, chain.SwapRequest{Nodes: []string{"n1"}}, forever))
					alone.write(s.n1)
				}
				s.write(s.n1)
				s.wait(15 * time.Second)

				alone.record.Restored(s.now, forever)
				s.restore(s.backUpMetadata(s.task), n5)
				s.awaitGoingOn()
				if kind == "a trim" {
					s.operate(func(t *loop.Task, e *engine.Engine) error { return e.ConfirmLog(t, engine.Ref{Name: "alone"}) })
					alone.trimAll(s.n1)
				} else {
					s.operate(func(t *loop.Task, e *engine.Engine) error { return e.DeleteLog(t, "alone", t.NewID()) })
				}
				alone.record.GaveUp(0)
				s.wait(15 * time.Second)
				s.bringBack(s.machines)
				s.wait(time.Minute)
				s.expect(n5.hasFile(only), "the only copy has been deleted")
			})
		})
	}
}
