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

func markedWith(t *testing.T, restore uint64) uint64 {
	return trimmedChain(t, Head{Branches: []Branch{{Restore: restore}}}, nil).Mark(99)
}

func branchAt(restore uint64, p batch.Position) Branch { return Branch{Restore: restore, From: &p} }

func refuses(c *Chain, id uint64, p batch.Position) bool {
	return c.Disowns(id, p) || c.MayHideFork(id, p)
}

// Restore 12 may have come before restore 11 or after it, whichever of them the list has first.
func TestARestoreWithoutMarksIsDoubtedUntilALaterBranchBegins(t *testing.T) {
	branches := []Branch{branchAt(11, 10), branchAt(13, 40)}
	allMarked := trimmedChain(t, Head{Restores: []uint64{11, 13}, Branches: branches}, nil)
	for _, restores := range [][]uint64{{11, 12, 13}, {12, 11, 13}} {
		c := trimmedChain(t, Head{Restores: restores, Branches: branches}, nil)
		for p := range batch.Position(60) {
			require.Equal(t, p <= 40, c.MayHideFork(markedWith(t, 11), p), "at %d", p)
			require.True(t, refuses(c, markedWith(t, 12), p), "at %d", p)
			require.False(t, refuses(c, markedWith(t, 13), p), "at %d", p)
			require.False(t, allMarked.MayHideFork(99, p), "at %d", p)
		}
	}
}

// Restore 12 made no marks. Restore 11 came next, and went on at position 10.
func TestARestoreKeepsTheOrderOfEarlierOnes(t *testing.T) {
	restores := []uint64{11, 12, 13}
	branches := Branched(&Head{Restores: []uint64{12, 11}, Branches: []Branch{branchAt(11, 10)}}, restores, true)
	c := trimmedChain(t, Head{Restores: restores, Branches: branches}, nil)
	for p := range batch.Position(60) {
		require.Equal(t, p <= 10, refuses(c, markedWith(t, 11), p), "at %d", p)
		require.True(t, refuses(c, markedWith(t, 12), p), "at %d", p)
	}
	require.Equal(t, branches, Branched(&c.Head, restores, true), "a later round of the same restore")
}

// The last that is known of restore 11 is that the log had not gone on yet. Restore 12 goes on at position 10.
func TestARestoreThatIsRepeatedBeforeTheLogWentOnLeavesNoDoubt(t *testing.T) {
	restores := []uint64{11, 12}
	for _, current := range []bool{true, false} {
		branches := Branched(&Head{Restores: restores[:1], Branches: []Branch{{Restore: 11}}}, restores, current)
		branches[1] = branchAt(12, 10)
		c := trimmedChain(t, Head{Restores: restores, Branches: branches}, nil)
		require.Equal(t, !current, refuses(c, 99, 10))
		require.True(t, refuses(c, markedWith(t, 11), 11), "it did go on, on disks that are lost")
		require.False(t, refuses(c, markedWith(t, 12), 11))
	}
}

// Release 0.2.1 restored a standby twice, and dropped the branch of restore 11, which had not begun.
func TestARestoreDoesNotForkWhatAStandbyHasCopied(t *testing.T) {
	twice := Head{Restores: []uint64{11, 12}, Branches: []Branch{{Restore: promotion}, {Restore: 12}}}
	promoted := Head{Restores: twice.Restores, Branches: []Branch{branchAt(promotion, 40), branchAt(12, 40)}}
	again := func(h Head, current bool) Head {
		restores := []uint64{11, 12, 13}
		return Head{Restores: restores, Branches: Branched(&h, restores, current)}
	}
	for name, c := range map[string]*Chain{
		"a standby":      trimmedChain(t, twice, &Source{}),
		"restored again": trimmedChain(t, again(twice, true), &Source{}),
		"promoted":       trimmedChain(t, promoted, (&Source{}).LeftAt(40)),
	} {
		for _, id := range []uint64{99, markedWith(t, promotion), markedWith(t, 11), markedWith(t, 12)} {
			require.False(t, refuses(c, id, 40), "%s, for %x", name, id)
		}
	}
	require.True(t, refuses(trimmedChain(t, promoted, (&Source{}).LeftAt(40)), 99, 41), "beyond the promotion")

	// Restore 13 has only an old record, so the standby may have been promoted after restore 12.
	c := trimmedChain(t, again(twice, false), &Source{})
	require.True(t, refuses(c, markedWith(t, 12), 40))
	require.False(t, refuses(c, 99, 40))
}
