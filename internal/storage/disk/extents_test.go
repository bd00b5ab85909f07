package disk_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/storage/disk/memfs"
)

func TestReportedExtentsStayAsTheyAreUntilTheNextReport(t *testing.T) {
	r := start(t, memfs.New())
	r.store.Expect(map[uint64]uint64{9: 4096})
	r.writeEach(1, 0, 1)
	r.writeEach(2, 0, 1)
	reported := r.store.ChangedExtents()
	first := maps.Clone(reported)

	r.writeEach(1, 1, 2)
	r.store.Settled(2)
	r.writeEach(3, 0, 1)
	require.Equal(t, first, reported)

	next := r.store.ChangedExtents()
	require.Equal(t, []uint64{1, 2, 3}, slices.Sorted(maps.Keys(next)))
	require.Zero(t, next[2])
	require.NotZero(t, next[3])
	require.Equal(t, []uint64{1, 3, 9}, r.store.Unsettled())
	require.Greater(t, next[1], first[1])
	require.EqualValues(t, 4096, first[9])
	require.Empty(t, r.store.ChangedExtents())
}
