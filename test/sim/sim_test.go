package sim

import (
	"bytes"
	"flag"
	"io"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var (
	seedFlag   = flag.Uint64("seed", 0, "run this seed alone")
	firstFlag  = flag.Uint64("first-seed", 1, "the first seed of a sweep")
	seedsFlag  = flag.Uint64("seeds", 20, "how many seeds to sweep")
	detailFlag = flag.Int("trace-level", int(Outline), "how much a trace tells, from 0 to 4")
	lossesFlag = flag.Int("restores", 0, "lose the metadata store at least so many times in each seed")
	limitFlag  = flag.Uint64("max-failures", 5, "after how many failed seeds a sweep stops")
)

const (
	// markedSeeds is how many seeds must reach every rare event.
	markedSeeds = 2000
	// A sweep adds a seed with busy loops for each of its own that is a multiple of busyEvery.
	busyEvery = 4
)

// sweptSeeds lists the seeds that the flags ask for, and those with busy loops that go with them.
func sweptSeeds() (seeds []uint64) {
	for seed := *firstFlag; seed < *firstFlag+*seedsFlag; seed++ {
		if seeds = append(seeds, seed); seed%busyEvery == 0 && seed < firstBusySeed {
			seeds = append(seeds, firstBusySeed+seed)
		}
	}
	return seeds
}

func TestSeeds(t *testing.T) {
	if *seedFlag != 0 {
		if *pinFlag {
			pin(t, *seedFlag, *lossesFlag)
		}
		for _, v := range run(*seedFlag, *lossesFlag, os.Stdout, Detail(*detailFlag)).Violations {
			t.Error(v)
		}
		return
	}
	// A run's heap is a few megabytes, so without ballast most of the time would go to collecting it.
	defer runtime.KeepAlive(make([]byte, (100+25*runtime.GOMAXPROCS(0))<<20))

	swept := sweptSeeds()
	var (
		mu                       sync.Mutex
		times, seeds             = map[RareEvent]int{}, map[RareEvent]int{}
		simulated, worstRecovery time.Duration
		worstOutage              time.Duration
		worstSeed                uint64
		taken, failed            atomic.Uint64
		workers                  sync.WaitGroup
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for n := taken.Add(1); n <= uint64(len(swept)) && failed.Load() < *limitFlag; n = taken.Add(1) {
				seed := swept[n-1]
				result := run(seed, *lossesFlag, io.Discard, Silent)
				mu.Lock()
				if len(result.Violations) > 0 {
					failed.Add(1)
					t.Errorf("seed %d: %s\nreplay it with: go -C test test ./sim -run TestSeeds -seed %[1]d -restores %[3]d", seed, result.Violations[0], *lossesFlag)
				}
				for m, n := range result.Reached {
					times[m] += n
					seeds[m] += min(n, 1)
				}
				worstOutage = max(worstOutage, result.Outage)
				if simulated += result.Simulated; result.Recovery > worstRecovery {
					worstRecovery, worstSeed = result.Recovery, seed
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	if failed.Load() >= *limitFlag {
		return
	}

	t.Logf("%d seeds simulated %v; the slowest recovery, of seed %d, took %v", len(swept), simulated.Round(time.Second), worstSeed, worstRecovery.Round(time.Millisecond))
	t.Logf("with faults held in place, the longest wait for service was %v", worstOutage.Round(time.Millisecond))
	for _, m := range rareEvents {
		t.Logf("%9d times in %6d seeds: %s", times[m], seeds[m], m)
		if times[m] == 0 && *seedsFlag >= markedSeeds {
			t.Errorf("no seed reached this: %s", m)
		}
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	t.Parallel()
	var seeds []uint64
	for seed := *firstFlag; seed < *firstFlag+max(*seedsFlag/200, 2); seed++ {
		seeds = append(seeds, seed)
	}
	for _, seed := range append(seeds, firstBusySeed+1, firstBusySeed+2) {
		var first, second bytes.Buffer
		traced := Run(seed, &first, Everything)
		Run(seed, &second, Everything)
		again := strings.Split(second.String(), "\n")
		for i, line := range strings.Split(first.String(), "\n") {
			if line != again[i] {
				t.Fatalf("seed %d parts from itself at line %d:\n%s\n%s", seed, i+1, line, again[i])
			}
		}
		if silent := Run(seed, io.Discard, Silent); silent.Simulated != traced.Simulated {
			t.Fatalf("seed %d ends at %v with a trace, and at %v without", seed, traced.Simulated, silent.Simulated)
		}
	}
}

// Repair revises the segment between its seal and the filling of its hole. A change to the engine may give this seed another course.
func TestAnAcceptedLossFillsAHoleThoughRepairOvertakesIt(t *testing.T) {
	t.Parallel()
	for _, v := range run(40000008073, 0, io.Discard, Silent).Violations {
		t.Error(v)
	}
}
