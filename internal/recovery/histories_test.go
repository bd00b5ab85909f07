package recovery_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/lineage"
	"github.com/switchyard-log/switchyard/internal/recovery"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

var seventh, eighth = lineage.ID(7), lineage.ID(8)

func (a *archive) PutTimeline(*loop.Task, string, lineage.Timeline) (bool, error) { return false, nil }

func (a *archive) Timelines(*loop.Task, string) ([]lineage.Timeline, error) { return a.timelines, nil }

// expectQuestion restores, and requires that the log is neither shown nor given up, that nothing is deleted, and that the status says why.
func (s *scenario) expectQuestion(why string) {
	s.t.Helper()
	shelves := len(s.archive.shelves)
	s.restore()
	s.Sleep(settle)
	require.Regexp(s.t, why, s.engine.Problems(s.Task))
	if c := s.engine.Store.Chain("log"); c != nil {
		require.Regexp(s.t, why, c.Readable())
	}
	require.Error(s.t, s.Within(settle, func(t *loop.Task) error {
		_, err := s.engine.AcceptLoss(t, engine.Ref{Name: "log"}, 0, new(batch.Position))
		return err
	}))
	require.Len(s.t, s.archive.shelves, shelves)
}

// archiveBeyond makes a log whose second segment is only in the archive. The node's disk is from before that.
func (s *scenario) archiveBeyond(edit func(*chain.Description)) segment {
	first := s.write(chain.Description{Lineage: true}, 6)
	s.manifest.Logs[0].Open = chain.Link{ID: first.description.Segment.ID, End: first.batches[3].End()}
	next := first.next(6)
	edit(&next)
	second := s.write(next, 5)
	second.commit = 6
	return second
}

// The segment may be a rehearsal's. Or it is the log's own, and the disk is an older copy.
func TestAnArchivedSegmentOfAnotherHistoryWaitsForTheOperatorsChoice(t *testing.T) {
	for name, c := range map[string]struct {
		id               string
		lineage, foreign bool
	}{
		"a restore that the disk has missed": {id: seventh, lineage: true},
		"version 0.1.0":                      {id: lineage.Unnamed},
		"a restore by version 0.1.0":         {id: lineage.Unnamed, lineage: true, foreign: true},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *scenario) {
				s.archiveBeyond(func(d *chain.Description) { d.Lineage, d.Restore, d.Trim = c.lineage, lineage.Number(c.id), 2 })
				if c.foreign {
					s.archive.foreign = here
				}
				s.expectQuestion("the archive " + here + " is of history " + c.id)

				s.ignore = []string{c.id}
				require.Zero(t, s.expectAfterRestore("0-6", "").Trim)
				require.Len(t, s.archive.shelves, 2)
				require.Equal(t, s.ignore, s.engine.Store.Backup().Ignored, "the answer is recorded")

				s.from, s.ignore = s.ignore, nil
				s.expectAfterRestore("0-6 6-11", "is read-only")
			})
		})
	}
}

func (s *scenario) expectAfterRestore(ranges, why string) *chain.Chain {
	s.t.Helper()
	s.restore()
	return s.expect(ranges, why)
}

func TestAParentThatNothingShowsIsRefused(t *testing.T) {
	tell(t, func(s *scenario) {
		s.write(chain.Description{}, 6)
		s.from = []string{seventh}
		s.expectQuestion("no disk, backup or archive that has answered is of that")
	})
}

// That history has archived nothing, but it may have given out every position from 6 on.
func TestATimelineShowsAHistoryOfWhichNoSegmentIsLeft(t *testing.T) {
	tell(t, func(s *scenario) {
		s.write(chain.Description{}, 6)
		s.archive.timelines = []lineage.Timeline{
			{Log: 1, History: lineage.Input{ID: seventh, Ancestors: []string{"first"}, Written: []string{seventh}}, Parent: "first"},
			{Log: 1, History: lineage.Input{ID: eighth, Ancestors: []string{"first", seventh}, Written: []string{seventh, eighth}}, Parent: seventh},
			{Log: 2, History: lineage.Input{ID: lineage.ID(9)}}, // Another cluster shares the archive.
		}
		s.expectQuestion(eighth + ", which was restored from " + seventh)
		s.from = []string{seventh}
		s.expectQuestion(eighth)
		s.from = []string{eighth}
		s.expectAfterRestore("0-5", "no disk that has answered remembers that")
		require.Contains(t, s.engine.Store.Restoration().Descent.Ancestors(), seventh)
		s.from, s.ignore = nil, []string{seventh, eighth}
		s.expectAfterRestore("0-6", "")
	})
}

func TestALogGoesOnBeyondEveryLossThatATimelineHas(t *testing.T) {
	tell(t, func(s *scenario) {
		s.write(chain.Description{}, 6)
		resumed := chain.ByTheClock(s.Now()) + 50*gap
		s.archive.timelines = []lineage.Timeline{{Log: 1, History: lineage.Input{ID: seventh}, Original: true, Resumed: uint64(resumed)}}
		s.expectAfterRestore("0-5", "an archive says that it went on")
		lost, err := s.engine.AcceptLoss(s.Task, engine.Ref{Name: "log"}, 0, nil)
		require.NoError(t, err)
		require.Greater(t, lost.To, resumed+gap/2)
	})
}

// Earlier versions left no timelines. A link shows that 7 came before 8.
func TestARestoreFromAnArchiveAloneAsksWhichHistoryIsWanted(t *testing.T) {
	tell(t, func(s *scenario) {
		s.manifest.Logs, s.urls = nil, []string{here}
		second := s.write(chain.Description{}, 6).next(6)
		second.Restore = 7
		third := s.write(second, 2).next(2)
		third.Restore = 8
		s.write(third, 2)
		s.expectQuestion(eighth)
		s.from = []string{eighth}
		c := s.expectAfterRestore("0-6 6-8 8-9", "is disabled")
		require.Equal(t, []uint64{7, 8, s.engine.Store.Restoration().ID}, c.Restores)
	})
}

// The old cluster kept running beside the restored one, and got further.
func TestWhatAnAncestorWroteAfterItsRestoreIsLeftOut(t *testing.T) {
	tell(t, func(s *scenario) {
		first := s.write(chain.Description{Lineage: true}, 9)
		restored := first.next(6)
		restored.Restore = 7
		own := s.write(restored, 2)
		s.manifest.Logs[0].Restores, s.manifest.Logs[0].Open = []uint64{7}, chain.Link{Number: 1, ID: own.description.Segment.ID, End: own.batches[1].End()}
		old := first.next(9)
		old.Lineage, old.Segment.Number, old.Trim = true, 2, 9
		s.write(old, 20)
		require.Zero(t, s.expectAfterRestore("0-6 6-8", "").Trim)
		require.Len(t, s.archive.shelves, 3)
	})
}

func TestALogThatWentOnInTheBackupsHistoryDoesNotGoOnFromOlderDisks(t *testing.T) {
	tell(t, func(s *scenario) {
		s.write(chain.Description{}, 6)
		s.expectAfterRestore("0-6", "")
		s.backedUp = s.engine.Store.Backup().Logs
		first := s.engine.Store.Restoration().ID
		s.expectAfterRestore("0-6", "no disk that has answered remembers that")

		s.backedUp = s.engine.Store.Backup().Logs // That is no way round.
		s.expectAfterRestore("0-6", "no disk that has answered remembers that")
		s.manifest.Logs[0].Restores = []uint64{first}
		s.expectAfterRestore("0-6", "")
	})
}

// A backup is taken in each of two restores that wait for a node. The log had had a loss before them.
func TestARestoreThatHadOnlyRebuiltALogIsNoPartOfItsHistory(t *testing.T) {
	tell(t, func(s *scenario) {
		s.write(chain.Description{Segment: chain.Segment{Start: 4}, Trim: 4, LostTo: 4}, 6)
		s.manifest.Nodes = append(s.manifest.Nodes, recovery.NodeRecord{Name: "b"})
		for range 2 {
			s.expectAfterRestore("4-9", "b may hold a later part")
			s.backedUp = s.engine.Store.Backup().Logs
		}
		s.manifest.Nodes = s.manifest.Nodes[:1]
		c := s.expectAfterRestore("4-10", "")
		require.Equal(t, []uint64{s.engine.Store.Restoration().ID}, c.Restores)
	})
}

func TestASilentArchiveIsLeftOutByNameAndCostsNoEntry(t *testing.T) {
	tell(t, func(s *scenario) {
		s.write(chain.Description{}, 6)
		s.manifest.Logs[0].Archives = append(s.manifest.Logs[0].Archives, chain.Destination{Protocol: api.ArchiveProtocol, Location: there})
		s.archive.down = there
		require.NotContains(t, s.expectAfterRestore("0-5", "--without-archive "+there).Refusal().Error(), "accept-loss")
		for _, giveUp := range []*batch.Position{nil, new(batch.Position(5))} {
			_, err := s.engine.AcceptLoss(s.Task, engine.Ref{Name: "log"}, 0, giveUp)
			require.ErrorContains(t, err, "--without-archive")
		}
		s.without = []string{there + "/"}
		s.expectAfterRestore("0-6", "")
	})
}

// The disk is from before the log was first given that archive.
func TestAnArchiveThatTheDisksDoNotKnowIsFoundIfTheBackupOrTheOperatorNamesIt(t *testing.T) {
	for _, namer := range []string{"the backup", "the operator"} {
		t.Run(namer, func(t *testing.T) {
			tell(t, func(s *scenario) {
				s.archiveBeyond(func(d *chain.Description) { d.Lineage = true }).location = there
				s.expectAfterRestore("0-6", "") // Where nothing names it, the log goes on from the disk, and the archive keeps its segment.
				if namer == "the backup" {
					s.backedUp = s.engine.Store.Backup().Logs
					c := *s.backedUp[0].Chain
					c.Restores, c.Policy.Archive, s.backedUp[0].Chain = nil, chain.Destination{Protocol: api.ArchiveProtocol, Location: there}, &c
					s.archive.down = there
					s.expectAfterRestore("0-6", "--without-archive "+there)
					s.archive.down = ""
				} else {
					s.urls = []string{there}
				}
				s.expectQuestion("the archive " + there + " is of history detached")
				s.from = detached
				s.expectAfterRestore("0-6 6-11", "is read-only")
			})
		})
	}
}
