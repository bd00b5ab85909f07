// Package heap keeps a process's heap large and resident, for the sake of its worst waits.
//
// A small live heap is collected many times a second. And memory that has not been
// touched lately can be slow to touch: 55 µs a page in some virtual machines, or
// 14 ms for each MiB. A node would pay that just as it takes over a busy log.
package heap

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// WarmEvery is how long after a collection the heap is warmed. After two minutes the runtime would collect anyway, and
// give back what had gone unused. A busy node makes little garbage, so to warm it any sooner would add collections under load.
const WarmEvery = 110 * time.Second

const (
	// Stacks are the dearest thing to scan, so each byte of them raises the bounds by this many.
	stackCost = 10
	// To stay below its ceiling a heap grows by less, but never by less than this percentage.
	minPercent = 25
	// runtimePage is the unit in which Go's runtime deals out the heap.
	runtimePage = 8 << 10
)

// Bounds say how far a heap may grow before it is collected: to Floor bytes, or by
// Percent if that is more, but not beyond Ceiling bytes, if there is one.
type Bounds struct {
	Floor, Ceiling uint64
	Percent        int
	// Fit, if set, is what all the runtime's memory is to stay within, for as long as the live heap
	// leaves room. A fixed limit would have a process that outgrows it collect all the time.
	Fit uint64
}

// Keep keeps the heap in bounds until ctx ends. If GOGC is set it does nothing, and returns false.
func Keep(ctx context.Context, b Bounds) bool {
	if os.Getenv("GOGC") != "" {
		return false
	}
	var tune func(last int)
	given := read("/gc/gomemlimit:bytes")
	tune = func(last int) {
		if ctx.Err() != nil {
			if debug.SetGCPercent(100); b.Fit > 0 {
				debug.SetMemoryLimit(int64(given))
			}
			return
		}
		// The runtime takes a live heap to be at least 4 MiB.
		live := max(read("/gc/heap/live:bytes"), 4<<20)
		stacks := read("/gc/scan/stack:bytes")
		roots := stacks + read("/gc/scan/globals:bytes")
		reach := func(size uint64) int {
			return int(100 * (max(size+stackCost*stacks, live) - live) / (live + roots))
		}
		next := max(b.Percent, reach(b.Floor))
		if b.Ceiling > 0 {
			next = min(next, max(minPercent, reach(b.Ceiling)))
		}
		if 10*next < 9*last || 9*next > 10*last { // Each change stops the world.
			debug.SetGCPercent(next)
			last = next
		}
		if b.Fit > 0 {
			limit, was := min(max(b.Fit, (live+roots)*(100+minPercent)/100), given), read("/gc/gomemlimit:bytes")
			if limit > was || limit < was-was/16 {
				debug.SetMemoryLimit(int64(limit))
			}
		}
		runtime.AddCleanup(new(*byte), tune, last) // after the next collection
	}
	tune(0)
	return true
}

// Warm touches the memory that the heap will grow into, by making garbage until it is collected.
//
// Live objects may be scattered, and the runtime does not count the gaps between them. So that
// those do not come on top, each piece is one page, and the pages in use stop at the heap's goal.
func Warm(ctx context.Context) {
	for began := collections(); collections() == began && sleep.For(ctx, time.Millisecond); {
		if read("/memory/classes/heap/objects:bytes")+read("/memory/classes/heap/unused:bytes") >= read("/gc/heap/goal:bytes") {
			runtime.GC()
			break
		}
		for range 1 << 20 / runtimePage {
			garbage := new([runtimePage]byte)
			for i := 0; i < len(garbage); i += os.Getpagesize() {
				garbage[i] = 1
			}
			escape.Store(&garbage[0])
		}
	}
	escape.Store(nil)
}

var escape atomic.Pointer[byte]

// KeepWarm warms the heap now, and again whenever it has gone unused, until ctx ends.
func KeepWarm(ctx context.Context) {
	for Warm(ctx); sleep.For(ctx, untilCold()); {
		if untilCold() <= 0 {
			Warm(ctx)
		}
	}
}

func untilCold() time.Duration {
	var stats debug.GCStats
	debug.ReadGCStats(&stats)
	return WarmEvery - max(time.Since(stats.LastGC), 0)
}

func collections() uint64 { return read("/gc/cycles/total:gc-cycles") }

func read(metric string) uint64 {
	sample := []metrics.Sample{{Name: metric}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}
