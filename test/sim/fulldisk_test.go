package sim

import (
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/storage/disk/memfs"
	"github.com/switchyard-log/switchyard/loop"
)

// fillDisks has a stranger leave each disk less than half of its reserve, at which appends are refused.
func (s *scenario) fillDisks() (free func()) {
	for _, m := range s.machines {
		left, _ := m.fs.Free()
		m.fs.SetCapacity(terabyte - left + memfs.SmallOptions().Reserve/2 - 1)
	}
	free = s.mending(func() {
		for _, m := range s.machines {
			m.fs.SetCapacity(terabyte)
		}
	})
	s.wait(time.Second)
	return free
}

func TestASequencerThatIsLostWhileEveryDiskIsNearlyFullHasASuccessor(t *testing.T) {
	for name, before := range map[string]func(*scenario){
		"with nothing in flight": func(*scenario) {},
		"with a batch that the seal must repair": func(s *scenario) {
			s.stallDisk(s.n1)
			s.hold(messages("quorum.append", "n1", "n3"))
			s.send(s.n1)
		},
		"with a checkpoint that does not fit in the begin": func(s *scenario) {
			for range 3000 {
				w := s.newWriter(true)
				w.add(checker.Batch{Entries: 1}, 0)
				s.inBackground(func(t *loop.Task) error { w.flush(t, s.n2, forever); return nil })
			}
			s.wait(time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, setting{timed: true}, func(s *scenario) {
				before(s)
				free := s.fillDisks()
				s.n1.cutPower()
				s.wait(3 * time.Second)
				_, err := s.checkTail(s.task, s.n3, time.Second)
				s.succeed(err)
				s.expect(s.chain().Open().Number <= 2, "the log has had %d handovers", s.chain().Open().Number)
				free()
				s.write(s.n3)
			})
		})
	}
}
