package overload

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"
)

// gRPC answers some frames by itself, before any tap handle or interceptor sees them: pings, settings, and calls
// whose headers are malformed. It keeps 10,000 such answers for a connection that does not read them. One may quote
// a header at 16 KiB, which the caller names with a single byte. So the frames are counted on their way in.
const (
	// maxMalformed is how many calls of a connection gRPC may refuse by itself.
	maxMalformed = 4
	// After so many frames that gRPC may queue, a connection is not read until it takes its answers.
	maxUnanswered = 128
	// strangerPatience is how long a stranger has to do so.
	strangerPatience = 5 * time.Second
	// A stranger that reads slowly must not be refused faster than it takes the refusals. So its
	// calls count as several frames each, and it is read in pieces that can hold only a few.
	strangerCallWeight = 8
	strangerReadBytes  = 128
	// gRPC keeps settings until it has answered them, and repeats a content-type in any refusal. Neither is rightly longer than this.
	maxKeptBytes = 128

	// The sizes and kinds of HTTP/2.
	prefaceBytes     = 24
	frameHeaderBytes = 9
	dataFrame        = 0
	headersFrame     = 1
	settingsFrame    = 4
)

var (
	errAbusive = errors.New("the caller sends malformed calls, or does not read its answers")
	errClosed  = status.Error(codes.Unavailable, "the connection has been closed")
)

// Screen returns credentials that watch what callers send through a handshake's TLS.
// The server's tap handle must come from [Connections.Tap], and its read buffer should be small.
func (c *Connections) Screen(handshake credentials.TransportCredentials) credentials.TransportCredentials {
	return screen{handshake, c}
}

// Tap returns a tap handle that tells next which connection a call came by. See [From].
//
// It refuses the calls of a connection that has been closed. gRPC may have thousands of those in its read buffer, and nothing would count them.
func (c *Connections) Tap(next tap.ServerInHandle) tap.ServerInHandle {
	return func(ctx context.Context, call *tap.Info) (context.Context, error) {
		ctx = c.attachPeer(ctx)
		conn := From(ctx)
		if conn == nil || conn.hungUp.Load() {
			return nil, errClosed
		}
		if !slices.ContainsFunc(call.Header["content-type"], func(value string) bool { return len(value) > maxKeptBytes }) {
			conn.tapped.Add(1) // Any other counts as malformed.
		}
		return next(ctx, call)
	}
}

type screen struct {
	credentials.TransportCredentials
	all *Connections
}

func (s screen) Clone() credentials.TransportCredentials { return s }

func (s screen) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	secured, auth, err := s.TransportCredentials.ServerHandshake(raw)
	if _, plain := secured.(*net.TCPConn); err != nil || plain { // gRPC does better with a socket that it can see.
		return secured, auth, err
	}
	conn := s.all.between(raw.LocalAddr(), raw.RemoteAddr())
	if conn == nil {
		return nil, nil, net.ErrClosed
	}
	return &screened{Conn: secured, conn: conn, skip: prefaceBytes, written: make(chan struct{}, 1)}, auth, nil
}

// A screened connection has one reader, which deals with each whole frame before it reads again.
type screened struct {
	net.Conn
	conn *Conn

	skip   int // bytes until the next frame
	header [frameHeaderBytes]byte
	filled int
	// calls counts all that have begun to arrive, and unanswered the frames since the last pause.
	calls      int64
	unanswered int
	oversized  bool // It has sent settings that are too long.

	writing sync.Mutex
	written chan struct{}
}

func (s *screened) Read(p []byte) (int, error) {
	const arriving = 1
	if s.oversized || s.calls-arriving-s.conn.tapped.Load() > maxMalformed || s.unanswered > maxUnanswered && !s.awaitAnswers() {
		s.conn.close()
		return 0, errAbusive
	}
	if s.conn.stranger.Load() {
		p = p[:min(len(p), strangerReadBytes)]
	}
	n, err := s.Conn.Read(p)
	s.count(p[:n])
	return n, err
}

// awaitAnswers reports whether the connection may go on. A client's calls may rightly go long without an answer,
// so it waits only for a write that is under way. All of a stranger's are refused at once.
func (s *screened) awaitAnswers() bool {
	s.unanswered = 0
	if !s.conn.stranger.Load() {
		s.writing.Lock()
		defer s.writing.Unlock()
		return true
	}
	select {
	case <-s.written:
		return true
	case <-time.After(strangerPatience):
		return false
	}
}

func (s *screened) count(input []byte) {
	for len(input) > s.skip {
		n := copy(s.header[s.filled:], input[s.skip:])
		input, s.skip = input[s.skip+n:], 0
		if s.filled += n; s.filled < frameHeaderBytes {
			return
		}
		s.skip, s.filled = int(s.header[0])<<16|int(s.header[1])<<8|int(s.header[2]), 0
		kind := s.header[3]
		if kind == headersFrame {
			s.calls++
		}
		if kind == settingsFrame && s.skip > maxKeptBytes {
			s.oversized = true
		}
		if kind == headersFrame && s.conn.stranger.Load() {
			s.unanswered += strangerCallWeight
		} else if kind != dataFrame {
			s.unanswered++
		}
	}
	s.skip -= len(input)
}

func (s *screened) Write(p []byte) (int, error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	n, err := s.Conn.Write(p)
	select {
	case s.written <- struct{}{}:
	default:
	}
	return n, err
}
