package sim

// The storage that all nodes share slows down, until a commit takes longer than a stall usually may. No other segment
// would do better, so the log must wait for this one. On five nodes a commit takes three fsyncs, so 800 ms for each is enough.

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestALogServesOnStorageThatIsSlowForEveryNode(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		nodes        int
		fsync, limit time.Duration
	}{{5, 800 * time.Millisecond, 30 * time.Second}, {3, 1600 * time.Millisecond, 30 * time.Second}, {5, 2 * time.Second, time.Minute}} {
		t.Run(fmt.Sprintf("%d nodes, %v", c.nodes, c.fsync), func(t *testing.T) {
			tell(t, setting{nodes: c.nodes, busy: true}, func(s *scenario) {
				for _, m := range s.machines {
					s.mending(m.slowDisk(c.fsync))
				}
				for i := range 8 {
					if i == 5 {
						s.machine(s.chain().Open().Sequencer).kill()
					}
					through := s.machines[slices.IndexFunc(s.machines[1:], (*machine).ready)+1]
					a, attempts := s.send(through), s.chain().Attempts
					for began := s.now; !a.answered(); s.wait(10 * time.Millisecond) {
						s.expect(s.now-began < c.limit, "append %d has had no answer for %v, in which %d successors were tried", i+1, c.limit, s.chain().Attempts-attempts)
					}
				}
			})
		})
	}
}

// No fsync for a count shows this slowness, so only the begins that time out can.
func TestALogServesThoughEveryCommitOutlastsAStall(t *testing.T) {
	t.Parallel()
	tell(t, setting{busy: true}, func(s *scenario) {
		s.mending(s.net.addRule(func(m *message) bool {
			if m.method == "quorum.append.reply" {
				s.net.deliverAfter(2*time.Second, m)
			}
			return m.method == "quorum.append.reply"
		}))
		for range 5 {
			s.soon(30*time.Second, "the append has its answer", s.send(s.n2).answered)
		}
	})
}
