package grpcapi

import (
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/control/controller"
	"github.com/switchyard-log/switchyard/internal/serve/overload"
)

const (
	// When a node is lost, its clients and those that had it as their spare all need a new spare. Each waits for a
	// random part of this much for every client that a node has, so all nodes together get a few thousand connections a second.
	spreadPerClient, spreadPerTLSClient = 250 * time.Microsecond, time.Millisecond
	// A client asks once for each silence, so only a flood of questions has to wait for this.
	questionSpacing = 10 * time.Millisecond
)

// watchers are the calls of WatchNode, by the node that each watches.
type watchers struct {
	count atomic.Int64

	mu     sync.Mutex
	byNode map[string]map[*watcher]struct{}
}

type watcher struct {
	stream api.Log_WatchNodeServer
	// due is set while a goroutine is on its way to say that the node is lost.
	due atomic.Bool

	mu    sync.Mutex // orders the responses
	node  string
	ended bool
	// inUse is called when the client is told to move here, so that its connection is no longer closed as a spare.
	inUse func()
}

// WatchNode implements [api.LogServer].
func (s *Server) WatchNode(stream api.Log_WatchNodeServer) error {
	w := &watcher{stream: stream}
	s.watchers.count.Add(1)
	defer func() {
		s.watchers.count.Add(-1)
		s.watchers.watch(w, "")
		w.mu.Lock()
		defer w.mu.Unlock()
		w.ended = true
	}()
	for asked := (time.Time{}); ; asked = time.Now() {
		req, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err == nil && req.Node != "" {
			err = controller.CheckName("node", req.Node)
		}
		if err != nil {
			return public(err)
		}
		if asked.IsZero() && req.Node != "" {
			release, ok := overload.Spare(stream.Context())
			if !ok {
				return api.Errorf(api.Error_REFUSED, "this node is short of file descriptors, and takes no spare connections")
			}
			defer release()
			w.inUse = release
		}
		time.Sleep(questionSpacing - time.Since(asked))
		s.watchers.watch(w, req.Node)
		if err := s.respond(w); err != nil {
			return err
		}
	}
}

// watch changes the node that a call watches. It is called only by the call's handler.
func (ws *watchers) watch(w *watcher, node string) {
	w.mu.Lock()
	before := w.node
	w.node = node
	w.mu.Unlock()

	ws.mu.Lock()
	defer ws.mu.Unlock()
	delete(ws.byNode[before], w)
	if len(ws.byNode[before]) == 0 {
		delete(ws.byNode, before)
	}
	if node == "" {
		return
	}
	if ws.byNode[node] == nil {
		ws.byNode[node] = map[*watcher]struct{}{}
	}
	ws.byNode[node][w] = struct{}{}
}

// tell has the clients of a node leave it. A client that does not read holds up no other.
func (s *Server) tell(node string) {
	s.watchers.mu.Lock()
	defer s.watchers.mu.Unlock()
	for w := range s.watchers.byNode[node] {
		if !w.due.Swap(true) {
			go func() { _ = s.respond(w) }() // The handler learns of a failure for itself.
		}
	}
}

func (s *Server) respond(w *watcher) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.due.Store(false)
	if w.ended {
		return nil
	}
	spread := spreadPerClient
	if s.Keyring != nil {
		spread = spreadPerTLSClient
	}
	response := &api.WatchNodeResponse{
		Node: s.Engine.Name, Serving: s.serving(), InTouch: s.inTouch(),
		SpreadMs: uint32(s.watchers.count.Load() * int64(spread) / int64(time.Millisecond)),
	}
	if r := s.routing.Load(); r != nil {
		response.Leave = response.Serving && slices.Contains(r.lost, w.node)
		response.Endpoints, response.SameZone = r.stay.Endpoints, r.sameZone
	}
	if response.Leave && w.inUse != nil {
		w.inUse()
	}
	return w.stream.Send(response)
}
