package bench

import (
	"cmp"
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An alarm sleeps precisely without spinning. The runtime's timers can be a
// millisecond late in an idle process, which is more than an append takes.
//
// It makes only a raw system call. Any other would wake the runtime's monitor thread, at 3 µs for each of the headline's appends.
type alarm struct {
	file  *os.File
	ready syscall.RawConn
	// due is what the timer is yet to be set to, and set is [alarm.setOrWake], bound once.
	due time.Duration
	set func(fd uintptr) (awake bool)
	err error
}

func newAlarm() (*alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create a timer: %w", err)
	}
	a := &alarm{file: os.NewFile(uintptr(fd), "timer")}
	a.set = a.setOrWake
	a.ready, err = a.file.SyscallConn()
	return a, err
}

// sleep takes a positive duration.
func (a *alarm) sleep(d time.Duration) error {
	a.due = d
	err := a.ready.Read(a.set)
	return cmp.Or(err, a.err)
}

// setOrWake is called as the wait begins, and again when the timer has gone off. To set a timer also clears it, so it is never read.
func (a *alarm) setOrWake(fd uintptr) (awake bool) {
	if a.due == 0 {
		return true
	}
	expiry := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(a.due))}
	a.due = 0
	if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&expiry)), 0, 0, 0); errno != 0 {
		a.err = fmt.Errorf("set a timer: %w", errno)
	}
	return a.err != nil
}

func (a *alarm) close() { a.file.Close() }

// deferPortChoice lets connections from one address share a port if they go to
// different nodes. Otherwise binding slows to a crawl as the ports run out.
func deferPortChoice(_, _ string, c syscall.RawConn) error {
	return c.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1) // only an optimization
	})
}
