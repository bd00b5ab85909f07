package metastore

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARestoreForgetsARetirementThatWasUnderWay(t *testing.T) {
	for before, after := range map[NodeState]NodeState{Serving: Serving, Retiring: Serving, Retired: Retired} {
		pairs := (&Backup{Nodes: []Node{{Name: "n5", State: before}}}).pairs(1, time.Time{})
		var n Node
		require.NoError(t, decode(pairs[slices.IndexFunc(pairs, func(p Pair) bool { return p.Key == nodePrefix+"n5" })], &n))
		require.Equal(t, after, n.State)
	}
}

func TestARevisionOfOneRestoredStoreIsLateInTheNextWhateverTheirIDs(t *testing.T) {
	restored := func(id uint64, now time.Time) *Store {
		s := new(Store)
		require.NoError(t, decode(NoBackup().pairs(id, now)[0], &s.restoration))
		return s
	}
	now := time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)
	first := restored(1, now)
	require.EqualValues(t, 100, first.FromClient(first.ForClient(100)))
	for id := range uint64(20_000) {
		require.Greater(t, restored(id+2, now.Add(time.Second)).FromClient(first.ForClient(100)), Revision(1<<39))
	}
}
