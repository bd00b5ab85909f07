package node

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

// servePeer listens as a node does, gives that answer for its node info, and returns its address.
func servePeer(t *testing.T, answer http.HandlerFunc) string {
	ports, err := localcluster.ReservePorts()
	require.NoError(t, err)
	t.Cleanup(ports.Release)
	address := fmt.Sprint("127.0.0.1:", ports.First)
	for _, port := range []int{httpPort, meshPort} {
		listener, err := net.Listen("tcp", shift(address, port))
		require.NoError(t, err)
		server := &http.Server{Handler: answer}
		go server.Serve(listener)
		t.Cleanup(func() { server.Close() })
	}
	return address
}

func busy(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }

// says answers as a peer that has the node "a" at an address.
func says(address string, heard vouch.Counter) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(nodeInfo{charter: charter{Cluster: "c", Nodes: map[string]string{"a": address}}, Heard: map[string][]vouch.Counter{"a": {heard}}})
	}
}

// startingNode is the node "a" before it has registered. Every node is a voter.
func startingNode(t *testing.T, nodes map[string]string, own vouch.Counter) *incarnation {
	r := &incarnation{config: Config{Name: "a", Advertise: nodes["a"], Logger: slog.New(slog.DiscardHandler)}, dataDir: new(dataDir), engine: &engine.Engine{Incarnation: 3}}
	m := &memory{Node: "a", Disk: own.Disk, Address: nodes["a"], charter: charter{Cluster: "c", Nodes: nodes}}
	for name := range nodes {
		m.Members.Memberships = append(m.Members.Memberships, etcd.Membership{Name: name})
	}
	r.dataDir.memory.Store(m)
	r.nameCheck.found.Own = []vouch.Counter{own}
	r.ctx, r.cancel = context.WithCancelCause(t.Context())
	return r
}

// Any peer that heard this machine's count would refute the copy of its directory, on which the node now runs.
func TestADirectoryThatWasLeftBehindConnectsToNoPeer(t *testing.T) {
	here, there := servePeer(t, busy), servePeer(t, busy)
	before := vouch.Counter{Disk: 7, Incarnation: 1, Count: 9}
	missed, knows := says(here, before), says(there, vouch.Counter{Disk: 7, Boot: 1, Incarnation: 2, Count: 1})
	slow := func(w http.ResponseWriter, r *http.Request) {
		select {
		case <-time.After(nodeInfoTimeout * 3 / 2):
			knows(w, r)
		case <-r.Context().Done():
		}
	}
	for name, c := range map[string]struct {
		dialed, other http.HandlerFunc
		refusal       string
	}{
		"that has missed the move": {missed, knows, "has moved to"},
		"that is slow to answer":   {slow, missed, "has moved to"},
		"that gives no answer":     {busy, missed, "503"},
		"unless none knows of it":  {missed, busy, ""},
	} {
		t.Run(name, func(t *testing.T) {
			nodes := map[string]string{"a": here, "b": servePeer(t, c.dialed), "c": servePeer(t, c.other)}
			r := startingNode(t, nodes, before)
			conn, err := r.dialPeer(t.Context(), shift(nodes["b"], meshPort))
			if c.refusal != "" {
				require.ErrorContains(t, err, c.refusal)
				return
			}
			require.NoError(t, err)
			conn.Close()
		})
	}
}

func (r *incarnation) connectTo(peer string) error {
	conn, err := r.dialPeer(r.ctx, shift(peer, meshPort))
	if err == nil {
		conn.Close()
	}
	return err
}

func TestAStartingNodeDoesNotWaitForAPeerThatCannotAloneKnowOfAMove(t *testing.T) {
	own := vouch.Counter{Disk: 7, Incarnation: 1, Count: 9}
	nodes := map[string]string{"a": servePeer(t, busy)}
	for _, name := range []string{"b", "c", "d"} {
		nodes[name] = servePeer(t, says(nodes["a"], own))
	}
	nodes["e"] = servePeer(t, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	returned := make(chan struct{})
	go func() {
		startingNode(t, nodes, own).askAllAboutName(time.Hour)
		close(returned)
	}()
	select {
	case <-returned:
	case <-time.After(time.Minute):
		t.Fatal("the node still waits for the silent peer")
	}
}

func TestAPeerWhoseHTTPPortIsFullIsSpokenToInTheEnd(t *testing.T) {
	t.Parallel()
	nodes := map[string]string{"a": servePeer(t, busy), "b": servePeer(t, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })}
	r := startingNode(t, nodes, vouch.Counter{Disk: 7})
	require.Eventually(t, func() bool { return r.connectTo(nodes["b"]) == nil }, time.Minute, 100*time.Millisecond)
}

func TestANodeThatAPeerHasAtAFormerAddressWaitsForAnotherPeer(t *testing.T) {
	own, other := vouch.Counter{Disk: 7, Incarnation: 1, Count: 9}, vouch.Counter{Disk: 7, Boot: 1, Incarnation: 2, Count: 1}
	here, former := servePeer(t, busy), servePeer(t, busy)
	nodes := map[string]string{"a": here, "b": servePeer(t, says(former, other))}
	r := startingNode(t, nodes, own)
	r.dataDir.get().FormerAddresses = []string{former}
	require.ErrorIs(t, r.connectTo(nodes["b"]), errDisputed)
	require.NoError(t, r.connectTo(servePeer(t, says(here, own))))
	require.NoError(t, r.connectTo(nodes["b"]))
}

func TestAPeerThatHasLongDisputedTheNameIsNotPassedForOneLostAnswer(t *testing.T) {
	here, former := servePeer(t, busy), servePeer(t, busy)
	var silent atomic.Bool
	peer := servePeer(t, func(w http.ResponseWriter, r *http.Request) {
		if silent.Load() {
			busy(w, r)
		} else {
			says(former, vouch.Counter{Disk: 7, Boot: 1, Incarnation: 2, Count: 1})(w, r)
		}
	})
	r := startingNode(t, map[string]string{"a": here, "b": peer}, vouch.Counter{Disk: 7, Incarnation: 1, Count: 9})
	r.dataDir.get().FormerAddresses = []string{former}
	r.nameCheck.firstAsked.Store(peer, time.Now().Add(-time.Hour))
	answered := time.Now()
	require.ErrorIs(t, r.connectTo(peer), errDisputed)
	silent.Store(true)
	if r.connectTo(peer) == nil {
		require.GreaterOrEqual(t, time.Since(answered), nameCheckTimeout, "the peer has been passed")
	}
}
