package cli

import (
	"os"
	"runtime"
)

// heapFloor is added to the heap as the collector counts it. A node's live heap
// is small, and at peak it would otherwise collect ten times a second.
const heapFloor = 64 << 20

// maxProcs is more cores than a node can use at the limit of a disk or a link.
// With more, it only wakes more threads, and its collector crowds out its neighbours.
const maxProcs = 8

// limitProcs keeps the runtime to n cores, unless the environment has chosen.
func limitProcs(n int) {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > n {
		runtime.GOMAXPROCS(n)
	}
}

// tuneRuntime suits Go's runtime to a node, wherever the environment has not.
// It is the command's business: a program that embeds a node has its own ideas.
func tuneRuntime() (undo func()) {
	limitProcs(maxProcs)
	var ballast []byte // never touched, so it takes no memory
	if os.Getenv("GOGC") == "" {
		ballast = make([]byte, heapFloor)
	}
	return func() { runtime.KeepAlive(ballast) }
}
