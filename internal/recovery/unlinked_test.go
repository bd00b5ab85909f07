package recovery_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/recovery"
)

func (s *scenario) loseTwoMachines() {
	s.manifest.Nodes = append(s.manifest.Nodes, recovery.NodeRecord{Name: "b"}, recovery.NodeRecord{Name: "c"})
}

// The live log went on from position 6 on the lost machines, and the only manifest that is left had not yet heard of that.
func TestAClonesArchiveWaitsForAChoiceThoughNoManifestKnowsTheLiveSegment(t *testing.T) {
	tell(t, func(s *scenario) {
		s.loseTwoMachines()
		shared := s.write(chain.Description{Lineage: true}, 6)
		shared.commit++
		s.remember(shared)
		s.goOn(shared, 3)
		s.expectQuestion("the archive " + here + " is of history detached")

		s.ignore = detached
		s.expectAfterRestore("0-6", "is read-only")
		require.Len(t, s.archive.shelves, 2)
		s.from, s.ignore = detached, nil
		s.expectAfterRestore("0-6 6-9", "is read-only")
	})
}

// The manifest names the live log's third segment. Nothing is left of that, so nothing says which was the second.
func TestAClonesArchiveWaitsForAChoiceThoughAManifestHasGotFurther(t *testing.T) {
	tell(t, func(s *scenario) {
		s.loseTwoMachines()
		shared := s.write(chain.Description{Lineage: true}, 6)
		second := s.goOn(shared, 2)
		third := s.goOn(second, 2)
		s.remember(third)
		delete(s.archive.shelves, second.description.Segment.ID)
		delete(s.archive.shelves, third.description.Segment.ID)
		s.goOn(shared, 3)
		s.expectQuestion("the archive " + here + " is of history detached")

		s.remember(s.goOn(third, 1)) // Nor does a fourth say so.
		s.expectQuestion("the archive " + here + " is of history detached")
	})
}

func TestArchivedSegmentsThatTheNodesLeadBackToNeedNoChoice(t *testing.T) {
	tell(t, func(s *scenario) {
		s.loseTwoMachines()
		s.remember(s.goOn(s.goOn(s.write(chain.Description{Lineage: true}, 6), 2), 1))
		s.expectAfterRestore("0-6 6-8 8-9", "is read-only")
	})
}

// No disk is gone, but the live log's second and third segments are, and a clone has archived a second one.
func TestAClonesSegmentBelowALostOneIsNotServedUnasked(t *testing.T) {
	tell(t, func(s *scenario) {
		shared := s.write(chain.Description{Lineage: true}, 6)
		second := s.goOn(shared, 2)
		third := s.goOn(second, 2)
		s.remember(s.goOn(third, 1))
		delete(s.archive.shelves, second.description.Segment.ID)
		delete(s.archive.shelves, third.description.Segment.ID)
		s.goOn(shared, 3)
		require.ErrorContains(t, s.expectAfterRestore("0-6 6-9 9?10 10-11", "may be a clone's").Readable(), "may be a clone's")

		s.ignore = detached
		require.NoError(t, s.expectAfterRestore("0-5 5?10 10-11", "no copy was found").Readable())
		require.Len(t, s.archive.shelves, 3)
		s.from, s.ignore = detached, nil
		require.NoError(t, s.expectAfterRestore("0-6 6-9 9?10 10-11", "no copy was found").Readable())
	})
}

// Every machine is new. The backup knows the first segment, and the second may be anybody's.
func TestAnArchivedSegmentBeyondTheBackupIsNotServedUnaskedOnNewMachines(t *testing.T) {
	tell(t, func(s *scenario) {
		shared := s.write(chain.Description{Lineage: true}, 6)
		s.expectAfterRestore("0-6", "")
		s.backedUp = s.engine.Store.Backup().Logs
		c := *s.backedUp[0].Chain
		c.Restores, s.backedUp[0].Chain = nil, &c
		s.goOn(shared, 3)
		s.manifest = recovery.Manifest{Format: 2}
		require.ErrorContains(t, s.expectAfterRestore("0-6 6-9", "may be a clone's").Readable(), "may be a clone's")

		require.NoError(t, s.engine.ConfirmLog(s.Task, engine.Ref{Name: "log"}))
		require.NoError(t, s.expect("0-6 6-9", "is read-only").Readable())

		s.backedUp, s.urls = nil, []string{here}
		s.expectAfterRestore("0-6 6-9", "may be a clone's")
	})
}
