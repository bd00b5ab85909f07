package recovery_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/lineage"
)

var detached = []string{lineage.Detached}

// goOn writes a successor that keeps all the entries of a segment, and has so many of its own.
func (s *scenario) goOn(from segment, entries int) segment {
	d := from.next(len(from.batches) - 1)
	d.Lineage = true
	next := s.write(d, entries)
	next.commit++
	return next
}

// remember makes a segment the one that the node last saw open.
func (s *scenario) remember(open segment) {
	own := open.description.Segment
	s.manifest.Logs[0].Open = chain.Link{Number: own.Number, ID: own.ID, End: open.batches[0].End()}
}

func TestAClonesArchivedSegmentsWaitForTheOperatorsChoice(t *testing.T) {
	tell(t, func(s *scenario) {
		shared := s.write(chain.Description{Lineage: true}, 6)
		s.remember(s.goOn(shared, 2))
		s.goOn(s.goOn(shared, 3), 4)
		s.expectQuestion("the archive " + here + " is of history detached")

		s.ignore = detached
		s.expectAfterRestore("0-6 6-8", "")
		require.Empty(t, s.engine.Store.Backup().Ignored, "the next restore must ask again")
		s.from, s.ignore = detached, nil
		s.expectAfterRestore("0-6 6-9 9-13", "is read-only")
		require.Len(t, s.archive.shelves, 4)
	})
}

func TestAClonesBackupWaitsForTheOperatorsChoice(t *testing.T) {
	tell(t, func(s *scenario) {
		shared := s.write(chain.Description{Lineage: true}, 6)
		cloned := s.goOn(shared, 3)
		s.expectAfterRestore("0-6 6-9", "")
		s.backedUp = s.engine.Store.Backup().Logs
		c := *s.backedUp[0].Chain
		c.Restores, s.backedUp[0].Chain = nil, &c
		delete(s.archive.shelves, cloned.description.Segment.ID)

		s.remember(s.goOn(shared, 2))
		s.expectQuestion("the backup is of history detached")
		s.ignore = detached
		s.expectAfterRestore("0-6 6-8", "")
	})
}

func TestAnArchivedSegmentOfAnotherPastIsSetAside(t *testing.T) {
	tell(t, func(s *scenario) {
		shared := s.write(chain.Description{Lineage: true}, 6)
		cloned := s.goOn(shared, 3)
		s.archive.shelves[s.NewID()] = []*shelf{cloned.shelf} // A move gives a segment a new placement.
		delete(s.archive.shelves, cloned.description.Segment.ID)
		s.remember(s.goOn(s.goOn(shared, 2), 1))

		s.expectAfterRestore("0-6 6-8 8-9", "")
		require.Len(t, s.archive.shelves, 4)
		kept, err := s.engine.Store.Kept(s.Task)
		require.NoError(t, err)
		require.Len(t, kept, 1)
		require.Equal(t, cloned.description.Segment.ID, kept[0].ID)
	})
}

func TestOlderDisksWithALaterArchiveAreToldWhereTheLossBegins(t *testing.T) {
	tell(t, func(s *scenario) {
		onDisk := s.write(chain.Description{Lineage: true}, 2)
		s.remember(onDisk)
		s.goOn(onDisk, 28)
		s.expectQuestion("the archive " + here + " is of history detached") // A clone would have left the same bytes.
		s.from = detached
		s.expectAfterRestore("0-2 2-30", "so their disks may be older copies: if that cannot be put right, see 'switchyard log accept-loss log --from 30'")
	})
}
