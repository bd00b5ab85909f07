package mesh

import (
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/transport/rpc"
)

func TestAnOlderBuildIsRefusedOnceAVersionIsRequired(t *testing.T) {
	a := start(t, "c", "a")
	connect := func(supports uint32) net.Conn {
		conn, err := net.Dial("tcp", a.address)
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		require.NoError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
		require.NoError(t, writeHello(conn, hello{Cluster: "c", From: "b", To: "a", Supports: supports, Stamped: true}))
		return conn
	}
	send := func(conn net.Conn, head string) {
		var e encoder
		e.add(rpc.Frame{Head: []byte(head)})
		_ = e.flush(conn) // A refused connection may be closed already.
	}
	open := connect(0)
	a.Require(1)
	send(open, "before")
	require.Equal(t, "before", string(next(t, a.frames).Head))

	a.Require(2)
	a.Require(1)
	for _, older := range []net.Conn{open, connect(0)} {
		send(older, "older")
		_, err := older.Read(make([]byte, 1))
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded, "the connection stayed open")
	}
	send(connect(2), "newer")
	require.Equal(t, "newer", string(next(t, a.frames).Head))
}
