package tcp

import (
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
