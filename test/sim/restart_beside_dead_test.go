package sim

import (
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
)

func TestTwoIntactNodesOfThreeServeThoughOneHasRestarted(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "restart-beside-dead-node", "not so that an append has its answer") {
		return
	}
	tell(t, setting{}, func(s *scenario) {
		s.wait(3 * time.Second)
		s.n3.kill()
		s.wait(2 * time.Second)
		s.write(s.n1)
		s.n2.kill()
		s.n2.start()
		s.soon(30*time.Second, "an append has its answer", s.send(s.n1).answered)
	})
}
