package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// Two restores of one backup share no machine, and each accepts a loss. The first had more segments. Its one old machine then returns.
func TestAMachineOfARestoreThatWasLostBringsNoneOfItsHistoryBack(t *testing.T) {
	for _, kind := range []string{"it rejoins", "it comes to the next restore", "it comes to the next restore, which has a backup"} {
		t.Run(kind, func(t *testing.T) { returnFromALostRestore(t, kind, 1) })
	}
}

// Each accepted loss takes the log further on than the clock does in two days. So the live history is the lower one.
func TestAMachineOfALostRestoreThatHadAcceptedTwoLossesBringsNoneOfItsHistoryBack(t *testing.T) {
	for _, kind := range []string{"it rejoins", "it comes to the next restore", "it comes to the next restore, which has a backup", "it answers first"} {
		t.Run(kind, func(t *testing.T) { returnFromALostRestore(t, kind, 2) })
	}
}

func (s *scenario) allBut(some ...*machine) []*machine {
	return slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return slices.Contains(some, m) })
}

// expectTwoHistories requires a restore to show and give up nothing, and to say where the history is that it would otherwise have taken.
func (s *scenario) expectTwoHistories(furthest string) {
	s.wait(rebuildLimit)
	problems, err := ask(s.task, s.n2, forever, func(t *loop.Task, n *node) ([]string, error) { return n.engine.Problems(t), nil })
	s.succeed(err)
	s.expect(strings.Contains(fmt.Sprint(problems), "has two histories: the one in "+furthest), "the status says %q", problems)
	if c := s.audit.truth.Chain(s.name); c != nil {
		s.operate(func(t *loop.Task, e *engine.Engine) error {
			_ = e.ConfirmLog(t, engine.Ref{Name: s.name})
			if _, err := e.AcceptLoss(t, engine.Ref{Name: s.name}, c.Open().Number, new(batch.Position)); err == nil {
				return errors.New("the loss of one history is accepted")
			}
			return nil
		})
		s.expect(s.chain().Readable() != nil, "one history can be read")
	}
}

func returnFromALostRestore(t *testing.T, kind string, losses int) {
	tell(t, setting{}, func(s *scenario) {
		backup := s.backUpMetadata(s.task)
		goOn := func(old *machine, swaps int) (last batch.Position) {
			s.restore(backup, s.allBut(old)...)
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
		for fresh == nil && kind != "it comes to the next restore" && kind != "it answers first" {
			fresh = s.backUpMetadata(s.task)
		}
		if losses > 1 {
			s.replaceStore(s.fillStore(s.task, fresh))
			for _, m := range s.machines {
				m.absent = true
			}
			if kind == "it answers first" {
				s.bringBack([]*machine{s.n1, s.addMachine(), s.addMachine()})
				s.soon(rebuildLimit, "its chain is stored", func() bool { return s.audit.truth.Chain(s.name) != nil })
			}
			s.bringBack(present)
			s.expectTwoHistories(s.n1.name)
			present = slices.DeleteFunc(present, func(m *machine) bool { return m == s.n1 })
		}
		s.restore(fresh, s.allBut(present...)...)
		s.wait(15 * time.Second)
		s.expect(s.chain().Holding(last).ID == live, "position %d is not in the log, whose last segment starts at %d", last, s.chain().Open().Start)
		s.expect(s.chain().LostTo <= last, "the log has the other history's gap, which ends at %d", s.chain().LostTo)
		s.record.GaveUp(0)
		s.over = true
	})
}

// The rehearsal ran on copies of the disks, and trimmed the log. Its backup is given to the live nodes by mistake.
func TestARehearsalsBackupDoesNotTrimTheLiveLog(t *testing.T) {
	tell(t, setting{}, func(s *scenario) {
		first := s.write(s.n1).position()
		s.swapTo("quorum")
		s.write(s.n1)
		backup := s.backUpMetadata(s.task)
		rehearsed := backup.Logs[0].Chain
		rehearsed.Restores, rehearsed.Trim = []uint64{7}, first+1
		s.wait(2 * time.Minute)
		s.write(s.n1)
		s.swapTo("quorum")
		s.wait(15 * time.Second)

		s.restore(backup)
		s.expectTwoHistories("the backup")
		s.restoreWithout()
		s.expect(s.chain().Trim == 0, "the log is trimmed to %d", s.chain().Trim)
	})
}

// The first restore had rebuilt the log without the machines that knew most, when a backup was taken and it was begun again.
func TestABackupOfARestoreThatNeverWentOnIsNoRehearsals(t *testing.T) {
	tell(t, setting{}, func(s *scenario) {
		s.write(s.n1)
		s.swapTo("quorum")
		s.write(s.n1)
		backup := s.backUpMetadata(s.task)
		rebuilt := backup.Logs[0].Chain
		rebuilt.Restores, rebuilt.Recovery = []uint64{7}, &chain.Recovery{By: "n1", Inventoried: true, Undecided: "n2 has not answered"}
		s.wait(2 * time.Minute)
		s.write(s.n1)
		s.swapTo("quorum")
		s.wait(15 * time.Second)

		s.restore(backup)
		s.awaitGoingOn()
	})
}

// The rehearsal had gone on with this log and trimmed it, and had only rebuilt the other. The live cluster has since written only the other.
func TestARehearsalThatHadOnlyRebuiltOneLogDoesNotTrimAnother(t *testing.T) {
	tell(t, setting{}, func(s *scenario) {
		other := &scenario{client: s.newClient("other"), task: s.task}
		s.succeed(other.create(s.task, s.n1, chain.SwapRequest{ID: 2, Layout: chain.Layout{Replicas: 3}}))
		first := s.write(s.n1).position()
		s.swapTo("quorum")
		s.write(s.n1)
		other.write(s.n1)
		backup := s.backUpMetadata(s.task)
		rehearsed, rebuilt := backup.Logs[0].Chain, backup.Logs[1].Chain
		rehearsed.Restores, rehearsed.Trim = []uint64{7}, first+1
		rebuilt.Restores, rebuilt.Recovery = []uint64{7}, &chain.Recovery{By: "n1", Inventoried: true, Undecided: "n2 has not answered"}
		s.wait(2 * time.Minute)
		other.write(s.n1)
		s.wait(15 * time.Second)

		other.record.Restored(s.now, forever)
		s.restore(backup)
		s.expectTwoHistories("the backup")
		s.restoreWithout()
		s.expect(s.chain().Trim == 0, "the log is trimmed to %d", s.chain().Trim)
		other.finish(s.task, s.machines, nil)
	})
}

// The rehearsal trimmed the log and gave up a part of it, and nothing has been written since. None of that may outlast the mistake.
func TestNothingOfARehearsalsBackupReachesTheNextRestore(t *testing.T) {
	tell(t, setting{}, func(s *scenario) {
		first := s.write(s.n1).position()
		s.swapTo("quorum")
		s.write(s.n1)
		backup := s.backUpMetadata(s.task)
		rehearsed := backup.Logs[0].Chain
		rehearsed.Restores, rehearsed.Trim, rehearsed.LostTo = []uint64{7}, first+1, first+1

		s.restore(backup)
		s.wait(rebuildLimit)
		s.expect(strings.Contains(fmt.Sprint(s.chain().Readable()), chain.Unattested), "the log is not disabled: %v", s.chain().Refusal())
		s.operate(func(t *loop.Task, e *engine.Engine) error {
			if _, err := e.AcceptLoss(t, engine.Ref{Name: s.name}, s.chain().Open().Number, new(s.tail)); err == nil {
				return errors.New("a loss is accepted")
			}
			return nil
		})
		s.restoreWithout()
		s.expect(s.chain().Trim == 0 && s.chain().LostTo == 0, "the log is trimmed to %d, and has lost up to %d", s.chain().Trim, s.chain().LostTo)
	})
}
