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

		s.restoreFrom("", nil, s.n3)
		s.wait(15 * time.Second)
		s.bringBack(s.machines)
		s.soon(rebuildLimit, "the log is found", func() bool { return s.audit.truth.Chain(s.name) != nil })
		s.awaitGoingOn()
	})
}
