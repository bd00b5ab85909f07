package tcp

import (
	"net"
	"syscall"
	"time"
	"unsafe"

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

// trafficTries bounds how often [Traffic] looks at a socket whose queue keeps changing.
const trafficTries = 16

// Traffic returns how many bytes this process has read from a connection, and written to it.
func Traffic(socket syscall.RawConn) (read, written int64, known bool) {
	_ = socket.Control(func(fd uintptr) {
		// In this order, bytes that arrive meanwhile make read too low, which the next call corrects. But a caller
		// may remember the highest written, so bytes that are acknowledged meanwhile must not be counted twice.
		var (
			info *unix.TCPInfo
			err  error
		)
		unacknowledged, _ := unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
		for range trafficTries {
			before := unacknowledged
			info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
			if unacknowledged, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ); unacknowledged == before {
				break
			}
		}
		unread, _ := unix.IoctlGetInt(int(fd), unix.SIOCINQ)
		known = err == nil
		if known {
			read, written = int64(info.Bytes_received)-int64(unread), int64(info.Bytes_acked)+int64(unacknowledged)
		}
	})
	return read, written, known
}

func progressOf(socket syscall.RawConn) (p progress) {
	_ = socket.Control(func(fd uintptr) { // It fails only if the connection is closed.
		var (
			info   unix.TCPInfo
			memory [unix.SK_MEMINFO_VARS]uint32
		)
		if getOption(fd, unix.IPPROTO_TCP, unix.TCP_INFO, &info) && getOption(fd, unix.SOL_SOCKET, unix.SO_MEMINFO, &memory) {
			sent := int64(info.Bytes_sent - info.Bytes_retrans)
			p = progress{
				written:   sent + int64(info.Notsent_bytes),
				left:      max(sent-int64(memory[unix.SK_MEMINFO_WMEM_ALLOC]), int64(info.Bytes_acked)),
				refused:   info.Notsent_bytes > 0 && int64(info.Bytes_acked)+int64(info.Snd_wnd) < sent+int64(info.Snd_mss),
				roundTrip: time.Duration(info.Min_rtt) * time.Microsecond,
			}
		}
	})
	return p
}

// getOption makes a raw system call, for the reason that reads and writes do: see [Raw].
func getOption[T any](fd, level, name uintptr, value *T) bool {
	size := uint32(unsafe.Sizeof(*value))
	_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, fd, level, name, uintptr(unsafe.Pointer(value)), uintptr(unsafe.Pointer(&size)), 0)
	return errno == 0
}

// Unacknowledged returns how many of the bytes written to a connection its peer has yet to acknowledge.
func Unacknowledged(conn *net.TCPConn) (bytes int, connected bool) {
	if socket, err := conn.SyscallConn(); err == nil {
		_ = socket.Control(func(fd uintptr) { // It fails only if the connection is closed.
			bytes, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
			_, err := unix.Getpeername(int(fd)) // A reset leaves no peer.
			connected = err == nil
		})
	}
	return bytes, connected
}

// WriteNow writes as much as a socket takes without blocking, in a raw system call. See [Raw].
func WriteNow(fd uintptr, p []byte) (int, error) { return transferNow(unix.SYS_SENDTO, fd, p) }

func readNow(fd uintptr, p []byte) (int, error) { return transferNow(unix.SYS_RECVFROM, fd, p) }

func transferNow(call, fd uintptr, p []byte) (int, error) {
	n, _, errno := unix.RawSyscall6(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
