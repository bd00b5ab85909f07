package cli

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"

	"github.com/switchyard-log/switchyard/internal/process/heap"
)

// A node at peak needs the floor to collect only twice a second. The ceiling keeps one
// whose queues are all full, with what lies outside its heap, within 512 MiB.
var nodeHeap = heap.Bounds{Floor: 256 << 20, Ceiling: 320 << 20, Percent: 100}

// A database's heap is mostly its data. Left to double between collections, 16 GB of
// keys and values would take over 40 GB, so a large heap grows by only a quarter.
var dbHeap = heap.Bounds{Floor: 256 << 20, Ceiling: 4 << 30, Percent: 100}

// nodeMemoryLimit leaves room within 1 GiB for what the runtime does not manage: the program,
// the buffers for large writes, and etcd's mapped files. Package overload keeps clients within it.
const nodeMemoryLimit = 864 << 20

// maxProcs is more cores than a node can use at the limit of a disk or a link.
// With more, it only wakes more threads, and its collector crowds out its neighbours.
const maxProcs = 8

// limitProcs keeps the runtime to n cores, unless the environment has chosen.
func limitProcs(n int) {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > n {
		runtime.GOMAXPROCS(n)
	}
}

// tuneRuntime suits Go's runtime to a node, wherever the environment has not, until ctx ends.
// It is the command's business: a program that embeds a node has its own ideas.
func tuneRuntime(ctx context.Context) {
	limitProcs(maxProcs)
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(nodeMemoryLimit)
	}
	if heap.Keep(ctx, nodeHeap) {
		go heap.KeepWarm(ctx)
	}
}
