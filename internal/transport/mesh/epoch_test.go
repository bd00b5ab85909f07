package mesh

import (
	"bufio"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/transport/rpc"
)

// connectAs plays node b, which connects to a and sends one frame.
func connectAs(t *testing.T, a *node, e epoch) net.Conn {
	conn, err := net.Dial("tcp", a.address)
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(testTimeout))
	require.NoError(t, writeHello(conn, hello{Cluster: "c", From: "b", To: "a", Epoch: e, Stamped: true}))
	var frame encoder
	frame.add(rpc.Frame{Head: []byte("ping")})
	_ = frame.flush(conn) // It may have been hung up on already.
	return conn
}

func requireHungUp(t *testing.T, conn net.Conn) {
	_, err := io.Copy(io.Discard, conn)
	if timeout, ok := err.(net.Error); ok {
		require.False(t, timeout.Timeout(), "the connection is still open")
	}
}

// If the old connection stayed open, its end would arrive seconds after the cut, and be taken for b's death.
func TestAConnectionFromBeforeACutEndsAsThePeerComesBack(t *testing.T) {
	t.Parallel()
	for name, after := range map[string]epoch{"the peer gave up": {1, 1}, "the peer lost power": {2, 0}} {
		t.Run(name, func(t *testing.T) {
			a := start(t, "c", "a")
			old := connectAs(t, a, epoch{1, 0})
			next(t, a.frames)
			connectAs(t, a, after)
			next(t, a.frames)
			requireHungUp(t, old)
			require.Equal(t, "b", next(t, a.broken), "frames may have been lost")
		})
	}
}

func TestALateHelloFromBeforeACutDisturbsNothing(t *testing.T) {
	t.Parallel()
	a := start(t, "c", "a")
	for range rpc.Lanes {
		connectAs(t, a, epoch{1, 1})
		next(t, a.frames)
	}
	requireHungUp(t, connectAs(t, a, epoch{1, 0}))
	require.Empty(t, a.broken)
}

func TestANodeThatGivesUpOnAPeerBeginsAnEpoch(t *testing.T) {
	t.Parallel()
	a, silent := start(t, "c", "a"), listen(t)
	a.SetAddress("b", silent.Addr().String())
	epochOfNext := func() epoch {
		for {
			a.Send("b", rpc.Frame{Head: []byte("anyone?")})
			silent.(*net.TCPListener).SetDeadline(time.Now().Add(time.Second))
			if conn, err := silent.Accept(); err == nil {
				t.Cleanup(func() { conn.Close() })
				if h, err := readHello(bufio.NewReader(conn)); err == nil {
					return h.Epoch
				}
			}
		}
	}
	first, second := epochOfNext(), epochOfNext()
	require.Equal(t, first.Process, second.Process)
	require.Greater(t, second.Silences, first.Silences)
}
