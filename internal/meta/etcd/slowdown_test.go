package etcd

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
)

type tickCounter struct {
	raft.Node
	ticks int
}

func (c *tickCounter) Tick() { c.ticks++ }

func TestRaftsClockSlowsWithTheDisks(t *testing.T) {
	var (
		node     tickCounter
		slowdown Slowdown
	)
	g := &gate{Node: &node, slowdown: &slowdown, floor: new(Position)}
	passedOf100 := func() int {
		node.ticks = 0
		for range 100 {
			g.Tick()
		}
		return node.ticks
	}
	require.Equal(t, 100, passedOf100())
	slowdown.Set(2500 * time.Millisecond)
	require.Equal(t, 40, passedOf100())
	slowdown.Set(time.Second)
	require.Equal(t, 100, passedOf100())
}
