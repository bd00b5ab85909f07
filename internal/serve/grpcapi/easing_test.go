package grpcapi

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/cluster/health"
)

// steadyNodes have long been up, with these duties. The first is n0, which sequences.
func steadyNodes(duties ...int) (peers []*health.Peer) {
	for i, duty := range duties {
		peers = append(peers, &health.Peer{Name: fmt.Sprint("n", i), Up: true, Report: health.Report{Duty: duty}})
	}
	peers[0].Load = 1
	return peers
}

func TestOnlyASequencerThatIsClearlyTheBusiestAsksItsClientsToMove(t *testing.T) {
	now := time.Unix(1e9, 0)
	edited := func(edit func([]*health.Peer)) []*health.Peer {
		peers := steadyNodes(80, 20, 20)
		edit(peers)
		return peers
	}
	for name, c := range map[string]struct {
		peers   []*health.Peer
		clients int
		asked   int
	}{
		"the others have room":     {steadyNodes(80, 20, 20), 6000, 100},
		"a node is long dead":      {edited(func(p []*health.Peer) { p[1].Up, p[1].Duty = false, 99 }), 6000, 100},
		"a few heavy writers":      {steadyNodes(80, 20, 20), 12, 0},
		"a light load":             {steadyNodes(20, 1, 1), 6000, 0},
		"another is about as busy": {steadyNodes(60, 20, 55), 6000, 0},
		"it is alone":              {steadyNodes(80), 6000, 0},
		"it sequences nothing":     {edited(func(p []*health.Peer) { p[0].Load = 0 }), 6000, 0},
		"a node has just failed":   {edited(func(p []*health.Peer) { p[1].Up, p[1].Since = false, now }), 6000, 0},
	} {
		var e easing
		e.review(now, "n0", c.peers, c.clients, time.Millisecond)
		require.False(t, e.asks(0, new(time.Duration)), "%s: a moment's load moved a client", name)
		e.review(now.Add(easeAfter), "n0", c.peers, c.clients, time.Millisecond)
		asked := 0
		for e.asks(0, new(time.Duration)) {
			asked++
		}
		require.Equal(t, c.asked, asked, name)
	}
}

func TestAStreamThatStaysDoesNotUseUpTheOthersTurnsToMove(t *testing.T) {
	e, again := easing{left: 10}, time.Duration(0)
	require.True(t, e.asks(0, &again))
	require.False(t, e.asks(time.Second, &again))
	require.True(t, e.asks(easeAgain, &again))
	require.Equal(t, 8, e.left)
}
