package sim

import (
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/loop"
)

// All nodes are back, with their copies, and no client asks for anything. So only the log's own state can tell status that it cannot be served.
func TestStatusIsNotHealthyAfterABlackoutUntilTheLogCanBeServed(t *testing.T) {
	t.Parallel()
	for _, step := range []string{"quorum.seal", "quorum.append"} {
		t.Run("no "+step+" arrives", func(t *testing.T) {
			tell(t, setting{nodes: 5}, func(s *scenario) {
				s.wait(3 * time.Second)
				for _, m := range s.machines {
					m.kill()
				}
				s.wait(5 * time.Second)
				mend := s.drop(messages(step, "", ""))
				mended, healthy := false, map[*machine]bool{}
				for _, m := range s.machines {
					m.start()
				}
				watch := s.inBackground(func(t *loop.Task) error {
					for ; ; t.Sleep(5 * time.Millisecond) {
						for _, m := range s.machines {
							t.Go(func(t *loop.Task) {
								status, err := ask(t, m, forever, func(t *loop.Task, n *node) (*engine.ClusterStatus, error) { return n.engine.ClusterStatus(t), nil })
								if err == nil && status.Healthy() {
									healthy[m] = true
									s.expect(mended && s.chain().Open().Number > 0, "status at %s is healthy, and the log has not been handed over", m.name)
								}
							})
						}
					}
				})
				s.wait(4 * time.Second)
				mend()
				mended = true
				s.soon(15*time.Second, "status is healthy at every node", func() bool { return len(healthy) == len(s.machines) })
				watch.Cancel()
			})
		})
	}
}
