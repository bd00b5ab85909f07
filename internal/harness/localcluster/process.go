package localcluster

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/memo"
)

// stopGrace is how long a process has to end by itself. Killing it after that is
// safe: it is a fault like any other.
const stopGrace = 5 * time.Second

// A Process is a node or a database server, through any number of restarts. Its
// methods are safe for concurrent use.
type Process struct {
	Name string
	// Endpoint is the host:port at which it serves clients.
	Endpoint string
	// HTTP is the URL of a node's HTTP server.
	HTTP string
	// Dir is its data directory, and Log the file that all its incarnations write their output to.
	Dir, Log string
	// Command is the argv that Start runs. It may be changed between runs.
	Command []string
	// Certs is its directory of certificates, if the cluster is secure.
	Certs string
	// Zone and Disk are set if the cluster has zones, and a disk rig.
	Zone string
	Disk *Disk
	// KeepsMemo is set if a start is a restart of the process. Otherwise it is a reboot of the machine.
	KeepsMemo bool

	port, ports int // it listens on [port, port+ports)
	probe       func(context.Context) error

	mu          sync.Mutex
	incarnation *incarnation // the latest, or nil before the first
}

func newProcess(name, dir string, port, ports int) *Process {
	return &Process{Name: name, Endpoint: loopback(port), Dir: filepath.Join(dir, name), Log: filepath.Join(dir, name+".log"), port: port, ports: ports}
}

// MoveTo gives a node other ports, from its next start on. It must not be called beside any other method.
func (p *Process) MoveTo(port int) {
	p.Command[slices.Index(p.Command, "--listen")+1] = loopback(port)
	p.HTTP = strings.Replace(p.HTTP, loopback(p.port+1), loopback(port+1), 1)
	p.Endpoint, p.port = loopback(port), port
}

// An incarnation is one life of a Process.
type incarnation struct {
	cmd    *exec.Cmd
	exited chan struct{}
}

func (r *incarnation) alive() bool {
	if r == nil {
		return false
	}
	select {
	case <-r.exited:
		return false
	default:
		return true
	}
}

// Start starts the process, and does not wait for it to be ready. On Linux it
// dies when this process does, however that ends.
func (p *Process) Start() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.incarnation.alive() {
		return fmt.Errorf("%s is already running", p.Name)
	}
	if !p.KeepsMemo {
		p.LoseMemo()
	}
	output, err := os.OpenFile(p.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer output.Close()

	r := &incarnation{cmd: exec.Command(p.Command[0], p.Command[1:]...), exited: make(chan struct{})}
	r.cmd.Stdout, r.cmd.Stderr, r.cmd.SysProcAttr = output, output, ChildAttributes()
	started := make(chan error)
	go func() {
		// The kernel ties a child to the thread that started it rather than to the
		// process, so this thread must not end before the child does.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer close(r.exited)
		err := r.cmd.Start()
		started <- err
		if err == nil {
			_ = r.cmd.Wait() // cmd.ProcessState says how it ended
		}
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("starting %s: %w", p.Name, err)
	}
	p.incarnation = r
	return nil
}

// LoseMemo does to a node that has ended what a reboot or a power cut does to its machine's memory.
func (p *Process) LoseMemo() {
	_ = os.Remove(memo.Path(os.Getenv("SWITCHYARD_RUN_DIR"), p.Name, p.Dir)) // It may have none.
}

func (p *Process) latest() *incarnation {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.incarnation
}

// Addresses returns each host:port that the process listens on.
func (p *Process) Addresses() []string {
	addresses := make([]string, p.ports)
	for i := range addresses {
		addresses[i] = loopback(p.port + i)
	}
	return addresses
}

// PID returns the id of the latest run.
func (p *Process) PID() int { return p.latest().cmd.Process.Pid }

// Running reports whether the process exists. A frozen one does.
func (p *Process) Running() bool { return p.latest().alive() }

// Wait waits for the latest run to end, and returns how it did.
func (p *Process) Wait() *os.ProcessState {
	r := p.latest()
	<-r.exited
	return r.cmd.ProcessState
}

// Signal sends a signal, such as SIGSTOP to freeze the process or SIGCONT to wake it.
func (p *Process) Signal(signal os.Signal) error { return p.latest().cmd.Process.Signal(signal) }

// Kill kills the process if it is running, and waits until it is gone.
func (p *Process) Kill() {
	if r := p.latest(); r.alive() {
		_ = r.cmd.Process.Kill() // fails only if it is gone
		<-r.exited
	}
}

// Stop asks the process to end, kills it if it lingers, and waits until it is gone.
func (p *Process) Stop() {
	r := p.latest()
	if !r.alive() {
		return
	}
	_ = r.cmd.Process.Signal(syscall.SIGTERM)
	_ = r.cmd.Process.Signal(syscall.SIGCONT)
	select {
	case <-r.exited:
	case <-time.After(stopGrace):
		p.Kill()
	}
}
