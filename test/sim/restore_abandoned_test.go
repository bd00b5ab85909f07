package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// Two restores of one backup share no machine, and each accepts a loss. The first had more segments. Its one old machine then returns.
func TestAMachineOfARestoreThatWasLostBringsNoneOfItsHistoryBack(t *testing.T) {
	for _, kind := range []string{"it rejoins", "it comes to the next restore", "it comes to the next restore, which has a backup"} {
		t.Run(kind, func(t *testing.T) { returnFromALostRestore(t, kind, 1) })
	}
}

// Each accepted loss takes the log further on than the clock does in two days.
func TestAMachineOfALostRestoreThatHadAcceptedTwoLossesBringsNoneOfItsHistoryBack(t *testing.T) {
	if knownbug.Open(t, "abandoned-restore-returns") {
		return
	}
	returnFromALostRestore(t, "it comes to the next restore, which has a backup", 2)
}

func returnFromALostRestore(t *testing.T, kind string, losses int) {
	tell(t, setting{}, func(s *scenario) {
		backup := s.backUpMetadata(s.task)
		allBut := func(some ...*machine) []*machine {
			return slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return slices.Contains(some, m) })
		}
		goOn := func(old *machine, swaps int) (last batch.Position) {
			s.restore(backup, allBut(old)...)
			s.addMachine().start()
			s.addMachine().start()
			s.wait(15 * time.Second)
			s.client.acceptLoss(s.task)
			for range swaps {
				s.goOnAfterLoss(s.task)
				s.succeed(s.swap(s.task, old, chain.SwapRequest{}, forever))
			}
			defer s.wait(15 * time.Second)
			return s.goOnAfterLoss(s.task)
		}
		for range losses {
			goOn(s.n1, 6)
		}
		last := goOn(s.n2, 1)
		live := s.chain().Holding(last).ID
		present := append(slices.Clone(s.machines[len(s.machines)-2:]), s.n1, s.n2)
		var fresh *metastore.Backup
		if kind == "it rejoins" {
			s.bringBack([]*machine{s.n1, s.n3})
			s.wait(30 * time.Second)
			present = append(present, s.n3)
		}
		for fresh == nil && kind != "it comes to the next restore" {
			fresh = s.backUpMetadata(s.task)
		}
		s.restore(fresh, allBut(present...)...)
		s.wait(15 * time.Second)
		s.expect(s.chain().Holding(last).ID == live, "position %d is not in the log, whose last segment starts at %d", last, s.chain().Open().Start)
		s.record.GaveUp(0)
		s.over = true
	})
}
