package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/loop"
)

// Copies of the disks are started without a restore, so they keep the cluster's ID. Their n3 then stands in for the live one in a restore.
// Once it has been taken away, the next restore needs no loss to be accepted.
func TestTheLiveDisksGoOnOnceAClonesMachineHasBeenTakenAway(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"the live log is idle", "a new machine hears both", "a later machine gives it a new identity first"} {
		t.Run(kind, func(t *testing.T) {
			cloned := map[uint64]dataDir{}
			tell(t, setting{}, func(s *scenario) {
				for _, m := range s.machines {
					m.kill()
				}
				s.bringBack(s.machines)
				s.wait(15 * time.Second)
				s.n3.kill()
				cloned[s.n3.disk] = s.n3.dataDir
				s.record.GaveUp(0)
				s.over = true
			})
			tell(t, setting{}, func(s *scenario) {
				s.wait(15 * time.Second)
				if kind == "a later machine gives it a new identity first" {
					s.addMachine().start()
					s.wait(15 * time.Second)
				}
				backup := s.backUpMetadata(s.task)
				s.record.Restored(s.now, forever)
				s.replaceStore(s.fillStore(s.task, backup))
				copied := s.n3.disk
				s.n3.dataDir, s.n3.lossy = cloned[copied], true
				release := func() {}
				if kind != "the live log is idle" {
					release = s.hold(func(m *message) bool {
						return across("n3")(m) && !across("n4")(m) && strings.HasPrefix(m.method, "vouch.")
					})
				}
				if kind == "a new machine hears both" {
					s.addMachine()
				}
				s.bringBack(s.machines)
				s.wait(time.Second / 2)
				s.expect(s.n3.disk != copied == strings.HasPrefix(kind, "a later"), "the identity of n3 is not as the scenario needs")
				release()
				s.wait(rebuildLimit)
				problems, err := ask(s.task, s.n2, forever, func(t *loop.Task, n *node) ([]string, error) { return n.engine.Problems(t), nil })
				s.succeed(err)
				s.expect(strings.Contains(fmt.Sprint(problems), "two histories"), "the status says %q", problems)
				s.expect(s.chain().Readable() != nil, "one history can be read")
				s.expect(!s.n1.node.Compared(nil) && !s.n1.node.Intact(nil), "n1 answers, though it may be the older disk")

				s.n3.kill()
				s.n3.dataDir = s.newDataDir()
				s.restore(backup)
				if s.over = kind == "a new machine hears both"; s.over { // That one has never been whole, so two are missing.
					s.wait(15 * time.Second)
					s.expect(s.n1.node.Compared(nil) && s.n2.node.Compared(nil), "the new machine has refuted a live disk")
					s.record.GaveUp(0)
				} else {
					s.onCall, s.n3.blanked = true, true
					s.awaitGoingOn()
				}
			})
		})
	}
}
