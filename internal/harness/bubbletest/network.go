package bubbletest

import (
	"context"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"
)

// pipeBytes is what a connection holds each way before its writer waits, like a socket's buffers.
const pipeBytes = 256 << 10

var (
	listeners sync.Map // of *listener, by address
	addresses atomic.Uint32
)

// Listen returns a listener at a new address: in memory inside [Run], and otherwise on loopback.
// With it and [Dial], a test's helpers serve both kinds of test.
func Listen(t *testing.T) net.Listener {
	t.Helper()
	if simulated.Load() != t {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		return l
	}
	// No socket can listen on port 0, so a caller that does not use [Dial] reaches nothing.
	n := addresses.Add(1)
	l := &listener{bufconn.Listen(pipeBytes), &net.TCPAddr{IP: net.IPv4(127, 1, byte(n>>8), byte(n))}}
	listeners.Store(l.address.String(), l)
	t.Cleanup(func() { l.Close() })
	return l
}

// Dial connects to a listener, whether it is in memory or not.
func Dial(ctx context.Context, address string) (net.Conn, error) {
	if !strings.HasSuffix(address, ":0") {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	l, ok := listeners.Load(address)
	if !ok {
		return nil, syscall.ECONNREFUSED
	}
	return l.(*listener).DialContext(ctx)
}

type listener struct {
	*bufconn.Listener
	address net.Addr
}

func (l *listener) Addr() net.Addr { return l.address }

func (l *listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return conn{accepted, l.address, &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(uint16(addresses.Add(1)))}}, nil
}

func (l *listener) Close() error {
	listeners.Delete(l.address.String())
	return l.Listener.Close()
}

// A conn has addresses of its own, since servers tell their clients apart by those.
type conn struct {
	net.Conn
	local, remote net.Addr
}

func (c conn) LocalAddr() net.Addr { return c.local }

func (c conn) RemoteAddr() net.Addr { return c.remote }
