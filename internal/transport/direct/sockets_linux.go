package direct

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A socketSet is an epoll instance that a goroutine can wait for without holding a thread.
//
// Go's own poller watches the outer set, which is an epoll instance that holds only the set. While
// the goroutine sleeps between rounds, the outer set is disarmed, so arriving messages wake no thread.
type socketSet struct {
	set, outer, timer int
	// These let Go's poller wait for the outer set and for the timer. Go's own timers may be a millisecond late.
	outerFile, timerFile *os.File
	outerReady           syscall.RawConn

	shut   bool
	events [256]unix.EpollEvent
	fds    []int
}

func newSocketSet() (*socketSet, error) {
	set, setErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	outer, outerErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	timer, timerErr := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	err := errors.Join(setErr, outerErr, timerErr, unix.SetNonblock(outer, true),
		unix.EpollCtl(outer, unix.EPOLL_CTL_ADD, set, &unix.EpollEvent{Events: unix.EPOLLIN}))
	s := &socketSet{set: set, outer: outer, timer: timer, outerFile: os.NewFile(uintptr(outer), "outer set"), timerFile: os.NewFile(uintptr(timer), "timer")}
	if err == nil { // A deadline is refused if Go's poller has not taken the file.
		err = errors.Join(s.outerFile.SetReadDeadline(time.Time{}), s.timerFile.SetReadDeadline(time.Time{}))
	}
	if err == nil {
		s.outerReady, err = s.outerFile.SyscallConn()
	}
	if err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

// change alters what a socket is watched for. It is reported for as long as it is ready for that, or has failed.
func (s *socketSet) change(fd int, from, to interest) error {
	op, event := unix.EPOLL_CTL_MOD, unix.EpollEvent{Fd: int32(fd), Events: unix.EPOLLIN}
	switch {
	case from == to:
		return nil
	case from == nothing:
		op = unix.EPOLL_CTL_ADD
	case to == nothing:
		op = unix.EPOLL_CTL_DEL
	}
	if to == writable {
		event.Events = unix.EPOLLOUT
	}
	return unix.EpollCtl(s.set, op, fd, &event)
}

// wait returns some of the sockets that are ready. It fails once the set has been interrupted.
func (s *socketSet) wait() ([]int, error) {
	err := s.outerReady.Read(func(uintptr) bool {
		s.poll()
		if len(s.fds) == 0 && s.shut {
			s.armOuter(false) // That notices whatever has arrived since the poll.
		}
		return len(s.fds) > 0
	})
	return s.fds, err
}

func (s *socketSet) poll() {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(s.set), uintptr(unsafe.Pointer(&s.events)), uintptr(len(s.events)), 0, 0, 0)
	s.fds = s.fds[:0]
	if errno == 0 { // Without a timeout, it cannot be interrupted.
		for _, event := range s.events[:n] {
			s.fds = append(s.fds, int(event.Fd))
		}
	}
}

func (s *socketSet) armOuter(shut bool) {
	event := unix.EpollEvent{Events: unix.EPOLLIN}
	s.shut = shut
	if shut {
		event.Events = 0
	}
	_ = unix.EpollCtl(s.outer, unix.EPOLL_CTL_MOD, s.set, &event) // It allocates nothing, so it cannot fail.
}

// sleep lets messages gather.
func (s *socketSet) sleep(d time.Duration) {
	if !s.shut {
		s.armOuter(true)
	}
	if unix.TimerfdSettime(s.timer, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(d, 1)))}, nil) == nil {
		var expirations [8]byte
		_, _ = s.timerFile.Read(expirations[:]) // To wake early does no harm.
	}
}

func (s *socketSet) interrupt() { _ = s.outerFile.SetReadDeadline(time.Unix(0, 1)) } // It fails only once closed.

func (s *socketSet) close() {
	s.outerFile.Close()
	s.timerFile.Close()
	unix.Close(s.set)
}

// duplicate returns a descriptor for a connection's socket that Go's poller does not watch.
func duplicate(conn net.Conn) (fd int, err error) {
	plain, ok := conn.(*net.TCPConn)
	if !ok {
		return -1, errors.ErrUnsupported
	}
	socket, err := plain.SyscallConn()
	if err != nil {
		return -1, err
	}
	if closed := socket.Control(func(original uintptr) { fd, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) }); closed != nil {
		return -1, closed
	}
	return fd, err
}

// receiveNow and sendNow never block, so they need not tell the scheduler of their system calls.
func receiveNow(fd int, b []byte) (int, error) {
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)), unix.MSG_DONTWAIT, 0, 0)
	if errno != 0 {
		return 0, errno
	} else if n == 0 {
		return 0, io.EOF
	}
	return int(n), nil
}

func sendNow(fd int, b []byte) (int, error) {
	n, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// closeSocket closes a descriptor. With reset, the kernel does not keep what the peer has failed to read.
func closeSocket(fd int, reset bool) {
	if reset {
		_ = unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	}
	unix.Close(fd)
}
