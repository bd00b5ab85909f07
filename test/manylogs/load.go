package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/switchyard-log/switchyard/client"
)

// callers is how many create, swap and read logs at once.
const callers = 32

// A log remembers what its writer was told.
type log struct {
	*client.Log
	index  int
	writer *client.Writer

	mu    sync.Mutex
	acked map[uint64]uint64 // IDs by position
	tail  uint64            // as far as acknowledged
}

// send appends an entry that has its log's index and a new ID, and gives done the wait since it was due.
func (r *run) send(l *log, due time.Time, done func(time.Duration)) {
	id := uint64(r.nextID.Add(1))
	entry := bytes.Repeat([]byte{byte(id)}, *size)
	binary.BigEndian.PutUint64(entry, uint64(l.index))
	binary.BigEndian.PutUint64(entry[8:], id)
	r.unanswered.Add(1)
	answer := func(position uint64, err error) {
		defer r.unanswered.Add(-1)
		waited := time.Since(due)
		defer done(waited)
		if err != nil {
			r.failure("append to "+l.Name(), err)
			return
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		if position < l.tail {
			r.violation("%s acknowledged position %d after %d", l.Name(), position, l.tail-1)
		}
		l.acked[position], l.tail = id, position+1
	}
	if err := l.writer.TrySend(client.Batch{Entries: [][]byte{entry}}, answer); err != nil {
		answer(0, err)
	}
}

// check returns the ID of an entry that should be at a position of a log.
func (r *run) check(l *log, e client.Entry, position int) uint64 {
	if len(e.Data) != *size || e.Position != uint64(position) || binary.BigEndian.Uint64(e.Data) != uint64(l.index) ||
		bytes.Count(e.Data[16:], e.Data[15:16]) != *size-16 {
		r.violation("%s has a gap, or a foreign or damaged entry, at %d", l.Name(), position)
		return 0
	}
	return binary.BigEndian.Uint64(e.Data[8:])
}

// each calls f for every log, from a few callers at once, and returns how long the calls took.
func (r *run) each(what string, f func(context.Context, *log) error) (durations, time.Duration) {
	var (
		next  atomic.Int64
		took  samples
		group sync.WaitGroup
	)
	began := time.Now()
	for range callers {
		group.Go(func() {
			for i := next.Add(1) - 1; i < int64(len(r.logs)); i = next.Add(1) - 1 {
				ctx, cancel := context.WithTimeout(context.Background(), *patience)
				called := time.Now()
				if err := f(ctx, r.logs[i]); err != nil {
					r.must(fmt.Errorf("%s %s: %w", what, r.logs[i].Name(), err))
				}
				took.add(time.Since(called))
				cancel()
				if (i+1)%2500 == 0 && time.Since(began) > 2*time.Second {
					r.say("%s: %d", what, i+1)
				}
			}
		})
	}
	group.Wait()
	return took.take(), time.Since(began)
}

// appendToAll appends to every log at once, and says how long after a moment they answered. If some never do, the run ends.
func (r *run) appendToAll(since time.Time) (seconds float64) {
	var took samples
	for _, l := range r.logs {
		r.send(l, since, took.add)
	}
	if !eventually(5*time.Millisecond, func() bool { return took.count() == len(r.logs) }) {
		r.must(fmt.Errorf("only %d logs have served", took.count()))
	}
	d := took.take()
	r.say("  half_served_ms=%.0f all_served_ms=%.0f", d.ms(.5), d.ms(1))
	return d.ms(1) / 1000
}

// some returns up to n logs, evenly spread from the oldest to the newest. Neighbours differ in their clients.
func (r *run) some(n int) (logs []*log) {
	n = min(n, len(r.logs))
	for i := range n {
		logs = append(logs, r.logs[i*len(r.logs)/n+i%(len(r.logs)/n)])
	}
	return logs
}

// load keeps the busy logs so, until stop is called.
func (r *run) load() (stop func()) { return r.loadOn(r.some(*busyCount), *rate) }

// loadOn sends Zipf traffic in an open loop, until stop is called.
func (r *run) loadOn(logs []*log, perSecond int) (stop func()) {
	var stopped atomic.Bool
	var group sync.WaitGroup
	group.Go(func() {
		zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.01, 1, uint64(len(logs)-1))
		for due := time.Now(); !stopped.Load(); due = due.Add(time.Second / time.Duration(perSecond)) {
			time.Sleep(time.Until(due))
			r.send(logs[zipf.Uint64()], time.Now(), r.appends.add)
		}
	})
	return func() { stopped.Store(true); group.Wait() }
}

func (r *run) create() {
	var all []*client.Client
	for i := range *clients {
		all = append(all, r.dial(i))
	}
	for i := range *logCount {
		handle := all[i%len(all)].Log(fmt.Sprintf("tenant-%06d", i))
		r.logs = append(r.logs, &log{Log: handle, index: i, writer: handle.NewWriter(), acked: map[uint64]uint64{}})
	}
	d, took := r.each("create", func(ctx context.Context, l *log) error {
		if l.index == len(r.logs)*3/4 {
			r.profile("create")
		}
		return all[l.index%len(all)].CreateLog(ctx, l.Name(), nil)
	})
	r.say("create_per_s=%.0f create_p99_ms=%.0f", float64(len(d))/took.Seconds(), d.ms(.99))
	r.table.atLeast("logs created a second", float64(len(d))/took.Seconds(), 500)
	r.appendToAll(time.Now())
}

func (r *run) awaitAnswers() {
	if !eventually(10*time.Millisecond, func() bool { return r.unanswered.Load() == 0 }) {
		r.must(fmt.Errorf("%d appends have no answer", r.unanswered.Load()))
	}
}

// verify reads every log, and compares it with what its writer was told.
func (r *run) verify() {
	r.awaitAnswers()
	var acked atomic.Int64
	_, took := r.each("read", func(ctx context.Context, l *log) error {
		var ids []uint64
		seen := map[uint64]bool{}
		for e, err := range l.Read(ctx, client.Borrow()) {
			if err != nil {
				return err
			}
			id := r.check(l, e, len(ids))
			if seen[id] {
				r.violation("%s has a duplicate at %d", l.Name(), e.Position)
			}
			ids, seen[id] = append(ids, id), true
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		for position, id := range l.acked {
			acked.Add(1)
			if position >= uint64(len(ids)) || ids[position] != id {
				r.violation("%s lost the entry at %d", l.Name(), position)
			}
		}
		return nil
	})
	r.say("read_back=%d read_s=%.1f", acked.Load(), took.Seconds())
}
