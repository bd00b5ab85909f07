package main

import "syscall"

// newSession also ties a job to the scheduler's life, as each node is tied to its test's.
func newSession() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
}
