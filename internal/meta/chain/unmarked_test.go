package chain

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
)

// trimmedChain has dropped every segment before position 60.
func trimmedChain(t *testing.T, head Head, source *Source) *Chain {
	head.ID, head.First, head.Trim = 1, 6, 60
	open := &Segment{Number: 6, ID: 7, Start: 60, Placement: loglet.Placement{Protocol: "quorum", ID: 7}, Source: source}
	c, err := (*Chain)(nil).Apply("log", 1, &Change{Head: head, Segments: []*Segment{open}})
	require.NoError(t, err)
	return c
}

func TestACopyWithoutMarksDoubtsOnlyWhatLiesBeyondItsPromotion(t *testing.T) {
	c := trimmedChain(t, Head{}, (&Source{}).LeftAt(15))
	for p := range batch.Position(60) {
		require.Equal(t, p > 15, c.MayHideFork(99, p), "at %d", p)
	}
}

func TestARestoreWithoutMarksIsDoubtedUntilALaterBranchBegins(t *testing.T) {
	first, last := Branch{Restore: 11, From: new(batch.Position(10))}, Branch{Restore: 13, From: new(batch.Position(40))}
	markedWith := func(restore uint64) uint64 {
		return trimmedChain(t, Head{Branches: []Branch{{Restore: restore}}}, nil).Mark(99)
	}
	c := trimmedChain(t, Head{Restores: []uint64{11, 12, 13}, Branches: []Branch{first, last}}, nil)
	allMarked := trimmedChain(t, Head{Restores: []uint64{11, 13}, Branches: []Branch{first, last}}, nil)
	for p := range batch.Position(60) {
		require.Equal(t, p <= 40, c.MayHideFork(markedWith(11), p), "at %d", p)
		require.False(t, c.MayHideFork(markedWith(12), p), "at %d", p)
		require.False(t, allMarked.MayHideFork(99, p), "at %d", p)
	}
}
