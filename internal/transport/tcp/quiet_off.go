//go:build !linux || race

package tcp

import (
	"net"
	"syscall"
)

// Quiet leaves a connection as it is. Only from ordinary system calls does the
// race detector learn that what was done before a write happens before the read that gets it.
func Quiet(conn net.Conn) net.Conn { return conn }

// WriteNow writes as much as a socket has room for.
func WriteNow(fd uintptr, b []byte) (int, error) { return syscall.Write(int(fd), b) }
