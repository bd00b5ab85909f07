package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/recovery"
	"github.com/switchyard-log/switchyard/loop"
)

func TestAManifestNamesALogsForerunnerThroughARestore(t *testing.T) {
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
