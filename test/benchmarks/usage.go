package main

import (
	"fmt"
	"strings"

	"github.com/prometheus/procfs"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

// allowedCores returns the numbers of the cores that this process may use.
func allowedCores() ([]uint64, error) {
	self, err := procfs.Self()
	if err != nil {
		return nil, err
	}
	status, err := self.NewStatus()
	return status.CpusAllowedList, err
}

// splitCores returns what goes before a command to run it on the first n of this process's cores, and on the others.
func splitCores(n int) (first, others []string, _ error) {
	allowed, err := allowedCores()
	if err != nil {
		return nil, nil, err
	}
	if len(allowed) <= n {
		return nil, nil, fmt.Errorf("the nodes need %d cores, and the load some more; try a smaller -size", n)
	}
	taskset := func(cores []uint64) []string {
		return []string{"taskset", "-c", strings.ReplaceAll(strings.Trim(fmt.Sprint(cores), "[]"), " ", ",")}
	}
	return taskset(allowed[:n]), taskset(allowed[n:]), nil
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
