package overload

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSparesMakeRoomAndTheLastFilesAreTheNodesOwn(t *testing.T) {
	c := New()
	c.most, c.mostWithSpares = 4, 2
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer plain.Close()
	accepted := make(chan net.Conn, 10)
	go func() {
		for l := c.Listen(plain, true); ; {
			conn, err := l.Accept()
			if err != nil {
				return
			}
			accepted <- conn
		}
	}()
	dial := func() net.Conn {
		conn, err := net.Dial("tcp", plain.Addr().String())
		require.NoError(t, err)
		require.NoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	requireClosed := func(conn net.Conn) {
		_, err := io.ReadAll(conn)
		require.False(t, err != nil && err.(net.Error).Timeout(), "the connection stays open")
	}
	var served []net.Conn
	asSpare := func() bool {
		conn := <-accepted
		served = append(served, conn)
		_, ok := Spare(c.Attach(t.Context(), conn.LocalAddr(), conn.RemoteAddr()))
		return ok
	}

	dial()
	served = append(served, <-accepted)
	spare := dial()
	require.True(t, asSpare())
	for range 2 {
		dial()
		require.False(t, asSpare())
	}
	dial()
	served = append(served, <-accepted)
	requireClosed(spare)
	requireClosed(dial())

	served[0].Close()
	time.Sleep(lookEvery)
	dial()
	<-accepted
}
