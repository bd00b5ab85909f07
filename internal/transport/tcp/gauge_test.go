package tcp

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A write is made in each millisecond, on a path whose round trip is 5 ms.
func TestAGaugeShowsOnlyWhatWaitsForThePath(t *testing.T) {
	const ms, size = time.Millisecond, 10_000
	for name, c := range map[string]struct {
		left    func(writes int64) int64
		refused bool
		want    time.Duration
	}{
		"a window that opens":             {func(n int64) int64 { return max(n-4, 0) * size }, false, 0},
		"a path that carries half":        {func(n int64) int64 { return n * size / 2 }, false, 15 * ms},
		"a peer that has stopped reading": {func(int64) int64 { return size }, true, 0},
	} {
		var (
			g    Gauge
			wait time.Duration
		)
		for n := range int64(41) {
			wait = g.note(progress{n * size, c.left(n), c.refused, 5 * ms}, time.Unix(1, n*int64(ms)))
		}
		assert.Equal(t, c.want, wait, name)
	}
}

func TestAPeerThatDoesNotReadIsNoQueueOnThePath(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	socket, err := conn.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)

	var g Gauge
	for err == nil {
		g.BeforeWrite(socket)
		require.NoError(t, conn.SetWriteDeadline(time.Now().Add(50*time.Millisecond)))
		_, err = conn.Write(make([]byte, 1<<20))
	}
	assert.Eventually(t, func() bool { return g.BeforeWrite(socket) == 0 }, time.Minute, time.Millisecond)
}
