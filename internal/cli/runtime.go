package cli

import (
	"context"
	"os"
	"runtime"

	"github.com/switchyard-log/switchyard/internal/heap"
)

// heapFloor is what a node at peak needs to collect only twice a second.
const heapFloor = 256 << 20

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
	if heap.Floor(ctx, heapFloor, 100) {
		go heap.KeepWarm(ctx)
	}
}
