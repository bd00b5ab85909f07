package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

// splitCores returns what goes before a command to run it on the first n of this process's cores, and on the others.
func splitCores(n int) (first, others []string, _ error) {
	self, err := procfs.Self()
	if err != nil {
		return nil, nil, err
	}
	status, err := self.NewStatus()
	if err != nil {
		return nil, nil, err
	}
	if len(status.CpusAllowedList) <= n {
		return nil, nil, fmt.Errorf("the nodes need %d cores, and the load some more; try a smaller -size", n)
	}
	taskset := func(cores []uint64) []string {
		return []string{"taskset", "-c", strings.ReplaceAll(strings.Trim(fmt.Sprint(cores), "[]"), " ", ",")}
	}
	return taskset(status.CpusAllowedList[:n]), taskset(status.CpusAllowedList[n:]), nil
}

// isZombie reports whether every thread of a process has ended.
func isZombie(pid int) bool {
	p, err := procfs.NewProc(pid)
	if err != nil {
		return false
	}
	s, err := p.Stat()
	return err == nil && s.State == "Z" && s.NumThreads == 1
}

// files is how many a node has open, nearly all of which are clients' connections.
func (n *node) files() float64 {
	p, err := procfs.NewProc(n.PID)
	if err != nil {
		return 0
	}
	open, _ := p.FileDescriptorsLen()
	return float64(open)
}

func (c *cluster) mostFiles() (most float64) {
	for _, n := range c.nodes {
		most = max(most, n.files())
	}
	return most
}

// peakMemory is the most that any running node has ever held, in MiB.
func (c *cluster) peakMemory() float64 {
	_, ever := localcluster.Memory(c.pids())
	return float64(ever >> 20)
}

// profile has every node and load process write a CPU profile, if -profile asks for that.
// The files are named PHASE-node-n1.pprof and PHASE-load-1.pprof.
func (r *rig) profile(length time.Duration) (wait func()) {
	var writing sync.WaitGroup
	if *profiles == "" {
		return writing.Wait
	}
	seconds := max(int(length.Seconds()), 1)
	path := func(process string) string { return filepath.Join(*profiles, r.report.phase()+"-"+process+".pprof") }
	_ = os.MkdirAll(*profiles, 0o755) // Creating the files says what is wrong.
	for i, p := range r.fleet.processes {
		p.tell("profile", seconds, path(fmt.Sprint("load-", i+1)))
	}
	for _, n := range r.nodes {
		path := path("node-" + n.Name)
		writing.Go(func() {
			file, err := os.Create(path)
			if err == nil {
				defer file.Close()
				err = r.get(r.ctx, n, fmt.Sprint("/debug/pprof/profile?seconds=", seconds), file)
			}
			if err != nil {
				fmt.Fprintln(os.Stderr, "profile:", err)
			}
		})
	}
	return writing.Wait
}
