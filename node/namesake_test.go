package node

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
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

// Any peer that heard this machine's count would refute the copy of its directory, on which the node now runs.
func TestADirectoryThatWasLeftBehindConnectsToNoPeer(t *testing.T) {
	busy := func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }
	here, there := servePeer(t, busy), servePeer(t, busy)
	says := func(address string, heard vouch.Counter) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(nodeInfo{charter: charter{Cluster: "c", Nodes: map[string]string{"a": address}}, Heard: map[string][]vouch.Counter{"a": {heard}}})
		}
	}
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
			r := &incarnation{config: Config{Name: "a", Advertise: here, Logger: slog.New(slog.DiscardHandler)}, dataDir: new(dataDir), engine: &engine.Engine{Incarnation: 3}}
			r.dataDir.memory.Store(&memory{Node: "a", Disk: 7, Address: here, charter: charter{Cluster: "c", Nodes: nodes}})
			r.nameCheck.found.Own = []vouch.Counter{before}
			r.ctx, r.cancel = context.WithCancelCause(t.Context())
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
