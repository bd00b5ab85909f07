package localcluster

import "syscall"

// ChildAttributes make a child die with its parent. It gets its own process
// group, so that an interrupt from the terminal reaches only the parent, which
// can then tell a stop from a crash.
func ChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
