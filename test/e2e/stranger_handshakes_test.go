//go:build !race

package e2e

// An unfinished TLS handshake holds up to 150 KiB, and needs no certificate.

import (
	"bytes"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/process/files"
)

func TestUnfinishedHandshakesAtThePeersPortKeepANodeWithinItsMemory(t *testing.T) {
	unfinishedHandshakesAtANode(t, 2)
}

func TestUnfinishedHandshakesKeepANodeWithinItsMemory(t *testing.T) {
	for name, distance := range map[string]int{"gRPC": 0, "HTTP": 1, "the store's peers": 3, "the store's clients": 4} {
		t.Run(name, func(t *testing.T) { unfinishedHandshakesAtANode(t, distance) })
	}
}

func unfinishedHandshakesAtANode(t *testing.T, distance int) {
	c := startSecure(t, localcluster.Config{Binary: shippedBinary(t), Nodes: 3}) // with --memory 1GiB
	log, n1 := c.createLog(t, "orders", nil, "before"), c.Node("n1")
	leaveHandshakesUnfinished(t, port(n1, distance))
	requireAppend(t, log, "after", 1)
	require.True(t, n1.Running())
	requireBoundedMemory(t, n1)
}

func TestUnfinishedHandshakesDoNotFillAReplicasMemory(t *testing.T) {
	c := startSecure(t, localcluster.Config{Binary: shippedBinary(t), Nodes: 3})
	c.createLog(t, "config", nil)
	replica, _ := startGuardedReplica(t, c, "db1", c.issue(t, "router", "db-read:config"), "--quota", "64MiB", "--history", "16MiB")
	leaveHandshakesUnfinished(t, replica.Endpoint)
	require.True(t, replica.Running())
	requireBoundedMemory(t, replica)
}

// A replica keeps all that it reads while it finds out whether a connection is for HTTP or for gRPC.
func TestAPaddedClientHelloDoesNotFillAReplicasMemory(t *testing.T) {
	c := startSecure(t, localcluster.Config{Binary: shippedBinary(t), Nodes: 3})
	c.createLog(t, "config", nil)
	replica, _ := startGuardedReplica(t, c, "db1", c.issue(t, "router", "db-read:config"), "--quota", "64MiB", "--history", "16MiB")

	// Each byte has a record of its own, and after it as many warnings as TLS ignores.
	var hello []byte
	for _, b := range append([]byte{1, 0, 0xff, 0xff}, make([]byte, 0xfffe)...) {
		hello = append(append(hello, 22, 3, 1, 0, 1, b), bytes.Repeat([]byte{21, 3, 1, 0, 2, 1, 90}, 16)...)
	}
	var strangers sync.WaitGroup
	for range 200 {
		conn := must(net.Dial("tcp", replica.Endpoint))(t)
		t.Cleanup(func() { conn.Close() })
		_ = conn.SetDeadline(time.Now().Add(5 * time.Second))
		strangers.Go(func() { _, _ = conn.Write(hello) })
	}
	strangers.Wait()
	time.Sleep(2 * time.Second)
	require.True(t, replica.Running())
	requireBoundedMemory(t, replica)
}

func leaveHandshakesUnfinished(t *testing.T, address string) {
	const connections = 14_000
	if files.Limit() < connections+1000 {
		t.Skip("this needs a limit of 15,000 open files")
	}

	// A ClientHello of 65,536 bytes in five records, of which the last is one byte short.
	var hello []byte
	for range 4 {
		hello = append(append(hello, 22, 3, 1, 0x40, 0), make([]byte, 1<<14)...)
	}
	copy(hello[5:], []byte{1, 1, 0, 0})
	hello = append(append(hello, 22, 3, 1, 0x40, 0), make([]byte, 1<<14-1)...)

	var strangers sync.WaitGroup
	began := time.Now()
	for range 20 {
		strangers.Go(func() {
			for range connections / 20 {
				if conn, err := net.DialTimeout("tcp", address, time.Second); err == nil {
					t.Cleanup(func() { conn.Close() })
					_ = conn.SetDeadline(time.Now().Add(time.Second))
					_, _ = conn.Write(hello)
				}
			}
		})
	}
	strangers.Wait()
	t.Logf("%d handshakes were begun in %v", connections, time.Since(began))
	time.Sleep(2 * time.Second)
}
