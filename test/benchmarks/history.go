package main

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/bench"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/process/heap"
)

// fill writes about that many gigabytes to a log of its own, and checks them.
func (r *rig) fill(name string, gigabytes int) (*client.Log, error) {
	const perSecond = 250_000
	result, err := bench.Run(r.ctx, bench.Config{
		Endpoints: r.cluster.Endpoints(), Options: r.clientOptions(), Log: name, Rate: perSecond, Clients: 2,
		Duration: time.Duration(gigabytes) * 1e6 * time.Second / perSecond,
	})
	if err != nil {
		return nil, err
	}
	return r.client.Log(name), judge(result)
}

// replay reads a log, and returns the megabytes a second.
func (r *rig) replay(log *client.Log, options ...client.ReadOption) (float64, error) {
	began, bytes := time.Now(), 0
	for chunk, err := range log.ReadChunks(r.ctx, append(options, client.Borrow())...) {
		if err != nil {
			return 0, err
		}
		for _, entry := range chunk.Entries {
			bytes += len(entry)
		}
	}
	return float64(bytes) / 1e6 / time.Since(began).Seconds(), nil
}

func catchUp(r *rig) error {
	old, err := r.fill("old", scaled(8))
	if err != nil {
		return err
	}
	alone, err := r.replay(old)
	if err != nil {
		return err
	}
	r.add("alone_mb_s", alone)
	_, err = r.load(peak(), func(load *bench.Load) error {
		p99 := func(name string, during func() error) error {
			from := time.Now()
			r.mark(name)
			err := during()
			r.add(name+"_p99", load.Window(from, time.Now()).Wait.P99)
			return err
		}
		return errors.Join(
			p99("calm", func() error { r.sleep(8 * time.Second); return nil }),
			p99("catch_up", func() error {
				beside, err := r.replay(old)
				r.add("beside_peak_mb_s", beside)
				return err
			}),
			p99("repair", func() error { return r.retireHolder(old) }))
	})
	return err
}

// replays has twelve readers come back at once, through all the nodes: first each
// to a part of its own, and then all to the same quarter.
func replays(r *rig) error {
	const readers = 12
	old, err := r.fill("old", scaled(8))
	if err != nil {
		return err
	}
	tail, err := old.Tail(r.ctx)
	if err != nil {
		return err
	}
	_, err = r.load(peak(), func(load *bench.Load) error {
		replayAll := func(name string, part func(reader uint64) (from, to uint64)) error {
			var group errgroup.Group
			began, speeds := time.Now(), make([]float64, readers)
			r.mark(name)
			for i := range speeds {
				group.Go(func() error {
					endpoints := r.cluster.Endpoints()
					c, err := client.Dial(endpoints[i%len(endpoints):], append(r.clientOptions(), client.InOrder())...)
					if err != nil {
						return err
					}
					defer c.Close()
					from, to := part(uint64(i))
					speeds[i], err = r.replay(c.Log("old"), client.From(from), client.To(to))
					return err
				})
			}
			err := group.Wait()
			r.add(name+"_slowest_mb_s", slices.Min(speeds))
			r.add(name+"_p99", load.Window(began, time.Now()).Wait.P99)
			r.sleep(5 * time.Second)
			return err
		}
		return errors.Join(
			replayAll("apart", func(i uint64) (uint64, uint64) { return i * tail / readers, (i + 1) * tail / readers }),
			replayAll("together", func(uint64) (uint64, uint64) { return 0, tail / 4 }))
	})
	return err
}

// lookups runs a second load, of lookups and a trickle of appends, beside the first. It has a process
// of its own, or its goroutines and their garbage would count among the appends' latencies.
func lookups(r *rig) error {
	if _, err := r.fill("old", scaled(8)); err != nil {
		return err
	}
	config := peak()
	config.Readers = 12
	_, err := r.load(config, func(load *bench.Load) error {
		beside := func(name string, rate float64) error {
			f, err := r.startFleet(time.Second, []string{"--log", "old", "--rate", "1", "--lookup-rate", fmt.Sprint(rate)})
			if err != nil {
				return err
			}
			from, cost, read := time.Now(), r.meter(), localcluster.BytesRead(localcluster.PIDs(r.cluster.Nodes()))
			r.mark(name)
			figures := load.Window(from, from.Add(scaled(20*time.Second)))
			read, seconds := localcluster.BytesRead(localcluster.PIDs(r.cluster.Nodes()))-read, time.Since(from).Seconds()
			cores, _ := cost()
			if err := f.stop(); err != nil {
				return err
			}
			result := f.results[0]
			r.add(name+"_append_p99", figures.Wait.P99)
			r.add(name+"_lag_p99", figures.ReaderLag.P99)
			r.add(name+"_cores", cores)
			if rate > 0 {
				r.add(name+"_per_second", result.LookupsPerSecond)
				r.add(name+"_failed", float64(result.LookupsFailed))
				r.add(name+"_p99", result.LookupLatency.P99)
				r.add(name+"_kib_each", float64(read>>10)/(result.LookupsPerSecond*seconds))
			}
			return nil
		}
		return errors.Join(beside("calm", 0), beside("lookups", 10_000), beside("flood", 100_000), beside("after", 0))
	})
	return err
}

// manySegments measures a node that holds a chain of 10,000 segments.
func manySegments(r *rig) error {
	if err := r.client.CreateLog(r.ctx, logName, nil); err != nil {
		return err
	}
	if err := errors.Join(r.swapsAndIdle("short"), r.swap(&api.Layout{SegmentBytes: 4 << 10, Nodes: []string{"n1"}})()); err != nil {
		return err
	}
	began := time.Now()
	for {
		for range 500 {
			if _, err := r.log.Append(r.ctx, make([]byte, 4<<10)); err != nil {
				return err
			}
		}
		open, err := r.openSegment()
		if err != nil {
			return err
		}
		if open.Number >= uint64(scaled(10_000)) {
			r.add("segments", float64(open.Number))
			break
		}
	}
	r.add("build_seconds", time.Since(began).Seconds())
	return errors.Join(r.swap(&api.Layout{SegmentBytes: 512 << 20})(), r.swapsAndIdle("long"), r.restart("n1"))
}

// swapsAndIdle times swaps under a light load, as the chain is now, and then lets the nodes rest.
func (r *rig) swapsAndIdle(chain string) error {
	f, err := r.startFleet(time.Second, []string{"--rate", "1000"})
	if err != nil {
		return err
	}
	err = r.tryUnder(f, func(t *trial) error {
		return t.repeat(chain+"_swap", 30, restBeforeSwap, func(i int) (disturbance, error) {
			return disturbance{do: r.swap(&api.Layout{Nodes: rotation(i, 5)})}, nil
		})
	})
	// It begins once the disks and etcd have tidied up, and holds one warming of the heap.
	r.add(chain+"_idle_percent", r.idlePercent(70*time.Second, heap.WarmEvery))
	return err
}

// holdings measures a node's memory and restart as what it holds grows.
func holdings(r *rig) error {
	total := 0
	for i, gigabytes := range []int{1, scaled(4), scaled(12)} {
		if _, err := r.fill(fmt.Sprint("part", i), gigabytes); err != nil {
			return err
		}
		total += gigabytes
		r.add("log_gb", float64(total))
		if err := r.restart("n1"); err != nil {
			return err
		}
	}
	return nil
}

func (r *rig) restart(name string) error {
	r.add("peak_mib", r.peakMemory())
	node := r.cluster.Node(name)
	node.Kill()
	began := time.Now()
	if err := errors.Join(node.Start(), r.cluster.WaitReady(r.ctx)); err != nil {
		return err
	}
	r.add("restart_ms", float64(time.Since(began).Milliseconds()))
	return nil
}

// retireHolder kills and retires a node that holds copies of the log, and is not the load's sequencer.
func (r *rig) retireHolder(log *client.Log) error {
	open, err := r.openSegment()
	if err != nil {
		return err
	}
	chain, err := log.Chain(r.ctx)
	if err != nil {
		return err
	}
	holders := chain.Segments[0].Nodes
	name := holders[slices.IndexFunc(holders, func(n string) bool { return n != open.Sequencer })]
	r.cluster.Node(name).Kill()
	began := time.Now()
	for err = r.client.RetireNode(r.ctx, name); err == nil; r.sleep(250 * time.Millisecond) {
		var progress *api.Progress
		if progress, err = r.client.Retirement(r.ctx, name); progress.GetDone() {
			r.add("repair_seconds", time.Since(began).Seconds())
			break
		}
	}
	return err
}
