package sim

import (
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
	"github.com/switchyard-log/switchyard/loop"
)

// The node is small, so that one log's windows do what takes dozens on a real one.
func TestGatewaysTogetherSendASequencerNoMoreThanItHasMemoryFor(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "budgets-pass-memory", "MiB of appends, with memory for") {
		return
	}
	tell(t, setting{nodes: 9, large: true}, func(s *scenario) {
		const memory = 8 << 20
		s.n1.node.engine.Memory = memory
		s.hold(messages("quorum.append", "n1", ""))
		unanswered := map[string][]int{} // the sizes of each gateway's submissions
		s.drop(func(m *message) bool {
			if messages("sequencer.submit", "", "n1")(m) {
				unanswered[m.from] = append(unanswered[m.from], m.frame.Size())
			} else if messages("sequencer.submit"+replySuffix, "n1", "")(m) && len(unanswered[m.to]) > 0 {
				unanswered[m.to] = unanswered[m.to][1:]
			}
			return false
		})
		for _, m := range s.machines[1:] {
			for range 8 {
				w := s.newWriter(true)
				w.add(checker.Batch{Entries: 250}, 1024)
				s.task.Go(func(t *loop.Task) { w.flush(t, m, forever) })
			}
		}
		s.wait(200 * time.Millisecond)
		held := 0
		for _, sizes := range unanswered {
			for _, size := range sizes {
				held += size
			}
		}
		s.expect(held <= memory, "n1 holds %d MiB of appends, with memory for %d", held>>20, memory>>20)
	})
}
