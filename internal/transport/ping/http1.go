package ping

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/soheilhy/cmux"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/switchyard-log/switchyard/internal/process/sleep"
	"github.com/switchyard-log/switchyard/internal/transport/tcp"
)

// HTTP/1 has no ping, but a caller can give up only by closing its connection, and a socket that is closed
// acknowledges no more data. So the server sends one byte of its response early, and waits for the acknowledgement.
// Every response begins alike, so the caller sees nothing unusual. A 100 Continue would confuse some proxies,
// so only a call that is asked more often than that beginning has bytes gets one, padded with a space for each time more.
const (
	everyResponse = "HTTP/1."
	interim       = everyResponse + "1 100 Continue"
)

type interimKey struct{}

// Handler tells [Forward] which requests may have an interim response. Those in HTTP/1.0 may not.
func Handler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		next.ServeHTTP(w, req.WithContext(context.WithValue(req.Context(), interimKey{}, req.ProtoAtLeast(1, 1))))
	})
}

var (
	errGone     = errors.New("the caller has gone")
	errTooOften = errors.New("the call has been tried too often; send it again")
)

// Listen returns an HTTP/1 server's listener, for connections on which [Forward] works. Any TLS must lie beneath it.
func Listen(l net.Listener) net.Listener { return listener{l} }

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	socket := socketOf(accepted)
	if socket == nil {
		return accepted, nil
	}
	c := &httpConn{Conn: accepted, socket: socket}
	open.Store(c.LocalAddr(), c)
	return c, nil
}

func socketOf(c net.Conn) *net.TCPConn {
	switch c := c.(type) {
	case *net.TCPConn:
		return c
	case *cmux.MuxConn:
		return socketOf(c.Conn)
	case interface{ NetConn() net.Conn }:
		return socketOf(c.NetConn())
	}
	return nil
}

type httpConn struct {
	net.Conn
	socket *net.TCPConn

	mu sync.Mutex
	// call names the call that has been forwarded, for as long as the server waits for it and so writes nothing.
	call         string
	takesInterim bool
	// early is how much of the next response has been sent.
	early int
}

func (c *httpConn) NetConn() net.Conn { return c.Conn }

func (c *httpConn) Close() error {
	open.Delete(c.LocalAddr())
	return c.Conn.Close()
}

func (c *httpConn) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

func (c *httpConn) Write(p []byte) (int, error) {
	c.mu.Lock()
	if c.early > len(everyResponse) {
		rest := interim[min(c.early, len(interim)):] + "\r\n\r\n"
		c.early = 0
		c.mu.Unlock()
		if _, err := c.Conn.Write([]byte(rest)); err != nil {
			return 0, err
		}
		return c.Conn.Write(p)
	}
	sent := min(c.early, len(p))
	c.early -= sent
	c.mu.Unlock()
	n, err := c.Conn.Write(p[sent:])
	return sent + n, err
}

func (c *httpConn) setCall(call string, takesInterim bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.call, c.takesInterim = call, takesInterim
}

func (c *httpConn) sendEarly(call string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.call != call {
		return errGone
	} else if c.early == len(everyResponse) && !c.takesInterim {
		return errTooOften
	}
	next := byte(' ')
	if c.early < len(interim) {
		next = interim[c.early]
	}
	c.early++
	_, err := c.Conn.Write([]byte{next})
	return err
}

func (c *httpConn) ping(ctx context.Context, call string) error {
	if err := c.sendEarly(call); err != nil {
		return err
	}
	for began := time.Now(); ; {
		if n, connected := tcp.Unacknowledged(c.socket); !connected {
			return errGone
		} else if n == 0 || !sleep.For(ctx, time.Millisecond+time.Since(began)/8) {
			return ctx.Err()
		}
	}
}

// forwardedKey is the metadata that names a forwarded call. Such a name cannot be guessed.
const forwardedKey = "switchyard-forwarded-call"

// Forward is an interceptor for a gateway that makes HTTP/1 requests into calls of a gRPC server
// in its own process. [Caller] there then asks the request's caller, if its connection comes from [Listen].
func Forward(ctx context.Context, method string, req, reply any, to *grpc.ClientConn, invoke grpc.UnaryInvoker, opts ...grpc.CallOption) error {
	if found, ok := open.Load(ctx.Value(http.LocalAddrContextKey)); ok {
		c, call := found.(*httpConn), rand.Text()
		c.setCall(call, ctx.Value(interimKey{}) == true)
		defer c.setCall("", false)
		open.Store(call, c)
		defer open.Delete(call)
		ctx = metadata.AppendToOutgoingContext(ctx, forwardedKey, call)
	}
	return invoke(ctx, method, req, reply, to, opts...)
}

// pingForwarded asks the caller of a call that may have come through [Forward].
func pingForwarded(ctx context.Context) error {
	names := metadata.ValueFromIncomingContext(ctx, forwardedKey)
	if len(names) == 0 {
		return nil
	}
	call := names[len(names)-1]
	if found, ok := open.Load(call); ok {
		return found.(*httpConn).ping(ctx, call)
	}
	return errGone
}
