package node

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
)

// Otherwise its witness would refute it just after the founding.
func TestAFounderIsOlderByAnIdleCountUnlessItHasMoved(t *testing.T) {
	before := vouch.NewState("a", 1, 1, vouch.Record{}).Record()
	idle := vouch.NewState("a", 1, 2, before)
	idle.BeginIdle()
	founders := []nodeInfo{{Node: "a", Brought: before.Own}, {Node: "b", Heard: map[string][]vouch.Counter{"a": idle.Record().Own}}}
	assert.Equal(t, []string{"a"}, olderFounders(founders))
	founders[0].Pardons = true
	assert.Empty(t, olderFounders(founders))
}
