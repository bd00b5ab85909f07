package direct

import (
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Both come before the member's first read, which is short and so seems to have left nothing.
func TestAMemberLearnsOfAHangUpThatComesWithTheLastBytes(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	far, err := listener.Accept()
	require.NoError(t, err)
	_, err = far.Write([]byte("last"))
	require.NoError(t, err)
	far.Close()

	m, err := join(near.(*net.TCPConn))
	require.NoError(t, err)
	defer time.AfterFunc(time.Minute, func() { m.Close() }).Stop()
	defer m.Close()
	require.Eventually(t, m.hungUp.Load, time.Minute, time.Millisecond)
	var got []byte
	m.probing = true
	err = m.serve(func() error {
		for b := make([]byte, 100); ; {
			n, err := m.Read(b)
			if got = append(got, b[:n]...); err == syscall.EAGAIN {
				return nil
			} else if err != nil {
				return err
			}
		}
	})
	require.Equal(t, io.EOF, err)
	require.Equal(t, "last", string(got))
}
