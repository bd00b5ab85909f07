package sim

import (
	"flag"
	"io"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/switchyard-log/switchyard/loop"
)

var combinationsFlag = flag.Uint64("combinations", 24, "how many seeds to sweep that hold a combination of faults in place")

// Few seeds of a sweep hold a combination, so this one picks them out.
func TestCombinationsOfDeathsAndRestarts(t *testing.T) {
	var (
		seed, taken atomic.Uint64
		workers     sync.WaitGroup
	)
	seed.Store(*firstFlag - 1)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for !t.Failed() {
				seed := seed.Add(1)
				if p, _ := planOf(seed); !p.Combination {
					continue
				}
				if taken.Add(1) > *combinationsFlag {
					return
				}
				if violations := Run(seed, io.Discard, Silent).Violations; len(violations) > 0 {
					t.Errorf("seed %d: %s\nreplay it with: go -C test test ./sim -run TestSeeds -seed %[1]d", seed, violations[0])
				}
			}
		})
	}
	workers.Wait()
}

func TestAReplicaOfThreeMayRestartOnceTheSegmentDoesWithoutADeadOne(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.n3.cutPower()
		s.wait(removedAfter)
		s.n1.kill()
		s.n1.start()
		s.write(s.n2)
	})
}

func TestAReplicaThatIsToldToStopMayRestartWithItsSequencerWhileAThirdIsDead(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.n3.cutPower()
		s.wait(noticedAfter)
		_, _ = ask(s.task, s.n2, forever, func(t *loop.Task, n *node) (any, error) { n.engine.Drain(t, drainTimeout); return nil, nil })
		for _, m := range []*machine{s.n2, s.n1} {
			m.kill()
			m.start()
		}
		s.write(s.n2)
	})
}

func TestASequencerThatIsToldToStopFirstHasTheSegmentDoWithoutADeadOne(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.n3.cutPower()
		s.wait(noticedAfter)
		_, _ = ask(s.task, s.n1, forever, func(t *loop.Task, n *node) (any, error) { n.engine.Drain(t, drainTimeout); return nil, nil })
		s.n1.kill()
		s.n1.start()
		s.write(s.n2)
	})
}
