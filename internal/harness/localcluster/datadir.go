package localcluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
)

// Snapshot copies the process's directory as it is at one moment, freezing the process
// meanwhile. The function that it returns puts the copy back, once the process has ended.
// If parts of the directory are named, it puts back only those.
func (p *Process) Snapshot(parts ...string) (rollBack func() error, err error) {
	if p.Running() {
		if err := p.Signal(syscall.SIGSTOP); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, p.Signal(syscall.SIGCONT)) }()
	}
	snapshot := p.Dir + ".snapshot"
	// cp keeps the holes in etcd's large files. The first try may meet a process that has yet to stop.
	var output []byte
	for range 2 {
		if err := os.RemoveAll(snapshot); err != nil {
			return nil, err
		}
		if output, err = exec.Command("cp", "-Rp", p.Dir, snapshot).CombinedOutput(); err == nil {
			return func() error { return p.putBack(snapshot, parts) }, nil
		}
	}
	return nil, fmt.Errorf("copying %s: %w: %s", p.Dir, err, output)
}

func (p *Process) putBack(snapshot string, parts []string) (err error) {
	if len(parts) == 0 {
		parts = []string{"."}
	}
	for _, part := range parts {
		from, to := filepath.Join(snapshot, part), filepath.Join(p.Dir, part)
		err = errors.Join(err, os.RemoveAll(to), os.Rename(from, to))
	}
	return errors.Join(err, os.RemoveAll(snapshot))
}

// Wipe removes the directory of a process that has ended.
func (p *Process) Wipe() error { return os.RemoveAll(p.Dir) }
