package sim

import (
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/disk/memfs"
	"github.com/switchyard-log/switchyard/loop"
)

// fillDisks has a stranger leave each disk less than half of its reserve, at which appends are refused.
func (s *scenario) fillDisks() (free func()) { return s.leaveFree(memfs.SmallOptions().Reserve/2 - 1) }

// leaveFree has a stranger take all but so many bytes of each disk.
func (s *scenario) leaveFree(bytes int64) (free func()) {
	defer s.wait(time.Second)
	return s.takeSpace(bytes)
}

// takeSpace is leaveFree, without the time for the nodes to notice.
func (s *scenario) takeSpace(bytes int64) (free func()) {
	for _, m := range s.machines {
		left, _ := m.fs.Free()
		m.fs.SetCapacity(terabyte - left + bytes)
	}
	return s.mending(func() {
		for _, m := range s.machines {
			m.fs.SetCapacity(terabyte)
		}
	})
}

func TestASequencerThatIsLostWhileEveryDiskIsNearlyFullHasASuccessor(t *testing.T) {
	t.Parallel()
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

// requireTailAfterFailover loses the sequencer while each disk has so many bytes free.
func (s *scenario) requireTailAfterFailover(bytes int64) {
	free := s.leaveFree(bytes)
	s.n1.cutPower()
	s.wait(3 * time.Second)
	_, err := s.checkTail(s.task, s.n3, 7*time.Second)
	s.succeed(err)
	free()
	s.write(s.n3)
}

func TestASuccessorsBeginMayTakeTheLastOfTheReserve(t *testing.T) {
	t.Parallel()
	tell(t, setting{timed: true}, func(s *scenario) { s.requireTailAfterFailover(memfs.SmallOptions().Reserve/8 - 1) })
}

func TestTailChecksOutliveTheSequencerOnDisksWithNoByteFree(t *testing.T) {
	t.Parallel()
	tell(t, setting{timed: true}, func(s *scenario) { s.requireTailAfterFailover(0) })
}

// swapAsTheDisksFill has n2 end the open segment just as the last byte goes, so that its begin fails.
func (s *scenario) swapAsTheDisksFill(alsoThen func()) (free func()) {
	s.at(messages("sequencer.close", "n2", "n1"), func() bool {
		free = s.takeSpace(0)
		alsoThen()
		return false
	})
	s.inBackground(func(t *loop.Task) error {
		return s.swap(t, s.n1, chain.SwapRequest{Nodes: []string{"n2", "n1", "n3"}}, time.Second)
	})
	s.wait(3 * time.Second)
	s.expect(free != nil && s.chain().Open().Number == 0, "the swap did not stop at its begin")
	return free
}

func TestReadsOutlastAHandoverThatBeginsAsTheDisksFill(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]func(*scenario){
		"every node has the chain": func(*scenario) {},
		"the store stops before it has told n3 of the successor": func(s *scenario) {
			s.hold(messages("", storeName, "n3"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, setting{timed: true}, func(s *scenario) {
				s.write(s.n1)
				before(s)
				s.swapAsTheDisksFill(func() { s.drop(across(storeName)) })
				for _, m := range s.machines {
					s.readAll(m)
				}
			})
		})
	}
}

// A retry finds room for its segment, and would end the successor that answers.
func TestASuccessorThatStandsInIsKeptWhileTheStoreTakesNoWrites(t *testing.T) {
	t.Parallel()
	tell(t, setting{timed: true}, func(s *scenario) {
		s.swapAsTheDisksFill(func() { s.mending(s.store.fill()) })()
		s.wait(5 * time.Second)
		s.readAll(s.n3)
	})
}

func TestASuccessorThatStandsInIsSilentOnceItHasBeenReplaced(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, timed: true}, func(s *scenario) {
		var mend func()
		free := s.swapAsTheDisksFill(func() { mend = s.drop(across(storeName)) })
		s.readAll(s.n2)
		s.depose(s.n2)
		free()
		mend()
		s.soon(15*time.Second, "the log takes an append", s.send(s.n3).answered)
		_, err := s.checkTail(s.task, s.n2, time.Second)
		s.expect(err != nil, "n2 still answers")
	})
}

// The seal finds a batch that n1 never published. The next successor could have n1's word, and end the segment before it.
func TestASuccessorDoesNotStandInAtABoundaryThatWasNotPublished(t *testing.T) {
	t.Parallel()
	tell(t, setting{timed: true}, func(s *scenario) {
		s.hold(messages("quorum.append.reply", "", "n1"))
		s.send(s.n1)
		s.takeSpace(0)
		s.pause(s.n1)
		s.wait(3 * time.Second)
		_, err := s.checkTail(s.task, s.n3, 7*time.Second)
		s.expect(err != nil, "the tail check was answered")
	})
}

// The standby has lost its successor with its restart, and the store, which is on those disks too, cannot record another.
func TestTailChecksOutliveTheSequencerAndItsStandbyOnDisksWithNoByteFree(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "no-space-stops-reads", "its handover fails") {
		return
	}
	tell(t, setting{timed: true}, func(s *scenario) {
		s.leaveFree(0)
		s.mending(s.store.fill())
		s.n2.kill()
		s.n2.start()
		s.requireTailAfterFailover(0)
	})
}

// One node is lost, with no append in flight. Its successor had taken the place of the standby's, and only the store could name another.
func TestTailChecksOutliveASuccessorThatStandsInOnDisksWithNoByteFree(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "no-space-stops-reads", "its handover fails") {
		return
	}
	tell(t, setting{timed: true}, func(s *scenario) {
		s.swapAsTheDisksFill(func() { s.drop(across(storeName)) })
		s.readAll(s.n3)
		s.n2.cutPower()
		s.wait(3 * time.Second)
		_, err := s.checkTail(s.task, s.n3, 7*time.Second)
		s.succeed(err)
	})
}
