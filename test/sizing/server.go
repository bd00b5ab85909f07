package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

const (
	// deployGap is the time between two nodes' restarts in a deploy.
	deployGap = 5 * time.Second
	// downFor is how long a node is frozen, or stays dead if it is to be killed again.
	downFor = time.Second
)

// Node says how a server runs its node.
type Node struct {
	Binary string
	// Dir is where the node's own directory is made. That is deleted afterwards.
	Dir    string
	Flags  []string
	Output io.Writer
}

// Serve runs a node until everything has been read back, and restarts or kills it as planned.
func (r *Run) Serve(ctx context.Context, node Node) (*Report, error) {
	return r.conduct(ctx, func(ctx context.Context) error {
		dir, err := os.MkdirTemp(node.Dir, "sizing-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(dir)
		p := &process{binary: node.Binary, args: slices.Concat(r.nodeArgs(dir), node.Flags), output: node.Output}
		ctx, fail := context.WithCancelCause(ctx)
		defer fail(nil)
		if err := p.start(fail); err != nil {
			return err
		}
		defer func() { p.stop(syscall.SIGKILL) }()

		if _, err = r.meet(ctx, stepCreated); err == nil {
			_, err = r.begin(ctx)
		}
		if err == nil {
			var during sync.WaitGroup
			during.Go(func() { r.watchUsage(ctx) })
			during.Go(func() { r.disturb(ctx, p, fail) })
			if _, err = r.meet(ctx, stepDone); err != nil {
				fail(err)
			}
			during.Wait()
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		return err
	})
}

func (r *Run) nodeArgs(dir string) []string {
	args := []string{"node", "--insecure", "--name", r.Me.node(), "--dir", dir, "--listen", r.Me.at(0)}
	servers := r.Plan.machines(Server)
	initialMembers := servers[:3]
	if len(servers) >= 5 {
		initialMembers = servers[:5]
	}
	var named, bare []string
	for _, m := range initialMembers {
		named, bare = append(named, m.node()+"="+m.at(0)), append(bare, m.at(0))
	}
	if r.Me.Index < len(initialMembers) {
		return append(args, "--initial-members", strings.Join(named, ","))
	}
	return append(args, "--join", strings.Join(bare, ","))
}

func (r *Run) disturb(ctx context.Context, p *process, fail func(error)) {
	doomed := r.Plan.Kill == r.Me.node() && r.Plan.KillAt < r.Plan.end()
	at := r.Plan.DeployAt + time.Duration(r.Me.Index)*deployGap
	if r.Plan.DeployAt > 0 && at < r.Plan.end() && (!doomed || at < r.Plan.KillAt) && r.until(ctx, at) {
		r.note(eventRestart, r.Me.node())
		p.stop(syscall.SIGTERM)
		if err := p.start(fail); err != nil {
			fail(err)
		}
	}
	for at := r.Plan.KillAt; doomed && at < r.Plan.end() && r.until(ctx, at); at += r.Plan.KillEvery {
		r.note(eventKill, r.Me.node())
		if r.Plan.Freeze {
			_ = p.running.Signal(syscall.SIGSTOP) // If it has ended, fail has been called.
			r.until(ctx, at+downFor)
		}
		p.stop(syscall.SIGKILL)
		if r.Plan.KillEvery == 0 || !r.until(ctx, at+downFor) {
			return
		}
		if err := p.start(fail); err != nil {
			fail(err)
		}
	}
}

type process struct {
	binary string
	args   []string
	output io.Writer

	running *os.Process
	stop    func(syscall.Signal) // returns once the node has ended
}

// start starts the node, and calls fail if that ends without having been stopped.
func (p *process) start(fail func(error)) error {
	cmd := exec.Command(p.binary, p.args...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = p.output, p.output, localcluster.ChildAttributes()
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("start the node: %w", err)
	}
	ended, end := context.WithCancelCause(context.Background())
	go func() { end(errors.Join(errors.New("the node ended by itself"), cmd.Wait())) }()
	expect := context.AfterFunc(ended, func() { fail(context.Cause(ended)) })
	p.running = cmd.Process
	p.stop = func(signal syscall.Signal) {
		expect()
		_ = cmd.Process.Signal(signal) // It may have ended already.
		<-ended.Done()
	}
	return nil
}
