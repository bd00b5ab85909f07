package tcp

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// minRetransmit is added to the round trip. It is above the 40 ms for which a peer may hold back its acknowledgement.
const minRetransmit = 50 * time.Millisecond

func hasten(_, _ string, c syscall.RawConn) error {
	return c.Control(func(fd uintptr) {
		// Before Linux 6.15 this is refused, and only a route's rto_min can do the same.
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(minRetransmit.Microseconds()))
	})
}

// GiveUpAfter has a connection fail once its peer has taken nothing for that long.
// Keepalives find a peer that vanished only while nothing is being sent to it, and
// otherwise Linux goes on sending for a quarter of an hour.
func GiveUpAfter(conn net.Conn, limit time.Duration) {
	if conn, ok := conn.(syscall.Conn); ok {
		if socket, err := conn.SyscallConn(); err == nil {
			_ = socket.Control(func(fd uintptr) { // It fails only if the connection is closed.
				_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(limit.Milliseconds()))
			})
		}
	}
}
