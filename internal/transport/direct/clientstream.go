package direct

import (
	"context"
	"errors"
	"io"
	"sync/atomic"

	spb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/api"
)

// A Stream is a client's call. It is a [google.golang.org/grpc.ClientStream], and as there, one goroutine may send while another receives.
type Stream struct {
	conn                *clientConn
	ctx                 context.Context
	release             func() bool // the connection from ctx
	streaming, reusable bool

	unsent frames // the call, which goes with the first message
	// after is closed once the connection's previous call has been read to its end. It is nil if that is known.
	after <-chan struct{}
	// over is made by Yield, and closed when the call ends. The client's lock guards it, and the setting of ended.
	over  chan struct{}
	ended atomic.Pointer[error]
}

// A Decoder is a message that decodes itself, from bytes that it may not keep. A small one is then received without an allocation.
type Decoder interface{ Decode(message []byte) error }

// Context returns the call's context.
func (s *Stream) Context() context.Context { return s.ctx }

// Header returns nothing, since a direct connection has no response headers.
func (*Stream) Header() (metadata.MD, error) { return nil, nil }

// Trailer returns nothing either.
func (*Stream) Trailer() metadata.MD { return nil }

// SendMsg sends a message, and waits until the kernel has taken it.
func (s *Stream) SendMsg(message any) error {
	f, err := s.conn.encode(s.unsent, message)
	if err != nil {
		return s.fail(err)
	}
	return s.write(f)
}

// A Sender writes an append stream's messages without waiting. It is part of the connection, whose last call such a stream is.
type Sender struct {
	conn *clientConn
	// opening is the stream, until the first Begin has made sure that its call is sent.
	opening *Stream
	// These are where the frame and its message begin, in the buffer that Begin has returned.
	frame, start int
}

// Sender returns nil unless the call is an append stream, and its connection can be written without waiting.
// The Sender's methods and SendMsg may be called by one goroutine at a time.
func (s *Stream) Sender() *Sender {
	if s.reusable || s.conn.outlet.socket == nil {
		return nil
	}
	s.conn.sender = Sender{conn: s.conn, opening: s}
	return &s.conn.sender
}

// Begin returns a buffer to which the caller appends an encoded message of at most so many bytes, for [Sender.TrySend].
func (s *Sender) Begin(bytes int) *[]byte {
	var before mem.BufferSlice
	if stream := s.opening; stream != nil {
		before, stream.unsent, s.opening = mem.BufferSlice(stream.unsent), nil, nil
	}
	if s.frame, s.start = before.Len(), before.Len()+headerSize; s.conn.stamping.sends.Load() {
		s.start += stampSize
	}
	frames := Buffers.Get(s.start + bytes)
	*frames = (*frames)[:s.start]
	before.CopyTo(*frames)
	return frames
}

// TrySend sends what [Sender.Begin] has returned with one system call, and frees it. It never waits.
// If the kernel has not taken all of it, TrySend returns false, and [Sender.Flush] must come before any other send.
func (s *Sender) TrySend(frames *[]byte) (sent bool) {
	defer Buffers.Put(frames)
	payload := s.frame + headerSize
	if putHeader((*frames)[s.frame:], kindMessage, len(*frames)-payload); payload < s.start {
		appendStamp((*frames)[:payload], sumOf(kindMessage, (*frames)[s.start:]))
	}
	l := s.conn
	l.outlet.hold(len(*frames))
	to := io.Writer(&l.outlet)
	if l.secure {
		to = l.conn
	}
	if _, err := to.Write(*frames); err != nil {
		l.hangUp() // RecvMsg then says that the connection is broken.
	}
	return l.outlet.tryFlush()
}

// Flush waits until the kernel has taken what [Sender.TrySend] has left. It fails as [Stream.SendMsg] does.
func (s *Sender) Flush() error {
	if s.conn.outlet.flush() != nil {
		return io.EOF
	}
	return nil
}

// SetAside breaks the call at once, and leaves its connection to be closed with the client. Any goroutine may call it.
// It is for a server that is lost: unlike the end of the call's context, it takes no goroutine and no system call.
func (s *Stream) SetAside() {
	if s.release() {
		s.conn.setAside()
	}
}

// CloseSend says that the call has no more messages.
func (s *Stream) CloseSend() error {
	if s.streaming {
		_ = s.write(s.unsent.add(kindEnd)) // RecvMsg says what went wrong.
	}
	return nil
}

// Yield is CloseSend for a call whose connection is wanted for another at once. The next call takes the connection without
// waiting for this one's status, and this one's end travels in that call's first write. So a client moves to its spare without a round trip.
//
// The caller must go on receiving until the call ends, since the next call's responses come behind its status.
// It must have sent a message. A failure of the connection may from now on be the next call's doing.
func (s *Stream) Yield() {
	c := s.conn.client
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.ended.Load() == nil && s.release() {
		s.over, s.conn.yielded = make(chan struct{}), s
		c.rest(s.conn)
	}
}

func (s *Stream) write(f frames) error {
	s.unsent = nil
	l := s.conn
	if !l.secure {
		return s.sendError(l.write(f))
	}
	l.outlet.hold(mem.BufferSlice(f).Len())
	return s.sendError(errors.Join(l.write(f), l.outlet.flush()))
}

// sendError leaves it to RecvMsg to say why a write failed, since a status may be on its way.
func (s *Stream) sendError(err error) error {
	if err != nil && s.streaming {
		return io.EOF
	}
	return nil
}

// RecvMsg waits for the next message. It returns [io.EOF] if the call has ended well.
func (s *Stream) RecvMsg(message any) error {
	if err := s.ended.Load(); err != nil {
		return *err
	}
	if s.after != nil {
		<-s.after // The end of ctx hangs up, and so ends the previous call too.
		s.after = nil
		if s.conn.broken.Load() {
			return s.fail(errors.New("the connection's previous call has failed"))
		}
	}
	if decoder, ok := message.(Decoder); ok {
		if done, err := s.decodeInPlace(decoder); err != nil {
			return s.fail(err)
		} else if done {
			return nil
		}
	}
	kind, payload, err := s.conn.read(api.MaxMessageBytes, Buffers)
	switch {
	case err != nil:
	case kind == kindMessage:
		err = s.conn.decode(payload, message)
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

// decodeInPlace takes the next frame if it is a message that fits in the connection's buffer.
func (s *Stream) decodeInPlace(message Decoder) (done bool, _ error) {
	in := s.conn.in
	frame, err := in.Peek(headerSize)
	if err != nil {
		return false, err
	}
	kind, size := parseHeader(frame)
	if kind != kindMessage || size > in.Size()-headerSize {
		return false, nil
	}
	if frame, err = in.Peek(headerSize + size); err != nil {
		return false, err
	}
	_, _ = in.Discard(len(frame)) // They are in the buffer, and stay there until the next read.
	payload, err := s.conn.stamping.open(kind, frame[headerSize:])
	if err != nil {
		return false, err
	}
	return true, message.Decode(payload)
}

// finish ends the call as the server says, and lets go of the connection.
func (s *Stream) finish(encoded []byte) error {
	var verdict spb.Status
	if err := proto.Unmarshal(encoded, &verdict); err != nil {
		return s.fail(err)
	}
	if err := status.ErrorProto(&verdict); err != nil {
		return s.end(err)
	}
	return s.end(io.EOF)
}

// fail ends the call without a word from the server.
func (s *Stream) fail(err error) error {
	if s.ctx.Err() != nil {
		return s.end(status.FromContextError(s.ctx.Err()).Err())
	}
	if isHungUp(err) {
		s.conn.setAside()
	}
	return s.end(status.Errorf(codes.Unavailable, "connection error: %v", err))
}

// end records how the call has ended, unless that is known, and returns it. Only [io.EOF] leaves the connection open.
func (s *Stream) end(how error) error {
	c := s.conn.client
	c.mu.Lock()
	defer c.mu.Unlock()
	if !s.ended.CompareAndSwap(nil, &how) {
		return *s.ended.Load()
	}
	yielded := s.over != nil
	if yielded {
		defer close(s.over)
	}
	switch held := yielded || s.release(); {
	case s.conn.broken.Load():
	case !held || how != io.EOF || !s.reusable:
		s.conn.hangUp()
	case !yielded:
		c.rest(s.conn)
	}
	return how
}
