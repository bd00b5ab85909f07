package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

func TestACopyThatAnAcceptedLossWritesDuringARestoreIsNoEvidenceForIt(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		e := &evidence{restore: 2, logs: map[uint64]*logEvidence{}, segments: map[uint64]*traces{}}
		for restore, copies := range map[uint64]int{1: 1, 2: 0} {
			d := chain.Description{Log: 1, Segment: chain.Segment{ID: restore}, Restore: restore, Salvages: 1}
			e.addCopies(task, "a", []copyReport{{Segment: restore, Description: d.Encode(), Salvages: 1}})
			require.Len(t, e.segment(restore).copies, copies, "of restore %d", restore)
		}
	})
}

// The node saved its record before it had heard of any commit in its open segment. That segment is
// striped, and the stripe with its description is on machines that are gone.
func TestAClonesSegmentIsDetachedThoughTheDisksOwnHasLostItsDescription(t *testing.T) {
	const shared, own, later = 10, 11, 12
	archive := chain.Destination{Protocol: api.ArchiveProtocol}
	for name, c := range map[string]struct {
		stored   []disk.Range
		number   uint64
		detached bool
	}{
		"another segment has its number":        {number: 1, detached: true},
		"it was written, and the next skips it": {stored: []disk.Range{{From: 0, To: 2}}, number: 2, detached: true},
		"it may have been sealed as empty":      {number: 2},
	} {
		looptest.Run(t, func(task *loop.Task) {
			e := &evidence{logs: map[uint64]*logEvidence{}, segments: map[uint64]*traces{}, listed: map[chain.Destination]bool{}}
			e.addManifest(Manifest{Logs: []LogRecord{{ID: 1, Open: chain.Link{Number: 1, ID: own}}}})
			first := chain.Description{Log: 1, Lineage: true, Segment: chain.Segment{ID: shared}}
			e.addCopies(task, "a", []copyReport{
				{Segment: shared, Width: 1, Description: first.Encode(), Contents: disk.Contents{Stored: []disk.Range{{From: 0, To: 3}}}},
				{Segment: own, Index: 1, Width: 5, Contents: disk.Contents{Stored: c.stored}},
			})
			next := &chain.Description{
				Log: 1, Lineage: true, Segment: chain.Segment{Number: c.number, ID: later},
				Previous: &chain.Link{ID: shared, End: batch.Boundary{Offset: 3}},
			}
			e.addPlace(archive, listing{segments: []stored{{Placement: loglet.Placement{Protocol: archive.Protocol}, description: next}}}, true)
			require.Equal(t, c.detached, len(e.detachedSegments(e.log(1))) > 0, name)
		})
	}
}
