//go:build linux && !race

package tcp

import (
	"net"
	"syscall"
	"unsafe"
)

// Quiet returns the same connection, with cheaper reads and a cheaper [WriteAll].
func Quiet(conn net.Conn) net.Conn {
	if plain, ok := conn.(*net.TCPConn); ok {
		if raw, err := plain.SyscallConn(); err == nil {
			return &quietSocket{plain, raw}
		}
	}
	return conn
}

// WriteNow writes as much as a socket has room for.
func WriteNow(fd uintptr, b []byte) (int, error) {
	n, _, errno := syscall.RawSyscall(syscall.SYS_WRITE, fd, uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)))
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
