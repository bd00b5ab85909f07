//go:build amd64 || arm64

package embedded

import (
	"reflect"
	"syscall"
	"unsafe"
)

// sigaction is the kernel's struct of that name.
type sigaction struct {
	handler, flags, restorer uintptr
	mask                     uint64
}

// ExitOnDiskFault makes SIGBUS end the process with one line on standard error and the status
// [ExitDiskFault], in place of a crash that looks like a bug. Only the owner of the process may call it.
func ExitOnDiskFault() error {
	// os/signal never delivers a fault. So the runtime's handler is replaced, and its flags and its stack are kept.
	var action sigaction
	if err := swapAction(nil, &action); err != nil {
		return err
	}
	action.handler = reflect.ValueOf(exitForDiskFault).Pointer()
	return swapAction(&action, nil)
}

func swapAction(next, last *sigaction) error {
	_, _, errno := syscall.RawSyscall6(syscall.SYS_RT_SIGACTION, uintptr(syscall.SIGBUS),
		uintptr(unsafe.Pointer(next)), uintptr(unsafe.Pointer(last)), unsafe.Sizeof(next.mask), 0, 0)
	if errno != 0 {
		return errno
	}
	return nil
}

// exitForDiskFault is called by the kernel, outside any goroutine. It must not allocate, grow its stack or return.
//
//go:nosplit
//go:norace
//go:nocheckptr
func exitForDiskFault() {
	syscall.RawSyscall(syscall.SYS_WRITE, uintptr(2), uintptr(unsafe.Pointer(unsafe.StringData(diskFaultMessage))), uintptr(len(diskFaultMessage)))
	syscall.RawSyscall(syscall.SYS_EXIT_GROUP, ExitDiskFault, 0, 0)
}
