package sim

import (
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/api"
)

// n3 has been away for so long that the archive no longer leads back to its last segment. It is the first to start.
func TestARestoreDoesNotAskAboutItsOwnArchiveThoughAStaleDiskAnswersFirst(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 4}, func(s *scenario) {
		s.archiveWithoutN3()
		s.restoreFrom("", nil, s.n3)
		s.wait(15 * time.Second)
		s.bringBack(s.machines)
		s.soon(rebuildLimit, "the log is found", func() bool { return s.audit.truth.Chain(s.name) != nil })
		s.awaitGoingOn()
	})
}

func TestARestoreDoesNotAskAboutItsOwnArchiveThoughAStaleDiskAndAnEmptyOneAnswerFirst(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.archiveWithoutN3()
		s.n2.cutPower()
		s.n2.wipe()
		s.onCall = true
		s.restoreFrom("", nil, s.n2, s.n3)
		s.wait(15 * time.Second)
		s.bringBack(s.machines)
		s.soon(rebuildLimit, "the log is found", func() bool { return s.audit.truth.Chain(s.name) != nil })
		s.awaitGoingOn()
	})
}

// archiveWithoutN3 leaves an archive that does not lead back to the last segment on n3.
func (s *scenario) archiveWithoutN3() {
	s.moveAll(s.n1, api.ArchiveProtocol)
	s.write(s.n1)
	s.wait(15 * time.Second)
	s.n3.kill()
	s.wait(time.Second)
	for i := range 4 {
		s.swapTo("quorum")
		if s.write(s.n1); i == 1 {
			s.trimAll(s.n1)
		}
	}
	s.moveAll(s.n1, api.ArchiveProtocol)
	s.wait(time.Minute)
}
