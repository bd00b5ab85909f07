package direct

import (
	"io"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A socketSet is an epoll instance that a goroutine can wait for without holding a thread, since Go's own poller watches it.
type socketSet struct {
	set   int
	file  *os.File
	ready syscall.RawConn
	// look is [socketSet.poll], which would be allocated for each wait.
	look func(uintptr) bool

	events [maxReady]unix.EpollEvent
	fds    []int
}

func newSocketSet() (*socketSet, error) {
	set, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	err = unix.SetNonblock(set, true)
	s := &socketSet{set: set, file: os.NewFile(uintptr(set), "socket set")}
	s.look = s.poll
	if err == nil { // A deadline is refused if Go's poller has not taken the file.
		err = s.file.SetReadDeadline(time.Time{})
	}
	if err == nil {
		s.ready, err = s.file.SyscallConn()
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
	} else if to == changes {
		event.Events = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET
	}
	return unix.EpollCtl(s.set, op, fd, &event)
}

// wait returns the sockets that are ready, once there are any or it is interrupted.
func (s *socketSet) wait() []int {
	if s.ready.Read(s.look) != nil {
		s.poll(0)
	}
	return s.fds
}

// news says what has happened to the ith socket that the last wait has returned.
func (s *socketSet) news(i int) (arrived, hungUp bool) {
	events := s.events[i].Events
	return events != unix.EPOLLOUT, events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0
}

func (s *socketSet) poll(uintptr) (found bool) {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(s.set), uintptr(unsafe.Pointer(&s.events)), uintptr(len(s.events)), 0, 0, 0)
	s.fds = s.fds[:0]
	if errno == 0 { // Without a timeout, it cannot be interrupted.
		for _, event := range s.events[:n] {
			s.fds = append(s.fds, int(event.Fd))
		}
	}
	return len(s.fds) > 0
}

// interrupt ends the wait, and every later one until rearm is called. It takes no system call. Neither fails before the set is closed.
func (s *socketSet) interrupt() { _ = s.file.SetReadDeadline(time.Unix(0, 1)) }
func (s *socketSet) rearm()     { _ = s.file.SetReadDeadline(time.Time{}) }

func (s *socketSet) close() { s.file.Close() }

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
