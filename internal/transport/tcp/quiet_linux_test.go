package tcp

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// quiet does not go through [Quiet], so that these tests also run with the race detector.
func quiet(conn *net.TCPConn) net.Conn {
	raw, _ := conn.SyscallConn()
	return &quietSocket{conn, raw}
}

func connect(t *testing.T) (caller, callee *net.TCPConn) {
	listener, err := Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialled, err := Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { dialled.Close() })
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { accepted.Close() })
	return dialled.(*net.TCPConn), accepted.(*net.TCPConn)
}

// The send buffer is small, so most writes are taken only in part.
func TestAQuietSocketWritesEveryByteOnceAndInOrder(t *testing.T) {
	caller, callee := connect(t)
	require.NoError(t, caller.SetWriteBuffer(16<<10))
	var (
		writes [][][]byte
		want   []byte
	)
	for _, sizes := range [][]int{{}, {0}, {0, 1, 0}, {100 << 10}, {5, 0, 70 << 10, 1, 0, 90 << 10, 0}, {1 << 20, 3}, slices.Repeat([]int{7}, 3000)} {
		var parts [][]byte
		for _, size := range sizes {
			part := make([]byte, size)
			rand.Read(part)
			parts, want = append(parts, part), append(want, part...)
		}
		writes = append(writes, parts)
	}
	go func() {
		defer caller.Close()
		for _, parts := range writes {
			if WriteAll(quiet(caller), parts...) != nil {
				return
			}
		}
	}()
	got, err := io.ReadAll(quiet(callee))
	require.NoError(t, err)
	require.True(t, bytes.Equal(want, got), "%d bytes were written, and %d others read", len(want), len(got))
}

func TestAQuietSocketFailsAsItsConnectionDoes(t *testing.T) {
	caller, callee := connect(t)
	read := func() error {
		_, err := quiet(caller).Read(make([]byte, 1))
		return err
	}
	require.NoError(t, caller.SetReadDeadline(time.Now().Add(time.Millisecond)))
	require.ErrorIs(t, read(), os.ErrDeadlineExceeded)
	require.NoError(t, caller.SetReadDeadline(time.Time{}))

	require.NoError(t, callee.SetLinger(0))
	require.NoError(t, callee.Close())
	require.ErrorContains(t, read(), "reset")
	require.Error(t, WriteAll(quiet(caller), []byte("late")))

	require.NoError(t, caller.Close())
	require.ErrorIs(t, read(), net.ErrClosed)
}
