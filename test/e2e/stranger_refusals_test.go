//go:build !race

package e2e

// gRPC refuses a call with a bad header before any check of a credential, quotes the header in the refusal, and would keep
// 10,000 refusals for a connection that does not read them. That is 160 MB for each 100 KB that a stranger sends.

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"net"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

func rawHTTP2Frame(kind, flags byte, stream uint32, payload []byte) []byte {
	header := append(binary.BigEndian.AppendUint32(nil, uint32(len(payload)))[1:], kind, flags)
	return append(binary.BigEndian.AppendUint32(header, stream), payload...)
}

// sendBadHeadersUnread makes 10,000 calls on each of so many connections, and reads nothing.
func sendBadHeadersUnread(t *testing.T, server *localcluster.Process, connections int) {
	// The first call puts a content-type of 4,000 bytes into HPACK's table, and the others name it with one byte.
	const settings, headers, endsAll, length = 4, 1, 5, 4000
	literal := append(binary.AppendUvarint([]byte{0x40 | 31, 0x7f}, length-0x7f), bytes.Repeat([]byte{0xff}, length)...)
	sent := append([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"), rawHTTP2Frame(settings, 0, 0, nil)...)
	sent = append(sent, rawHTTP2Frame(headers, endsAll, 1, literal)...)
	for call := range uint32(9999) {
		sent = append(sent, rawHTTP2Frame(headers, endsAll, 3+2*call, []byte{0x80 | 62})...)
	}
	for range connections {
		conn := must(tls.Dial("tcp", server.Endpoint, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}}))(t)
		t.Cleanup(func() { conn.NetConn().Close() })
		defer conn.Write(sent) // To close the connection is fine.
	}
	t.Logf("%d bytes are sent on each of %d connections", len(sent), connections)
}

// giveTimeToGrow waits for half a minute, or until a process has had 1.5 GiB resident.
func giveTimeToGrow(p *localcluster.Process) {
	for range 300 {
		if _, ever := localcluster.Memory([]int{p.PID()}); ever > 1536<<20 {
			return
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func TestRefusalsThatAStrangerNeverReadsKeepANodeWithinItsMemory(t *testing.T) {
	c := startSecure(t, localcluster.Config{Binary: shippedBinary(t), Nodes: 3}) // with --memory 1GiB
	log, n1 := c.createLog(t, "orders", nil, "before"), c.Node("n1")
	sendBadHeadersUnread(t, n1, 12)
	giveTimeToGrow(n1)
	requireAppend(t, log, "after", 1)
	require.True(t, n1.Running())
	requireBoundedMemory(t, n1)
}

// leaveAnswersUnread makes a server's writes to a connection block, and then sends it frames, which gRPC keeps until it can answer them.
func leaveAnswersUnread(t *testing.T, address string, frames []byte) {
	dialer := &net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(fd uintptr) { // These keep the buffers small at both ends.
			_ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 1)
			_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 536)
		})
	}}
	conn, err := tls.DialWithDialer(dialer, "tcp", address, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}})
	if err != nil {
		return
	}
	t.Cleanup(func() { conn.NetConn().Close() })
	_ = conn.SetDeadline(time.Now().Add(10 * time.Second))
	_, _ = conn.Write(frames)
}

// A call that is well formed, but has no token, is refused with its own content-type.
func callsWithALongType(calls uint32) []byte {
	const headers, endsAll = 1, 5
	var call bytes.Buffer
	for _, field := range [][2]string{{":method", "POST"}, {":path", "/etcdserverpb.KV/Range"}, {":authority", "db"}, {"content-type", "application/grpc+" + strings.Repeat("~", 15_000)}} {
		_ = hpack.NewEncoder(&call).WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true})
	}
	frames := append([]byte(http2.ClientPreface), rawHTTP2Frame(byte(http2.FrameSettings), 0, 0, nil)...)
	for i := range calls {
		frames = append(frames, rawHTTP2Frame(headers, endsAll, 1+2*i, call.Bytes())...)
	}
	return frames
}

func TestLargeFramesOfAStrangerDoNotFillAReplicasMemory(t *testing.T) {
	settings := rawHTTP2Frame(byte(http2.FrameSettings), 0, 0, bytes.Repeat([]byte{0, 99, 0, 0, 0, 0}, 2730))
	for name, frames := range map[string][]byte{
		"settings": append(callsWithALongType(4), bytes.Repeat(settings, 250)...),
		"calls":    callsWithALongType(250),
	} {
		t.Run(name, func(t *testing.T) {
			c := startSecure(t, localcluster.Config{Binary: shippedBinary(t), Nodes: 3})
			c.createLog(t, "config", nil)
			replica, _ := startGuardedReplica(t, c, "db1", c.issue(t, "router", "db-read:config"), "--quota", "64MiB", "--history", "16MiB")
			var strangers sync.WaitGroup
			for range 400 {
				strangers.Go(func() { leaveAnswersUnread(t, replica.Endpoint, frames) })
			}
			strangers.Wait()
			require.True(t, replica.Running())
			requireBoundedMemory(t, replica)
		})
	}
}
