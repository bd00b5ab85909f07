package bench

import (
	"context"
	"os"
	"runtime"
	"runtime/metrics"

	"github.com/switchyard-log/switchyard/internal/process/files"
	"github.com/switchyard-log/switchyard/internal/process/heap"
)

// TuneRuntime suits Go's runtime to a process that does nothing but run one load, wherever the
// environment has not. The process's collections and page faults would count among the latencies.
func TuneRuntime(ctx context.Context, config Config) {
	files.Reserve()
	// One collection among 12,000 clients takes a fifth of a second, which a service
	// with one client never sees, so there is room for a minute's garbage.
	floor := 160<<20 + uint64(config.Clients)*(256<<10)
	many := config.Clients > ManyClients
	if heap.Keep(ctx, heap.Bounds{Floor: floor, Percent: 400}) && (config.Rate == 0 || config.Rate > 20_000 || many) {
		heap.Warm(ctx)
	}
	// Many clients take several such processes on one machine, and each idle thread spins before it sleeps.
	// A reader of the whole log works for milliseconds on end, so each has a thread besides those of the writers.
	if procs := writerThreads(config) + config.Readers; config.Rate > 0 && many && os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(procs, runtime.GOMAXPROCS(0)))
	}
}

// writerThreads is how many threads the writers of a load with many clients have.
func writerThreads(config Config) int { return max(2, int(config.Rate/10_000)) }

// allocated is how many bytes this process has ever taken from the heap.
func allocated() uint64 {
	sample := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}
