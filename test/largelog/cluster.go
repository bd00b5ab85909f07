package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

const nodeCount = 7

func (r *run) startCluster() {
	var err error
	r.root, err = os.MkdirTemp(r.dir, "largelog")
	r.must(err)
	ctx, cancel := context.WithTimeout(r.ctx, r.patience)
	defer cancel()
	r.cluster, err = localcluster.Start(ctx, localcluster.Config{
		Binary: r.binary, Dir: r.root, Nodes: nodeCount, Prepare: r.mount,
		NodeArgs: append(strings.Fields(r.nodeFlags), "--repair-rate", fmt.Sprint(r.repairRate, "B")),
	})
	r.must(err)
	// A client uses only the endpoints that it was given, so the newcomer's is chosen now.
	r.newcomer = r.cluster.Join(r.cluster.Nodes()[0])
	r.newcomer.Command = append(r.newcomer.Command, "--join", strings.Join(r.cluster.Endpoints()[:nodeCount], ","))
	r.admin = r.dial()
	r.awaitHealth()
}

// mount gives a node a disk that could hold the log twice, as 4 TB do for 2 TB.
func (r *run) mount(n *localcluster.Process) error {
	if r.squeezefs == "" {
		return nil
	}
	disk, err := localcluster.MountDisk(r.squeezefs, filepath.Join(n.Dir, "segments"), "-capacity", fmt.Sprint(max(2*r.size, 50e9)))
	if err == nil {
		r.disks[n.Name] = disk
	}
	return err
}

// destroy ends a machine, and its disk with it.
func (r *run) destroy(n *localcluster.Process) {
	r.noteMemory()
	n.Kill()
	if disk := r.disks[n.Name]; disk != nil {
		disk.Unmount()
		delete(r.disks, n.Name)
	}
	r.must(n.Wipe())
}

func (r *run) removeCluster() (err error) {
	if r.cluster != nil {
		r.cluster.Kill()
		r.cluster.Stop()
	}
	for _, disk := range r.disks {
		disk.Unmount()
	}
	if r.keep != "" && r.cluster != nil {
		for _, n := range r.cluster.Nodes() {
			if output, absent := os.ReadFile(n.Log); absent == nil {
				err = errors.Join(err, os.MkdirAll(r.keep, 0o755), os.WriteFile(filepath.Join(r.keep, n.Name+".log"), output, 0o644))
			}
		}
	}
	return errors.Join(err, os.RemoveAll(r.root))
}

// dial returns a client that ends with the run.
func (r *run) dial() *client.Client {
	c, err := client.Dial(r.cluster.Endpoints())
	r.must(err)
	context.AfterFunc(r.ctx, func() { c.Close() })
	return c
}

func (r *run) running() []*localcluster.Process {
	return slices.DeleteFunc(r.cluster.Nodes(), func(n *localcluster.Process) bool { return !n.Running() })
}

// noteMemory must be called before any node ends, since its peak ends with it.
func (r *run) noteMemory() {
	_, peak := localcluster.Memory(localcluster.PIDs(r.cluster.Nodes()))
	r.peakMemory = max(r.peakMemory, peak)
}

func (r *run) awaitHealth() (status *api.StatusResponse) {
	r.await("becoming healthy", func(ctx context.Context) (_ string, err error) {
		status, err = r.admin.Status(ctx)
		return strings.Join(status.GetProblems(), "; "), err
	})
	return status
}

// awaitDone waits for a repair, a retirement or a drain.
func (r *run) awaitDone(what string, ask func(context.Context) (*api.Progress, error)) {
	r.await(what, func(ctx context.Context) (string, error) {
		p, err := ask(ctx)
		if err != nil || p.Done {
			return "", err
		}
		return fmt.Sprintf("%d segments and %s are left %s%s", p.SegmentsLeft, gigabytes(p.BytesLeft), strings.Join(p.Stuck, "; "), p.Impossible), nil
	})
}

// held returns the bytes on each node that is running.
func (r *run) held(status *api.StatusResponse) shares {
	held := shares{}
	for _, n := range status.Nodes {
		if r.cluster.Node(n.Name).Running() {
			held[n.Name] = float64(n.UsedBytes)
		}
	}
	return held
}

func (r *run) describe() {
	r.noteMemory()
	r.say("the nodes hold %s GB, and the peak of memory so far is %s", r.held(r.awaitHealth()).in(1e9), gigabytes(r.peakMemory))
}
