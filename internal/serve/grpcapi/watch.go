package grpcapi

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/control/controller"
	"github.com/switchyard-log/switchyard/internal/serve/auth"
	"github.com/switchyard-log/switchyard/internal/serve/overload"
	"github.com/switchyard-log/switchyard/internal/transport/direct"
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
	// announced is the count when all were last told the spread, or the least since.
	announced atomic.Int64

	mu     sync.Mutex
	byNode map[string]map[*watcher]struct{}
}

// add counts a call, and reports whether the spread that the others know is now too short. A client whose spare dies
// hears nothing more from it. If the early clients of a large fleet still took it to be small, they would all connect at once.
func (ws *watchers) add() (outgrown bool) {
	const leastGrowth = 500
	count, announced := ws.count.Add(1), ws.announced.Load()
	outgrown = count >= announced+max(announced/4, leastGrowth)
	return (outgrown || count < announced) && ws.announced.CompareAndSwap(announced, count) && outgrown
}

// A watcher is one call. It has either a polled connection or, by gRPC, a stream.
type watcher struct {
	server *Server
	conn   *direct.PolledConn
	stream *watchStream
	// node is guarded by the lock of the watchers.
	node string
	// inUse is called when the client is told to move here or the call ends, so that its connection is no longer closed as a spare.
	inUse func()

	// These belong to whoever receives the questions.
	asked        time.Time
	caller       *auth.Caller
	stopWatching func() bool // for the lapse of the caller's token
}

// A watchStream may block, so a goroutine is started for each response that its handler does not send.
type watchStream struct {
	api.Log_WatchNodeServer
	// due is set while a goroutine is on its way to say that the node is lost.
	due atomic.Bool

	mu    sync.Mutex // orders the responses
	ended bool
}

// WatchNode implements [api.LogServer].
func (s *Server) WatchNode(stream api.Log_WatchNodeServer) error {
	req, err := receiveQuestion(stream)
	if req == nil {
		return err
	}
	w := &watcher{server: s, inUse: func() {}}
	if req.Node != "" {
		var ok bool
		if w.inUse, ok = overload.Spare(stream.Context()); !ok {
			return api.Errorf(api.Error_REFUSED, "this node is short of file descriptors, and takes no spare connections")
		}
	}
	if s.watchers.add() {
		go s.tellAll()
	}
	if w.conn = direct.Poll(stream.Context()); w.conn != nil {
		w.servePolled(auth.From(stream.Context()), req.Node)
		return nil
	}

	w.stream = &watchStream{Log_WatchNodeServer: stream}
	defer func() {
		w.leave()
		w.stream.mu.Lock()
		defer w.stream.mu.Unlock()
		w.stream.ended = true
	}()
	for ; req != nil; req, err = receiveQuestion(stream) {
		time.Sleep(questionSpacing - time.Since(w.asked))
		w.watch(req.Node)
		if err := w.respond(); err != nil {
			return err
		}
		w.asked = time.Now()
	}
	return err
}

// receiveQuestion returns nil once there will be no more.
func receiveQuestion(stream api.Log_WatchNodeServer) (*api.WatchNodeRequest, error) {
	req, err := stream.Recv()
	if errors.Is(err, io.EOF) {
		return nil, nil
	} else if err == nil {
		err = checkQuestion(req)
	}
	if err != nil {
		return nil, public(err)
	}
	return req, nil
}

func checkQuestion(req *api.WatchNodeRequest) error {
	if req.Node == "" {
		return nil
	}
	return controller.CheckName("node", req.Node)
}

// servePolled leaves the call to its poller. The interceptors will have returned, so the watcher itself heeds the lapse of its caller's token.
func (w *watcher) servePolled(caller *auth.Caller, node string) {
	w.caller = caller
	w.stopWatching = caller.OnLapse(func() { w.conn.End(caller.Explain(context.Canceled)) })
	w.asked = time.Now()
	w.watch(node)
	w.conn.Serve(w)
	w.conn.Resume()
}

// Expect implements [direct.Session].
func (*watcher) Expect(int) bool { return true }

// Receive implements [direct.Session].
func (w *watcher) Receive(message []byte) bool {
	req := new(api.WatchNodeRequest)
	if err := proto.Unmarshal(message, req); err != nil {
		w.conn.End(api.Errorf(api.Error_INVALID, "the message is malformed: %v", err))
		return false
	} else if err := cmp.Or(w.caller.Require(auth.Known, ""), checkQuestion(req)); err != nil {
		w.conn.End(public(err))
		return false
	}
	early := questionSpacing - time.Since(w.asked)
	w.asked = time.Now().Add(max(early, 0))
	w.watch(req.Node)
	if early > 0 {
		time.AfterFunc(early, w.conn.Resume)
	}
	return early <= 0
}

// ReceiveEnd implements [direct.Session].
func (w *watcher) ReceiveEnd(why error) {
	if errors.Is(why, io.EOF) {
		why = nil
	}
	w.conn.End(why)
}

// Closed implements [direct.Session].
func (w *watcher) Closed() {
	w.leave()
	w.stopWatching()
}

func (w *watcher) leave() {
	ws := &w.server.watchers
	ws.count.Add(-1)
	w.inUse()
	ws.mu.Lock()
	defer ws.mu.Unlock()
	ws.move(w, "")
}

// watch changes the node that a call watches. It answers a polled call under the lock, so that no answer passes a newer one.
func (w *watcher) watch(node string) {
	ws := &w.server.watchers
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if ws.move(w, node); w.conn != nil {
		response := w.server.news(node)
		if response.Leave {
			w.inUse()
		}
		w.conn.Send(encodeNews(response))
	}
}

// move is called with the lock held.
func (ws *watchers) move(w *watcher, node string) {
	if node == w.node {
		return
	}
	delete(ws.byNode[w.node], w)
	if len(ws.byNode[w.node]) == 0 {
		delete(ws.byNode, w.node)
	}
	if w.node = node; node == "" {
		return
	}
	if ws.byNode[node] == nil {
		ws.byNode[node] = map[*watcher]struct{}{}
	}
	ws.byNode[node][w] = struct{}{}
}

func (s *Server) tellAll() {
	s.watchers.mu.Lock()
	nodes := slices.Collect(maps.Keys(s.watchers.byNode))
	s.watchers.mu.Unlock()
	for _, node := range nodes {
		s.tell(node)
	}
}

// tell has the clients of a node leave it. A client that does not read holds up no other.
func (s *Server) tell(node string) {
	s.watchers.mu.Lock()
	defer s.watchers.mu.Unlock()
	var out direct.Output
	defer out.Flush()
	response := s.news(node)
	encoded := encodeNews(response)
	for w := range s.watchers.byNode[node] {
		if w.conn != nil {
			out.Send(w.conn, encoded)
		} else if !w.stream.due.Swap(true) {
			go func() { _ = w.respond() }() // The handler learns of a failure for itself.
		}
		if response.Leave {
			w.inUse()
		}
	}
}

// respond sends a stream the news of its node.
func (w *watcher) respond() error {
	w.stream.mu.Lock()
	defer w.stream.mu.Unlock()
	w.stream.due.Store(false)
	if w.stream.ended {
		return nil
	}
	w.server.watchers.mu.Lock()
	response := w.server.news(w.node)
	w.server.watchers.mu.Unlock()
	if response.Leave {
		w.inUse()
	}
	return w.stream.Send(response)
}

// spreadEach is the time that this node allows for each client that is to make a new spare.
func (s *Server) spreadEach() time.Duration {
	if s.Keyring != nil {
		return spreadPerTLSClient
	}
	return spreadPerClient
}

// news is what the watchers of a node are told now.
func (s *Server) news(node string) *api.WatchNodeResponse {
	response := &api.WatchNodeResponse{
		Node: s.Engine.Name, Serving: s.serving(), InTouch: s.inTouch(),
		SpreadMs: uint32(s.watchers.count.Load() * int64(s.spreadEach()) / int64(time.Millisecond)),
	}
	if s.HandshakeBacklog != nil {
		response.HandshakeBacklogMs = uint32(s.HandshakeBacklog().Milliseconds())
	}
	if r := s.routing.Load(); r != nil {
		response.Leave = response.Serving && slices.Contains(r.lost, node)
		response.Endpoint, response.Endpoints, response.SameZone = r.endpoint, r.stay.Endpoints, r.sameZone
	}
	return response
}

func encodeNews(response *api.WatchNodeResponse) []byte {
	encoded, _ := proto.Marshal(response) // It fails only for a string that is not UTF-8, and these are names and addresses.
	return encoded
}
