package overload

import (
	"context"
	"io"
	"log/slog"
	"net"
	"runtime"
	"runtime/debug"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The estimate sees only 2 MiB of what the greedy connection holds, as when most belongs to its predecessors' calls.
func TestAModestConnectionStaysIfClosingAGreedyOneFreesMoreThanWasEstimated(t *testing.T) {
	requireOnlyGreedyClosed(t, func(_ *Connections, socket net.Conn) { _, _ = io.Copy(io.Discard, socket) })
}

// requireOnlyGreedyClosed has nearly all memory held until serve returns, as it does once the greedy connection is closed.
func requireOnlyGreedyClosed(t *testing.T, serve func(*Connections, net.Conn)) {
	const limit = 512 << 20
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limit))
	c := New()
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer plain.Close()
	connect := func() (net.Conn, *Conn) {
		client, err := net.Dial("tcp", plain.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { client.Close() })
		served, err := c.Listen(plain, true).Accept()
		require.NoError(t, err)
		return served, c.between(served.LocalAddr(), served.RemoteAddr())
	}
	_, modest := connect()
	socket, greedy := connect()
	greedy.Reserve(2 << 20)
	held := make([]byte, limit/100*95)
	runtime.GC()

	ctx, stop := context.WithCancel(t.Context())
	var guarding sync.WaitGroup
	guarding.Go(func() { c.Guard(ctx, slog.New(slog.DiscardHandler)) })
	serve(c, socket)
	runtime.KeepAlive(held)
	c.allocations.take(maxUnseen / 2) // Together these return only once the guard has finished its look.
	c.allocations.take(maxUnseen)
	stop()
	guarding.Wait()
	require.False(t, modest.isClosed())
}

// The greedy connection's reader is waiting for the guard, and must get to see that it is closed.
func TestAModestConnectionStaysIfAGreedyOneIsClosedWhileItWaitsForMemory(t *testing.T) {
	requireOnlyGreedyClosed(t, func(c *Connections, socket net.Conn) {
		for err := error(nil); err == nil; err = socket.SetDeadline(time.Time{}) { // That fails once it is closed.
			c.allocations.take(16 << 10)
		}
	})
}
