package metastore

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARestoreForgetsARetirementThatWasUnderWay(t *testing.T) {
	for before, after := range map[NodeState]NodeState{Serving: Serving, Retiring: Serving, Retired: Retired} {
		pairs := (&Backup{Nodes: []Node{{Name: "n5", State: before}}}).pairs(1)
		var n Node
		require.NoError(t, decode(pairs[slices.IndexFunc(pairs, func(p Pair) bool { return p.Key == nodePrefix+"n5" })], &n))
		require.Equal(t, after, n.State)
	}
}
