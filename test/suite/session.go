package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// A session is a job's processes, named by the first one's ID.
//
// On Linux a node has a process group of its own, so the processes are found in /proc. Other systems
// have no /proc, but there the nodes stay in the first process's group.
type session int

// eachProcess visits the machine's living processes, if it has a /proc.
func eachProcess(visit func(procfs.Proc, session)) {
	all, _ := procfs.AllProcs()
	for _, p := range all {
		if stat, err := p.Stat(); err == nil && stat.State != "Z" {
			visit(p, session(stat.Session))
		}
	}
}

func (s session) members() (members []procfs.Proc) {
	eachProcess(func(p procfs.Proc, of session) {
		if of == s {
			members = append(members, p)
		}
	})
	return members
}

// signal reports whether it found a process in /proc.
func (s session) signal(signal syscall.Signal) bool {
	members := s.members()
	for _, p := range members {
		_ = syscall.Kill(p.PID, signal)
	}
	if len(members) == 0 {
		_ = syscall.Kill(-int(s), signal)
	}
	return len(members) > 0
}

// kill ends every process, and those that they start meanwhile. It gives up on one that is stuck in the kernel.
func (s session) kill() {
	for began := time.Now(); s.signal(syscall.SIGKILL) && time.Since(began) < 10*time.Second; {
		time.Sleep(20 * time.Millisecond)
	}
}

// abort lists the processes of a job that hangs, with their stacks. Go and pytest print their own on
// SIGABRT. Those of Rust and C take eu-stack, from elfutils.
func (s session) abort(log io.Writer) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	s.signal(syscall.SIGSTOP) // so that all the stacks are of one moment
	for _, p := range s.members() {
		words, _ := p.CmdLine()
		fmt.Fprintf(log, "\nStill running as process %d: %s\n", p.PID, strings.Join(words, " "))
		stacks := exec.CommandContext(ctx, "eu-stack", "-n", "30", "-p", fmt.Sprint(p.PID))
		stacks.Stdout = log
		_ = stacks.Run()
	}
	s.signal(syscall.SIGABRT)
	s.signal(syscall.SIGCONT)
	time.Sleep(2 * time.Second)
}

// setNiceness is for a Linux that shares the cores between sessions first, where a process's own
// niceness counts only within its session.
func (s session) setNiceness(niceness int) {
	_ = os.WriteFile(fmt.Sprintf("/proc/%d/autogroup", s), fmt.Append(nil, niceness), 0)
}
