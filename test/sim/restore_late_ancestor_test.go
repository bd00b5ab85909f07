package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/recovery"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/internal/storage/disk/memfs"
	"github.com/switchyard-log/switchyard/loop"
)

// hasSetAside reports whether the machine has set aside a file whose name has a prefix.
func (m *machine) hasSetAside(prefix string) bool {
	files, _ := m.fs.List()
	return slices.ContainsFunc(files, func(f disk.Entry) bool {
		return strings.HasPrefix(f.Name, prefix) && strings.HasSuffix(f.Name, memfs.AsideSuffix)
	})
}

// The operator names a rehearsal as the parent by mistake, and the one live disk comes after the log has gone on. The live log had
// run on in the segment that the rehearsal ended, and into another. The two clusters are runs of the same seeds until the rehearsal begins.
func TestALateDiskKeepsWhatItWroteAfterTheChosenHistoryBegan(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"a trim before it comes", "a repair before it comes", "a trim after it has come", "another restore", "it joins the rehearsal itself"} {
		t.Run(kind, func(t *testing.T) {
			type liveDisk struct {
				dataDir
				ranOn, later uint64 // IDs of copies
			}
			lives := map[uint64]liveDisk{} // by the disk's identity
			in := setting{nodes: 4, upkeep: repair.Options{RepairAfter: 20 * time.Second}}
			ownCopy := func(s *scenario) uint64 { return s.chain().Open().Placement.On("n3").Members[0].Copy }
			tell(t, in, func(s *scenario) {
				ranOn := ownCopy(s)
				s.write(s.n1)
				s.swapTo("quorum", "n1", "n2", "n3")
				s.write(s.n1)
				s.n3.kill()
				s.record.GaveUp(0)
				lives[s.n3.disk], s.over = liveDisk{s.n3.dataDir, ranOn, ownCopy(s)}, true
			})
			tell(t, in, func(s *scenario) {
				live := lives[s.n3.disk]
				s.expect(live.ranOn == ownCopy(s), "the two runs differ before the rehearsal")
				s.Uint64() // The rehearsal must not draw the live cluster's IDs.
				s.restoreWithout()
				for _, m := range s.allBut(s.n3) { // The live disk has heard nothing from new ones, so it does not refute them.
					m.kill()
					m.wipe()
					m.start()
					s.wait(15 * time.Second)
					m.lossy = false // Repair has filled it, so the operator may vouch for it.
				}
				restore := func(parent string, present ...*machine) {
					s.restoreFrom(parent, nil, present...)
					s.soon(rebuildLimit, "the log is found", func() bool { return s.audit.truth.Chain(s.name) != nil })
					defer s.keepVouching(present).Cancel()
					s.awaitGoingOn()
					s.write(s.n1)
					s.operate(func(t *loop.Task, e *engine.Engine) error { return e.ConfirmLog(t, engine.Ref{Name: s.name}) })
				}

				if kind == "it joins the rehearsal itself" {
					s.operate(func(t *loop.Task, e *engine.Engine) error { return e.ConfirmLog(t, engine.Ref{Name: s.name}) })
					s.n3.absent = true
					s.n3.kill()
				} else {
					restore(s.store.history, s.allBut(s.n3)...)
				}
				switch kind {
				case "a trim before it comes", "it joins the rehearsal itself":
					s.trimAll(s.n1)
				case "a repair before it comes":
					s.wait(time.Minute)
				}
				s.n3.dataDir, s.n3.lossy = live.dataDir, true
				s.bringBack(s.machines)
				s.wait(30 * time.Second)
				s.expect(s.n3.ready(), "the live disk has not joined")
				switch kind {
				case "a trim after it has come":
					s.trimAll(s.n1)
				case "another restore":
					restore("", s.machines...)
				}
				s.wait(30 * time.Second)
				s.expect(s.n3.hasFile(live.ranOn), "the copy that ran on has been deleted")
				s.expect(s.n3.hasSetAside(fmt.Sprintf("%016x-", live.later)), "the copy of the later segment has not been set aside")
				for _, m := range s.allBut(s.n3) {
					s.expect(!m.hasSetAside(""), "%s, which is of the parent, has set a copy aside", m.name)
				}
			})
		})
	}
}

// No disk is of the named parent. A node that starts in time may still be cut off before it has listed its copies, so each keeps them all.
func TestEveryDiskKeepsItsCopiesIfNoneIsOfTheParent(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 3}, func(s *scenario) {
		s.write(s.n1)
		s.wait(15 * time.Second)
		open, live := s.chain().Open().Placement, map[*machine]dataDir{}
		for _, m := range s.machines {
			m.kill()
			live[m] = m.backUp()
		}
		s.restoreWithout()
		parent, backup := s.store.history, s.backUpMetadata(s.task)
		s.record.GaveUp(0)
		for _, m := range s.machines {
			m.kill()
			m.restore(live[m])
		}
		s.restoreFrom(parent, backup, s.machines...)
		s.wait(15 * time.Second)
		for _, m := range s.machines {
			manifest, _ := recovery.ReadManifest(m.manifest)
			s.expect(slices.Contains(manifest.Brought, open.On(m.name).Members[0].Copy), "%s would delete its copy", m.name)
		}
		s.over = true
	})
}
