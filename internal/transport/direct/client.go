package direct

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	spb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/api"
)

// maxLines bounds a client's connections to one server. More calls than this at
// once do better to share one.
const maxLines = 8

// ErrNoLine means that nothing was sent, and that the call should go by HTTP/2:
// no line carries its method, all are in use, or the server has none.
var ErrNoLine = errors.New("no line is to be had")

var (
	errClosed     = status.Error(codes.Canceled, "the connection is closed")
	errNoResponse = status.Error(codes.Internal, "the call ended without a response")
)

// A Client makes calls to one server. It is a [grpc.ClientConnInterface] that takes no call options.
type Client struct {
	Endpoint  string
	Dial      func(ctx context.Context, endpoint string) (net.Conn, error)
	Transport credentials.TransportCredentials
	// Caller, if set, gives each call its headers.
	Caller credentials.PerRPCCredentials
	Codec  encoding.CodecV2

	mu      sync.Mutex
	all     []*clientLine // those being dialled too
	idle    []*clientLine
	refused bool // the server did not answer as a line
	closed  bool
}

type clientLine struct {
	line
	client *Client
	// ctx ends when the line is hung up.
	ctx    context.Context
	hangUp context.CancelFunc
	expiry *time.Timer // runs while it is idle
}

// Close fails the calls in progress, and all later ones. It does not block.
func (c *Client) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
	for _, l := range c.all {
		l.hangUp()
	}
}

// take returns an idle line, or one that is yet to be connected.
func (c *Client) take() (*clientLine, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return nil, errClosed
	}
	for len(c.idle) > 0 {
		l := c.idle[len(c.idle)-1]
		if c.idle = slices.Delete(c.idle, len(c.idle)-1, len(c.idle)); l.expiry.Stop() {
			return l, nil
		}
	}
	c.all = slices.DeleteFunc(c.all, func(l *clientLine) bool { return l.ctx.Err() != nil })
	if c.refused || len(c.all) == maxLines {
		return nil, ErrNoLine
	}
	l := &clientLine{client: c}
	l.ctx, l.hangUp = context.WithCancel(context.Background())
	c.all = append(c.all, l)
	return l, nil
}

// rest keeps a line for the next call, but not for as long as the server would.
func (l *clientLine) rest() {
	c := l.client
	c.mu.Lock()
	defer c.mu.Unlock()
	l.expiry = time.AfterFunc(idleLimit/2, l.hangUp)
	c.idle = append(c.idle, l)
}

func (l *clientLine) connect() error {
	c := l.client
	raw, err := c.Dial(l.ctx, c.Endpoint)
	if err != nil {
		return err
	}
	context.AfterFunc(l.ctx, func() { raw.Close() }) // TLS would wait to say goodbye to a frozen server.
	conn, err := l.handshake(raw)
	if err != nil {
		return err
	}
	l.line = newLine(conn, c.Codec)
	if _, err := io.WriteString(conn, preface); err != nil {
		return err
	}
	if ok, err := l.readPreface(); ok || err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.refused = true
	return ErrNoLine
}

func (l *clientLine) handshake(raw net.Conn) (net.Conn, error) {
	c := l.client
	if c.Transport.Info().SecurityProtocol != "tls" {
		conn, _, err := c.Transport.ClientHandshake(l.ctx, c.Endpoint, raw)
		return conn, err
	}
	beneath := &cork{Conn: raw}
	conn, _, err := c.Transport.ClientHandshake(l.ctx, c.Endpoint, beneath)
	return &recordWriter{Conn: conn, beneath: beneath}, err
}

// Invoke makes a unary call.
func (c *Client) Invoke(ctx context.Context, method string, request, response any, _ ...grpc.CallOption) error {
	s, err := c.NewStream(ctx, new(grpc.StreamDesc), method)
	if err != nil {
		return err
	}
	_ = s.SendMsg(request) // RecvMsg says what went wrong.
	switch err := s.RecvMsg(response); err {
	case nil:
	case io.EOF:
		return errNoResponse
	default:
		return err
	}
	if err := s.RecvMsg(response); err != io.EOF {
		return err
	}
	return nil
}

// NewStream begins a call, which holds its line until it has a status or ctx ends.
func (c *Client) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	if !Carries(method) {
		return nil, ErrNoLine
	}
	call := []byte(method)
	if c.Caller != nil {
		headers, err := c.Caller.GetRequestMetadata(ctx)
		if err != nil {
			return nil, err
		}
		for key, value := range headers {
			call = append(call, "\x00"+key+"\x00"+value...)
		}
	}
	l, err := c.take()
	if err != nil {
		return nil, err
	}
	s := &clientStream{line: l, ctx: ctx, streaming: desc.ClientStreams, unsent: frames{}.add(kindCall, mem.SliceBuffer(call))}
	s.release = context.AfterFunc(ctx, l.hangUp)
	if l.conn == nil {
		if err := l.connect(); err != nil {
			return nil, s.fail(err)
		}
	}
	return s, nil
}

type clientStream struct {
	line      *clientLine
	ctx       context.Context
	release   func() bool // the line from ctx
	streaming bool

	unsent frames // the call, which goes with the first message
	ended  atomic.Pointer[error]
}

func (s *clientStream) Context() context.Context   { return s.ctx }
func (*clientStream) Header() (metadata.MD, error) { return nil, nil }
func (*clientStream) Trailer() metadata.MD         { return nil }

func (s *clientStream) SendMsg(message any) error {
	f, err := s.line.encode(s.unsent, message)
	if err != nil {
		return s.fail(err)
	}
	return s.write(f)
}

func (s *clientStream) CloseSend() error {
	if s.streaming {
		_ = s.write(s.unsent.add(kindEnd)) // RecvMsg says what went wrong.
	}
	return nil
}

// write leaves it to RecvMsg to say why it failed, since a status may be on its way.
func (s *clientStream) write(f frames) error {
	if s.unsent = nil; s.line.write(f) != nil && s.streaming {
		return io.EOF
	}
	return nil
}

func (s *clientStream) RecvMsg(message any) error {
	if err := s.ended.Load(); err != nil {
		return *err
	}
	kind, payload, err := s.line.read(api.MaxMessageBytes, Buffers)
	switch {
	case err != nil:
	case kind == kindMessage:
		err = s.line.decode(payload, message)
	case kind == kindStatus:
		return s.finish(payload.ReadOnlyData())
	default:
		err = errors.New("the server sent a frame of an unknown kind")
	}
	if err != nil {
		return s.fail(err)
	}
	return nil
}

// finish ends the call as the server says, and lets go of the line.
func (s *clientStream) finish(encoded []byte) error {
	var verdict spb.Status
	if err := proto.Unmarshal(encoded, &verdict); err != nil {
		return s.fail(err)
	}
	err := status.ErrorProto(&verdict)
	if s.release() && err == nil && !s.streaming {
		s.line.rest()
	} else {
		s.line.hangUp()
	}
	if err == nil {
		err = io.EOF
	}
	s.ended.Store(&err)
	return err
}

// fail ends the call without a word from the server.
func (s *clientStream) fail(err error) error {
	s.release()
	s.line.hangUp()
	if s.ctx.Err() != nil {
		err = status.FromContextError(s.ctx.Err()).Err()
	} else if !errors.Is(err, ErrNoLine) {
		err = status.Errorf(codes.Unavailable, "connection error: %v", err)
	}
	s.ended.CompareAndSwap(nil, &err)
	return *s.ended.Load()
}
