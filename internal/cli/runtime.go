package cli

import (
	"os"
	"runtime"
)

// heapFloor is added to the heap as the collector counts it. A node's live heap
// is small, and at peak it would otherwise collect ten times a second.
const heapFloor = 64 << 20

// tuneRuntime suits Go's runtime to a node, wherever the environment has not.
// It is the command's business: a program that embeds a node has its own ideas.
func tuneRuntime() (undo func()) {
	var ballast []byte // never touched, so it takes no memory
	if os.Getenv("GOGC") == "" {
		ballast = make([]byte, heapFloor)
	}
	return func() { runtime.KeepAlive(ballast) }
}
