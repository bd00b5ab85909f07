package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/internal/storage/disk/memfs"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// In these scenarios a holder's ring has the only copy that is left of some entries.

// setAside returns the positions in the copies that a machine has set aside.
func (m *machine) setAside() (positions []batch.Position) {
	fs := m.fs.Crash(nil)
	files, err := fs.List()
	must(err)
	for _, f := range files {
		if name, aside := strings.CutSuffix(f.Name, memfs.AsideSuffix); aside {
			must(fs.Rename(f.Name, name))
		} else {
			must(fs.Remove(f.Name))
		}
	}
	reports, err := disk.CheckFS(fs, disk.CheckOptions{Visit: func(_ loglet.Offset, raw []byte) {
		for b, p := batch.Batch(raw), batch.Batch(raw).Start().Position; p < b.End().Position; p++ {
			positions = append(positions, p)
		}
	}})
	must(err)
	for range reports {
	}
	return positions
}

func (s *scenario) awaitSetAside(m *machine, last sending) {
	s.soon(time.Minute, "the holder sets the entry aside", func() bool { return slices.Contains(m.setAside(), last.position()) })
	s.over = true
}

// restoreWithoutReplicas has an operator accept the loss, with new machines in the place of the absent.
func (s *scenario) restoreWithoutReplicas(backup *metastore.Backup, alsoAbsent ...*machine) {
	absent := slices.Concat(s.machines[:3], alsoAbsent)
	s.restore(backup, absent...)
	for _, m := range absent {
		m.powered = true // So that no read waits for a timeout.
	}
	s.addMachine().start()
	s.addMachine().start()
	s.wait(15 * time.Second)
	s.client.acceptLoss(s.task)
	s.record.GaveUp(0)
	s.awaitGoingOn()
}

// The holder knows that all but the last entry had committed, so those stay. The last goes to the operator's file.
func TestALossKeepsWhatTheHolderHasThoughNoReplicaIsLeft(t *testing.T) {
	t.Parallel()
	for _, backedUp := range []bool{false, true} {
		t.Run(fmt.Sprint("with a backup: ", backedUp), func(t *testing.T) {
			tell(t, fiveFast, func(s *scenario) {
				s.awaitHolder()
				s.wait(15 * time.Second) // for the manifests to name the segment
				var backup *metastore.Backup
				if backedUp {
					backup = s.backUpMetadata(s.task)
				}
				last, open := s.loseLastWrite(s.machines, nil)
				s.restoreWithoutReplicas(backup)
				s.soon(time.Minute, "the segment is whole", func() bool { return s.chain().Segment(open).Whole })
				kept := s.chain().Segment(open)
				s.expect(kept.End.Position == last.position() && kept.Holes.To < last.position(), "the segment is %+v", kept)
				s.expectSaved(last.position())
				s.over = true
			})
		})
	}
}

// The log stops recovering when its loss is accepted, which is before the entries that stay have been copied from the ring.
func TestAHolderRetiresOnlyOnceALossHasKeptWhatItHas(t *testing.T) {
	t.Parallel()
	tell(t, fiveFast, func(s *scenario) {
		holder, _ := s.awaitHolder()
		s.wait(15 * time.Second) // for the manifests to name the segment
		last, open := s.loseLastWrite(s.machines, nil)
		s.restore(nil, s.machines[:3]...)
		for _, m := range s.machines[:3] {
			m.powered = true // So that no read waits for a timeout.
		}
		for range 3 {
			s.addMachine().start()
		}
		s.wait(15 * time.Second)
		holder.leaving = true
		s.retire(s.task, holder)
		release := s.hold(func(m *message) bool { return m.method == "quorum.fill" })
		s.after(10*time.Second, release)
		s.client.acceptLoss(s.task)
		s.record.GaveUp(0)
		s.awaitRetired(holder)
		kept := s.chain().Segment(open)
		s.expect(kept.Whole && kept.End.Position == last.position() && kept.Holes.To < last.position(), "the segment is %+v", kept)
		s.over = true
	})
}

func (s *scenario) awaitRetired(m *machine) {
	s.soon(2*time.Minute, "the holder has retired", func() bool { n, _ := s.audit.truth.Node(m.name); return n.State == metastore.Retired })
}

// The next segment says where this one ended, and its only replica that is left has gone back.
func TestARestoreCompletesASealedSegmentFromItsHolder(t *testing.T) {
	t.Parallel()
	completeFromHolder(t, false)
}

func TestARestoreCompletesASealedSegmentFromAHolderThatIsRetiring(t *testing.T) {
	t.Parallel()
	completeFromHolder(t, true)
}

func completeFromHolder(t *testing.T, retiring bool) {
	tell(t, setting{nodes: 7, commit: api.CommitFast}, func(s *scenario) {
		s.awaitHolder()
		holder, earlier := s.chain().Open().Placement.Holder.Node, s.n1.backUp()
		s.write(s.n1)
		last, open := s.write(s.n1), s.chain().Open().Number
		ring := s.machine(holder).ring.Crash(nil)
		others := s.allBut(s.n1, s.n2, s.n3, s.machine(holder))
		s.succeed(s.swap(s.task, s.n1, chain.SwapRequest{Nodes: []string{others[0].name, others[1].name, others[2].name}, Pin: new(true)}, forever))
		s.write(s.n1)
		s.wait(15 * time.Second)
		for _, m := range s.machines {
			m.cutPower()
		}
		s.n1.restore(earlier)
		s.machine(holder).ring = ring
		s.restore(nil, s.n2, s.n3)
		s.n2.powered, s.n3.powered = true, true
		s.wait(15 * time.Second)
		if retiring {
			s.machine(holder).leaving = true
			s.retire(s.task, s.machine(holder))
		}
		s.client.acceptLoss(s.task)
		if retiring {
			s.awaitRetired(s.machine(holder))
		}
		s.soon(2*time.Minute, "the segment is whole", func() bool { return s.chain().Segment(open).Whole })
		s.expect(s.chain().Segment(open).End.Position > last.position(), "the segment ends at %v", s.chain().Segment(open).End)
		s.readKept(s.task, last.position()+1)
		s.over = true
	})
}

func TestAHolderThatComesAfterARestoresLossSetsItsEntriesAside(t *testing.T) {
	t.Parallel()
	tell(t, fiveFast, func(s *scenario) {
		holder, _ := s.awaitHolder()
		last, _ := s.loseLastWrite(s.machines, nil)
		s.restoreWithoutReplicas(nil, holder)
		s.bringBack([]*machine{holder})
		s.awaitSetAside(holder, last)
	})
}

func TestAHolderThatWasAwayFromALossSetsItsEntriesAside(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, commit: api.CommitFast, upkeep: quickRepair}, func(s *scenario) {
		holder, listener := s.awaitHolder()
		last, open := s.loseLastWrite(s.machines, s.machines[2:3])
		s.n1.wipe()
		s.n2.wipe()
		s.startAllBut(holder)
		s.staysOpen(open)
		s.acceptLoss(listener, new(batch.Position))
		s.record.GaveUp(0)
		holder.start()
		s.awaitSetAside(holder, last)
	})
}

func TestADeadHolderRetiresOnceWhatOnlyItHadIsGivenUp(t *testing.T) {
	t.Parallel()
	tell(t, fiveFast, func(s *scenario) {
		holder, other := s.awaitHolder()
		s.wait(15 * time.Second) // for the manifests to name the segment
		_, open := s.loseLastWrite(s.machines, nil)
		s.restore(nil, s.machines[:3]...)
		for _, m := range s.machines[:3] {
			m.powered = true // So that no read waits for a timeout.
		}
		for range 3 {
			s.addMachine().start()
		}
		s.wait(15 * time.Second)
		holder.leaving = true
		s.retire(s.task, holder)
		release := s.hold(func(m *message) bool { return m.method == "quorum.fill" })
		s.after(10*time.Second, func() {
			holder.cutPower()
			holder.absent = true
			release()
		})
		s.client.acceptLoss(s.task)
		s.record.GaveUp(0)
		s.wait(time.Minute)
		_, err := ask(s.task, other, forever, func(t *loop.Task, n *node) (any, error) {
			p, err := n.engine.Repairer.Retirement(t, holder.name)
			s.expect(err == nil && !p.Done && strings.Contains(fmt.Sprint(p.Stuck), "may have the only copy"), "the retirement is at %+v (%v)", p, err)
			return n.engine.AcceptLoss(t, engine.Ref{Name: s.name}, open, new(batch.Position))
		})
		s.succeed(err)
		s.awaitRetired(holder)
		s.over = true
	})
}

// An operator copies given-up/ away, and wipes the disk, as soon as the node has retired.
func TestAHolderThatReturnsRetiresOnlyOnceItHasSetItsEntriesAside(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(s *scenario, holder, listener *machine) sending{
		"after a restore": func(s *scenario, holder, _ *machine) sending {
			last, _ := s.loseLastWrite(s.machines, nil)
			s.restoreWithoutReplicas(nil, holder)
			return last
		},
		"with no restore": func(s *scenario, holder, listener *machine) sending {
			last, open := s.loseLastWrite(s.machines, s.machines[2:3])
			s.n1.wipe()
			s.n2.wipe()
			s.startAllBut(holder)
			s.staysOpen(open)
			s.acceptLoss(listener, new(batch.Position))
			s.record.GaveUp(0)
			return last
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, setting{nodes: 5, commit: api.CommitFast, upkeep: quickRepair}, func(s *scenario) {
				holder, listener := s.awaitHolder()
				last := lose(s, holder, listener)
				s.over = false
				s.addMachine().start()
				s.wait(20 * time.Second)
				s.bringBack([]*machine{holder})
				s.wait(500 * time.Millisecond)
				holder.leaving = true
				s.retire(s.task, holder)
				s.awaitRetired(holder)
				s.expect(slices.Contains(holder.setAside(), last.position()), "the holder has retired, and not set the entry aside")
				s.over = true
			})
		})
	}
}

// The three replicas are gone for good, with no restore. The holder runs throughout, and is asked to retire.
func TestALossKeepsWhatOnlyARunningHolderHas(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 7, commit: api.CommitFast, upkeep: quickRepair}, func(s *scenario) {
		s.awaitHolder()
		holder := s.machine(s.chain().Open().Placement.Holder.Node)
		others := s.allBut(s.n1, s.n2, s.n3, holder)
		first, last, open := s.write(s.n1), s.write(s.n1), s.chain().Open().Number
		for _, m := range s.machines[:3] {
			m.kill()
			m.wipe()
		}
		s.wait(10 * time.Second)
		holder.leaving = true
		s.retire(s.task, holder)
		s.wait(time.Minute)
		s.acceptLoss(others[0], new(batch.Position))
		s.over = false
		s.record.GaveUp(0)
		s.awaitRetired(holder)
		kept := s.chain().Segment(open)
		s.expect(kept.End.Position > last.position() && kept.Holes.To <= first.position(), "the segment ends at %v, and has the holes %v", kept.End, kept.Holes)
		s.over = true
	})
}

// The holder misses a restore, and the loss of the log's end. Nobody has given up the segment that it held.
func TestWhatALateHolderHasOfAMissingSegmentStaysInTheLog(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 7, commit: api.CommitFast}, func(s *scenario) {
		s.awaitHolder()
		holder := s.machine(s.chain().Open().Placement.Holder.Node)
		others := s.allBut(s.n1, s.n2, s.n3, holder)
		first, last, missing := s.write(s.n1), s.write(s.n1), s.chain().Open().Number
		ring := holder.ring.Crash(nil)
		s.succeed(s.swap(s.task, s.n1, chain.SwapRequest{Nodes: []string{others[0].name, others[1].name, others[2].name}, Pin: new(true)}, forever))
		s.write(others[0])
		s.wait(15 * time.Second)
		for _, m := range s.machines {
			m.cutPower()
		}
		holder.ring = ring
		s.restore(nil, s.n1, s.n2, s.n3, holder)
		s.n1.powered, s.n2.powered, s.n3.powered = true, true, true // So that no read waits for a timeout.
		s.wait(15 * time.Second)
		s.acceptLoss(others[0], new(batch.Position))
		s.over = false
		s.record.GaveUp(0)
		s.awaitGoingOn()
		s.bringBack([]*machine{holder})
		s.wait(time.Minute)
		_, err := ask(s.task, others[0], forever, func(t *loop.Task, n *node) (any, error) {
			return n.engine.AcceptLoss(t, engine.Ref{Name: s.name}, missing, new(batch.Position))
		})
		s.succeed(err)
		kept := s.chain().Segment(missing)
		s.expect(kept.End.Position > last.position() && kept.Holes.To <= first.position(), "the segment ends at %v, and has the holes %v", kept.End, kept.Holes)
		s.over = true
	})
}

// A listener keeps a saved notice for as long as its segment is open, and has nothing to set aside.
func TestASavedNoticeHoldsUpNoRetirement(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 7, commit: api.CommitFast}, func(s *scenario) {
		s.awaitHolder()
		open := s.chain().Open()
		listener := s.allBut(s.n1, s.n2, s.n3, s.machine(open.Placement.Holder.Node), s.machine(open.Standby))[0]
		_, err := ask(s.task, listener, forever, func(t *loop.Task, n *node) (any, error) {
			if err := n.engine.Store.Keep(t, metastore.Kept{Log: "another", Placement: loglet.Placement{Protocol: "quorum", ID: 1}}); err != nil {
				return nil, err
			}
			return nil, t.Wait(func(done func(error)) {
				n.engine.Repairer.Ring.Hold(open.Placement.Members[0].Copy, 1, [][]byte{{0}}, nil, 1, done)
			})
		})
		s.succeed(err)
		listener.leaving = true
		s.retire(s.task, listener)
		s.awaitRetired(listener)
		s.expect(s.chain().Open().ID == open.ID, "the segment has ended")
	})
}
