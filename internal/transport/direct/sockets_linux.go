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
// Go's own poller watches the outer set, which is an epoll instance that holds only the set and a timer: Go's own timers may be
// a millisecond late. While the goroutine rests between rounds, the set is disarmed in the outer one, so arriving messages wake no thread.
type socketSet struct {
	set, outer, timer int
	outerFile         *os.File
	outerReady        syscall.RawConn
	// look is [socketSet.lookOrRest], which would be allocated for each wait.
	look func(uintptr) bool

	// rest is what the timer is yet to be set to, and timed is set if the wait ends with that.
	rest   time.Duration
	timed  bool
	shut   bool
	events [maxReady]unix.EpollEvent
	fds    []int
}

func newSocketSet() (*socketSet, error) {
	set, setErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	outer, outerErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	timer, timerErr := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	err := errors.Join(setErr, outerErr, timerErr, unix.SetNonblock(outer, true),
		unix.EpollCtl(outer, unix.EPOLL_CTL_ADD, set, &unix.EpollEvent{Events: unix.EPOLLIN}),
		unix.EpollCtl(outer, unix.EPOLL_CTL_ADD, timer, &unix.EpollEvent{Events: unix.EPOLLIN}))
	s := &socketSet{set: set, outer: outer, timer: timer, outerFile: os.NewFile(uintptr(outer), "outer set")}
	s.look = s.lookOrRest
	if err == nil { // A deadline is refused if Go's poller has not taken the file.
		err = s.outerFile.SetReadDeadline(time.Time{})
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

// wait lets messages gather for a rest or, without one, waits for a socket to be ready. An interruption cuts either short.
func (s *socketSet) wait(rest time.Duration) []int {
	if s.rest, s.timed = rest, rest > 0; s.outerReady.Read(s.look) != nil {
		s.poll()
	}
	return s.fds
}

// lookOrRest reports whether the wait is over. Go's poller forgets what happened before it is first called, so only then may the timer be set.
func (s *socketSet) lookOrRest(uintptr) bool {
	if s.rest > 0 {
		s.armOuter(true)
		expiry := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(s.rest))}
		s.rest = 0
		if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(s.timer), 0, uintptr(unsafe.Pointer(&expiry)), 0, 0, 0); errno == 0 {
			return false
		}
	}
	if s.poll(); s.timed || len(s.fds) > 0 {
		return true
	}
	s.armOuter(false) // That notices whatever has arrived since the poll.
	return false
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
	if s.shut == shut {
		return
	}
	event := unix.EpollEvent{Events: unix.EPOLLIN}
	if s.shut = shut; shut {
		event.Events = 0
	}
	_ = unix.EpollCtl(s.outer, unix.EPOLL_CTL_MOD, s.set, &event) // It allocates nothing, so it cannot fail.
}

// interrupt ends the wait, and every later one until rearm is called. It takes no system call. Neither fails before the set is closed.
func (s *socketSet) interrupt() { _ = s.outerFile.SetReadDeadline(time.Unix(0, 1)) }
func (s *socketSet) rearm()     { _ = s.outerFile.SetReadDeadline(time.Time{}) }

func (s *socketSet) close() {
	s.outerFile.Close()
	unix.Close(s.timer)
	unix.Close(s.set)
}

// descriptor returns a connection's, which is valid until the connection is closed.
func descriptor(conn *net.TCPConn) (fd int, err error) {
	socket, err := conn.SyscallConn()
	if err == nil {
		err = socket.Control(func(own uintptr) { fd = int(own) })
	}
	return fd, err
}

func duplicate(fd int) (int, error) { return unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0) }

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

// resetOnClose keeps the kernel from holding on to what the peer has failed to read.
func resetOnClose(fd int) {
	_ = unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
}

func closeSocket(fd int) { unix.Close(fd) }
