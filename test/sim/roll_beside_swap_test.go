package sim

import (
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

func TestASwapToADeadProtocolHoldsUpNeitherRetentionNorRepair(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]func(*scenario){
		"retention": func(s *scenario) {
			s.operate(func(t *loop.Task, e *engine.Engine) error {
				return e.SetPolicy(t, engine.Ref{Name: s.name}, chain.Policy{Retain: chain.Limit{Age: 2 * time.Second}})
			})
			s.soon(30*time.Second, "the entry is trimmed", func() bool { return s.chain().Trim > 0 })
			s.over = true // The final check knows only of the trims that clients ask for.
		},
		"a damaged copy of the open segment": func(s *scenario) {
			s.n2.corrupt(1)
			s.soon(30*time.Second, "the segment is sealed and whole", func() bool { return s.chain().Segment(0).Whole })
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, setting{upkeep: repair.Options{ScrubEvery: time.Second}}, func(s *scenario) {
				s.write(s.n1)
				s.readAll(s.n2)
				revive := s.drop(across(centralName))
				s.inBackground(func(t *loop.Task) error {
					return s.swap(t, s.n3, chain.SwapRequest{Layout: chain.Layout{Protocol: centralName}}, forever)
				})
				s.awaitProblemWith(s.n3, "cannot swap to "+centralName)
				story(s)
				revive()
				s.soon(3*time.Second, "the swap is made", func() bool { return s.chain().Open().Placement.Protocol == centralName })
			})
		})
	}
}
