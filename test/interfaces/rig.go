package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// A rig runs the drivers against one cluster.
type rig struct {
	ctx      context.Context
	cluster  *localcluster.Cluster
	admin    *client.Client
	subjects []subject
	wanted   func(column string) bool
	logs     int
}

// rates has the interfaces take turns, so that a slow minute of the machine's falls on all alike.
func (r *rig) rates(t *table) error {
	for _, mode := range []string{"lone", "pipelined", "read"} {
		for i, size := range []int{100, 64 << 10} {
			column := mode + []string{", 100 B", ", 64 KiB"}[i]
			if !r.wanted(column) {
				continue
			}
			for _, s := range slices.Repeat(r.subjects, *runs) {
				rate, err := r.rate(s, job{mode: mode, size: size, most: *mib << 20 / size, seconds: *seconds})
				if err != nil {
					return fmt.Errorf("%s, %s: %w", s.name, column, err)
				}
				t.add(s.name, column, rate)
			}
		}
	}
	return nil
}

// rate gives a job a new log, so that no reader finds what the last one left in a node's cache.
func (r *rig) rate(s subject, j job) (_ float64, err error) {
	if j.log, err = r.createLog(); err != nil {
		return 0, err
	}
	j.endpoints = r.endpoints(*at)
	if j.mode == "read" {
		fill := j
		fill.mode = "pipelined"
		if j.most, _, err = r.start(subject{"(filling)", itself("go")}, fill).finish(); err != nil {
			return 0, err
		}
	}
	if s.name == "HTTP" {
		j.endpoints = r.cluster.Node(*at).HTTP
	}
	count, seconds, err := r.start(s, j).finish()
	if j.mode != "read" {
		j.most = count
	}
	return float64(count) / seconds, errors.Join(err, r.deleteLog(j.log, j.most))
}

// pauses runs the Go, Rust and Java clients side by side, so that each meets the very same faults. Their node is the sequencer's.
func (r *rig) pauses(t *table) error {
	subjects := slices.DeleteFunc(slices.Clone(r.subjects), func(s subject) bool { return s.name != "Rust" && s.name != "Java" && !strings.HasPrefix(s.name, "Go") })
	for _, fault := range slices.Repeat([]string{"kill", "freeze", "swap"}, *faults) {
		if !r.wanted(fault) || len(subjects) == 0 {
			continue
		}
		name, err := r.createLog()
		if err != nil {
			return err
		}
		var drivers []*process
		for _, s := range subjects {
			drivers = append(drivers, r.start(s, job{mode: "steady", endpoints: r.endpoints("n1"), log: name, size: 100}))
		}
		for _, d := range drivers {
			d.scan(new(string))
		}
		mend, err := r.cause(fault, name)
		sleep.For(r.ctx, time.Second)
		total := 0
		for _, d := range drivers {
			count, longest, failure := d.finish()
			t.add(d.name, fault, 1000*longest)
			total, err = total+count, errors.Join(err, failure)
		}
		if err := errors.Join(err, mend(), r.cluster.WaitReady(r.ctx), r.deleteLog(name, total)); err != nil {
			return fmt.Errorf("%s: %w", fault, err)
		}
	}
	return nil
}

func (r *rig) cause(fault, log string) (mend func() error, err error) {
	node := r.cluster.Node("n1")
	switch fault {
	case "kill":
		node.Kill()
		return node.Start, nil
	case "freeze":
		return func() error { return node.Signal(syscall.SIGCONT) }, node.Signal(syscall.SIGSTOP)
	}
	_, err = r.admin.Log(log).Swap(r.ctx, &api.Layout{Protocol: "striped", Nodes: []string{"n3"}})
	return func() error { return nil }, err
}

// createLog makes a log whose sequencer is n1. The cluster avoids a node that has just failed, so that may take a while.
func (r *rig) createLog() (string, error) {
	for range 120 {
		r.logs++
		name := fmt.Sprint("log-", r.logs)
		if err := r.admin.CreateLog(r.ctx, name, &api.Layout{Nodes: []string{"n1", "n2", "n3"}, Pin: new(true)}); err != nil {
			return "", err
		}
		chain, err := r.admin.Log(name).Chain(r.ctx)
		if err != nil || chain.Segments[len(chain.Segments)-1].Sequencer == "n1" {
			return name, err
		}
		if err := r.deleteLog(name, 0); err != nil {
			return "", err
		}
		sleep.For(r.ctx, time.Second)
	}
	return "", errors.New("the cluster gives n1 no sequencer")
}

// deleteLog first checks that the log has as many entries as were acknowledged.
func (r *rig) deleteLog(name string, entries int) error {
	tail, err := r.admin.Log(name).Tail(r.ctx)
	if err == nil && tail != uint64(entries) {
		err = fmt.Errorf("%d entries were acknowledged, and the log has %d", entries, tail)
	}
	return errors.Join(err, r.admin.DeleteLog(r.ctx, name))
}

// endpoints lists every node, from the given one on.
func (r *rig) endpoints(first string) string {
	all := r.cluster.Endpoints()
	i := slices.Index(all, r.cluster.Node(first).Endpoint)
	return strings.Join(slices.Concat(all[i:], all[:i]), ",")
}

// A process is a running driver. It keeps its first error for finish.
type process struct {
	subject
	job    job
	cmd    *exec.Cmd
	input  io.Closer
	output io.Reader
	err    error
}

func (r *rig) start(s subject, j job) *process {
	cmd := exec.CommandContext(r.ctx, s.command[0], slices.Concat(s.command[1:], j.arguments())...)
	cmd.Stderr, cmd.SysProcAttr = os.Stderr, localcluster.ChildAttributes()
	input, err := cmd.StdinPipe()
	output, err2 := cmd.StdoutPipe()
	return &process{s, j, cmd, input, bufio.NewReader(output), errors.Join(err, err2, cmd.Start())}
}

func (p *process) scan(values ...any) {
	if p.err == nil {
		_, p.err = fmt.Fscanln(p.output, values...)
	}
}

func (p *process) finish() (count int, seconds float64, err error) {
	if p.cmd.Process == nil {
		return 0, 0, p.err
	}
	p.input.Close()
	p.scan(&count, &seconds)
	if err = errors.Join(p.err, p.cmd.Wait()); err == nil && *verbose {
		cpu := p.cmd.ProcessState.UserTime() + p.cmd.ProcessState.SystemTime()
		log.Printf("%-9s %5d B  %-16s %8d, %.4f s, %v of CPU each", p.job.mode, p.job.size, p.name, count, seconds, cpu/time.Duration(max(count, 1)))
	}
	return count, seconds, err
}
