package metastore

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnceTheClusterHasManyCursorsEachLogStillGetsAFew(t *testing.T) {
	var (
		m     Cursors
		pairs []Pair
	)
	for i := range manyCursors {
		pairs = append(pairs, Pair{Key: cursorKey(uint64(i/512), fmt.Sprint(i)), Value: encode(0), Revision: 1})
	}
	require.NoError(t, m.apply(pairs, 1, true))
	require.Error(t, m.checkRoom(m.logs[0], "another"))
	require.NoError(t, m.checkRoom(new(logCursors), "snapshots"))

	require.NoError(t, m.apply([]Pair{{Key: pairs[0].Key, Revision: 2}}, 2, false))
	require.NoError(t, m.checkRoom(m.logs[0], "another"))
}
