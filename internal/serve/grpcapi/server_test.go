package grpcapi_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/transport/dial"
	"github.com/switchyard-log/switchyard/internal/transport/direct"
	"github.com/switchyard-log/switchyard/switchyardtest"
)

// A bareConn is a bare connection to n1, which sequences the log "log".
type bareConn struct {
	api.LogClient
	conn    *grpc.ClientConn
	t       *testing.T
	ctx     context.Context
	cluster *switchyardtest.Cluster
}

func start(t *testing.T) *bareConn {
	t.Parallel()
	return startAlone(t)
}

func startAlone(t *testing.T) *bareConn {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	cluster := switchyardtest.Start(t)
	conn, err := grpc.NewClient(cluster.Endpoints()[0], grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(api.MaxMessageBytes)))
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	require.NoError(t, cluster.Client().CreateLog(ctx, "log", &api.Layout{Nodes: []string{"n1"}}))
	d := &bareConn{api.NewLogClient(conn), conn, t, ctx, cluster}
	d.tail()
	return d
}

// byEither runs a test by gRPC, and again with each of its streams on a direct connection.
func byEither(t *testing.T, test func(*testing.T, *bareConn)) {
	t.Parallel()
	t.Run("grpc", func(t *testing.T) { test(t, start(t)) })
	t.Run("connection", func(t *testing.T) {
		d := start(t)
		d.LogClient = api.NewLogClient(directStreams{d.conn})
		test(t, d)
	})
}

type directStreams struct{ *grpc.ClientConn }

func (c directStreams) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	lines := &direct.Client{Endpoint: c.Target(), Dial: dial.TCP, Transport: insecure.NewCredentials(), Codec: encoding.GetCodecV2("proto")}
	context.AfterFunc(ctx, lines.Close)
	return lines.NewStream(ctx, desc, method)
}

func (d *bareConn) tail() uint64 {
	response, err := d.Tail(d.ctx, &api.TailRequest{Log: "log"})
	require.NoError(d.t, err)
	return response.Tail
}

func (d *bareConn) readAll() (entries []string) {
	stream, err := d.Read(d.ctx, &api.ReadRequest{Log: "log"})
	require.NoError(d.t, err)
	for {
		response, err := stream.Recv()
		if err == io.EOF {
			return entries
		}
		require.NoError(d.t, err)
		require.EqualValues(d.t, len(entries), response.Position)
		for _, entry := range response.Entries {
			entries = append(entries, string(entry))
		}
	}
}

// send opens a stream, which has no tokens if writer is empty, and sends a request.
func (d *bareConn) send(writer string, batches ...*api.Batch) api.Log_AppendStreamClient {
	stream, err := d.AppendStream(d.ctx)
	require.NoError(d.t, err)
	request := &api.AppendStreamRequest{Log: "log", Batches: batches}
	if writer != "" {
		request.Writer = &api.Writer{Name: writer}
	}
	require.NoError(d.t, stream.Send(request))
	return stream
}

// outcomes closes a stream and returns its answers, each as a position or a code, and how it ended.
func outcomes(stream api.Log_AppendStreamClient) (answers []string, end api.Error_Code) {
	_ = stream.CloseSend()
	for {
		response, err := stream.Recv()
		if err == io.EOF {
			return answers, 0
		} else if err != nil {
			return answers, api.AsError(err).Code
		}
		for _, o := range response.Outcomes {
			if o.Error != nil {
				answers = append(answers, o.Error.Code.String())
			} else {
				answers = append(answers, fmt.Sprint(o.Position))
			}
		}
	}
}

func (d *bareConn) expect(stream api.Log_AppendStreamClient, end api.Error_Code, answers ...string) {
	d.t.Helper()
	gotAnswers, gotEnd := outcomes(stream)
	require.Equal(d.t, answers, gotAnswers)
	require.Equal(d.t, end, gotEnd)
}

func batch(sequence uint64, entries ...string) *api.Batch {
	b := &api.Batch{Sequence: sequence}
	for _, entry := range entries {
		b.Entries = append(b.Entries, []byte(entry))
	}
	return b
}

func TestAnIndependentStreamAnswersEachBatchInOrderAndGoesOnAfterAFailedOne(t *testing.T) {
	byEither(t, func(t *testing.T, d *bareConn) {
		conditional := batch(1, "no")
		conditional.ExpectTail = new(uint64(0))
		fence := &api.Batch{Sequence: 3, Fence: 2}
		batches := []*api.Batch{batch(0, "a", ""), conditional, batch(9, "no"), batch(2, "c"), batch(2, "no"), fence, batch(4, "no")}
		for range 2 {
			stream := d.send("w")
			require.NoError(t, stream.Send(&api.AppendStreamRequest{Batches: batches, Independent: true}))
			d.expect(stream, 0, "0", "WRONG_TAIL", "OUT_OF_SEQUENCE", "2", "TOKEN_REUSED", "3", "FENCED")
		}
		require.Equal(t, []string{"a", "", "c"}, d.readAll())
	})
}

func TestAStreamWithoutTokensStopsAtAFailureUntilItStartsANewPipeline(t *testing.T) {
	byEither(t, func(t *testing.T, d *bareConn) {
		conditional := batch(0, "no")
		conditional.ExpectTail = new(uint64(7))
		stream := d.send("", batch(0, "a"), conditional, batch(0, "no"))
		require.NoError(t, stream.Send(&api.AppendStreamRequest{Batches: []*api.Batch{batch(0, "no")}}))
		require.NoError(t, stream.Send(&api.AppendStreamRequest{Batches: []*api.Batch{batch(0, "b")}, PipelineStart: 1}))
		d.expect(stream, 0, "0", "WRONG_TAIL", "STOPPED", "STOPPED", "1")
		require.Equal(t, []string{"a", "b"}, d.readAll())
	})
}

func TestStreamsWithoutTokensLandEverythingOnceAndInOrderThroughSwaps(t *testing.T) {
	byEither(t, func(t *testing.T, d *bareConn) {
		const each = 300
		log := d.cluster.Client().Log("log")
		// Whatever sequence numbers they carry are ignored.
		streams := []api.Log_AppendStreamClient{d.send(""), d.send("")}
		for i := range each {
			for s, stream := range streams {
				require.NoError(t, stream.Send(&api.AppendStreamRequest{Batches: []*api.Batch{batch(7, fmt.Sprint(s, "/", i))}}))
			}
			if i%50 == 25 {
				_, err := log.Swap(d.ctx, &api.Layout{Nodes: []string{fmt.Sprint("n", 1+i%3)}})
				require.NoError(t, err)
			}
		}
		var answers [2][]string
		for s, stream := range streams {
			answers[s], _ = outcomes(stream)
		}
		var found [2][]string
		for position, entry := range d.readAll() {
			s := entry[0] - '0'
			require.Equal(t, fmt.Sprint(s, "/", len(found[s])), entry)
			found[s] = append(found[s], fmt.Sprint(position))
		}
		require.Equal(t, found, answers)
		require.EqualValues(t, 2*each, d.tail())
	})
}

func TestIdenticalCallsWithoutTokensAllLand(t *testing.T) {
	d := start(t)
	var callers sync.WaitGroup
	for range 8 {
		callers.Go(func() {
			for range 20 {
				if _, err := d.Append(d.ctx, &api.AppendRequest{Log: "log", Batch: batch(0, "same")}); err != nil {
					t.Error(err)
				}
			}
		})
	}
	callers.Wait()
	require.EqualValues(t, 160, d.tail())
}

func TestAStreamTakesWhatIsAtItsLimitsAndEndsAtWhatIsOver(t *testing.T) {
	byEither(t, func(t *testing.T, d *bareConn) {
		fullest := &api.Batch{Entries: slices.Repeat([][]byte{make([]byte, api.MaxBatchBytes/api.MaxBatchEntries)}, api.MaxBatchEntries)}
		d.expect(d.send("", fullest, fullest, fullest, fullest), 0, "0", "8192", "16384", "24576")
		answers, end := outcomes(d.send("", slices.Repeat([]*api.Batch{{}}, api.MaxUnanswered)...))
		require.Len(t, answers, api.MaxUnanswered)
		require.Zero(t, end)

		large, long := &api.Batch{Entries: [][]byte{make([]byte, api.MaxBatchBytes+1)}}, &api.Batch{Entries: make([][]byte, api.MaxBatchEntries+1)}
		d.expect(d.send("", batch(0, "before"), large, batch(0, "after")), api.Error_TOO_LARGE, "32768")
		d.expect(d.send("", long), api.Error_TOO_LARGE)
		answers, end = outcomes(d.send("", slices.Repeat([]*api.Batch{batch(0, "x")}, api.MaxUnanswered+1)...))
		require.Equal(t, api.Error_TOO_LARGE, end)
		require.Equal(t, api.MaxUnanswered, len(answers))
		require.Equal(t, 32769+api.MaxUnanswered, len(d.readAll()))
	})
}

func TestAReaderHearsWhereItIsAtOnceAndWhileNothingHappens(t *testing.T) {
	byEither(t, func(t *testing.T, d *bareConn) {
		d.expect(d.send("", batch(0, "a", "b")), 0, "0")
		stream, err := d.Read(d.ctx, &api.ReadRequest{Log: "log", From: new(uint64(1)), Follow: true})
		require.NoError(t, err)
		response, err := stream.Recv()
		require.NoError(t, err)
		require.EqualValues(t, 1, response.Position)
		require.Empty(t, response.Entries)
		for next, heartbeats := uint64(1), 0; heartbeats < 3; next += uint64(len(response.Entries)) {
			response, err = stream.Recv()
			require.NoError(t, err)
			require.Equal(t, next, response.Position)
			if next == 2 {
				heartbeats++
			}
		}
	})
}

func TestTheFirstResponseSaysWhereAReadEnds(t *testing.T) {
	byEither(t, func(t *testing.T, d *bareConn) {
		end := func(request *api.ReadRequest) *uint64 {
			request.Log = "log"
			stream, err := d.Read(d.ctx, request)
			require.NoError(t, err)
			first, err := stream.Recv()
			require.NoError(t, err)
			return first.End
		}
		require.Equal(t, new(uint64(0)), end(&api.ReadRequest{}))
		_, err := d.cluster.Client().Log("log").Append(d.ctx, []byte("a"), []byte("b"), []byte("c"))
		require.NoError(t, err)
		require.Equal(t, new(uint64(3)), end(&api.ReadRequest{}))
		require.Equal(t, new(uint64(3)), end(&api.ReadRequest{To: new(uint64(9))}))
		require.Equal(t, new(uint64(2)), end(&api.ReadRequest{To: new(uint64(2))}))
		require.Nil(t, end(&api.ReadRequest{Follow: true}))
	})
}

func TestAHeldAppendHasKeepalivesAndThenIsUnknown(t *testing.T) {
	byEither(t, func(t *testing.T, d *bareConn) {
		d.cluster.Kill("n2", "n3")
		stream := d.send("w", batch(0, "held"))
		for range 3 {
			response, err := stream.Recv()
			require.NoError(t, err)
			require.Empty(t, response.Outcomes)
		}
		d.expect(stream, api.Error_UNKNOWN)

		d.cluster.Restart("n2", "n3")
		_, err := d.Append(d.ctx, &api.AppendRequest{Log: "log", Writer: &api.Writer{Name: "w"}, Batch: batch(0, "held")})
		require.NoError(t, err)
		require.Equal(t, []string{"held"}, d.readAll())
	})
}

func TestStreamsAreRefusedWhileTheNodeIsFullAndNotAfterwards(t *testing.T) {
	byEither(t, func(t *testing.T, d *bareConn) {
		const flood = 256 // streams of 4 MiB, which is more than a node may hold
		d.cluster.Kill("n2", "n3")
		var request []*api.Batch
		for sequence := range uint64(4) {
			request = append(request, &api.Batch{Sequence: sequence, Entries: [][]byte{make([]byte, api.MaxBatchBytes)}})
		}
		var (
			ends    = make(chan api.Error_Code, flood)
			refused = make(chan string, flood)
			sent    int
		)
		for ; len(refused) == 0; sent++ {
			require.Less(t, sent, flood, "nothing was refused")
			writer := fmt.Sprint("w", sent)
			stream := d.send(writer, request...)
			time.Sleep(20 * time.Millisecond) // The node takes the requests in order.
			go func() {
				_, end := outcomes(stream)
				if end == api.Error_REFUSED {
					refused <- writer
				}
				ends <- end
			}()
		}
		for range sent {
			require.Contains(t, []api.Error_Code{api.Error_REFUSED, api.Error_UNKNOWN}, <-ends)
		}

		// A refusal spent no token, and the failures have given their memory back.
		d.cluster.Restart("n2", "n3")
		_, err := d.Append(d.ctx, &api.AppendRequest{Log: "log", Writer: &api.Writer{Name: <-refused}, Batch: batch(0, "other bytes")})
		require.NoError(t, err)
		answers, end := outcomes(d.send("late", request...))
		require.Len(t, answers, len(request))
		require.Zero(t, end)
	})
}

func TestALoneSmallAppendDoesNotQueueBehindBacklogs(t *testing.T) {
	byEither(t, func(t *testing.T, d *bareConn) {
		d.cluster.Kill("n2", "n3")
		large := &api.Batch{Entries: [][]byte{make([]byte, api.MaxBatchBytes)}}
		refused := make(chan struct{}, 128)
		for i := range cap(refused) {
			stream := d.send(fmt.Sprint("w", i), large)
			go func() {
				if _, end := outcomes(stream); end == api.Error_REFUSED {
					refused <- struct{}{}
				}
			}()
		}
		<-refused
		_, end := outcomes(d.send("small", batch(0, "entry")))
		require.Equal(t, api.Error_UNKNOWN, end, "it was refused with the backlogs, and never reached the gateway")
	})
}

func TestOnlySoManyReadsOfALogStartAtOnce(t *testing.T) {
	const reads, share = 400, 256
	d := start(t)
	d.cluster.Kill("n2", "n3") // No read gets past its tail check.
	ends := make(chan api.Error_Code, reads+1)
	read := func(request *api.ReadRequest) {
		stream, err := d.Read(d.ctx, request)
		if err == nil {
			_, err = stream.Recv()
		}
		ends <- api.AsError(err).GetCode()
	}
	for range reads {
		go read(&api.ReadRequest{Log: "log"})
	}
	require.Equal(t, api.Error_REFUSED, <-ends)
	go read(&api.ReadRequest{Log: "log", Follow: true})
	counts := map[api.Error_Code]int{api.Error_REFUSED: 1}
	for range reads {
		counts[<-ends]++
	}
	require.GreaterOrEqual(t, counts[api.Error_UNKNOWN], share+1, "a follower has a share of its own")
	require.Equal(t, reads+1, counts[api.Error_UNKNOWN]+counts[api.Error_REFUSED])

	d.cluster.Restart("n2", "n3")
	_, err := d.Append(d.ctx, &api.AppendRequest{Log: "log", Batch: batch(0, "entry")})
	require.NoError(t, err)
	require.Equal(t, []string{"entry"}, d.readAll())
}

func TestAReaderAndAWriterThatStopListeningHoldUpNobody(t *testing.T) {
	byEither(t, func(t *testing.T, d *bareConn) {
		_, err := d.Read(d.ctx, &api.ReadRequest{Log: "log", Follow: true})
		require.NoError(t, err)
		d.send("deaf", slices.Repeat([]*api.Batch{{}}, api.MaxUnanswered)...)
		large := &api.Batch{Entries: [][]byte{make([]byte, api.MaxBatchBytes)}}
		for i := range 40 {
			d.expect(d.send("", large), 0, fmt.Sprint(i))
		}
		require.Len(t, d.readAll(), 40)
	})
}

func TestARetriedDeletionSparesTheNextLogOfThatName(t *testing.T) {
	d := start(t)
	other, lost := d.cluster.Client(), false
	loseAnswer := func(ctx context.Context, method string, req, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
		err := invoke(ctx, method, req, reply, conn, opts...)
		if err != nil || method != api.Admin_DeleteLog_FullMethodName || lost {
			return err
		}
		lost = true
		require.NoError(t, other.CreateLog(d.ctx, "log", nil))
		_, err = other.Log("log").Append(d.ctx, []byte("acknowledged"))
		require.NoError(t, err)
		return io.ErrUnexpectedEOF
	}
	c, err := client.Dial(d.cluster.Endpoints(), client.WithDialOptions(grpc.WithUnaryInterceptor(loseAnswer)))
	require.NoError(t, err)
	defer c.Close()
	require.NoError(t, c.DeleteLog(d.ctx, "log"))
	tail, err := other.Log("log").Tail(d.ctx)
	require.NoError(t, err)
	require.EqualValues(t, 1, tail)
}

func TestANamedWriterOpensNoGRPCConnection(t *testing.T) {
	d := start(t)
	var dials atomic.Int64
	c, err := client.Dial(d.cluster.Endpoints()[:1], client.WithDialer(func(ctx context.Context, endpoint string) (net.Conn, error) {
		conn, err := dial.TCP(ctx, endpoint)
		return &greetingSpy{Conn: conn, notDirect: &dials}, err
	}))
	require.NoError(t, err)
	defer c.Close()
	_, err = c.Log("log").NewWriter(client.Named("w", 0)).Append(d.ctx, client.Batch{})
	require.NoError(t, err)
	require.Zero(t, dials.Load())
}

// A greetingSpy counts the connections that begin as HTTP/2 does.
type greetingSpy struct {
	net.Conn
	notDirect *atomic.Int64
}

func (s *greetingSpy) Write(b []byte) (int, error) {
	if bytes.HasPrefix(b, []byte("PRI * HTTP/2")) {
		s.notDirect.Add(1)
	}
	return s.Conn.Write(b)
}
