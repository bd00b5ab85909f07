package sim

import (
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

// A log is made and takes an append before any node has saved its manifest, which takes longer the more logs there are.
// Then the metadata store is lost with the sequencer's machine. No commit point on the other disks covers the entry.
func TestARestoreWithoutOneMachineKeepsALogThatNoManifestNamesYet(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*scenario){
		"in its first segment": func(*scenario) {},
		"in its second":        func(s *scenario) { s.swapTo("quorum", "n1", "n2", "n3") },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, setting{nodes: 5}, func(s *scenario) {
				s.readAll(s.n1)
				s.wait(17 * time.Second)
				for _, m := range s.machines {
					m.manifestFails = true
				}
				s.client = s.newClient("new")
				s.succeed(s.create(s.task, s.n1, chain.SwapRequest{ID: 2, Layout: chain.Layout{Replicas: 3}, Nodes: []string{"n1", "n2", "n3"}}))
				meanwhile(s)
				s.write(s.n1)
				for _, m := range s.machines {
					m.cutPower()
					m.manifestFails = false
				}

				s.restore(nil, s.n1)
				s.wait(rebuildLimit) // It is disabled, since no node remembers it.
				_, err := ask(s.task, s.n2, forever, func(t *loop.Task, n *node) (any, error) { return nil, n.engine.ConfirmLog(t, engine.Ref{Name: s.name}) })
				s.succeed(err)
				s.soon(rebuildLimit, "the log goes on", func() bool { return s.chain().Recovery == nil })
				s.expect(s.write(s.n2).position() == 1, "the entry was given up")
				s.bringBack(s.machines)
			})
		})
	}
}

// A restore disables a log that no node remembers, so a creation is answered only once its node has saved the log's record.
func TestALogThatWasCreatedJustBeforeTheStoreWasLostGoesOnByItself(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.readAll(s.n1)
		for _, m := range s.machines {
			m.node.diskDelay = 500 * time.Millisecond // Each node is still saving an earlier manifest when the log is made.
			m.node.loop.Go(m.node.engine.Recorder.Flush)
		}
		s.wait(time.Millisecond)
		for _, m := range s.machines {
			m.node.diskDelay = 0
		}
		s.client = s.newClient("new")
		s.succeed(s.create(s.task, s.n1, chain.SwapRequest{ID: 2, Layout: chain.Layout{Replicas: 3}}))
		s.write(s.n1)
		for _, m := range s.machines {
			m.cutPower()
		}
		s.restore(nil)
		s.soon(rebuildLimit, "the log goes on", func() bool { return s.chain().Recovery == nil })
	})
}
