package main

import (
	"bytes"
	"context"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/switchyard-log/switchyard/internal/harness/bench"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

// These figures say what an append costs. They come from the kernel and from Go's own metrics, which every build has.

// threadTimes is the seconds that some threads have run, and have waited in the kernel's run queues, and how often they got a core.
type threadTimes struct{ ran, waited, turns float64 }

func threadTimesOf(pids []int) (all threadTimes) {
	for _, pid := range pids {
		files, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid))
		for _, file := range files {
			var one threadTimes
			text, _ := os.ReadFile(file) // A thread that has just ended counts for nothing.
			_, _ = fmt.Sscan(string(text), &one.ran, &one.waited, &one.turns)
			all.waited, all.turns = all.waited+one.waited/1e9, all.turns+one.turns
		}
	}
	all.ran, _ = localcluster.CPUMeter{}.Used(pids)
	return all
}

// coreTimes is what the cores have done up to some moment.
type coreTimes struct {
	at           time.Time
	nodes, loads threadTimes
	// idle is in seconds, over the cores that this process may use. It is lower if other programs use them too.
	idle float64
	// stolen is the time for which a virtual machine's host kept those cores waiting.
	stolen float64
}

func (r *rig) coreTimes() coreTimes {
	t := coreTimes{at: time.Now(), nodes: threadTimesOf(r.pids()), loads: threadTimesOf(r.fleet.pids())}
	cores, _ := allowedCores() // Without /proc there are no such figures.
	if fs, err := procfs.NewDefaultFS(); err == nil {
		stat, _ := fs.Stat()
		for _, core := range cores {
			t.idle += stat.CPU[int64(core)].Idle + stat.CPU[int64(core)].Iowait
			t.stolen += stat.CPU[int64(core)].Steal
		}
	}
	return t
}

func (r *rig) addCoreTimes(before, after coreTimes, rate float64) {
	seconds := after.at.Sub(before.at).Seconds()
	appends := max(rate*seconds, 1)
	add := func(who string, before, after threadTimes) {
		r.add(who+"_us", 1e6*(after.ran-before.ran)/appends)
		r.add(who+"_wait_us", 1e6*(after.waited-before.waited)/appends)
		r.add(who+"_wakes", (after.turns-before.turns)/appends)
	}
	add("node", before.nodes, after.nodes)
	add("load", before.loads, after.loads)
	r.add("node_cores", (after.nodes.ran-before.nodes.ran)/seconds)
	r.add("idle_cores", (after.idle-before.idle)/seconds)
	r.add("stolen_cores", (after.stolen-before.stolen)/seconds)
}

// A nodeHeap is what a node had allocated at some moment. The moment is zero if the node did not say.
type nodeHeap struct {
	at                          time.Time
	bytes, objects, collections float64
	// loop is the seconds for which its loop had worked. It is zero for 0.2.1, which does not say.
	loop float64
}

// heaps asks every node that is running.
func (r *rig) heaps() []nodeHeap {
	ctx, cancel := context.WithTimeout(r.ctx, 5*time.Second)
	defer cancel()
	var asking sync.WaitGroup
	defer asking.Wait()
	heaps := make([]nodeHeap, len(r.nodes))
	for i, n := range r.nodes {
		if n.PID == 0 {
			continue
		}
		asking.Go(func() {
			var text bytes.Buffer
			if err := r.get(ctx, n, "/metrics", &text); err != nil {
				log.Printf("the allocations leave out %s: %v", n.Name, err)
				return
			}
			value := func(name string) (v float64) {
				_, rest, _ := strings.Cut(text.String(), "\n"+name+" ")
				_, _ = fmt.Sscan(rest, &v)
				return v
			}
			heaps[i] = nodeHeap{time.Now(), value("go_memstats_alloc_bytes_total"), value("go_memstats_mallocs_total"), value("go_gc_duration_seconds_count"), value("switchyard_loop_seconds_total")}
		})
	}
	return heaps
}

func (r *rig) addAllocations(before, after []nodeHeap, slots bench.Timeline) {
	rate := max(slots.Figures().AppendsPerSecond, 1)
	var sum nodeHeap
	loops := []float64{0, 0}
	for i, b := range before {
		if a := after[i]; !a.at.IsZero() && !b.at.IsZero() {
			appends := rate * a.at.Sub(b.at).Seconds()
			sum.bytes += (a.bytes - b.bytes) / appends
			sum.objects += (a.objects - b.objects) / appends
			sum.collections += a.collections - b.collections
			loops = append(loops, (a.loop-b.loop)/a.at.Sub(b.at).Seconds())
		}
	}
	slices.Sort(loops)
	r.addIfAny("loop_pct", 100*loops[len(loops)-1])
	r.addIfAny("next_loop_pct", 100*loops[len(loops)-2])
	r.add("node_bytes", sum.bytes)
	r.add("node_objects", sum.objects)
	r.add("node_collections", sum.collections)
	var allocated float64
	for _, s := range slots {
		allocated += float64(s.Allocated)
	}
	r.addIfAny("load_bytes", allocated/max(rate*slots.Seconds(), 1))
}
