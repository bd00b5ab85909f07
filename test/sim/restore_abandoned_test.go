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
	"github.com/switchyard-log/switchyard/internal/meta/lineage"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// Two restores of one backup share no machine, and each accepts a loss. The first had more segments. Its one old machine then returns.
func TestAMachineOfARestoreThatWasLostBringsNoneOfItsHistoryBack(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"it rejoins", "it comes to the next restore", "it comes to the next restore, which has a backup"} {
		t.Run(kind, func(t *testing.T) { returnFromALostRestore(t, kind, 1) })
	}
}

// Each accepted loss takes the log further on than the clock does in two days. So the live history is the lower one.
func TestAMachineOfALostRestoreThatHadAcceptedTwoLossesBringsNoneOfItsHistoryBack(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"it rejoins", "it comes to the next restore", "it comes to the next restore, which has a backup", "it answers first"} {
		t.Run(kind, func(t *testing.T) { returnFromALostRestore(t, kind, 2) })
	}
}

func (s *scenario) allBut(some ...*machine) []*machine {
	return slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return slices.Contains(some, m) })
}

// restoreFrom loses the store, and starts only some machines, in order. The operator names a parent, unless that is empty.
func (s *scenario) restoreFrom(parent string, backup *metastore.Backup, present ...*machine) {
	s.record.Restored(s.now, forever)
	s.replaceStore(s.fillStore(s.task, backup))
	s.store.from = strings.Fields(parent)
	for _, m := range s.machines {
		m.absent = true
	}
	s.bringBack(present)
}

// restoreAlone restores one old machine and two new ones, and accepts the loss of the log's end.
func (s *scenario) restoreAlone(old *machine, backup *metastore.Backup) {
	s.restoreFrom("", backup, old)
	s.addMachine().start()
	s.addMachine().start()
	s.wait(15 * time.Second)
	s.client.acceptLoss(s.task)
}

// expectTwoHistories requires a restore to show and give up nothing, and one of its machines to name a history that has been left out.
func (s *scenario) expectTwoHistories(at *machine, other string) {
	s.wait(rebuildLimit)
	_, err := ask(s.task, at, forever, func(t *loop.Task, n *node) (any, error) {
		if problems := fmt.Sprint(n.engine.Problems(t)); !strings.Contains(problems, "two histories") || !strings.Contains(problems, other) {
			return nil, fmt.Errorf("the status says %s", problems)
		}
		c := s.audit.truth.Chain(s.name)
		if c == nil {
			return nil, nil
		}
		_ = n.engine.ConfirmLog(t, engine.Ref{Name: s.name})
		if _, err := n.engine.AcceptLoss(t, engine.Ref{Name: s.name}, c.Open().Number, new(c.Open().Restored.Position)); err == nil || s.chain().Readable() == nil {
			return nil, errors.New("one history can be read or given up")
		}
		return nil, nil
	})
	s.succeed(err)
}

func returnFromALostRestore(t *testing.T, kind string, losses int) {
	tell(t, setting{}, func(s *scenario) {
		backup := s.backUpMetadata(s.task)
		goOn := func(old *machine, swaps int) (last batch.Position) {
			s.restoreAlone(old, backup)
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
		segment, live, lost := s.chain().Holding(last).ID, s.n2.history, s.n1.history
		present := append(slices.Clone(s.machines[len(s.machines)-2:]), s.n2, s.n1)
		var fresh *metastore.Backup
		if kind == "it rejoins" {
			s.bringBack([]*machine{s.n1, s.n3})
			s.wait(30 * time.Second)
			s.expect(s.n1.leftOut != nil && s.n3.ready(), "n1 has joined, or n3 has not")
			present = append(present, s.n3)
		}
		for fresh == nil && kind != "it comes to the next restore" && kind != "it answers first" {
			fresh = s.backUpMetadata(s.task)
		}
		switch {
		case kind == "it answers first":
			s.restoreFrom("", nil, s.n1, s.addMachine(), s.addMachine())
			s.soon(rebuildLimit, "its chain is stored", func() bool { return s.audit.truth.Chain(s.name) != nil })
			s.bringBack(present)
			s.expectTwoHistories(s.n1, live)
			s.restoreFrom(live, nil, slices.DeleteFunc(present, func(m *machine) bool { return m == s.n1 })...)
		case fresh == nil:
			s.restoreFrom("", nil, present...)
			s.expectTwoHistories(s.n2, lost)
			s.restoreFrom("", nil)
			s.store.ignore = []string{lost}
			s.bringBack(present)
		default: // The backup does not fit n1, so the command fails there.
			s.restoreFrom("", fresh, present...)
		}
		s.wait(15 * time.Second)
		s.expect(s.n1.node == nil, "n1 has joined")
		s.expect(s.chain().Holding(last).ID == segment, "position %d is not in the log, whose last segment starts at %d", last, s.chain().Open().Start)
		s.expect(s.chain().LostTo <= last, "the log has the other history's gap, which ends at %d", s.chain().LostTo)
		s.record.GaveUp(0)
		s.over = true
	})
}

// asRehearsed makes a backup look as if a rehearsal had taken it, after it had gone on with the first log.
func asRehearsed(backup *metastore.Backup) *chain.Chain {
	backup.Cluster, backup.Ancestors = lineage.ID(7), []string{backup.Cluster}
	backup.Logs[0].Chain.Restores = []uint64{7}
	return backup.Logs[0].Chain
}

// The rehearsal ran on copies of the disks, trimmed the log and gave up a part of it. Its backup is given to the live nodes by mistake.
func TestARehearsalsBackupDoesNotTrimTheLiveLog(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{
		"the log is idle", "the log is written afterwards", "the rehearsal had not gone on", "the operator names the rehearsal, and takes that back",
	} {
		t.Run(kind, func(t *testing.T) {
			tell(t, setting{}, func(s *scenario) {
				first := s.write(s.n1).position()
				s.swapTo("quorum")
				s.write(s.n1)
				backup := s.backUpMetadata(s.task)
				rehearsed := asRehearsed(backup)
				rehearsed.Trim, rehearsed.LostTo = first+1, first+1
				if kind == "the rehearsal had not gone on" {
					rehearsed.Recovery = &chain.Recovery{By: "n1", Inventoried: true, Undecided: "n2 has not answered"}
				}
				if kind == "the log is written afterwards" {
					s.wait(2 * time.Minute)
					s.write(s.n1)
					s.swapTo("quorum")
					s.wait(15 * time.Second)
				}

				s.restoreFrom("", backup, s.machines...)
				for _, m := range s.machines {
					s.expect(strings.Contains(fmt.Sprint(m.leftOut), "the backup is of "+backup.Cluster), "%s says %v", m.name, m.leftOut)
				}
				if strings.HasPrefix(kind, "the operator") {
					rehearsed.Trim = 0 // The auditor allows no restore to trim, whatever the operator has chosen.
					s.restoreFrom(backup.Cluster, backup, s.machines...)
					s.wait(rebuildLimit)
					s.expect(s.chain().Recovering(), "the log has gone on without any disk of its history")
				}
				s.restoreFrom("", nil, s.machines...)
				s.soon(rebuildLimit, "the log is found", func() bool { return s.audit.truth.Chain(s.name) != nil })
				s.awaitGoingOn()
				s.expect(s.chain().Trim == 0 && s.chain().LostTo == 0, "the log is trimmed to %d, and has lost up to %d", s.chain().Trim, s.chain().LostTo)
			})
		})
	}
}

// A restore had only rebuilt the log when a backup was taken. Only a disk that joined it can show that it got no further afterwards.
func TestABackupOfARestoreThatHadNotGoneOnNeedsADiskOfThatRestore(t *testing.T) {
	t.Parallel()
	for kind, joined := range map[string]bool{"one disk had joined it": true, "all the disks are from before it": false} {
		t.Run(kind, func(t *testing.T) {
			tell(t, setting{}, func(s *scenario) {
				s.write(s.n1)
				s.swapTo("quorum")
				s.write(s.n1)
				backup := s.backUpMetadata(s.task)
				asRehearsed(backup).Recovery = &chain.Recovery{By: "n1", Inventoried: true, Undecided: "n2 has not answered"}
				s.wait(2 * time.Minute)
				s.write(s.n1)
				s.swapTo("quorum")
				s.wait(15 * time.Second)
				if joined {
					s.n1.charter = charter{backup.Cluster, &lineage.Descent{Inputs: []lineage.Input{lineage.Disk("n1", firstHistory, nil, nil)}}}
				}

				s.restoreFrom(backup.Cluster, backup, s.machines...)
				if !joined {
					s.expectRecovering("in history " + backup.Cluster)
					s.restoreFrom("", nil, s.machines...)
					s.soon(rebuildLimit, "the log is found", func() bool { return s.audit.truth.Chain(s.name) != nil })
				}
				s.awaitGoingOn()
			})
		})
	}
}

// The backup's history had gone on with one log, and had only rebuilt the other. It may have gone on with that too, and none of its disks is here.
func TestALogThatALostHistoryHadOnlyRebuiltDoesNotGoOnFromOlderDisks(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		other := &scenario{client: s.newClient("other"), task: s.task}
		s.succeed(other.create(s.task, s.n1, chain.SwapRequest{ID: 2, Layout: chain.Layout{Replicas: 3}}))
		first := s.write(s.n1).position()
		s.swapTo("quorum")
		s.write(s.n1)
		other.write(s.n1)
		backup := s.backUpMetadata(s.task)
		rehearsed, rebuilt := asRehearsed(backup), backup.Logs[1].Chain
		rehearsed.Trim = first + 1
		rebuilt.Restores, rebuilt.Recovery = []uint64{7}, &chain.Recovery{By: "n1", Inventoried: true, Undecided: "n2 has not answered"}
		s.wait(2 * time.Minute)
		other.write(s.n1)
		s.wait(15 * time.Second)

		other.record.Restored(s.now, forever)
		s.restoreFrom("", backup, s.machines...)
		s.expect(strings.Contains(fmt.Sprint(s.n1.leftOut), "the backup is of "+backup.Cluster), "n1 says %v", s.n1.leftOut)

		rehearsed.Trim = 0 // The auditor allows no restore to trim, whatever the operator has chosen.
		s.restoreFrom(backup.Cluster, backup, s.machines...)
		s.wait(rebuildLimit)
		s.expect(other.chain().Recovering(), "the other log has gone on without any disk of its history")

		s.restoreFrom("", nil, s.machines...)
		s.soon(rebuildLimit, "the log is found", func() bool { return s.audit.truth.Chain(s.name) != nil })
		s.awaitGoingOn()
		s.expect(s.chain().Trim == 0, "the log is trimmed to %d", s.chain().Trim)
		s.expect(!slices.Contains(s.store.descent.Ancestors(), backup.Cluster), "the choice has not been taken back")
		other.finish(s.task, s.machines, nil)
	})
}
