package disk_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

const segmentBytes = 512 << 20

// A replica is a store on a live loop and real files, used as a node uses it:
// it writes one segment, has the next prepared, and keeps the one before.
type replica struct {
	b       *testing.B
	live    *loop.Live
	store   *disk.Store
	recycle bool
	batch   [][]byte
	window  chan struct{} // bounds the unanswered writes

	// On the loop.
	segment uint64
	next    loglet.Offset
	waits   []time.Duration
}

func newReplica(b *testing.B, open func(string) (disk.FS, error), o disk.Options, batchBytes int) *replica {
	r := &replica{b: b, live: loop.Start(), batch: [][]byte{make([]byte, batchBytes)}, window: make(chan struct{}, (16<<20)/batchBytes)}
	rand.Read(r.batch[0])
	fs, err := open(b.TempDir())
	if err == nil {
		r.store, err = disk.Open(r.live.Loop, fs, o)
	}
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() {
		r.live.Stop()
		r.store.Close()
	})
	return r
}

func (r *replica) check(err error) {
	if err != nil {
		r.b.Error(err)
	}
}

// write sends n batches, one every interval, and waits for their answers.
func (r *replica) write(n int, interval time.Duration) {
	began := time.Now()
	var answered sync.WaitGroup
	answered.Add(n)
	for i := range n {
		time.Sleep(time.Until(began.Add(time.Duration(i) * interval)))
		sent := time.Now()
		r.window <- struct{}{}
		r.live.Post(func() {
			if int(r.next)*len(r.batch[0]) >= segmentBytes {
				r.store.Delete(r.segment-1, r.check)
				r.segment, r.next = r.segment+1, 0
				r.store.Prepare(r.segment+1, r.recycle, time.Minute, r.check)
			}
			r.store.Write(r.segment, r.next, r.batch, r.next, func(err error) {
				r.check(err)
				r.waits = append(r.waits, time.Since(sent))
				<-r.window
				answered.Done()
			})
			r.next++
		})
	}
	answered.Wait()
}

func each(replicas []*replica, f func(*replica)) {
	var all sync.WaitGroup
	for _, r := range replicas {
		all.Go(func() { f(r) })
	}
	all.Wait()
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measure times b.N writes to each replica.
func measure(b *testing.B, replicas []*replica, interval time.Duration) {
	b.SetBytes(int64(len(replicas) * len(replicas[0].batch[0])))
	b.ResetTimer()
	cpu := cpuTime()
	each(replicas, func(r *replica) { r.write(b.N, interval) })
	b.StopTimer()
	b.ReportMetric(float64(cpuTime()-cpu)/float64(b.Elapsed()), "cores")
	var waits []time.Duration
	for _, r := range replicas {
		waits = append(waits, r.waits[len(r.waits)-b.N:]...)
	}
	slices.Sort(waits)
	for unit, q := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "p99.9-ms": 0.999, "worst-ms": 1} {
		b.ReportMetric(waits[int(q*float64(len(waits)-1))].Seconds()*1000, unit)
	}
}

// BenchmarkWrite has three replicas share a disk, through rolls and trims. It
// needs about 8 GB, and a count: -benchtime 50000x is 10 s at 154 MB/s each.
func BenchmarkWrite(b *testing.B) {
	const batchBytes = 30_800
	for _, pace := range []struct {
		name     string
		interval time.Duration
	}{{"peak", 200 * time.Microsecond}, {"max-throughput", 0}} {
		for _, way := range []struct {
			name    string
			open    func(string) (disk.FS, error)
			recycle bool
		}{
			{"direct-recycled", disk.OS, true},
			{"direct-new", disk.OS, false},
			{"buffered-recycled", disk.Buffered, true},
			{"buffered-new", disk.Buffered, false},
		} {
			b.Run(pace.name+"/"+way.name, func(b *testing.B) {
				var o disk.Options
				if !way.recycle {
					o.SpareBytes = 1
				}
				replicas := make([]*replica, 3)
				for i := range replicas {
					replicas[i] = newReplica(b, way.open, o, batchBytes)
					replicas[i].recycle = way.recycle
				}
				if way.recycle && b.N > 1 { // until the first recycled file is in use
					each(replicas, func(r *replica) { r.write(4*(segmentBytes/batchBytes+1), 0) })
				}
				measure(b, replicas, pace.interval)
			})
		}
	}
}

// BenchmarkSlowWrite gives three replicas 1,000 writes of 1 KB a second each.
func BenchmarkSlowWrite(b *testing.B) {
	for _, ahead := range []int64{1, 64 << 10, 256 << 10, 1 << 20} {
		b.Run(fmt.Sprintf("ahead-%dKiB", ahead>>10), func(b *testing.B) {
			replicas := make([]*replica, 3)
			for i := range replicas {
				replicas[i] = newReplica(b, disk.OS, disk.Options{ZeroAhead: ahead}, 1000)
			}
			measure(b, replicas, time.Millisecond)
		})
	}
}

// BenchmarkManyCopies opens a store of 10,000 copies, and then each of them.
func BenchmarkManyCopies(b *testing.B) {
	const copies = 10_000
	fs, err := disk.OS(b.TempDir())
	if err != nil {
		b.Fatal(err)
	}
	r := startWith(b, fs, disk.Options{}, 1)
	for id := range uint64(copies) {
		r.must(r.write(id, 0, 1))
	}
	r.store.Close()
	b.Run("open", func(b *testing.B) {
		for b.Loop() {
			startWith(b, fs, disk.Options{}, 1).store.Close()
		}
	})
	b.Run("inspect", func(b *testing.B) {
		r := startWith(b, fs, disk.Options{}, 1)
		defer r.store.Close()
		for id := uint64(0); b.Loop(); id++ {
			r.inspect(id % copies)
		}
	})
}

// BenchmarkRead reads a segment of 512 MiB, a mebibyte at a time.
func BenchmarkRead(b *testing.B) {
	const (
		batchBytes = 32 << 10
		length     = segmentBytes / batchBytes
		perRead    = (1 << 20) / batchBytes
	)
	r := newReplica(b, disk.OS, disk.Options{}, batchBytes)
	r.write(length, 0)
	read := func(t *loop.Task, from, to loglet.Offset) error {
		for from < to {
			got, err := loop.Await(t, func(done func([][]byte, error)) { r.store.Read(0, from, to, 2<<20, loglet.Priority{}, done) })
			if err != nil {
				return err
			}
			from += loglet.Offset(len(got))
		}
		return nil
	}
	for _, inFlight := range []int{1, 4} {
		b.Run(fmt.Sprintf("disk-%d-in-flight", inFlight), func(b *testing.B) {
			b.SetBytes(perRead * batchBytes)
			r.check(r.live.Do(context.Background(), func(t *loop.Task) error {
				return loop.Each(t, make([]struct{}, inFlight), func(t *loop.Task, i int, _ struct{}) (err error) {
					for ; i < b.N && err == nil; i += inFlight {
						from := loglet.Offset(i * perRead % (length / 2)) // the older half is not cached
						err = read(t, from, from+perRead)
					}
					return err
				})
			}))
		})
	}
	b.Run("tail", func(b *testing.B) {
		b.ReportAllocs()
		r.check(r.live.Do(context.Background(), func(*loop.Task) error {
			done := func(_ [][]byte, err error) { r.check(err) }
			for range b.N {
				r.store.Read(0, length-1, length, 1<<20, loglet.Priority{}, done)
			}
			return nil
		}))
	})
}
