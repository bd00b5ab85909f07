package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/disk/memfs"
)

// In these scenarios the power fails, some copies lose the last two appends, and the metadata store is lost too.

// restoredBeyond requires a restored log to go on by itself, with an entry where it was.
func (s *scenario) restoredBeyond(last sending) {
	s.soon(rebuildLimit, "the log goes on", func() bool { return s.chain().Recovery == nil })
	s.soon(20*time.Second, "the log is handed over beyond the entry", func() bool { return s.chain().Open().Start > last.position() })
	through := s.machines[slices.IndexFunc(s.machines, (*machine).ready)]
	s.expect(s.write(through).position() > last.position(), "the entry at %d was cut off", last.position())
	s.readAll(through)
}

func TestARestoreFindsWhatOnlyTheHolderHas(t *testing.T) {
	t.Parallel()
	for _, again := range []bool{false, true} {
		t.Run(fmt.Sprint("restored twice: ", again), func(t *testing.T) {
			tell(t, fiveFast, func(s *scenario) {
				holder, _ := s.awaitHolder()
				last, _ := s.loseLastWrite(s.machines, s.machines[:3])
				s.restore(nil)
				s.soon(rebuildLimit, "the log goes on", func() bool { return s.chain().Recovery == nil })
				if holder.cutPower(); again { // The replicas must have the entries by now.
					holder.ring, holder.lossy = memfs.New(), true
					s.restore(nil)
				}
				s.restoredBeyond(last)
			})
		})
	}
}

func TestARestoreFindsWhatOnlyTheHoldersOfStripesHave(t *testing.T) {
	t.Parallel()
	tell(t, fiveFast, func(s *scenario) {
		s.wait(2 * time.Second)
		request := chain.SwapRequest{Layout: chain.Layout{Protocol: "striped", Stripes: 2}, Nodes: []string{"n1", "n2", "n3"}, Pin: new(true)}
		s.succeed(s.swap(s.task, s.n1, request, forever))
		for range 4 {
			s.write(s.n1)
		}
		s.wait(time.Second)
		s.expect(len(s.chain().Open().Placement.AllHolders()) == 2, "the stripes have no holders")
		last, _ := s.loseLastWrite(s.machines, s.machines[:3])
		s.restore(nil)
		s.restoredBeyond(last)
	})
}

// One copy is absent and two have gone back, so the entry is on a single disk, which may be the holder's.
func TestARestoreWithoutOneCopyNeedsOnlyOneOfTheOthers(t *testing.T) {
	t.Parallel()
	for absent := range 4 {
		for intact := range 3 {
			t.Run(fmt.Sprint(absent, intact), func(t *testing.T) {
				tell(t, fiveFast, func(s *scenario) {
					holder, _ := s.awaitHolder()
					copies := []*machine{s.n1, s.n2, s.n3, holder}
					last, _ := s.loseLastWrite(s.machines, without(without(copies, absent), intact))
					s.restore(nil, copies[absent])
					s.restoredBeyond(last)
					s.bringBack(s.machines)
				})
			})
		}
	}
}

// The restore waits for two machines for longer than a holder takes to forget a segment that no chain has open.
func TestAHolderForgetsNothingWhileARestoreWaits(t *testing.T) {
	t.Parallel()
	tell(t, fiveFast, func(s *scenario) {
		_, listener := s.awaitHolder()
		last, _ := s.loseLastWrite(s.machines, s.machines[:3])
		s.restore(nil, s.n3, listener)
		s.expectRecovering("may hold a later part")
		s.wait(time.Minute)
		s.bringBack(s.machines)
		s.restoredBeyond(last)
	})
}

// The holder alone knows that the first of the two entries had committed, so that one stays. The second goes to the operator's file.
func TestALossAfterARestoreKeepsWhatOnlyTheHolderHas(t *testing.T) {
	t.Parallel()
	tell(t, fiveFast, func(s *scenario) {
		_, listener := s.awaitHolder()
		last, _ := s.loseLastWrite(s.machines, s.machines[:3])
		absent := []*machine{s.n3, listener}
		s.restore(nil, absent...)
		s.expectRecovering("may hold a later part")
		s.n3.powered, listener.powered = true, true // So that no read waits for a timeout.
		kept := s.client.acceptLoss(s.task)
		s.expect(kept == last.position(), "the loss begins at %d, and not at %d", kept, last.position())
		s.expect(len(s.unproven) == 1, "%d files were saved", len(s.unproven))
		s.wait(time.Minute)
		s.readKept(s.task, kept)
		s.over = true
	})
}

func TestARestoreNeedsThreeUnharmedCopies(t *testing.T) {
	t.Parallel()
	t.Run("the ring is gone", func(t *testing.T) {
		tell(t, fiveFast, func(s *scenario) {
			holder, _ := s.awaitHolder()
			last, _ := s.loseLastWrite(s.machines, s.machines[:2])
			holder.ring, holder.lossy = memfs.New(), true
			s.restore(nil)
			s.restoredBeyond(last)
		})
	})
	t.Run("and the only replica with the entry is damaged", func(t *testing.T) {
		tell(t, fiveFast, func(s *scenario) {
			holder, _ := s.awaitHolder()
			earlier := s.n3.backUp()
			s.loseLastWrite(s.machines, s.machines[:2])
			holder.ring, holder.lossy = memfs.New(), true
			s.n3.overwriteLastWrite(earlier, 0xff)
			s.restore(nil)
			s.expectRecovering("too few copies of its last segment")
			s.record.GaveUp(0)
			s.over = true
		})
	})
}
