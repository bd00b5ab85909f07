package chain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// A node saw a segment sealed by a handover that the store never recorded, and that an operator has given up since.
func TestARevisionNeitherSealsASegmentNorLengthensIt(t *testing.T) {
	stored, err := (*chain.Chain)(nil).Apply("log", 1, chain.Create(chain.SwapRequest{}, chain.Segment{ID: 1}))
	require.NoError(t, err)
	sealedAt := func(end batch.Boundary) *chain.Chain {
		return stored.After(stored.HandOver(end, chain.Successor{Segment: chain.Segment{ID: 2}}))
	}
	seen := sealedAt(batch.Boundary{Offset: 5, Position: 5})
	revision := []*chain.Segment{seen.Segment(0).Revised(func(s *chain.Segment) { s.Whole = true })}

	require.NotNil(t, seen.Revise(revision))
	require.Nil(t, stored.Revise(revision))
	require.Nil(t, sealedAt(batch.Boundary{Offset: 3, Position: 3}).Revise(revision))
}
