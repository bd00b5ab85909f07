package direct

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/switchyard-log/switchyard/api"
)

// A service echoes sizes, and reports each stream's end.
type service struct {
	api.UnimplementedLogServer
	ended chan error
}

func (service) Tail(_ context.Context, req *api.TailRequest) (*api.TailResponse, error) {
	if req.Log == "" {
		return nil, api.Errorf(api.Error_TRIMMED, "gone").With(7)
	}
	return &api.TailResponse{Tail: uint64(len(req.Log))}, nil
}

// Read sends entries of req.From bytes: req.To of them, or else for ever.
func (s service) Read(req *api.ReadRequest, stream api.Log_ReadServer) (err error) {
	defer func() { s.ended <- err }()
	for i := uint64(0); err == nil && (req.To == nil || i < *req.To); i++ {
		err = stream.Send(&api.ReadResponse{Position: i, Entries: [][]byte{bytes.Repeat([]byte{byte(i)}, int(req.GetFrom()))}})
	}
	return err
}

func (s service) AppendStream(stream api.Log_AppendStreamServer) (err error) {
	defer func() { s.ended <- err }()
	for {
		req, err := stream.Recv()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case req.Independent:
			return api.Errorf(api.Error_REFUSED, "enough")
		}
		if err := stream.Send(&api.AppendStreamResponse{SequencerEndpoint: req.Log}); err != nil {
			return err
		}
	}
}

type rig struct {
	service
	conns  *Server
	client *Client
	api    api.LogClient
	dials  atomic.Int64
}

func start(t *testing.T, guards Guards, withLines bool) *rig {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	codec, handshake := encoding.GetCodecV2(proto.Name), insecure.NewCredentials()
	r := &rig{service: service{ended: make(chan error, 2*maxConns)}, conns: NewServer(codec, guards)}
	r.client = &Client{Endpoint: listener.Addr().String(), Transport: handshake, Codec: codec}
	r.client.Dial = func(ctx context.Context, endpoint string) (net.Conn, error) {
		r.dials.Add(1)
		return new(net.Dialer).DialContext(ctx, "tcp", endpoint)
	}
	r.api = api.NewLogClient(r.client)
	if withLines {
		handshake = r.conns.Beside(handshake)
	}
	g := grpc.NewServer(grpc.Creds(handshake))
	api.RegisterLogServer(g, r.service)
	api.RegisterLogServer(r.conns, r.service)
	go g.Serve(listener)
	t.Cleanup(func() {
		r.client.Close()
		g.Stop()
		r.conns.Stop()
	})
	return r
}

func TestCallsFollowEachOtherOnOneConnection(t *testing.T) {
	r := start(t, Guards{}, true)
	for _, size := range []uint64{0, 1, readBuffer, minGathered, 4 << 20} {
		stream, err := r.api.Read(t.Context(), &api.ReadRequest{From: &size, To: new(uint64(3))})
		require.NoError(t, err)
		for i := range 3 {
			response, err := stream.Recv()
			require.NoError(t, err)
			require.True(t, bytes.Equal(bytes.Repeat([]byte{byte(i)}, int(size)), response.Entries[0]))
		}
		_, err = stream.Recv()
		require.Equal(t, io.EOF, err)

		tail, err := r.api.Tail(t.Context(), &api.TailRequest{Log: "abc"})
		require.NoError(t, err)
		require.EqualValues(t, 3, tail.Tail)
	}
	require.EqualValues(t, 1, r.dials.Load())
}

func TestGRPCSharesThePort(t *testing.T) {
	r := start(t, Guards{}, true)
	conn, err := grpc.NewClient(r.client.Endpoint, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer conn.Close()
	tail, err := api.NewLogClient(conn).Tail(t.Context(), &api.TailRequest{Log: "abc"})
	require.NoError(t, err)
	require.EqualValues(t, 3, tail.Tail)
}

func TestAServerWithoutConnsIsAskedOnce(t *testing.T) {
	r := start(t, Guards{}, false)
	for range 3 {
		_, err := r.api.Tail(t.Context(), &api.TailRequest{Log: "abc"})
		require.ErrorIs(t, err, ErrNoConn)
	}
	require.EqualValues(t, 1, r.dials.Load())
}

func TestAnErrorKeepsItsDetails(t *testing.T) {
	_, err := start(t, Guards{}, true).api.Tail(t.Context(), new(api.TailRequest))
	require.Equal(t, api.Error_TRIMMED, api.AsError(err).Code)
	require.EqualValues(t, 7, api.AsError(err).Value)
}

func TestAStatusArrivesThoughTheClientGoesOnSending(t *testing.T) {
	stream, err := start(t, Guards{}, true).api.AppendStream(t.Context())
	require.NoError(t, err)
	require.NoError(t, stream.Send(&api.AppendStreamRequest{Independent: true}))
	for range 8 {
		_ = stream.Send(&api.AppendStreamRequest{Batches: []*api.Batch{{Entries: [][]byte{make([]byte, 1<<20)}}}})
	}
	_, err = stream.Recv()
	require.Equal(t, api.Error_REFUSED, api.AsError(err).Code)
}

func TestCancellingFreesTheHandlerAndTheConn(t *testing.T) {
	r := start(t, Guards{}, true)
	ctx, cancel := context.WithCancel(t.Context())
	for range maxConns {
		stream, err := r.api.Read(ctx, &api.ReadRequest{From: new(uint64(1 << 16))})
		require.NoError(t, err)
		_, err = stream.Recv()
		require.NoError(t, err)
	}
	_, err := r.api.Tail(t.Context(), &api.TailRequest{Log: "abc"})
	require.ErrorIs(t, err, ErrNoConn)

	cancel()
	for range maxConns {
		require.Error(t, <-r.ended)
	}
	_, err = r.api.Tail(t.Context(), &api.TailRequest{Log: "abc"})
	require.NoError(t, err)
}

func TestAGuardCanEndACallWhoseCallerDoesNothing(t *testing.T) {
	lapses := make(chan context.CancelFunc, 1)
	r := start(t, Guards{Admit: func(ctx context.Context, _ *tap.Info) (context.Context, error) {
		ctx, lapse := context.WithCancel(ctx)
		lapses <- lapse
		return ctx, nil
	}}, true)

	reading, err := r.api.Read(t.Context(), &api.ReadRequest{From: new(uint64(4 << 20))})
	require.NoError(t, err)
	_, err = reading.Recv()
	require.NoError(t, err)
	(<-lapses)()
	require.Error(t, <-r.ended)

	appending, err := r.api.AppendStream(t.Context())
	require.NoError(t, err)
	require.NoError(t, appending.Send(new(api.AppendStreamRequest)))
	_, err = appending.Recv()
	require.NoError(t, err)
	(<-lapses)()
	require.Error(t, <-r.ended)
	_, err = appending.Recv()
	require.Error(t, err)
}

func TestAStoppedServerIsNeverTakenForTheEndOfAStream(t *testing.T) {
	r := start(t, Guards{}, true)
	stream, err := r.api.Read(t.Context(), &api.ReadRequest{From: new(uint64(10))})
	require.NoError(t, err)
	_, err = stream.Recv()
	require.NoError(t, err)
	r.conns.Stop()
	for err == nil {
		_, err = stream.Recv()
	}
	require.NotErrorIs(t, err, io.EOF)
	require.Contains(t, []codes.Code{codes.Unavailable, codes.Canceled}, status.Code(err))
}

func TestNonsenseIsHungUpOn(t *testing.T) {
	r := start(t, Guards{}, true)
	frame := func(kind byte, payload string) string {
		return string([]byte{kind, byte(len(payload)), 0, 0, 0}) + payload
	}
	tail := frame(kindCall, api.Log_Tail_FullMethodName)
	for sent, want := range map[string]string{
		"switchyard direct 9\r\n\r\n\n":                                "",
		preface + frame(kindMessage, "early"):                          "",
		preface + frame(kindCall, "method\x00a key alone"):             "",
		preface + "\x01\xff\xff\xff\x7f":                               "",
		preface + frame(kindCall, api.Log_Trim_FullMethodName):         "does not carry",
		preface + tail + "\x02\xff\xff\xff\x7f":                        "over the limit",
		preface + tail + frame(kindMessage, "\x0a\xff"):                "malformed",
		preface + tail + frame(kindStatus, "a client has none to say"): "not a message",
	} {
		conn, err := net.Dial("tcp", r.client.Endpoint)
		require.NoError(t, err)
		_, err = io.WriteString(conn, sent)
		require.NoError(t, err)
		answer, _ := io.ReadAll(conn) // which ends only if the server hangs up
		conn.Close()
		require.Contains(t, string(answer), want, "%q", sent)
	}
}

// A meteredConn plays back what was sent, and notes the room that each read offers.
type meteredConn struct {
	net.Conn
	sent io.Reader
	room []int
}

func (c *meteredConn) Read(p []byte) (int, error) {
	c.room = append(c.room, len(p))
	return c.sent.Read(p)
}

func TestMemoryIsGivenForBytesAndNotForAHeader(t *testing.T) {
	payload := make([]byte, api.MaxMessageBytes)
	rand.Read(payload)
	frame := mem.BufferSlice(frames{}.add(kindMessage, mem.SliceBuffer(payload))).Materialize()

	for _, sent := range []int{headerSize, 100 << 10} {
		conn := &meteredConn{sent: bytes.NewReader(frame[:sent])}
		l := newFramedConn(conn, nil, new(stamping))
		_, _, err := l.read(api.MaxMessageBytes, nil)
		require.Error(t, err)
		require.LessOrEqual(t, slices.Max(conn.room), sent+firstCredit)
	}

	conn := &meteredConn{sent: bytes.NewReader(slices.Concat(frame, frame))}
	l := newFramedConn(conn, nil, new(stamping))
	for range 2 {
		conn.room = nil
		_, got, err := l.read(api.MaxMessageBytes, nil)
		require.NoError(t, err)
		require.True(t, bytes.Equal(payload, got.ReadOnlyData()))
		require.Less(t, len(conn.room), 16, "the steps must double, since each copies all before it")
	}
	require.Len(t, conn.room, 2, "once a connection has carried as much, a message is read in place, after its header")
}

// gRPC clears a connection's deadline as it lets go, which may be after the connection has set one.
func TestAStrangerIsHungUpOnThoughTheDeadlineIsCleared(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewServer(encoding.GetCodecV2(proto.Name), Guards{Admit: func(context.Context, *tap.Info) (context.Context, error) {
			return nil, status.Error(codes.Unauthenticated, "a stranger")
		}})
		defer s.Stop()
		near, far := net.Pipe()
		s.adopt(&link{raw: far})
		c := &Client{
			Transport: insecure.NewCredentials(), Codec: encoding.GetCodecV2(proto.Name),
			Dial: func(context.Context, string) (net.Conn, error) { return unclosable{near}, nil },
		}
		_, err := api.NewLogClient(c).Tail(t.Context(), new(api.TailRequest))
		require.Equal(t, codes.Unauthenticated, status.Code(err))

		require.NoError(t, far.SetDeadline(time.Time{}))
		require.NoError(t, near.SetDeadline(time.Now().Add(time.Hour)))
		_, err = near.Read(make([]byte, 1))
		require.Equal(t, io.EOF, err)
	})
}

type unclosable struct{ net.Conn }

func (unclosable) Close() error { return nil }

func TestACallWithoutAResponseIsNoSuccess(t *testing.T) {
	r := start(t, Guards{}, true)
	r.conns.methods[api.Log_Tail_FullMethodName] = func(s *serverStream) error { return s.RecvMsg(new(api.TailRequest)) }
	_, err := r.api.Tail(t.Context(), new(api.TailRequest))
	require.Equal(t, codes.Internal, status.Code(err))
}
