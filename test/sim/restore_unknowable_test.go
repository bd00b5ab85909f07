package sim

import (
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// This is [TestARehearsalsBackupDoesNotTrimTheLiveLog], but nothing is written after the rehearsal.
func TestARehearsalsBackupDoesNotTrimALiveLogThatHasBeenIdleSince(t *testing.T) {
	tell(t, setting{}, func(s *scenario) {
		first := s.write(s.n1).position()
		s.swapTo("quorum")
		s.write(s.n1)
		backup := s.backUpMetadata(s.task)
		rehearsed := backup.Logs[0].Chain
		rehearsed.Restores, rehearsed.Trim = []uint64{7}, first+1
		s.wait(2 * time.Minute)

		s.restore(backup)
		s.wait(rebuildLimit)
		s.expect(s.chain().Readable() != nil || s.chain().Trim == 0, "the log is trimmed to %d", s.chain().Trim)
		s.restoreWithout()
	})
}

// The last restore shares no machine with the first two, and has the backup from before them.
func TestARestoreGoesOnBeyondALostClusterThatHadAcceptedTwoLosses(t *testing.T) {
	if knownbug.Open(t, "two-restores-one-position") {
		return
	}
	tell(t, setting{}, func(s *scenario) {
		backup := s.backUpMetadata(s.task)
		goOn := func(old *machine) batch.Position {
			s.restore(backup, s.allBut(old)...)
			s.addMachine().start()
			s.addMachine().start()
			s.wait(15 * time.Second)
			s.client.acceptLoss(s.task)
			defer s.wait(15 * time.Second)
			return s.goOnAfterLoss(s.task)
		}
		goOn(s.n1)
		given, last := goOn(s.n1), goOn(s.n2)
		s.expect(last > given, "the log goes on at %d, though it had given out %d", last, given)
		s.record.GaveUp(0)
		s.over = true
	})
}

// The rehearsal's n3 is not wiped, and stands in for the live one. It has heard counts from the copies of the other two disks.
// The two clusters are runs of the same seeds, so they have the same disks until the rehearsal begins.
func TestARehearsalsMachineDoesNotMakeTheLiveDisksCountAsLost(t *testing.T) {
	rehearsed := map[uint64]dataDir{} // by the disk's identity
	tell(t, setting{}, func(s *scenario) {
		s.write(s.n1)
		s.restoreWithout()
		s.wait(15 * time.Second)
		s.n3.kill()
		rehearsed[s.n3.disk] = s.n3.dataDir
		s.record.GaveUp(0)
		s.over = true
	})
	tell(t, setting{}, func(s *scenario) {
		s.write(s.n1)
		s.wait(2 * time.Minute)
		s.write(s.n1)
		s.wait(15 * time.Second)

		s.record.Restored(s.now, forever)
		s.replaceStore(s.fillStore(s.task, nil))
		n1, n2 := s.n1.disk, s.n2.disk
		s.n3.dataDir, s.n3.lossy = rehearsed[s.n3.disk], true
		s.bringBack(s.machines)
		s.wait(rebuildLimit)
		s.expect(s.n1.disk == n1 && s.n2.disk == n2, "the live disks count as lost")
		s.record.GaveUp(0)
		s.over = true
	})
}

// The rehearsal's n4 was new, so no live node has heard of its disk. It has heard counts from the copies of all three.
func TestAMachineThatWasNewInARehearsalDoesNotMakeTheLiveDisksCountAsLost(t *testing.T) {
	if knownbug.Open(t, "abandoned-restore-returns") {
		return
	}
	rehearsed := map[uint64]dataDir{} // by the identity of n1's disk
	tell(t, setting{}, func(s *scenario) {
		s.restoreWithout()
		added := s.addMachine()
		added.start()
		s.wait(15 * time.Second)
		added.kill()
		rehearsed[s.n1.disk] = added.dataDir
		s.record.GaveUp(0)
		s.over = true
	})
	tell(t, setting{}, func(s *scenario) {
		s.wait(2 * time.Minute)
		s.write(s.n1)
		s.wait(15 * time.Second)

		s.record.Restored(s.now, forever)
		s.replaceStore(s.fillStore(s.task, nil))
		n1 := s.n1.disk
		s.addMachine().dataDir = rehearsed[n1]
		s.bringBack(s.machines)
		s.wait(rebuildLimit)
		s.expect(s.n1.disk == n1, "the live disks count as lost")
		s.record.GaveUp(0)
		s.over = true
	})
}
