package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/loglet"
)

// A striped successor may be dropped after its second stripe has committed. Once its first has, only a clone can have another in its place.
func TestOneStripeOfADroppedSuccessorDoesNotDetachTheBackup(t *testing.T) {
	for _, firstStripe := range []loglet.Offset{0, 8} {
		known, err := (*chain.Chain)(nil).Apply("log", 0, &chain.Change{
			Head:     chain.Head{ID: 1, Recovery: new(chain.Recovery)},
			Segments: []*chain.Segment{{ID: 2, Placement: loglet.Placement{ID: 2}, Restored: &batch.Boundary{Offset: 3}}},
		})
		require.NoError(t, err)
		other := &traces{description: &chain.Description{Segment: chain.Segment{ID: 1}}}
		for stripe, commit := range []loglet.Offset{firstStripe, 8} {
			contents := disk.Contents{Stored: []disk.Range{{To: 9}}, Commit: commit}
			other.copies = append(other.copies, foundCopy{"a", copyReport{Contents: contents, Index: loglet.Offset(stripe), Width: 2}})
		}
		other.copies[0].Description = other.description.Encode()
		e := &evidence{segments: map[uint64]*traces{1: other}}
		l := &logEvidence{known: known, records: make([]LogRecord, 1), described: []*traces{other}}
		require.Equal(t, firstStripe > 0, e.detachedBackup(l), "the first stripe has committed %d batches", firstStripe)
	}
}

// The missing machines may have the backup's segments, or it may be a clone's.
func TestABackupThatHasTrimmedAllThatTheDisksKnowIsDetachedThoughMachinesAreMissing(t *testing.T) {
	placement := loglet.Placement{ID: 2, Members: []loglet.Member{{Node: "a"}, {Node: "b"}, {Node: "c"}}}
	known, err := (*chain.Chain)(nil).Apply("log", 0, &chain.Change{
		Head:     chain.Head{ID: 1, First: 5, Trim: 50, Recovery: new(chain.Recovery)},
		Segments: []*chain.Segment{{Number: 5, ID: 2, Start: 50, Placement: placement, Restored: &batch.Boundary{Offset: 3, Position: 52}}},
	})
	require.NoError(t, err)
	e := &evidence{segments: map[uint64]*traces{}, diskLost: []string{"b", "c"}}
	record := LogRecord{Open: chain.Link{Number: 1, ID: 1, End: batch.Boundary{Offset: 2, Position: 9}}}
	require.True(t, e.detachedBackup(&logEvidence{known: known, records: []LogRecord{record}}))
}

// A machine that missed an accepted loss has answered first, so the chain has the segments that were given up. The log used their numbers again.
func TestAChainOfSegmentsThatWereGivenUpIsNotDetached(t *testing.T) {
	const resumed = 2e15
	placement := loglet.Placement{ID: 2, Members: []loglet.Member{{Node: "a"}, {Node: "b"}, {Node: "c"}}}
	known, err := (*chain.Chain)(nil).Apply("log", 0, &chain.Change{
		Head:     chain.Head{ID: 1, First: 10, Trim: 130, LostTo: resumed, Recovery: &chain.Recovery{Inventoried: true}},
		Segments: []*chain.Segment{{Number: 10, ID: 2, Start: 127, Placement: placement, Restored: &batch.Boundary{Offset: 3, Position: 140}}},
	})
	require.NoError(t, err)
	e := &evidence{segments: map[uint64]*traces{}}
	record := LogRecord{LostTo: resumed, Open: chain.Link{Number: 8, ID: 1, End: batch.Boundary{Offset: 3, Position: resumed + 1}}}
	require.False(t, e.detachedBackup(&logEvidence{known: known, records: []LogRecord{record}}))
}

// The only machine has copies of segment 1. It saw segment 6 open, and heard of no commit there.
func TestABackupThatLeadsToTheSegmentThatTheDisksLastSawIsNotDetached(t *testing.T) {
	placement := loglet.Placement{ID: 2, Members: []loglet.Member{{Node: "b"}, {Node: "c"}, {Node: "d"}}}
	known, err := (*chain.Chain)(nil).Apply("log", 0, &chain.Change{
		Head: chain.Head{ID: 1, First: 5, Trim: 50, Recovery: new(chain.Recovery)},
		Segments: []*chain.Segment{
			{Number: 5, ID: 2, Start: 50, Placement: placement, End: &batch.Boundary{Offset: 3, Position: 52}},
			{Number: 6, ID: 3, Start: 52, Placement: placement, Restored: &batch.Boundary{Offset: 3, Position: 54}},
		},
	})
	require.NoError(t, err)
	old := &traces{description: &chain.Description{Segment: chain.Segment{Number: 1, ID: 1}}}
	old.copies = []foundCopy{{"a", copyReport{Contents: disk.Contents{Stored: []disk.Range{{To: 2}}}, Width: 1}}}
	e := &evidence{segments: map[uint64]*traces{1: old}}
	for seen, detached := range map[uint64]bool{3: false, 4: true} {
		l := &logEvidence{known: known, described: []*traces{old}, records: []LogRecord{{Open: chain.Link{Number: 6, ID: seen}}}}
		require.Equal(t, detached, e.detachedBackup(l), "with the ID %d", seen)
	}
}
