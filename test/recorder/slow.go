//go:build linux

package main

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// startSlowed starts a process each of whose syncs first waits for as long as delay says. The kernel reports them through seccomp.
func startSlowed(cmd *exec.Cmd, delay *atomic.Int64) {
	started := make(chan uintptr)
	go func() {
		runtime.LockOSThread() // The filter is this thread's and its children's, and the thread ends with the goroutine.
		const equals, returns = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, unix.BPF_RET | unix.BPF_K
		filter := []unix.SockFilter{
			{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the call's number
			{Code: equals, K: unix.SYS_PWRITE64, Jt: 3},
			{Code: equals, K: unix.SYS_FSYNC, Jt: 2},
			{Code: equals, K: unix.SYS_FDATASYNC, Jt: 1},
			{Code: returns, K: unix.SECCOMP_RET_ALLOW},
			{Code: returns, K: unix.SECCOMP_RET_USER_NOTIF},
		}
		program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
		listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(&program)))
		if errno != 0 {
			void("slow disks need seccomp: %v", errno)
		}
		must(cmd.Start())
		started <- listener
	}()
	go delaySyncs(<-started, delay)
}

// A notification is the kernel's seccomp_notif.
type notification struct {
	id            uint64
	thread, flags uint32
	call, arch    uint32
	instruction   uint64
	args          [6]uint64
}

// syncs reports whether the call waits for the disk, as a write does if its file was opened with O_DSYNC.
func (n *notification) syncs() bool {
	if n.call != unix.SYS_PWRITE64 {
		return true
	}
	var offset, flags int64
	info, _ := os.ReadFile(fmt.Sprintf("/proc/%d/fdinfo/%d", n.thread, n.args[0])) // The caller may be gone.
	_, _ = fmt.Sscanf(string(info), "pos:\t%d\nflags:\t%o", &offset, &flags)
	return flags&unix.O_DSYNC != 0
}

func delaySyncs(listener uintptr, delay *atomic.Int64) {
	type response struct {
		id, value    uint64
		errno, flags uint32
	}
	for ready := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}; ready[0].Revents&unix.POLLHUP == 0; {
		if _, err := unix.Poll(ready, -1); err != nil || ready[0].Revents&unix.POLLIN == 0 {
			continue
		}
		var request notification
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&request))); errno != 0 {
			continue // A signal has interrupted the call, which is then made again.
		}
		go func() {
			syncs := delay.Load() > 0 && request.syncs()
			for began := time.Now(); syncs && time.Since(began) < time.Duration(delay.Load()); {
				time.Sleep(5 * time.Millisecond)
			}
			answer := response{id: request.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
			_, _, _ = unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&answer))) // The caller may be gone.
		}()
	}
}

// slowDisks has one disk slow or hung, and then all slow alike, with and without the loss of a machine.
func slowDisks(r *rig) {
	slow := func(which Set, delay time.Duration, also string, then func()) {
		r.whole()
		r.fault(fmt.Sprintf("each sync of %v takes %v%s", which, delay, also), 0, func() {
			r.worsen(func(s *State) {
				if which != allNodes {
					s.Limping = which
				}
			})
			for _, n := range which.members() {
				r.syncDelay[n].Store(int64(delay))
			}
			then()
			time.Sleep(longer + 4*second)
			for n := range nodes {
				r.syncDelay[n].Store(0)
			}
		}, "G16")
		time.Sleep(2 * second)
	}
	for _, delay := range []time.Duration{second / 5, 2 * second, time.Hour} {
		slow(setOf(r.aim()), delay, "", func() {})
	}
	slow(allNodes, second/4, "", func() {})
	slow(allNodes, second/10, ", and the sequencer is killed", func() {
		time.Sleep(3 * second)
		r.kill(setOf(numberOf(r.known(mainLog).Sequencer)))
	})
}
