package sim

import (
	"fmt"
	"testing"
	"time"
)

// Without the store a log has one successor at most. A suspicion that finds none must leave the open segment as it is.
func TestNoPauseStopsALogForLongWhileTheStoreIsDown(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{3, 5} {
		for _, pause := range []time.Duration{100 * time.Millisecond, time.Second, 15 * time.Second} {
			t.Run(fmt.Sprint(nodes, " nodes, ", pause), func(t *testing.T) {
				t.Parallel()
				tell(t, setting{nodes: nodes}, func(s *scenario) {
					s.write(s.n3)
					mend := s.drop(across(storeName))
					defer mend()
					for range 2 {
						for _, m := range s.machines {
							resume := s.pause(m)
							s.wait(pause)
							resume()
							resumed := s.now
							s.write(s.n3)
							s.readAll(s.n2)
							s.expect(s.now-resumed < 3*time.Second, "the log served %v after %s had resumed", s.now-resumed, m.name)
						}
					}
					s.expect(s.chain().Open().Number == 0, "the store was not down")
				})
			})
		}
	}
}
