package recovery_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/recovery"
)

// backUp returns the ID of the restore from which it takes the next one's backup.
func (s *scenario) backUp() uint64 {
	s.backedUp = s.engine.Store.Backup().Logs
	return s.engine.Store.Restoration().ID
}

func TestABackupOfARestoreThatNoNodeRemembersWaitsForANodeOrAnOperator(t *testing.T) {
	for _, word := range []string{"a node's", "an operator's"} {
		t.Run(word, func(t *testing.T) {
			tell(t, func(s *scenario) {
				s.write(chain.Description{}, 6)
				s.restore()
				s.expect("0-6", "")
				restore := s.backUp()
				s.restore()
				require.Error(t, s.expect("0-6", chain.Unattested).Readable())

				s.backUp() // That is no way round.
				s.restore()
				s.expect("0-6", chain.Unattested)

				if word == "a node's" {
					s.manifest.Logs[0].Restores = []uint64{restore}
					s.restore()
				} else {
					require.NoError(t, s.engine.ConfirmLog(s.Task, engine.Ref{Name: "log"}))
				}
				s.expect("0-6", "")
			})
		})
	}
}

// backUpWhileSilent takes a backup in each of two restores that wait for a node. The log had had a loss before them.
func (s *scenario) backUpWhileSilent() (last segment, restore uint64) {
	last = s.write(chain.Description{Segment: chain.Segment{Start: 4}, Trim: 4, LostTo: 4}, 6)
	s.manifest.Nodes = append(s.manifest.Nodes, recovery.NodeRecord{Name: "b"})
	for range 2 {
		s.restore()
		s.expect("4-9", "b may hold a later part")
		restore = s.backUp()
	}
	s.manifest.Nodes = s.manifest.Nodes[:1]
	return last, restore
}

func TestARestoreThatHadOnlyRebuiltALogIsNoPartOfItsHistory(t *testing.T) {
	tell(t, func(s *scenario) {
		s.backUpWhileSilent()
		s.restore()
		require.Equal(t, []uint64{s.engine.Store.Restoration().ID}, s.expect("4-10", "").Restores)
	})
}

// It may have been a rehearsal, or a real restore whose machines are gone. So its segment is neither shown nor left out.
func TestARestoreThatWentOnAfterItsBackupAndArchivedASegmentWaitsForAnOperator(t *testing.T) {
	tell(t, func(s *scenario) {
		last, restore := s.backUpWhileSilent()
		next := last.next(6)
		next.Restore, next.Trim = restore, 4
		s.write(next, 2)
		s.restore()
		s.expect("4-9", chain.Unattested)
		require.NoError(t, s.engine.ConfirmLog(s.Task, engine.Ref{Name: "log"}))
		require.Contains(t, s.expect("4-10 10-12", "").Restores, restore)
	})
}

func TestARestoreThatHasGivenSomethingUpIsNotTentative(t *testing.T) {
	tell(t, func(s *scenario) {
		s.write(s.write(chain.Description{}, 6).next(6), 3)
		s.manifest.Nodes = append(s.manifest.Nodes, recovery.NodeRecord{Name: "b"})
		s.restore()
		c := s.expect("0-6 6-8", "b may hold a later part")
		cut, err := c.Apply(c.Name, c.Version+1, c.Cut(c.Segment(0), c.Segment(0).Beginning()))
		require.NoError(t, err)
		s.backedUp, s.manifest.Nodes = []metastore.BackedUpLog{{Chain: cut}}, s.manifest.Nodes[:1]
		s.restore()
		s.expect("6-8", chain.Unattested)
	})
}
