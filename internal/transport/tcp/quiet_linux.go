package tcp

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// A copy of more than this takes long enough for other goroutines to need its core.
	maxQuiet = 256 << 10
	// maxVectors is Linux's limit for one gathered write.
	maxVectors = 1024
)

// A quietSocket makes its short system calls without telling Go's scheduler, which is safe because the socket never blocks.
//
// On a node that is often idle for a moment, each call that the scheduler is told of wakes the runtime's
// monitor thread. That finds a write still under way, and wakes a third thread to take over its core.
type quietSocket struct {
	*net.TCPConn
	raw syscall.RawConn
}

func (s *quietSocket) Read(b []byte) (int, error) {
	if len(b) == 0 || len(b) > maxQuiet {
		return s.TCPConn.Read(b)
	}
	n, err := s.call(s.raw.Read, "read", unix.SYS_READ, unsafe.Pointer(&b[0]), len(b))
	if n == 0 && err == nil {
		err = io.EOF
	}
	return n, err
}

func (s *quietSocket) writeAll(parts [][]byte) error {
	vectors, size := make([]unix.Iovec, 0, len(parts)), 0
	for _, part := range parts {
		vector := unix.Iovec{Base: unsafe.SliceData(part)}
		vector.SetLen(len(part))
		vectors, size = append(vectors, vector), size+len(part)
	}
	if size > 0 && size <= maxQuiet && len(parts) <= maxVectors {
		n, err := s.call(s.raw.Write, "write", unix.SYS_WRITEV, unsafe.Pointer(&vectors[0]), len(vectors))
		if n == size || err != nil {
			return err
		}
		for ; n >= len(parts[0]); parts = parts[1:] {
			n -= len(parts[0])
		}
		parts[0] = parts[0][n:]
	}
	return WriteAll(s.TCPConn, parts...)
}

// call makes a system call on the socket, and waits for as long as that says to try again.
func (s *quietSocket) call(await func(func(uintptr) bool) error, name string, trap uintptr, data unsafe.Pointer, length int) (int, error) {
	var result struct {
		n     uintptr
		errno syscall.Errno
	}
	err := await(func(fd uintptr) bool {
		for result.errno = unix.EINTR; result.errno == unix.EINTR; {
			result.n, _, result.errno = unix.RawSyscall(trap, fd, uintptr(data), uintptr(length))
		}
		return result.errno != unix.EAGAIN
	})
	if err == nil && result.errno != 0 {
		err = &net.OpError{Op: name, Net: "tcp", Source: s.LocalAddr(), Addr: s.RemoteAddr(), Err: os.NewSyscallError(name, result.errno)}
	}
	if err != nil {
		return 0, err
	}
	return int(result.n), nil
}
