package recovery_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/lineage"
	"github.com/switchyard-log/switchyard/internal/recovery"
)

// It may have been a rehearsal, or a real restore whose machines are gone. So its segment is neither shown nor left out.
func TestARestoreThatWentOnAfterItsBackupAndArchivedASegmentWaitsForAnOperator(t *testing.T) {
	tell(t, func(s *scenario) {
		last := s.write(chain.Description{Segment: chain.Segment{Start: 4}, Trim: 4, LostTo: 4}, 6)
		s.manifest.Nodes = append(s.manifest.Nodes, recovery.NodeRecord{Name: "b"})
		for range 2 {
			s.expectAfterRestore("4-9", "b may hold a later part")
			s.backedUp = s.engine.Store.Backup().Logs
		}
		s.manifest.Nodes = s.manifest.Nodes[:1]
		next := last.next(6)
		next.Restore, next.Trim = s.engine.Store.Restoration().ID, 4
		s.write(next, 2)
		s.expectQuestion(lineage.ID(next.Restore))

		s.from = []string{lineage.ID(next.Restore)}
		require.Contains(t, s.expectAfterRestore("4-10 10-11", "no disk that has answered remembers that").Restores, next.Restore)
	})
}
