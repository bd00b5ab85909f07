package sim

import (
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
	"github.com/switchyard-log/switchyard/loop"
)

// failsOverBeside kills n1 with some MiB of batches in flight, while another machine can receive only 1 MiB a second.
func (s *scenario) failsOverBeside(slow *machine) {
	gateway, done := s.n3, false
	s.slowToReceive(messages("", "", slow.name), 1<<20)
	s.inBackground(func(t *loop.Task) error {
		for w := s.newWriter(true); !done; t.Sleep(200 * time.Millisecond) {
			for range 32 {
				w.add(checker.Batch{Entries: 1}, 200<<10)
			}
			for !w.flush(t, gateway, forever) {
			}
		}
		return nil
	})
	s.wait(time.Second)
	s.at(func(m *message) bool { return m.from == "n1" && m.frame.Size() > 100<<10 }, func() bool {
		s.task.After(time.Millisecond, s.n1.kill)
		return false
	})
	s.soon(5*time.Second, "n1 is dead", func() bool { return s.n1.node == nil })
	s.soon(10*time.Second, "an append has its answer", s.start(gateway).answered)
	done = true
}

// The standby's reads time out, and the others leave the log to it for as long as it is trying.
func TestAStandbyWhoseLinkIsSlowLeavesATakeoverToTheOthers(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, large: true, busy: true}, func(s *scenario) {
		s.swapTo("striped", "n1")
		s.wait(time.Second)
		s.failsOverBeside(s.standby())
	})
}

// The seal's batches wait behind the appends that were queued for the slow replica, which take it over 15 s.
func TestATakeoverIsPromptThoughAReplicaThatItNeedsHasASlowLink(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "slow-links-stall-log", "not so that an append has its answer") {
		return
	}
	tell(t, setting{nodes: 5, large: true, busy: true}, func(s *scenario) { s.failsOverBeside(s.n2) })
}
