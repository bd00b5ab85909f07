package overload

import (
	"context"
	"io"
	"net"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/peer"

	"github.com/switchyard-log/switchyard/internal/process/heap"
)

const mib = 1 << 20

func TestWhichConnectionsAreClosed(t *testing.T) {
	manyWriters := func(n int, hoards ...int64) (suspects []suspect) {
		for i, hoard := range append(hoards, make([]int64, n)...) {
			suspects = append(suspects, suspect{&Conn{number: uint64(i)}, hoard * mib, i == 7})
		}
		return suspects
	}
	closed := func(g *guard, suspects []suspect, live, collections uint64) (numbers []uint64) {
		for _, s := range g.choose(suspects, heap.Usage{Live: live * mib, Limit: 1000 * mib, Collections: collections}) {
			numbers = append(numbers, s.number)
		}
		return numbers
	}
	require.Empty(t, closed(new(guard), manyWriters(20_000, 100, 100), 750, 0), "many connections that fit")
	require.Equal(t, []uint64{1}, closed(new(guard), manyWriters(20_000, 50, 300, 50), 100, 0), "a hoard that no collection has seen yet")
	require.Empty(t, closed(new(guard), manyWriters(100, 1), 900, 0), "the clients are not to blame")

	var g guard
	newest := closed(&g, manyWriters(30_000), 850, 5)
	require.InDelta(t, 130*mib/ordinaryBytes, len(newest), 1)
	require.EqualValues(t, 7, newest[0], "it is idle")
	require.EqualValues(t, 30_000-len(newest[1:]), slices.Min(newest[1:]))
	require.Empty(t, closed(&g, manyWriters(20_000), 850, 6), "that collection may have begun before they were closed")
	require.NotEmpty(t, closed(&g, manyWriters(20_000), 850, 7))
}

func TestClientsWaitForAGuardThatHasFallenBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, taken := New(), 0
		c.allocations.begin(newRound())
		go func() {
			for ; taken < 200; taken++ {
				c.Buffers().Put(c.Buffers().Get(mib))
			}
		}()
		synctest.Wait()
		require.Equal(t, maxUnseen/mib, taken)
		require.Len(t, c.allocations.nudge, 1)
		c.allocations.begin(newRound())
		synctest.Wait()
		require.Equal(t, 2*maxUnseen/mib, taken)
		c.allocations.begin(nil)
		synctest.Wait()
		require.Equal(t, 200, taken)
	})
}

func TestAConnectionHoardsWhatItsCallsHaveNotConsumed(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux says what a socket has carried")
	}
	all := New()
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer plain.Close()
	client, err := net.Dial("tcp", plain.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	server, err := all.Listen(plain, true).Accept()
	require.NoError(t, err)
	ctx, end := context.WithCancel(peer.NewContext(t.Context(), &peer.Peer{Addr: server.RemoteAddr(), LocalAddr: server.LocalAddr()}))
	defer end()
	for range 100 {
		ctx, _ = all.Admit(ctx, nil)
	}
	conn := From(ctx)
	require.EqualValues(t, (100-ordinaryCalls)*callBytes, conn.hoard())
	end()
	require.Eventually(t, func() bool { return conn.hoard() == 0 }, time.Minute, time.Millisecond)

	conn.note(100*mib, 0) // No allowance for framing can be saved up.
	go func() { _, _ = client.Write(make([]byte, 8*mib+1000)) }()
	_, err = io.CopyN(io.Discard, server, 8*mib)
	require.NoError(t, err)
	require.InDelta(t, 8*mib, conn.hoard(), 1000)
	conn.note(8*mib, 3*mib)
	require.InDelta(t, 3*mib, conn.hoard(), 1000)

	require.Equal(t, 1, all.Count())
	conn.Evict()
	conn.Evict()
	require.Zero(t, all.Count())
	require.EqualValues(t, 1, all.Evictions())
}

func TestAPolledLineCountsItsOwnMemoryAndIsEvictedThroughItsOwner(t *testing.T) {
	all := New()
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer plain.Close()
	client, err := net.Dial("tcp", plain.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	server, err := all.Listen(plain, true).Accept()
	require.NoError(t, err)

	conn := From(all.Attach(t.Context(), server.LocalAddr(), server.RemoteAddr()))
	_, open := all.Poll(all.Attach(t.Context(), server.LocalAddr(), server.RemoteAddr()), true, conn.Closed)
	require.True(t, open)
	server.Close() // as the connection does, once it has its own descriptor
	require.Equal(t, 1, all.Count())
	require.Zero(t, conn.hoard())
	conn.Reserve(mib)
	require.EqualValues(t, mib, conn.hoard())
	conn.Reserve(0)
	conn.Unsent(2 * mib)
	require.EqualValues(t, 2*mib, conn.hoard())

	conn.Evict()
	conn.Evict()
	require.Zero(t, all.Count())
	require.EqualValues(t, 1, all.Evictions())
}

func TestMemoryThatNoEstimateSeesIsStillWonBack(t *testing.T) {
	var g guard
	closed := func(live, collections uint64) (numbers []uint64) {
		var suspects []suspect
		for number := range uint64(3) {
			suspects = append(suspects, suspect{Conn: &Conn{number: number}})
		}
		suspects[1].stranger.Store(true)
		for _, s := range g.choose(suspects, heap.Usage{Live: live * mib, Limit: 1000 * mib, Collections: collections}) {
			numbers = append(numbers, s.number)
		}
		return numbers
	}
	require.Empty(t, closed(790, 0))
	require.Equal(t, []uint64{1}, closed(850, 2), "only the stranger")
	require.Equal(t, []uint64{1, 2, 0}, closed(910, 4))
	require.Equal(t, []uint64{1}, closed(920, 6), "that did not help, so the memory is the node's own")
	require.Len(t, closed(970, 8), 3)
}

func TestAnEvictionIsNotLostWhileAConnGoesToItsPollerOrComesBack(t *testing.T) {
	accept := func(t *testing.T) (*Connections, context.Context, net.Conn) {
		all := New()
		plain, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { plain.Close() })
		client, err := net.Dial("tcp", plain.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { client.Close() })
		server, err := all.Listen(plain, true).Accept()
		require.NoError(t, err)
		return all, all.Attach(t.Context(), server.LocalAddr(), server.RemoteAddr()), server
	}

	all, call, _ := accept(t)
	From(call).Evict()
	_, open := all.Poll(call, true, func() {})
	require.False(t, open, "the poller would use a descriptor that has been closed")

	all, call, server := accept(t)
	conn, _ := all.Poll(call, true, func() {}) // The poller hears of the eviction only after it has let go.
	conn.Evict()
	conn.Returned(server)
	require.Zero(t, all.Count())
	require.Zero(t, conn.calls.Load())
}
