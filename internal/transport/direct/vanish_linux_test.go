package direct

import (
	"context"
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/switchyard-log/switchyard/api"
)

// vanish has a socket drop all that arrives, as a machine without power does.
func vanish(t *testing.T, conn net.Conn) {
	socket, err := conn.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, socket.Control(func(fd uintptr) {
		nothing := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &nothing)
	}))
	if errors.Is(err, unix.EPERM) && os.Getuid() != 0 {
		t.Skip("on this kernel only root may filter a TCP socket")
	}
	require.NoError(t, err)
}

func TestAReaderThatVanishesIsGivenUp(t *testing.T) {
	r := start(t, Guards{}, true)
	r.conns.mu.Lock()
	r.conns.deafLimit = 500 * time.Millisecond
	r.conns.mu.Unlock()
	var conn net.Conn
	dial := r.client.Dial
	r.client.Dial = func(ctx context.Context, endpoint string) (_ net.Conn, err error) {
		conn, err = dial(ctx, endpoint)
		return conn, err
	}
	_, err := r.api.Tail(t.Context(), &api.TailRequest{Log: "abc"})
	require.NoError(t, err)

	vanish(t, conn)
	_, err = r.api.Read(t.Context(), &api.ReadRequest{From: new(uint64(1 << 16))})
	require.NoError(t, err)
	select {
	case err := <-r.ended:
		require.ErrorIs(t, err, unix.ETIMEDOUT)
	case <-time.After(30 * time.Second):
		t.Fatal("the handler is still sending")
	}
}
