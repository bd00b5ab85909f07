package sim

import (
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// This is [TestARehearsalsBackupDoesNotTrimTheLiveLog], but nothing is written after the rehearsal.
func TestARehearsalsBackupDoesNotTrimALiveLogThatHasBeenIdleSince(t *testing.T) {
	if knownbug.Open(t, "abandoned-restore-returns") {
		return
	}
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
