package client

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
)

// respell has each node advertise another endpoint than the client's.
func respell(f *fakeCluster) {
	for i, n := range f.nodes {
		n.advertised = fmt.Sprint("pod-", i, ":7400")
		f.up = append(f.up, n.advertised)
	}
}

func TestOnlyAHeavyWriterLooksForASequencerThatItSpellsDifferently(t *testing.T) {
	f := startFake(t, 5, respell)
	sequencer := f.nodes[4]
	f.locked(func() { f.sequencer = sequencer.advertised })
	l := newNumberedWriter(t, f.dial(t))
	l.send(1000)
	l.wantAllLanded(f)
	for _, n := range f.nodes[2:] { // The first two have the active connection and the spare.
		require.Zero(t, n.accepted.Load(), "a light writer has connected to %s", n.advertised)
	}
	large := make([]byte, api.MaxBatchBytes)
	for len(l.sent) < 1200 && sequencer.streams.Load() == 0 {
		large[0]++
		l.sendBatch(Batch{Entries: [][]byte{large}})
	}
	l.send(1)
	l.wantAllLanded(f)
	require.NotZero(t, sequencer.streams.Load(), "a heavy writer stayed")
	require.LessOrEqual(t, f.nodes[3].accepted.Load(), int64(1), "a node is asked once who it is")
}

func TestAReaderTakesStripesFromServersThatItSpellsDifferently(t *testing.T) {
	f := startFake(t, 3, respell)
	f.fill(60)
	ctx, shares := bounded(t), []*atomic.Int64{{}, {}, {}}
	for i, n := range f.nodes {
		n.onReadRequest = func(request *api.ReadRequest) error {
			if request.Stripe {
				shares[i].Add(1)
				for slices.ContainsFunc(shares, func(n *atomic.Int64) bool { return n.Load() == 0 }) && ctx.Err() == nil {
					time.Sleep(time.Millisecond) // No share is served until every node has one.
				}
			}
			return nil
		}
		n.onRead = func(response *api.ReadResponse) error {
			response.SegmentId, response.Stripes = 1, &api.Stripes{Batches: 1, Entries: 6, Committed: 60, StripeServers: f.up}
			return nil
		}
	}
	c := f.dial(t)
	if c.nodes.onlyGRPC {
		t.Skip("a client takes no stripes by gRPC")
	}
	read := 0
	for _, err := range c.Log("log").Read(ctx) {
		require.NoError(t, err)
		read++
	}
	require.Equal(t, 60, read)
	for i := range shares {
		require.NotZero(t, shares[i].Load(), "node %d was asked for no share", i)
	}
}

func greetingOf(name string) *api.WatchNodeResponse {
	return &api.WatchNodeResponse{Node: name, Endpoint: name + ":1"}
}

func TestTheClustersVerdictsApplyToNodesThatHaveSaidWhoTheyAre(t *testing.T) {
	ns := newNodes([]string{"a.svc:1", "b.svc:1", "c.svc:1"}, options{})
	a, b, c := ns.all[0], ns.all[1], ns.all[2]
	ns.introduce(a, greetingOf("a"))
	ns.introduce(b, greetingOf("b"))
	require.Same(t, b, ns.next([]string{"b:1"}))

	ns.list([]string{"a:1", "c:1"})
	require.Equal(t, []bool{false, true, false}, []bool{a.gone, b.gone, c.gone})
	require.Same(t, c, ns.spareFor(&conn{node: a}))
	ns.blame(c, errSilent)
	require.Same(t, b, ns.spareFor(&conn{node: a}), "b may only have moved")

	ns.introduce(b, &api.WatchNodeResponse{Node: "b", Endpoint: "moved:1"})
	require.Same(t, b, ns.usable("moved:1"))
}

func TestAnEndpointAtWhichSeveralNodesAnswerStandsForNone(t *testing.T) {
	ns := newNodes([]string{"east:1", "west:1"}, options{})
	for _, name := range []string{"a", "b", "a"} {
		ns.introduce(ns.all[0], greetingOf(name))
	}
	ns.list([]string{"c:1"})
	require.Nil(t, ns.find("a:1"))
	require.False(t, ns.all[0].gone)

	only := newNodes([]string{"balancer:1"}, options{})
	only.introduce(only.all[0], greetingOf("a"))
	only.list([]string{"a:1", "b:1"})
	require.NotNil(t, only.spareFor(&conn{node: only.all[0]}))
}

func TestTwoEndpointsOfOneNodeCountAsOne(t *testing.T) {
	ns := newNodes([]string{"a.svc:1", "alias:1", "b.svc:1"}, options{})
	a, alias, b := ns.all[0], ns.all[1], ns.all[2]
	ns.introduce(a, greetingOf("a"))
	ns.introduce(alias, greetingOf("a"))
	ns.introduce(b, greetingOf("b"))
	ns.list([]string{"a:1", "b:1"})
	require.Same(t, b, ns.spareFor(&conn{node: a}))

	heavy := &router{nodes: ns, heavy: true, active: &conn{node: alias}, sequencer: "a:1", standby: "b:1"}
	require.Same(t, b, heavy.preferredSpare(), "the router is at the sequencer already")
	heavy.active, heavy.spare, heavy.sequencer, heavy.standby = &conn{node: b}, &conn{node: alias}, "b:1", "a:1"
	require.Nil(t, heavy.preferredSpare(), "its spare is at the standby already")

	ns.blame(b, errSilent)
	require.Same(t, alias, ns.spareFor(&conn{node: a}), "it may be a load balancer")
}
