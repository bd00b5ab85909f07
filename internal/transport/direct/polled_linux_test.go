package direct

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"

	"github.com/switchyard-log/switchyard/api"
)

// An echo is a session that sends each message back. One that begins with "w" waits first, and
// any other goes by way of [Server.Post], so the order shows whether one path can overtake the other.
type echo struct {
	polled *PolledConn
	closed chan struct{}
	// received counts bytes. The rest is the session's meter.
	received, reserved, unsent atomic.Int64

	mu  sync.Mutex
	due [][]byte
	why error
}

func (e *echo) Receive(message []byte) (work func(), wait func(context.Context)) {
	e.received.Add(int64(len(message)))
	reply := func() { e.update(func() { e.due = append(e.due, message) }) }
	if bytes.HasPrefix(message, []byte("w")) {
		return nil, func(context.Context) { reply() }
	}
	return reply, nil
}

func (e *echo) Expect(size int) (wait func(context.Context)) {
	if size%2 == 0 {
		return nil
	}
	return func(context.Context) { runtime.Gosched() }
}

func (e *echo) ReceiveEnd(why error) { e.update(func() { e.why = why }) }

func (e *echo) update(f func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	f()
	e.polled.Wake()
}

func (e *echo) Next(buffer []byte) (message []byte, end func(context.Context) error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	switch why := e.why; {
	case len(e.due) > 0:
		message, e.due = append(buffer, e.due[0]...), e.due[1:]
	case errors.Is(why, io.EOF):
		end = func(context.Context) error { return nil }
	case why != nil:
		end = func(context.Context) error { return why }
	}
	return message, end
}

func (e *echo) Closed() { close(e.closed) }

type echoMeter struct{ *echo }

func (m echoMeter) Reserve(bytes int) { m.reserved.Store(int64(bytes)) }
func (m echoMeter) Unsent(bytes int)  { m.unsent.Store(int64(bytes)) }
func (echoMeter) Closed()             {}

// A lot is a server whose append streams are echoes.
type lot struct {
	api.UnimplementedLogServer
	t       *testing.T
	conns   *Server
	address string
	tls     *tls.Config // the client's
	echoes  chan *echo
	latest  *echo
	hangUp  func()
}

func (l *lot) AppendStream(stream api.Log_AppendStreamServer) error {
	if _, err := stream.Recv(); err != nil {
		return err
	}
	e := &echo{polled: Poll(stream.Context()), closed: make(chan struct{})}
	l.latest = e
	e.polled.Serve(stream.Context(), e, func(context.Context) {})
	l.echoes <- e
	return nil
}

func inTheClearAndByTLS(t *testing.T, test func(*testing.T, *lot)) {
	for _, secure := range []bool{false, true} {
		t.Run(map[bool]string{false: "clear", true: "tls"}[secure], func(t *testing.T) {
			l, handshake := &lot{t: t, echoes: make(chan *echo, 1)}, insecure.NewCredentials()
			if secure {
				web := httptest.NewTLSServer(nil) // for its certificate
				web.Close()
				handshake = credentials.NewTLS(&tls.Config{Certificates: web.TLS.Certificates})
				l.tls = &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}}
			}
			l.conns = NewServer(encoding.GetCodecV2(proto.Name), Guards{Poll: func(_ context.Context, hangUp func()) Meter {
				l.hangUp = hangUp
				return echoMeter{l.latest}
			}})
			l.conns.Post = func(work func()) { work() }
			api.RegisterLogServer(l.conns, l)
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			l.address = listener.Addr().String()
			g := grpc.NewServer(grpc.Creds(l.conns.Beside(handshake)))
			go g.Serve(listener)
			defer l.conns.Stop()
			defer g.Stop()
			test(t, l)
		})
	}
}

func frame(kind byte, payload []byte) []byte {
	return mem.BufferSlice(frames{}.add(kind, mem.SliceBuffer(payload))).Materialize()
}

// A caller is the client's end of a polled connection.
type caller struct {
	framedConn
	*echo
	raw *choppy
}

// A choppy connection writes in pieces of random size, which split frames and TLS's records anywhere.
type choppy struct {
	*net.TCPConn
	piece int // at most, if set
}

func (c *choppy) Write(b []byte) (int, error) {
	for rest := b; len(rest) > 0; runtime.Gosched() {
		n := len(rest)
		if c.piece > 0 {
			n = min(n, 1+rand.N(c.piece))
		}
		if _, err := c.TCPConn.Write(rest[:n]); err != nil {
			return 0, err
		}
		rest = rest[n:]
	}
	return len(b), nil
}

// call opens a polled connection. Whatever is behind goes in the same write as the first message.
func (l *lot) call(behind ...byte) *caller {
	conn, err := net.Dial("tcp", l.address)
	require.NoError(l.t, err)
	raw := &choppy{TCPConn: conn.(*net.TCPConn)}
	l.t.Cleanup(func() { raw.Close() })
	require.NoError(l.t, raw.SetDeadline(time.Now().Add(2*time.Minute)))
	if conn = raw; l.tls != nil {
		conn = tls.Client(raw, l.tls)
	}
	_, err = conn.Write(slices.Concat([]byte(preface), frame(kindCall, []byte(api.Log_AppendStream_FullMethodName)), frame(kindMessage, nil), behind))
	require.NoError(l.t, err)
	c := &caller{newFramedConn(conn, nil), <-l.echoes, raw}
	ok, err := c.readPreface()
	require.True(l.t, ok, err)
	return c
}

func (c *caller) expect(t *testing.T, kind byte) []byte {
	got, payload, err := c.read(api.MaxMessageBytes, nil)
	require.NoError(t, err)
	require.Equal(t, kind, got)
	return payload.ReadOnlyData()
}

func TestAPolledConnKeepsItsMessagesWholeAndInOrder(t *testing.T) {
	inTheClearAndByTLS(t, func(t *testing.T, l *lot) {
		for _, piece := range []int{0, 3, 3000} {
			var messages [][]byte
			var sent []byte
			for i := range 120 {
				size := rand.N(20)
				if piece != 3 && i%10 == 0 {
					size = []int{turnBuffer - headerSize, turnBuffer, rand.N(3 * turnBuffer), 2 * turnBytes}[i/10%4]
				}
				message := bytes.Repeat([]byte{"wabc"[rand.N(4)], byte(i)}, size)[:size]
				messages, sent = append(messages, message), append(sent, frame(kindMessage, message)...)
			}
			c := l.call(sent[:100]...)
			c.raw.piece = piece
			go c.conn.Write(sent[100:])
			for i, message := range messages {
				require.True(t, bytes.Equal(message, c.expect(t, kindMessage)), "message %d, in pieces of %d", i, piece)
			}
			require.Zero(t, c.reserved.Load())
		}
	})
}

func TestAPolledConnEndsWithAStatus(t *testing.T) {
	inTheClearAndByTLS(t, func(t *testing.T, l *lot) {
		for last, want := range map[string]string{
			string(frame(kindEnd, nil)):    "",
			string(frame(kindStatus, nil)): "not a message",
			"\x02\xff\xff\xff\xff":         "over the limit",
		} {
			c := l.call(frame(kindMessage, []byte("first"))...)
			require.Equal(t, "first", string(c.expect(t, kindMessage)))
			_, err := c.conn.Write(slices.Concat([]byte(last), frame(kindMessage, []byte("too late"))))
			require.NoError(t, err)
			require.NoError(t, c.raw.CloseWrite())
			require.Contains(t, string(c.expect(t, kindStatus)), want)
			<-c.closed
			require.EqualValues(t, len("first"), c.received.Load())
		}
	})
}

func TestACallerWhoDoesNotReadIsNotReadAndHoldsUpNoOther(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2)) // so that the connections share a poller
	inTheClearAndByTLS(t, func(t *testing.T, l *lot) {
		const size, count = 1 << 20, 48 // far more than the sockets hold
		deaf, other := l.call(), l.call()
		go func() {
			for range count {
				_, _ = deaf.conn.Write(frame(kindMessage, make([]byte, size)))
			}
		}()
		require.Eventually(t, func() bool { return deaf.unsent.Load() > 0 }, time.Minute, time.Millisecond)
		for range 200 {
			_, err := other.conn.Write(frame(kindMessage, []byte("hello")))
			require.NoError(t, err)
			other.expect(t, kindMessage)
		}
		require.Less(t, deaf.received.Load(), int64(size*count))
		require.Less(t, deaf.unsent.Load(), int64(2*size))

		for range count {
			require.Len(t, deaf.expect(t, kindMessage), size)
		}
	})
}

func TestAPolledConnIsGivenMemoryForBytesAndNotForAHeader(t *testing.T) {
	inTheClearAndByTLS(t, func(t *testing.T, l *lot) {
		const sent = 100 << 10
		c := l.call()
		_, err := c.conn.Write(frame(kindMessage, make([]byte, api.MaxMessageBytes))[:headerSize+sent])
		require.NoError(t, err)
		require.Eventually(t, func() bool { return c.reserved.Load() >= sent }, time.Minute, time.Millisecond)
		require.LessOrEqual(t, c.reserved.Load(), int64(2*sent+2*firstCredit))
	})
}

func TestPolledConnsHaveNoGoroutinesAndAreAllHungUp(t *testing.T) {
	inTheClearAndByTLS(t, func(t *testing.T, l *lot) {
		before, callers := runtime.NumGoroutine(), make([]*caller, 200)
		for i := range callers {
			callers[i] = l.call()
		}
		require.Eventually(t, func() bool { return runtime.NumGoroutine() < before+runtime.GOMAXPROCS(0)+10 }, time.Minute, time.Millisecond)

		callers[0].raw.Close()
		<-callers[0].closed
		l.hangUp()
		<-callers[len(callers)-1].closed
		l.conns.Stop()
		for _, c := range callers {
			<-c.closed
			_, _, err := c.read(api.MaxMessageBytes, nil)
			require.Error(t, err)
		}
	})
}
