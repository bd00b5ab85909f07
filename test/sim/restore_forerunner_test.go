package sim

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/recovery"
	"github.com/switchyard-log/switchyard/loop"
)

func TestAManifestNamesALogsForerunnerThroughARestore(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		scratch := s.newClient("scratch")
		create := func(request uint64) uint64 {
			s.succeed(scratch.create(s.task, s.n1, chain.SwapRequest{ID: request, Layout: chain.Layout{Replicas: 3}}))
			s.wait(time.Second)
			return scratch.chain().ID
		}
		first := create(2)
		s.operate(func(t *loop.Task, e *engine.Engine) error { return e.DeleteLog(t, "scratch", t.NewID()) })
		second := create(3)
		s.restoreWithout()
		s.wait(15 * time.Second)

		manifest, err := recovery.ReadManifest(s.n2.manifest)
		s.succeed(err)
		named := func(r recovery.LogRecord) bool {
			return r.ID == second && len(r.Restores) == 1 && slices.Equal(r.Forerunners, []uint64{first})
		}
		s.expect(slices.ContainsFunc(manifest.Logs, named), "the manifest has %+v", manifest.Logs)
	})
}

// Only n3 has recorded the second log with the name, and n3 misses a restore. So the restored cluster cannot record that log's deletion.
func TestALogThatARestoreNeverKnewIsDisabledOnceItsNameHasBeenDeleted(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		scratch := s.newClient("scratch")
		remove := func(t *loop.Task, e *engine.Engine) error { return e.DeleteLog(t, "scratch", t.NewID()) }
		s.succeed(scratch.create(s.task, s.n1, chain.SwapRequest{ID: 3, Layout: chain.Layout{Replicas: 3}}))
		backup := s.backUpMetadata(s.task)
		s.operate(remove)
		s.wait(15 * time.Second)
		before := map[*machine][]byte{}
		for _, m := range s.allBut(s.n3) {
			before[m] = m.manifest
		}
		s.succeed(scratch.create(s.task, s.n3, chain.SwapRequest{ID: 2, Layout: chain.Layout{Replicas: 1}, Nodes: []string{"n3"}}))
		s.wait(time.Second)
		s.restoreFrom("", backup)
		for m, manifest := range before {
			m.manifest = manifest
		}
		s.bringBack(s.allBut(s.n3))
		s.wait(30 * time.Second)
		s.operate(remove) // The backup's log has come back, disabled.
		s.wait(15 * time.Second)

		s.restoreWithout()
		s.wait(15 * time.Second)
		s.expect(scratch.chain().Readable() != nil, "the log is enabled")
	})
}

// Only n3 still has the record of a deletion. A later round hears n5 for the first time, and does not hear n3.
func TestARoundThatDoesNotHearOfADeletionKeepsTheLogDisabled(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.wait(15 * time.Second)
		deletion, n5 := recovery.Deletion{Log: s.chain().ID, Number: s.chain().Open().Number}, s.machines[4]
		s.restoreFrom("", nil)
		manifest, err := recovery.ReadManifest(s.n3.manifest)
		s.succeed(err)
		manifest.Deletions = []recovery.Deletion{deletion}
		s.n3.manifest, err = json.Marshal(manifest)
		s.succeed(err)
		s.bringBack(s.allBut(n5))
		s.wait(15 * time.Second)
		s.expect(s.chain().Readable() != nil, "the log is enabled from the start")

		for _, m := range s.allBut(n5) {
			m.kill()
		}
		s.bringBack(s.allBut(s.n3))
		s.wait(30 * time.Second)
		s.expect(s.chain().Readable() != nil, "the log is enabled")
		s.record.GaveUp(0)
		s.over = true
	})
}
