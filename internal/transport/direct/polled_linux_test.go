package direct

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http/httptest"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/randtest"
)

// An echo is a session that sends each message back. After one that begins with "w" it pauses, and answers from another
// goroutine. Any other is answered at the end of the round, so the order shows whether one path can overtake the other.
type echo struct {
	polled *PolledConn
	closed chan struct{}
	// received counts bytes. The rest is the session's meter.
	received, reserved, unsent atomic.Int64
}

type echoRound struct {
	Output
	waits []func()
}

func (r *echoRound) End() {
	r.Flush()
	for _, wait := range r.waits {
		go wait()
	}
	r.waits = nil
}

func (e *echo) round() *echoRound { return e.polled.Round().(*echoRound) }

func (e *echo) Receive(message []byte) bool {
	e.received.Add(int64(len(message)))
	if !bytes.HasPrefix(message, []byte("w")) {
		e.round().Send(e.polled, message)
		return true
	}
	kept := bytes.Clone(message)
	e.round().waits = append(e.round().waits, func() {
		e.polled.Send(kept)
		e.polled.Resume()
	})
	return false
}

func (e *echo) Expect(size int) bool {
	if size%2 == 1 {
		go e.polled.Resume()
	}
	return size%2 == 0
}

func (e *echo) ReceiveEnd(why error) {
	if errors.Is(why, io.EOF) {
		why = nil
	}
	e.round().Output.End(e.polled, why)
}

func (e *echo) Closed() { close(e.closed) }

type echoMeter struct{ *echo }

func (m echoMeter) Reserve(bytes int) { m.reserved.Store(int64(bytes)) }
func (m echoMeter) Unsent(bytes int)  { m.unsent.Store(int64(bytes)) }
func (echoMeter) Returned(net.Conn)   {}
func (echoMeter) Closed()             {}

// A lot is a server whose append streams are echoes.
type lot struct {
	api.UnimplementedLogServer
	t       *testing.T
	conns   *Server
	address string
	tls     *tls.Config // the client's
	echoes  chan *echo
	latest  atomic.Pointer[echo]
	hangUp  atomic.Value
	// evicting has each connection hung up as soon as the guard is told of it.
	evicting atomic.Bool
}

func (l *lot) AppendStream(stream api.Log_AppendStreamServer) error {
	return l.serve(stream, new(api.AppendStreamRequest))
}

func (l *lot) WatchNode(stream api.Log_WatchNodeServer) error {
	return l.serve(stream, new(api.WatchNodeRequest))
}

func (l *lot) Tail(context.Context, *api.TailRequest) (*api.TailResponse, error) {
	return new(api.TailResponse), nil
}

func (l *lot) serve(stream grpc.ServerStream, first any) error {
	if err := stream.RecvMsg(first); err != nil {
		return err
	}
	e := &echo{closed: make(chan struct{})}
	l.latest.Store(e)
	e.polled = Poll(stream.Context())
	e.polled.Serve(e)
	e.polled.Resume()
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
			l.conns = NewServer(encoding.GetCodecV2(proto.Name), Guards{Poll: func(_ context.Context, _ bool, hangUp func()) (Meter, bool) {
				if l.hangUp.Store(hangUp); l.evicting.Load() {
					hangUp()
				}
				return echoMeter{cmp.Or(l.latest.Load(), new(echo))}, true
			}})
			l.conns.NewRound = func() Round { return new(echoRound) }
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
			n = min(n, 1+randtest.N(c.piece))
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
	c := l.connect(slices.Concat(opening(api.Log_AppendStream_FullMethodName), behind))
	c.echo = <-l.echoes
	return c
}

// opening is a call and its first message.
func opening(method string) []byte {
	return slices.Concat(frame(kindCall, []byte(method)), frame(kindMessage, nil))
}

func (l *lot) connect(first []byte) *caller {
	conn, err := net.Dial("tcp", l.address)
	require.NoError(l.t, err)
	raw := &choppy{TCPConn: conn.(*net.TCPConn)}
	l.t.Cleanup(func() { raw.Close() })
	require.NoError(l.t, raw.SetDeadline(time.Now().Add(2*time.Minute)))
	if conn = raw; l.tls != nil {
		conn = tls.Client(raw, l.tls)
	}
	_, err = conn.Write(slices.Concat([]byte(preface), first))
	require.NoError(l.t, err)
	c := &caller{newFramedConn(conn, nil, new(stamping)), nil, raw}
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
				size := randtest.N(20)
				if piece != 3 && i%10 == 0 {
					size = []int{turnBuffer - headerSize, turnBuffer, randtest.N(3 * turnBuffer), 2 * turnBytes}[i/10%4]
				}
				message := bytes.Repeat([]byte{"wabc"[randtest.N(4)], byte(i)}, size)[:size]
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
		l.hangUp.Load().(func())()
		<-callers[len(callers)-1].closed
		l.conns.Stop()
		for _, c := range callers {
			<-c.closed
			_, _, err := c.read(api.MaxMessageBytes, nil)
			require.Error(t, err)
		}
	})
}

// The guard gives its order only once, and may do so before the poller has the connection.
func TestAConnThatIsEvictedOnItsWayToAPollerIsHungUp(t *testing.T) {
	inTheClearAndByTLS(t, func(t *testing.T, l *lot) {
		l.evicting.Store(true)
		c := l.call()
		require.NoError(t, c.raw.SetDeadline(time.Now().Add(10*time.Second)))
		_, _, err := c.read(api.MaxMessageBytes, nil)
		require.Error(t, err)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
		<-c.closed
	})
}

// A client moves to its spare with one write, which ends the watch and begins an append stream.
func TestTheNextCallMayBeSentWithTheEndOfAPolledOne(t *testing.T) {
	inTheClearAndByTLS(t, func(t *testing.T, l *lot) {
		for _, size := range []int{1, readBuffer, turnBuffer, turnBytes} {
			c := l.connect(opening(api.Log_WatchNode_FullMethodName))
			watch, message := <-l.echoes, bytes.Repeat([]byte("a"), size)
			go c.conn.Write(slices.Concat(frame(kindMessage, []byte("wait")), frame(kindEnd, nil), opening(api.Log_AppendStream_FullMethodName), frame(kindMessage, message)))
			require.Equal(t, "wait", string(c.expect(t, kindMessage)))
			require.Empty(t, c.expect(t, kindStatus))
			<-watch.closed
			<-l.echoes
			watch.polled.Send([]byte("from a call that is over"))
			require.Equal(t, message, c.expect(t, kindMessage))
			for range 10 { // The stream changes its descriptor on the way.
				_, err := c.conn.Write(frame(kindMessage, message))
				require.NoError(t, err)
				require.Equal(t, message, c.expect(t, kindMessage))
			}
		}
	})
}

func TestAConnBetweenCallsHasNoGoroutineAndIsHungUpInTheEnd(t *testing.T) {
	inTheClearAndByTLS(t, func(t *testing.T, l *lot) {
		l.conns.mu.Lock()
		l.conns.parkAfter, l.conns.idleLimit = time.Millisecond, 5*time.Second
		l.conns.mu.Unlock()
		before, callers := runtime.NumGoroutine(), make([]*caller, 50)
		for i := range callers {
			callers[i] = l.connect(nil)
		}
		for range 3 {
			for _, c := range callers {
				_, err := c.conn.Write(opening(api.Log_Tail_FullMethodName))
				require.NoError(t, err)
				c.expect(t, kindMessage)
				require.Empty(t, c.expect(t, kindStatus))
			}
			require.Eventually(t, func() bool { return runtime.NumGoroutine() < before+runtime.GOMAXPROCS(0)/2+10 }, time.Minute, time.Millisecond)
		}
		for _, c := range callers {
			_, _, err := c.read(api.MaxMessageBytes, nil)
			require.ErrorIs(t, err, io.EOF)
		}
	})
}

func TestBytesThatBeginNoCallDoNotKeepAConnOpen(t *testing.T) {
	inTheClearAndByTLS(t, func(t *testing.T, l *lot) {
		l.conns.mu.Lock()
		l.conns.parkAfter, l.conns.idleLimit = time.Millisecond, 500*time.Millisecond
		l.conns.mu.Unlock()
		c := l.connect(opening(api.Log_Tail_FullMethodName))
		c.expect(t, kindMessage)
		c.expect(t, kindStatus)
		start := []byte{kindCall, 0, 0x3f, 0, 0}
		if l.tls != nil {
			start = []byte{23, 3, 3, 0x3f, 0} // of a long record
		}
		_, err := c.raw.Write(start)
		for ; err == nil; time.Sleep(20 * time.Millisecond) {
			_, err = c.raw.Write([]byte{0})
		}
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	})
}

// A poller knows a socket by its number, which the next connection gets as soon as it is closed.
func TestNoCallerGetsAnothersBytesWhileConnsComeAndGo(t *testing.T) {
	inTheClearAndByTLS(t, func(t *testing.T, l *lot) {
		l.conns.mu.Lock()
		l.conns.parkAfter = time.Microsecond
		l.conns.mu.Unlock()
		var callers, closing sync.WaitGroup
		done := make(chan struct{})
		closing.Go(func() {
			for {
				select {
				case e := <-l.echoes:
					if randtest.N(4) == 0 {
						time.AfterFunc(randtest.N(2*time.Millisecond), e.polled.hangUpNow)
					}
					closing.Go(func() { <-e.closed })
				case <-done:
					return
				}
			}
		})
		var echoed atomic.Int64
		for id := range 8 {
			callers.Go(func() {
				for range 40 {
					echoed.Add(visitAtRandom(t, l, byte(id)))
				}
			})
		}
		callers.Wait()
		l.conns.Stop()
		close(done)
		closing.Wait()
		require.Greater(t, echoed.Load(), int64(1000))
	})
}

// visitAtRandom makes some calls on one connection until either end hangs up, and returns how many messages came back.
func visitAtRandom(t *testing.T, l *lot, id byte) (echoed int64) {
	c := l.connect(nil)
	defer c.raw.Close()
	var ending []byte
	for _, method := range []string{api.Log_WatchNode_FullMethodName, api.Log_WatchNode_FullMethodName, api.Log_AppendStream_FullMethodName} {
		if ending != nil && randtest.N(2) == 0 { // The connection is idle for a moment.
			_, _ = c.conn.Write(ending)
			time.Sleep(time.Millisecond)
			ending = []byte{}
		}
		_, _ = c.conn.Write(slices.Concat(ending, opening(method)))
		if ending != nil {
			kind, _, err := c.read(api.MaxMessageBytes, nil)
			if err != nil {
				return echoed
			}
			assert.EqualValues(t, kindStatus, kind)
		}
		for range 6 {
			message := bytes.Repeat([]byte{"wa"[randtest.N(2)], id, byte(echoed)}, randtest.N(turnBuffer))
			if _, _ = c.conn.Write(frame(kindMessage, message)); randtest.N(40) == 0 {
				return echoed
			}
			_, got, err := c.read(api.MaxMessageBytes, nil)
			if err != nil {
				assert.NotErrorIs(t, err, os.ErrDeadlineExceeded)
				assert.NotContains(t, err.Error(), "tls:")
				return echoed
			}
			assert.True(t, bytes.Equal(message, got.ReadOnlyData()))
			echoed++
		}
		ending = frame(kindEnd, nil)
	}
	return echoed
}
