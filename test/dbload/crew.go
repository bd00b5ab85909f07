package main

import (
	"context"
	"errors"
	"net/rpc"
	"os"
	"os/exec"
	"sync"

	"golang.org/x/sync/errgroup"
)

// A crew is worker processes that share a job.
type crew []hand

type hand struct {
	process *exec.Cmd
	calls   *rpc.Client
}

// hire starts n workers. They end with ctx, or when their input closes with this process.
func hire(ctx context.Context, n int, job Job) (c crew, err error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	for range n {
		process := exec.CommandContext(ctx, self, "worker")
		process.Stderr = os.Stderr
		input, inputErr := process.StdinPipe()
		output, outputErr := process.StdoutPipe()
		if err := errors.Join(inputErr, outputErr, process.Start()); err != nil {
			c.dismiss()
			return nil, err
		}
		c = append(c, hand{process, rpc.NewClient(pipes{output, input})})
	}
	job.Services /= n
	if err := c.call("Start", job); err != nil {
		c.dismiss()
		return nil, err
	}
	return c, nil
}

func (c crew) kill() {
	for _, h := range c {
		h.process.Process.Kill()
	}
}

func (c crew) dismiss() {
	c.kill()
	for _, h := range c {
		h.process.Wait()
	}
}

func (c crew) call(method string, arg any) error {
	var calls errgroup.Group
	for _, h := range c {
		calls.Go(func() error { return h.calls.Call("Worker."+method, arg, new(bool)) })
	}
	return calls.Wait()
}

// set shares a load out.
func (c crew) set(load Load) error {
	n := len(c)
	return c.call("Set", Load{load.PutRate / float64(n), load.ReadRate / float64(n), load.Putters / n, load.Readers / n})
}

func (c crew) drain() error { return c.call("Drain", true) }

func (c crew) take() (total Sample, err error) {
	var (
		calls errgroup.Group
		mu    sync.Mutex
	)
	for _, h := range c {
		calls.Go(func() error {
			var sample Sample
			err := h.calls.Call("Worker.Take", true, &sample)
			mu.Lock()
			defer mu.Unlock()
			total.add(sample)
			return err
		})
	}
	err = calls.Wait()
	return total, err
}

func (c crew) pids() (pids []int) {
	for _, h := range c {
		pids = append(pids, h.process.Process.Pid)
	}
	return pids
}
