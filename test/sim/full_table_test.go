package sim

import (
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

func TestAFullTableEmptiesUnderAQuota(t *testing.T) {
	t.Parallel()
	limits := dedup.DefaultLimits
	limits.Bytes, limits.Window = 4<<10, 2*time.Minute
	lands := func(s *scenario, w *writer) func() bool {
		return func() bool { s.wait(100 * time.Millisecond); return w.flush(s.task, s.n2, time.Second) }
	}
	tell(t, setting{limits: limits, large: true}, func(s *scenario) {
		s.setQuota("log", 0, 1<<40)
		refused, full := s.fillWithKeys(s.task, s.n2), s.open().committed
		s.soon(limits.Window+5*time.Second, "the refused key has landed", lands(s, refused))
		s.expect(s.open().committed-full <= 66, "the refusals took %d batches", s.open().committed-full)
	})
	tell(t, setting{limits: limits}, func(s *scenario) {
		s.setQuota("log", 0, 1<<40)
		refused := s.fillWithKeys(s.task, s.n2)
		s.operate(func(t *loop.Task, e *engine.Engine) error {
			return e.SetPolicy(t, engine.Ref{Name: s.name}, chain.Policy{DedupBytes: 1 << 20})
		})
		s.soon(3*time.Second, "the refused key has landed in the larger table", lands(s, refused))
	})
}

func TestAFullTableEmptiesUnderAQuotaThoughTheLogIsHandedOverOften(t *testing.T) {
	t.Parallel()
	limits := dedup.DefaultLimits
	limits.Bytes, limits.Window = 4<<10, 2*time.Second
	tell(t, setting{limits: limits}, func(s *scenario) {
		s.setQuota("log", 0, 1<<40)
		refused := s.fillWithKeys(s.task, s.n2)
		s.soon(6*limits.Window, "the refused key has landed", func() (landed bool) {
			s.swapTo("quorum")
			for i := 0; i < 6 && !landed; i++ {
				s.wait(100 * time.Millisecond)
				landed = refused.flush(s.task, s.n2, time.Second)
			}
			return landed
		})
	})
}
