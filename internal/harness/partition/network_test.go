package partition

import (
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func requireLinux(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("cutting links needs /proc")
	}
}

// A wire is a connection through the proxy to node b.
type wire struct{ caller, callee net.Conn }

// connect makes a wire, and if from is set, makes that node's process its owner.
func connect(t *testing.T, n *Network, from string) wire {
	b, err := net.Listen("tcp4", "127.0.0.1:0")
	require.NoError(t, err)
	defer b.Close()
	front, err := n.Front("b", b.Addr().(*net.TCPAddr).Port)
	require.NoError(t, err)
	caller, err := net.Dial("tcp4", fmt.Sprint("127.0.0.1:", front))
	require.NoError(t, err)
	callee, err := b.Accept()
	require.NoError(t, err)
	t.Cleanup(func() {
		caller.Close()
		callee.Close()
	})
	if from != "" {
		socket, err := caller.(*net.TCPConn).File()
		require.NoError(t, err)
		defer socket.Close()
		owner := exec.CommandContext(t.Context(), "sleep", "600")
		owner.ExtraFiles = []*os.File{socket}
		require.NoError(t, owner.Start())
		t.Cleanup(func() { _ = owner.Wait() })
		n.Know(from, owner.Process.Pid)
	}
	return wire{caller, callee}
}

func say(t *testing.T, c net.Conn, text string) {
	_, err := io.WriteString(c, text)
	require.NoError(t, err)
}

func hears(t *testing.T, c net.Conn, want string) {
	require.NoError(t, c.SetReadDeadline(time.Now().Add(time.Minute)))
	got := make([]byte, len(want))
	_, err := io.ReadFull(c, got)
	require.NoError(t, err)
	require.Equal(t, want, string(got))
}

func hearsNothing(t *testing.T, c net.Conn) {
	require.NoError(t, c.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
	_, err := c.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func hearsTheEnd(t *testing.T, c net.Conn) {
	require.NoError(t, c.SetReadDeadline(time.Now().Add(time.Minute)))
	_, err := c.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}

func startNetwork(t *testing.T) *Network {
	requireLinux(t)
	n, err := New()
	require.NoError(t, err)
	t.Cleanup(n.Close)
	return n
}

func TestACutSilencesOneDirectionOfOneLink(t *testing.T) {
	n := startNetwork(t)
	a, c, outside := connect(t, n, "a"), connect(t, n, "c"), connect(t, n, "")
	heal := n.Cut([]Link{{From: "a", To: "b"}, {From: "c", To: "b", Metadata: true}})

	say(t, a.caller, "held")
	say(t, a.callee, "back")
	say(t, c.caller, "from c")
	say(t, outside.caller, "from a client")
	hears(t, a.caller, "back")
	hears(t, c.callee, "from c")
	hears(t, outside.callee, "from a client")
	hearsNothing(t, a.callee)

	heal(false)
	hears(t, a.callee, "held")
}

func TestACutHoldsNewConnectionsAndCanLoseWhatItHeld(t *testing.T) {
	n := startNetwork(t)
	heal := n.Cut([]Link{{From: "a", To: "b"}})
	a := connect(t, n, "a")
	say(t, a.caller, "lost")
	hearsNothing(t, a.callee)

	heal(true)
	hearsTheEnd(t, a.callee)
}

func TestACloseDoesNotCrossACut(t *testing.T) {
	n := startNetwork(t)
	a := connect(t, n, "a")
	heal := n.Cut([]Link{{From: "a", To: "b"}})
	require.NoError(t, a.caller.(*net.TCPConn).CloseWrite())
	hearsNothing(t, a.callee)

	heal(false)
	hearsTheEnd(t, a.callee)
}
