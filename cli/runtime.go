package cli

import (
	"cmp"
	"context"
	"os"
	"runtime"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/switchyard-log/switchyard/internal/process/files"
	"github.com/switchyard-log/switchyard/internal/process/heap"
)

// A node at peak needs the floor to collect only twice a second. One with many clients has a
// larger heap, which is dear to trace, and may triple between collections if its memory limit allows.
var nodeHeap = heap.Bounds{Floor: 256 << 20, Percent: 200}

// A database's heap is mostly its data. Left to double between collections, 16 GB of
// keys and values would take over 40 GB, so a large heap grows by only a quarter.
var dbHeap = heap.Bounds{Floor: 256 << 20, Ceiling: 4 << 30, Percent: 100}

// limitMemory has the collector keep what it manages within so many bytes, unless the environment has chosen.
func limitMemory(managed uint64) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(managed))
	}
}

// programBytes is about what a process has resident besides what Go's runtime manages.
const programBytes = 64 << 20

// tuneDBRuntime is [tuneRuntime] for a database that may hold so many bytes. The manual advises
// half as much again of memory.
func tuneDBRuntime(ctx context.Context, data uint64) {
	if container, err := memlimit.FromCgroup(); err == nil {
		limitMemory(container - container/10)
	}
	bounds := dbHeap
	bounds.Fit = max(data, bounds.Floor)*3/2 - programBytes
	heap.Keep(ctx, bounds)
}

// unmanagedBytes is the least that is left for what Go's runtime does not manage: the program,
// the buffers for large writes, and etcd's mapped files. Package overload keeps clients within the rest.
const unmanagedBytes = 160 << 20

// availableMemory is the container's limit or, without one, three quarters of the machine's memory.
func availableMemory() uint64 {
	const ifUnknown = 1 << 30
	machine, _ := memlimit.FromSystem()
	if container, err := memlimit.FromCgroup(); err == nil && container < machine {
		return container
	}
	return cmp.Or(machine/4*3, ifUnknown)
}

// maxProcs is more cores than a node can use at the limit of a disk or a link.
// With more, it only wakes more threads, and its collector crowds out its neighbours.
const maxProcs = 8

// With manyFiles open, the connections lie on more small pages than a processor keeps track of.
const manyFiles = 4096

// limitProcs keeps the runtime to n cores, unless the environment has chosen.
func limitProcs(n int) {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > n {
		runtime.GOMAXPROCS(n)
	}
}

// tuneRuntime suits Go's runtime to a node, wherever the environment has not, until ctx ends.
// It is the command's business: a program that embeds a node has its own ideas.
func tuneRuntime(ctx context.Context, memory uint64, cores int) {
	limitProcs(cores)
	files.Reserve()
	go heap.KeepHuge(ctx, func() bool { return files.Open() > manyFiles })
	limitMemory(memory - min(max(unmanagedBytes, memory/10), memory/2))
	if heap.Keep(ctx, nodeHeap) {
		go heap.KeepWarm(ctx)
	}
}
