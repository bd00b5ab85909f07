package localcluster

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"time"
)

// ErrNoFUSE means that this machine does not let the disk rig mount anything.
var ErrNoFUSE = errors.New("the disk rig cannot mount a FUSE file system here")

// A Disk is a node's disk, served by the program in tools/diskrig so that it can be made to fail.
// Each fault takes the place of the one before. Its methods must not be called concurrently.
type Disk struct {
	rig      *exec.Cmd
	commands io.WriteCloser
	answers  *bufio.Scanner
}

// MountDisk mounts a disk over a directory, which it makes if need be. The caller must call Unmount.
func MountDisk(rig, dir string, flags ...string) (*Disk, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	d := &Disk{rig: exec.Command(rig, append(flags, dir)...)}
	answers, err := d.rig.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if d.commands, err = d.rig.StdinPipe(); err != nil {
		return nil, err
	}
	var logged bytes.Buffer
	d.rig.Stderr, d.answers = &logged, bufio.NewScanner(answers)
	if err := d.rig.Start(); err != nil {
		return nil, err
	}
	if err := d.await(); err != nil {
		d.Unmount()
		return nil, fmt.Errorf("%w: %v: %s", ErrNoFUSE, err, &logged)
	}
	return d, nil
}

// Slow adds a delay to every fsync.
func (d *Disk) Slow(delay time.Duration) error { return d.tell("slow " + delay.String()) }

// SlowOnlyFsync is [Disk.Slow], but spares writes to a file that was opened with O_DSYNC.
func (d *Disk) SlowOnlyFsync(delay time.Duration) error { return d.tell("lag " + delay.String()) }

// Hang holds every fsync until the next command.
func (d *Disk) Hang() error { return d.Slow(1000 * time.Hour) }

// Die makes every open, read, write and fsync fail.
func (d *Disk) Die() error { return d.tell("dead") }

// Fill leaves no room for any write.
func (d *Disk) Fill() error { return d.tell("full") }

// Heal ends the fault.
func (d *Disk) Heal() error { return d.tell("heal") }

// Unmount ends the rig. The data stays in the directory.
func (d *Disk) Unmount() {
	d.commands.Close()
	_ = d.rig.Wait()
}

func (d *Disk) tell(command string) error {
	if _, err := fmt.Fprintln(d.commands, command); err != nil {
		return err
	}
	return d.await()
}

func (d *Disk) await() error {
	if !d.answers.Scan() || d.answers.Text() != "ok" {
		return fmt.Errorf("the disk rig says %q", d.answers.Text())
	}
	return nil
}
