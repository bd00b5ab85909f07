package direct

import (
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/transport/tcp"
)

const (
	// A connection may go this long without a call: at first, and after one.
	firstCallLimit = 10 * time.Second
	idleLimit      = time.Minute
	// After a call, a goroutine waits this long for the next before it leaves the waiting to a poller.
	parkAfter = time.Second
	// deafLimit is how long a caller may take nothing that is sent to it, because it has
	// vanished or does not read. A connection has no pings, so it is TCP that finds out.
	deafLimit = time.Minute
	// lastWords is how long a connection that is to close has for its status to be read.
	lastWords = time.Second
)

// Guards are what a gRPC server would be given as options. Any may be nil.
type Guards struct {
	Admit  tap.ServerInHandle
	Unary  grpc.UnaryServerInterceptor
	Stream grpc.StreamServerInterceptor
	// Ready may turn away a call that has been admitted.
	Ready func(ctx context.Context, method string) error
	// Reserve is told of each large buffer before it is made for a call's message, and is given zero when the message is whole.
	Reserve func(ctx context.Context, bytes int)
	// Poll is told that a poller has a connection, for the rest of a call or until the next. From then on, it may close the
	// connection only by hangUp. It returns false if it has begun to close it already. The context has the [peer.Peer].
	Poll func(ctx context.Context, inCall bool, hangUp func()) (meter Meter, open bool)
}

// A Server answers the direct connections that arrive at a gRPC server's port. See [Server.Beside].
//
// Nobody reads a connection while its handler does not, so a handler learns that its
// caller has gone only when it next sends or receives.
type Server struct {
	// NewRound, if set, is called for each poller. It must be set before any connection is polled.
	NewRound func() Round

	codec                           encoding.CodecV2
	guards                          Guards
	methods                         map[string]method
	deafLimit, idleLimit, parkAfter time.Duration

	ctx     context.Context
	cancel  context.CancelFunc
	mu      sync.Mutex // orders the start of a connection with Stop
	serving sync.WaitGroup
	// pollers have the append streams, and quiet all other polled connections.
	pollers, quiet []*poller
}

// A serverConn is the server's end of a connection, for as long as one goroutine serves it.
type serverConn struct {
	framedConn
	*link
	server *Server
	// disown keeps [Server.Stop] from closing the socket, and reports whether it was in time.
	disown func() bool
	// reusable is set if the connection may take another call after the one that it has.
	reusable bool
	polled   bool // set once it has gone to a poller
}

type method func(*serverStream) error

// NewServer returns a server without methods. Messages that the codec decodes are its own to keep.
func NewServer(codec encoding.CodecV2, guards Guards) *Server {
	s := &Server{codec: codec, guards: guards, methods: map[string]method{}, deafLimit: deafLimit, idleLimit: idleLimit, parkAfter: parkAfter}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s
}

// RegisterService serves those of a service's methods that a direct connection [Carries].
func (s *Server) RegisterService(desc *grpc.ServiceDesc, service any) {
	add := func(name string, m method) {
		if Carries(name) {
			s.methods[name] = m
		}
	}
	for _, m := range desc.Methods {
		add("/"+desc.ServiceName+"/"+m.MethodName, func(stream *serverStream) error {
			response, err := m.Handler(service, stream.ctx, stream.RecvMsg, s.guards.Unary)
			if err == nil {
				stream.unsent, err = stream.encode(nil, response)
			}
			return err
		})
	}
	for _, m := range desc.Streams {
		info := &grpc.StreamServerInfo{
			FullMethod: "/" + desc.ServiceName + "/" + m.StreamName, IsClientStream: m.ClientStreams, IsServerStream: m.ServerStreams,
		}
		add(info.FullMethod, func(stream *serverStream) error {
			if s.guards.Stream == nil {
				return m.Handler(service, stream)
			}
			return s.guards.Stream(service, stream, info, m.Handler)
		})
	}
}

// Stop hangs up every connection, and waits for their handlers.
func (s *Server) Stop() {
	s.mu.Lock()
	s.cancel()
	s.mu.Unlock()
	s.serving.Wait()
}

// adopt takes over a connection that has made its handshake.
func (s *Server) adopt(link *link) {
	s.attend(link, firstCallLimit, func(l *serverConn) bool {
		tcp.GiveUpAfter(l.raw, s.deafLimit)
		if ok, _ := l.readPreface(); !ok {
			return false
		}
		_, err := io.WriteString(l.conn, preface)
		return err == nil
	})
}

// resume takes a connection back from its poller, with the credit that it has earned.
func (s *Server) resume(link *link, credit int) {
	s.attend(link, s.idleLimit-time.Since(link.idleSince), func(l *serverConn) bool {
		l.credit, l.reusable = credit, true
		return l.raw.SetDeadline(time.Time{}) == nil
	})
}

// attend has a goroutine prepare a connection and then serve its calls, until it is hung up or goes to a poller. The first must come within a limit.
func (s *Server) attend(link *link, limit time.Duration, prepare func(*serverConn) bool) {
	raw := link.raw
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil {
		raw.Close()
		return
	}
	s.serving.Go(func() {
		l := &serverConn{link: link, server: s, disown: context.AfterFunc(s.ctx, func() { raw.Close() })}
		l.framedConn = newFramedConn(link.stream(), s.codec, &link.stamping)
		l.in.Reset((*lateReader)(link))
		if link.secured != nil {
			l.beneath = link
		}
		// A deadline would not do: gRPC clears it as it lets go of the connection.
		hangUp := time.AfterFunc(limit, func() { raw.Close() })
		ctx := peer.NewContext(s.ctx, &peer.Peer{Addr: raw.RemoteAddr(), LocalAddr: raw.LocalAddr(), AuthInfo: link.auth})
		for more := prepare(l); more && !l.park(ctx, hangUp); {
			kind, call, err := l.read(maxCallBytes, nil)
			more = err == nil && kind == kindCall && hangUp.Stop() && s.serveCall(ctx, l, string(call.ReadOnlyData()), hangUp)
		}
		if hangUp.Stop(); !l.polled {
			l.disown()
			raw.Close()
		}
	})
}

// park gives a connection that has had a call to a poller unless the next comes soon, and reports whether it has done so.
func (l *serverConn) park(ctx context.Context, hangUp *time.Timer) bool {
	if !l.reusable || l.in.Buffered() > 0 {
		return false
	}
	l.raw.SetReadDeadline(time.Now().Add(l.server.parkAfter))
	_, err := l.in.Peek(1) // The next read meets any other error again.
	l.raw.SetReadDeadline(time.Time{})
	if !errors.Is(err, os.ErrDeadlineExceeded) || !hangUp.Stop() {
		return false
	}
	if l.poll(ctx, true) == nil {
		hangUp.Reset(l.server.idleLimit - time.Since(l.idleSince))
	}
	return l.polled
}

// serveCall reports whether the connection can take another. It sets the timer that hangs up as soon as the handler returns.
func (s *Server) serveCall(ctx context.Context, l *serverConn, call string, hangUp *time.Timer) bool {
	fields := strings.Split(call, "\x00")
	if len(fields)%2 != 1 {
		return false
	}
	l.reusable = reusable(fields[0])
	stream := &serverStream{framedConn: &l.framedConn}
	stream.ctx, stream.cancel = context.WithCancel(context.WithValue(ctx, connKey{}, l))
	handle, err := s.admit(stream, fields[0], metadata.Pairs(fields[1:]...))
	if err == nil {
		if s.guards.Reserve != nil {
			l.reserve = func(bytes int) { s.guards.Reserve(stream.ctx, bytes) }
		}
		// What ends the call also frees a handler that waits for its caller.
		raw := l.raw
		running := context.AfterFunc(stream.ctx, func() { raw.SetDeadline(time.Now().Add(lastWords)) })
		if err = handle(stream); !running() && err == nil {
			err = stream.ctx.Err()
		}
	}
	stream.cancel()
	if l.polled {
		return false
	}
	if err == nil && l.reusable {
		hangUp.Reset(s.idleLimit)
		l.idleSince = time.Now()
		return stream.sendStatus(nil) == nil
	}

	// To close with input unread would reset the connection, and the status could be lost.
	hangUp.Reset(lastWords)
	l.conn.SetDeadline(time.Time{})
	if stream.sendStatus(err) == nil {
		stream.receiving.Lock()
		defer stream.receiving.Unlock()
		_, _ = io.Copy(io.Discard, l.in)
	}
	return false
}

func (s *Server) admit(stream *serverStream, name string, headers metadata.MD) (method, error) {
	stream.ctx = metadata.NewIncomingContext(stream.ctx, headers)
	if s.guards.Admit != nil {
		ctx, err := s.guards.Admit(stream.ctx, &tap.Info{FullMethodName: name, Header: headers})
		if err != nil {
			return nil, err
		}
		stream.ctx = ctx
	}
	m, ok := s.methods[name]
	if !ok {
		return m, status.Errorf(codes.Unimplemented, "a direct connection does not carry %s", name)
	}
	if s.guards.Ready != nil {
		return m, s.guards.Ready(stream.ctx, name)
	}
	return m, nil
}

type connKey struct{}

type serverStream struct {
	*framedConn
	ctx    context.Context
	cancel context.CancelFunc

	receiving sync.Mutex // A goroutine of the handler's may still be, after the handler has returned.
	unsent    frames     // a unary call's response, which goes with the status
	broken    error      // a frame may have been written in part
}

func (s *serverStream) Context() context.Context   { return s.ctx }
func (*serverStream) SetHeader(metadata.MD) error  { return nil }
func (*serverStream) SendHeader(metadata.MD) error { return nil }
func (*serverStream) SetTrailer(metadata.MD)       {}

func (s *serverStream) SendMsg(message any) error {
	if err := s.ctx.Err(); err != nil {
		return status.FromContextError(err).Err()
	}
	f, err := s.encode(nil, message)
	if err != nil {
		return err
	}
	return s.send(f)
}

func (s *serverStream) sendStatus(err error) error {
	return s.send(s.stamps.add(s.unsent, kindStatus, mem.SliceBuffer(encodeStatus(err))))
}

func encodeStatus(err error) []byte {
	verdict, ok := status.FromError(err)
	if !ok {
		verdict = status.FromContextError(err)
	}
	encoded, err := proto.Marshal(verdict.Proto())
	if err != nil { // The message is not UTF-8.
		return encodeStatus(status.Error(verdict.Code(), strings.ToValidUTF8(verdict.Message(), "?")))
	}
	return encoded
}

func (s *serverStream) send(f frames) error {
	if s.broken == nil {
		s.broken = s.write(f)
	}
	if s.broken != nil {
		s.cancel()
	}
	return s.broken
}

func (s *serverStream) RecvMsg(message any) error {
	s.receiving.Lock()
	defer s.receiving.Unlock()
	if err := s.ctx.Err(); err != nil {
		return status.FromContextError(err).Err()
	}
	switch kind, payload, err := s.read(api.MaxMessageBytes, nil); {
	case errors.Is(err, errTooLarge):
		return tooLarge(api.MaxMessageBytes)
	case err == errChanged:
		return err
	case err != nil:
		s.cancel()
		return status.Errorf(codes.Canceled, "the caller has gone: %v", err)
	case kind == kindEnd:
		return io.EOF
	case kind != kindMessage:
		return notAMessage(kind)
	default:
		if err := s.decode(payload, message); err != nil {
			return api.Errorf(api.Error_INVALID, "the message is malformed: %v", err)
		}
		return nil
	}
}
