package sim

import (
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/switchyard-log/switchyard/internal/log/sequencer"
)

func TestASequencerThatHasBeenSucceededOnItsNodeIsFreed(t *testing.T) {
	t.Parallel()
	tell(t, setting{large: true}, func(s *scenario) {
		current := func() *sequencer.Sequencer {
			e := s.n1.node.engine
			return e.Sequencers.Sequencer(e.Logs.Get(s.name))
		}
		first := current()
		var later []weak.Pointer[sequencer.Sequencer]
		for range 6 {
			s.swapTo("quorum", "n1", "n2", "n3")
			s.write(s.n1)
			later = append(later, weak.Make(current()))
		}
		s.wait(2 * time.Minute) // Every timer has run out.
		for _, d := range s.audit.dossiers {
			d.successor = nil // The auditor has no more use for it.
		}
		runtime.GC()
		for i, p := range later[:3] {
			s.expect(p.Value() == nil, "sequencer %d is kept", i+2)
		}
		runtime.KeepAlive(first)
	})
}
