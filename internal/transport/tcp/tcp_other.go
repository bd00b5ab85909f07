//go:build !linux

package tcp

import (
	"net"
	"syscall"
	"time"
)

func hasten(string, string, syscall.RawConn) error { return nil }

// GiveUpAfter does nothing but on Linux, and leaves the system's own limits.
func GiveUpAfter(net.Conn, time.Duration) {}

// Traffic knows nothing but on Linux.
func Traffic(syscall.RawConn) (read, written int64, known bool) { return 0, 0, false }

func progressOf(syscall.RawConn) progress { return progress{} }

// Unacknowledged takes all for acknowledged, but on Linux.
func Unacknowledged(*net.TCPConn) (bytes int, connected bool) { return 0, true }

// WriteNow writes as much as a socket takes without blocking.
func WriteNow(fd uintptr, p []byte) (int, error) {
	n, err := syscall.Write(int(fd), p)
	return max(n, 0), err
}

func readNow(fd uintptr, p []byte) (int, error) {
	n, err := syscall.Read(int(fd), p)
	return max(n, 0), err
}
