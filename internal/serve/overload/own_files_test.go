package overload

import (
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClientsMakeWayForTheFilesThatTheNodeReallyHasOpen(t *testing.T) {
	t.Run("in the clear", func(t *testing.T) { makeWay(t, 0) })
	t.Run("with credentials", func(t *testing.T) { makeWay(t, placesForStrangers) })
}

// makeWay fills a node with clients, and then has it open more files. So many places must be left for strangers.
func makeWay(t *testing.T, places int) {
	const limit, own = 300, 100
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	var (
		onDisk atomic.Int64
		served []*net.TCPConn // It no longer grows once the node's files do.
	)
	isOpen := func(conn *net.TCPConn) bool { return conn.SetDeadline(time.Time{}) == nil }
	c := New()
	c.most, c.mostWithSpares, c.ownFiles = limit-own, limit-2*own, own
	c.openFiles = func() int {
		open := int(onDisk.Load())
		for _, conn := range served {
			if isOpen(conn) {
				open++
			}
		}
		return open
	}

	onDisk.Store(100)
	for range limit - own {
		caller, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer caller.Close()
		accepted, err := listener.Accept()
		require.NoError(t, err)
		defer accepted.Close()
		conn := accepted.(*net.TCPConn)
		socket, err := conn.SyscallConn()
		require.NoError(t, err)
		if c.add(&Conn{all: c, ends: endsOf(conn.LocalAddr(), conn.RemoteAddr()), conn: conn, socket: socket}) {
			served = append(served, conn)
		}
	}
	require.Len(t, served, limit-100-own/2)

	if places > 0 { // Those that are in count as having shown their credentials.
		c.ExpectCredentials(limit)
	}
	onDisk.Store(140)
	go c.KeepFiles(t.Context(), slog.New(slog.DiscardHandler))
	require.Eventually(t, func() bool { return c.openFiles() <= limit-own/2-places }, time.Minute, time.Millisecond)
	require.True(t, isOpen(served[0]) && isOpen(served[limit-140-own/2-places-1]) && !isOpen(served[len(served)-1]), "the newest go first")
}
