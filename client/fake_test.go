package client

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"maps"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/test/bufconn"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/transport/direct"
)

// onlyGRPC is set while the tests run for the second time.
var onlyGRPC bool

// TestMain runs every test by the direct transport, and then by gRPC alone.
func TestMain(m *testing.M) {
	code := m.Run()
	if onlyGRPC = true; code == 0 && flag.Lookup("test.fuzz").Value.String() == "" {
		if code = m.Run(); code != 0 {
			fmt.Println("That was by gRPC alone. By the direct transport every test passed.")
		}
	}
	os.Exit(code)
}

// A fakeCluster is one log in memory, served over real sockets by nodes that a
// test can break. It uses the generated codec, and so checks the client's.
type fakeCluster struct {
	nodes []*fakeNode
	// inMemory, if a script makes it, takes the place of sockets, so that a test can run in virtual time.
	inMemory map[string]*bufconn.Listener
	// refusing is set while no such connection is accepted.
	refusing atomic.Bool
	// keepalive, if set, is the time between an append stream's keepalives, which otherwise come far sooner than a real node's.
	keepalive atomic.Int64

	mu        sync.Mutex
	entries   [][]byte
	trimPoint uint64
	fence     uint64
	answers   map[string][]fakeAnswer // by writer, then by sequence
	forgotten map[string]bool
	horizon   uint64        // the least epoch with which a forgotten writer goes on, if that is not zero
	unborn    string        // a writer whose epoch is beyond the log's age
	full      bool          // the table has room only for a batch whose predecessors are settled
	window    time.Duration // that tail checks tell of
	epoch     uint64        // likewise
	logID     uint64        // likewise
	sequencer string
	standby   string
	up        []string // if set, what the nodes say is up
	lost      []string // the nodes whose clients are told to leave
	spread    time.Duration
	backlog   time.Duration // of handshakes
	lossMark  uint64        // zero, as at an older node, unless a test sets it
	// watches are the calls of WatchNode. Each responds if it is given the node that it watches.
	watches map[*func(lost string)]*fakeNode
	// bufferBytes is the size of each connection in memory.
	bufferBytes int
	requests    []*api.AppendStreamRequest
}

type fakeAnswer struct {
	entries [][]byte
	outcome *api.Outcome
}

type fakeNode struct {
	api.UnimplementedLogServer
	api.UnimplementedAdminServer
	health.UnimplementedHealthServer
	cluster  *fakeCluster
	endpoint string
	sameZone []string
	// advertised, if set, is the node's own spelling of its endpoint.
	advertised string
	server     *grpc.Server
	lines      *direct.Server

	frozen  gate        // nothing is read or written, though TCP connects
	holding gate        // appends wait, and empty responses go on
	mute    atomic.Bool // appends land, and only empty responses are sent
	behind  atomic.Bool // readers get only empty responses
	// cutOff is what the node says in empty responses, while it takes itself to be cut off.
	cutOff atomic.Pointer[api.Routing]
	// advice is what it says once, in its next answer to an append.
	advice atomic.Pointer[api.Routing]
	// lacksALog is set if it cannot reach the sequencer of some other log.
	lacksALog atomic.Bool
	// cutFrom has what it says to the append streams of such logs, which it never answers. The cluster's lock guards it.
	cutFrom map[string]*api.Routing

	// Scripts. An error from one ends the call.
	onRequest func(*api.AppendStreamRequest) error
	onRead    func(*api.ReadResponse) error
	onTail    func() // between reading the tail and answering
	onDelete  func() error

	onReadRequest func(*api.ReadRequest) error

	questions, accepted, conns, streams, landed, tails, swaps atomic.Int64
}

// A gate blocks those who pass while it is shut.
type gate struct{ opened atomic.Pointer[chan struct{}] }

func (g *gate) shut() { g.opened.Store(new(make(chan struct{}))) }

func (g *gate) open() {
	if opened := g.opened.Swap(nil); opened != nil {
		close(*opened)
	}
}

func (g *gate) pass() {
	if opened := g.opened.Load(); opened != nil {
		<-*opened
	}
}

type fakeListener struct {
	net.Listener
	node *fakeNode
}

func (l fakeListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.node.accepted.Add(1)
	l.node.conns.Add(1)
	return &fakeConn{Conn: c, node: l.node}, nil
}

type fakeConn struct {
	net.Conn
	node   *fakeNode
	closed sync.Once
}

func (c *fakeConn) Read(b []byte) (int, error) {
	defer c.node.frozen.pass()
	return c.Conn.Read(b)
}

func (c *fakeConn) Write(b []byte) (int, error) {
	c.node.frozen.pass()
	return c.Conn.Write(b)
}

func (c *fakeConn) Close() error {
	c.closed.Do(func() { c.node.conns.Add(-1) })
	return c.Conn.Close()
}

// startFake starts n nodes, after the scripts have had their way with them.
func startFake(t testing.TB, n int, scripts ...func(*fakeCluster)) *fakeCluster {
	f := &fakeCluster{answers: map[string][]fakeAnswer{}, forgotten: map[string]bool{}, watches: map[*func(string)]*fakeNode{}}
	for range n {
		lines := direct.NewServer(encoding.GetCodecV2(proto.Name), direct.Guards{})
		f.nodes = append(f.nodes, &fakeNode{cluster: f, lines: lines, server: grpc.NewServer(grpc.Creds(lines.Beside(insecure.NewCredentials())))})
	}
	for _, script := range scripts {
		script(f)
	}
	for i, node := range f.nodes {
		var listener net.Listener
		if f.inMemory != nil {
			node.endpoint = fmt.Sprint("node:", i)
			f.inMemory[node.endpoint] = bufconn.Listen(cmp.Or(f.bufferBytes, 1<<20))
			listener = f.inMemory[node.endpoint]
		} else {
			var err error
			listener, err = net.Listen("tcp", "127.0.0.1:0")
			must(t, err)
			node.endpoint = listener.Addr().String()
		}
		health.RegisterHealthServer(node.server, node)
		health.RegisterHealthServer(node.lines, node)
		api.RegisterLogServer(node.server, node)
		api.RegisterLogServer(node.lines, node)
		api.RegisterAdminServer(node.server, node)
		go node.server.Serve(fakeListener{listener, node})
		t.Cleanup(func() {
			node.frozen.open()
			node.holding.open()
			node.stop()
		})
	}
	return f
}

func (n *fakeNode) stop() {
	n.server.Stop()
	n.lines.Stop()
}

// dial returns a client that starts at the first node.
func (f *fakeCluster) dial(t testing.TB) *Client { return f.dialWith(t, InOrder()) }

func (f *fakeCluster) dialWith(t testing.TB, opts ...Option) *Client {
	var endpoints []string
	for _, node := range f.nodes {
		endpoints = append(endpoints, node.endpoint)
	}
	c, err := Dial(endpoints, append([]Option{func(o *options) {
		if o.onlyGRPC = onlyGRPC; f.inMemory != nil {
			o.dial = f.dialInMemory
		}
	}}, opts...)...)
	must(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

func (f *fakeCluster) dialInMemory(ctx context.Context, endpoint string) (net.Conn, error) {
	if f.refusing.Load() {
		return nil, syscall.ECONNREFUSED
	}
	return f.inMemory[endpoint].DialContext(ctx)
}

// declareLost has the other nodes tell a node's clients to leave it.
func (f *fakeCluster) declareLost(n *fakeNode) {
	f.locked(func() {
		f.lost = append(f.lost, n.endpoint)
		for tell := range f.watches {
			go (*tell)(n.endpoint)
		}
	})
}

// watchesAt counts the calls of WatchNode that a node has.
func (f *fakeCluster) watchesAt(n *fakeNode) (count int) {
	f.locked(func() {
		for at := range maps.Values(f.watches) {
			if at == n {
				count++
			}
		}
	})
	return count
}

func (f *fakeCluster) locked(do func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	do()
}

func (f *fakeCluster) contents() (entries []string) {
	f.locked(func() {
		for _, entry := range f.entries {
			entries = append(entries, string(entry))
		}
	})
	return entries
}

func (f *fakeCluster) received() (requests []*api.AppendStreamRequest) {
	f.locked(func() { requests = slices.Clone(f.requests) })
	return requests
}

func (f *fakeCluster) forgetWriters() {
	f.locked(func() {
		for name := range f.answers {
			f.forgotten[name] = true
		}
		f.epoch++
		f.horizon = f.epoch
	})
}

// greet lets an unnamed writer that was forgotten go on with its numbering, if it has taken an epoch since.
func (f *fakeCluster) greet(w *api.Writer) {
	f.locked(func() {
		if f.horizon > 0 && w.GetEpoch() >= f.horizon && !w.Replays {
			delete(f.forgotten, w.Name)
		}
	})
}

func (f *fakeCluster) append(writer string, pipelineStart uint64, b *api.Batch) *api.Outcome {
	f.mu.Lock()
	defer f.mu.Unlock()
	answers, tail := f.answers[writer], uint64(len(f.entries))
	outcome := &api.Outcome{}
	switch next := uint64(len(answers)); {
	case writer == f.unborn:
		return &api.Outcome{Error: api.Errorf(api.Error_INVALID, "unborn")}
	case f.forgotten[writer]:
		return &api.Outcome{Error: api.Errorf(api.Error_EXPIRED, "expired").With(1)}
	case slices.ContainsFunc(answers[min(pipelineStart, b.Sequence, next):min(b.Sequence, next)], func(a fakeAnswer) bool { return a.outcome.Error != nil }):
		return &api.Outcome{Error: api.Errorf(api.Error_STOPPED, "stopped")}
	case b.Sequence > next:
		return &api.Outcome{Error: api.Errorf(api.Error_OUT_OF_SEQUENCE, "out of sequence").With(next)}
	case b.Sequence < next:
		if !slices.EqualFunc(answers[b.Sequence].entries, b.Entries, slices.Equal) {
			return &api.Outcome{Error: api.Errorf(api.Error_TOKEN_REUSED, "token reused")}
		}
		return answers[b.Sequence].outcome
	case b.Fence < f.fence:
		outcome.Error = api.Errorf(api.Error_FENCED, "fenced").With(f.fence)
	case b.ExpectTail != nil && *b.ExpectTail != tail:
		outcome.Error = api.Errorf(api.Error_WRONG_TAIL, "wrong tail").With(tail)
	default:
		outcome.Position, f.fence = tail, b.Fence
		f.entries = append(f.entries, b.Entries...)
	}
	f.answers[writer] = append(answers, fakeAnswer{b.Entries, outcome})
	return outcome
}

func (n *fakeNode) Check(context.Context, *health.HealthCheckRequest) (*health.HealthCheckResponse, error) {
	if n.cutOff.Load() != nil {
		return &health.HealthCheckResponse{Status: health.HealthCheckResponse_NOT_SERVING}, nil
	}
	return &health.HealthCheckResponse{Status: health.HealthCheckResponse_SERVING}, nil
}

// routing returns what is new since a stream was last told.
func (n *fakeNode) routing(told **api.Routing) *api.Routing {
	now := n.cutOff.Load()
	n.cluster.locked(func() {
		if now == nil && n.cluster.up != nil {
			now = &api.Routing{Endpoints: n.cluster.up}
		}
	})
	if now == *told && !now.GetLeave() {
		return nil
	}
	*told = now
	return now
}

func (n *fakeNode) Append(_ context.Context, request *api.AppendRequest) (*api.AppendResponse, error) {
	outcome := n.cluster.append(request.Writer.Name, request.Batch.Sequence, request.Batch)
	if request.NextAsPosition && outcome.Error.GetCode() == api.Error_OUT_OF_SEQUENCE {
		return &api.AppendResponse{Position: outcome.Error.Value}, nil
	}
	if outcome.Error != nil {
		return nil, outcome.Error
	}
	return &api.AppendResponse{Position: outcome.Position}, nil
}

func (n *fakeNode) WatchNode(stream api.Log_WatchNodeServer) error {
	var (
		f       = n.cluster
		watched atomic.Value
		sending = make(chan struct{}, 1) // To wait for a mutex would stop virtual time.
		ended   bool                     // guarded by that
	)
	respond := func(node string) {
		if node != watched.Load() {
			return
		}
		response := &api.WatchNodeResponse{Node: n.endpoint, Endpoint: cmp.Or(n.advertised, n.endpoint), InTouch: n.cutOff.Load() == nil, SameZone: n.sameZone}
		response.Serving = response.InTouch && !n.lacksALog.Load()
		f.locked(func() {
			response.Leave, response.Endpoints, response.SpreadMs = slices.Contains(f.lost, node), f.up, uint32(f.spread.Milliseconds())
			response.LossMark, response.HandshakeBacklogMs = f.lossMark, uint32(f.backlog.Milliseconds())
		})
		sending <- struct{}{}
		if !ended {
			_ = stream.Send(response)
		}
		<-sending
	}
	defer func() {
		sending <- struct{}{}
		ended = true
		<-sending
	}()
	f.locked(func() { f.watches[&respond] = n })
	defer f.locked(func() { delete(f.watches, &respond) })
	for {
		request, err := stream.Recv()
		if err != nil {
			return nil
		}
		if watched.Swap(request.Node) != nil {
			n.questions.Add(1)
		}
		respond(request.Node)
	}
}

func (n *fakeNode) AppendStream(stream api.Log_AppendStreamServer) error {
	n.streams.Add(1)
	f := n.cluster
	requests := make(chan *api.AppendStreamRequest, 2*api.MaxUnanswered)
	go func() {
		defer close(requests)
		for {
			request, err := stream.Recv()
			if err != nil {
				return
			}
			if len(request.Batches) > 0 || request.Log != "" { // A slow machine may add a probe to any test.
				f.locked(func() { f.requests = append(f.requests, request) })
			}
			requests <- request
		}
	}()
	var (
		writer  string
		waiting []*api.AppendStreamRequest
		owing   bool
		told    *api.Routing
	)
	for {
		var keepalive <-chan time.Time
		if owing {
			keepalive = time.After(cmp.Or(time.Duration(f.keepalive.Load()), 5*time.Millisecond))
		}
		select {
		case request, ok := <-requests:
			if !ok {
				return nil
			}
			if writer == "" {
				writer = request.Writer.Name
				f.greet(request.Writer)
				var leave *api.Routing
				for f.locked(func() { leave = n.cutFrom[request.Log] }); leave != nil; {
					if !sleep(stream.Context(), api.Keepalive) || stream.Send(&api.AppendStreamResponse{Routing: leave}) != nil {
						return nil
					}
				}
			}
			if len(request.Batches) > 0 {
				waiting, owing = append(waiting, request), true
			}
		case <-keepalive:
		}
		if !owing {
			continue
		}
		response := &api.AppendStreamResponse{Routing: cmp.Or(n.advice.Swap(nil), n.routing(&told))}
		f.locked(func() { response.SequencerEndpoint, response.StandbyEndpoint = f.sequencer, f.standby })
		for ; len(waiting) > 0 && n.holding.opened.Load() == nil; waiting = waiting[1:] {
			if n.onRequest != nil {
				if err := n.onRequest(waiting[0]); err != nil {
					return err
				}
			}
			for _, b := range waiting[0].Batches {
				pipelineStart := waiting[0].PipelineStart
				if waiting[0].Independent {
					pipelineStart = b.Sequence
				}
				if f.full && b.Sequence > waiting[0].Settled {
					return cmp.Or[error](stream.Send(response), api.Errorf(api.Error_REFUSED, "no room").With(1))
				}
				outcome := f.append(writer, pipelineStart, b)
				if !n.mute.Load() {
					response.Outcomes = append(response.Outcomes, outcome)
				}
				n.landed.Add(1)
			}
			owing = len(waiting) > 1 || n.mute.Load()
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

func (n *fakeNode) Read(request *api.ReadRequest, stream api.Log_ReadServer) error {
	if n.onReadRequest != nil {
		if err := n.onReadRequest(request); err != nil {
			return err
		}
	}
	if request.Share != nil {
		return n.readShare(request, stream)
	}
	f := n.cluster
	var next, trimPoint, end uint64
	f.locked(func() { next, trimPoint, end = f.trimPoint, f.trimPoint, uint64(len(f.entries)) })
	if request.From != nil {
		next = *request.From
	} else if request.Last != nil {
		next = end - *request.Last
	}
	if next < trimPoint {
		return api.Errorf(api.Error_TRIMMED, "trimmed").With(trimPoint)
	}
	if request.Follow {
		end = 1 << 62
	}
	if request.To != nil {
		end = min(end, *request.To)
	}
	if request.Limit != nil {
		end = min(end, next+*request.Limit)
	}
	var told *api.Routing
	for first := true; (first || next < end) && stream.Context().Err() == nil; first = false {
		response := &api.ReadResponse{Position: next, Routing: n.routing(&told)}
		if first && !request.Follow {
			response.End = &end
		}
		if !first && !n.behind.Load() {
			f.locked(func() { response.Entries = f.entries[next:min(next+3, end, uint64(len(f.entries)))] })
		}
		if !first && len(response.Entries) == 0 {
			time.Sleep(5 * time.Millisecond)
		}
		next += uint64(len(response.Entries))
		if n.onRead != nil {
			if err := n.onRead(response); err != nil {
				return err
			}
		}
		response.Spans = []*api.Span{{Count: uint32(len(response.Entries)), BatchStart: response.Position, BatchSize: 1}}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
	return nil
}

func (n *fakeNode) Tail(_ context.Context, request *api.TailRequest) (*api.TailResponse, error) {
	if !strings.HasPrefix(request.Log, "log") {
		return nil, api.Errorf(api.Error_NO_SUCH_LOG, "no such log")
	}
	response := &api.TailResponse{DedupWindowMs: uint64(n.cluster.window.Milliseconds()), LogId: n.cluster.logID}
	n.cluster.locked(func() { response.Tail, response.Epoch = uint64(len(n.cluster.entries)), n.cluster.epoch })
	n.tails.Add(1)
	if n.onTail != nil {
		n.onTail()
	}
	return response, nil
}

func (n *fakeNode) GetRevision(context.Context, *api.GetRevisionRequest) (*api.GetRevisionResponse, error) {
	return &api.GetRevisionResponse{Revision: 1}, nil
}

func (n *fakeNode) Swap(context.Context, *api.SwapRequest) (*api.SwapResponse, error) {
	n.swaps.Add(1)
	n.holding.pass()
	return &api.SwapResponse{Segment: &api.Segment{Sequencer: n.endpoint}}, nil
}

func (n *fakeNode) DeleteLog(context.Context, *api.DeleteLogRequest) (*api.DeleteLogResponse, error) {
	return nil, n.onDelete()
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// bounded is a context that ends a test that would otherwise hang.
func bounded(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for ctx := bounded(t); !holds(); {
		if !sleep(ctx, time.Millisecond) {
			t.Fatalf("never saw that %s", what)
		}
	}
}
