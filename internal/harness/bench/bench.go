// Package bench puts a cluster under load through the public client, measures
// the latencies, and checks what it wrote by reading it back.
//
// The load is open loop: an append is due at a set time whatever became of the
// ones before it, and its latency counts from then. A stall therefore shows in
// every append that it delayed, not only in the few that were in flight.
package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// A Load is a running benchmark.
type Load struct {
	config Config
	id     uint64
	end    time.Duration // when the appends stop, unless Stop comes first
	meter  *meter

	clients     []*client.Client
	logs        []*loadedLog
	writers     []*writer
	tailClients []*client.Client
	lookups     lookups
	steering    steering
	allocated   uint64 // by the process, when the last slot closed

	found          violations
	unacknowledged atomic.Uint64
	failure        string // set by whoever counts the first

	stopped context.Context
	stop    context.CancelFunc
	done    chan struct{}
	result  *Result
	err     error
}

// Run is [Start] and then [Load.Latency].
func Run(ctx context.Context, config Config) (*Result, error) {
	l, err := Start(ctx, config)
	if err != nil {
		return nil, err
	}
	return l.Wait()
}

// Start connects, and returns as the first append is sent. If ctx ends the load
// is abandoned unchecked; [Load.Stop] ends it properly.
func Start(ctx context.Context, config Config) (*Load, error) {
	config, err := config.withDefaults()
	if err != nil {
		return nil, err
	}
	l := &Load{config: config, id: rand.Uint64() | 1, end: forever, done: make(chan struct{})}
	l.steering.conns = map[int][]net.Conn{}
	if config.Duration > 0 {
		l.end = config.Warmup + config.Duration
	}
	if err := l.connect(ctx); err != nil {
		defer l.hangUp()
		return nil, errors.Join(err, l.deleteCursors(ctx))
	}
	runtime.GC() // of what connecting left behind
	now := time.Now()
	start := now.Add(now.Truncate(SlotLength).Add(SlotLength).Sub(now)) // This keeps the monotonic clock.
	if config.Begin != nil {
		if start, err = config.Begin(ctx); err != nil {
			defer l.hangUp()
			return nil, errors.Join(err, l.deleteCursors(ctx))
		}
	}
	sleep.For(ctx, time.Until(start))
	l.steering.dials.Store(0)
	l.allocated = allocated()
	l.stopped, l.stop = context.WithCancel(context.Background())
	l.meter = newMeter(start, config.Warmup, l.end)
	l.meter.observe = l.observe
	go func() {
		defer close(l.done)
		defer l.hangUp()
		l.err = errors.Join(l.run(ctx), l.deleteCursors(ctx))
		l.result = l.summarize()
	}()
	return l, nil
}

// Stop sends no more appends. It does not wait for the answers or the check.
func (l *Load) Stop() {
	l.meter.stopAt(l.meter.now())
	l.stop()
}

// Wait returns when the load has ended and been checked. With an error the
// check is incomplete, but there is still a result.
func (l *Load) Wait() (*Result, error) {
	<-l.done
	return l.result, l.err
}

// Window returns the figures between two moments, rounded out to tenths of a
// second. It may be called during the load, and then waits until to has passed.
func (l *Load) Window(from, to time.Time) Figures {
	return l.meter.window(from.Sub(l.meter.start), to.Sub(l.meter.start))
}

func (l *Load) run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	sending, stopSending := context.WithCancel(ctx)
	defer stopSending()
	defer context.AfterFunc(l.stopped, stopSending)()
	// This lasts until every append has its answer.
	answering, answered := context.WithCancel(ctx)
	defer answered()
	drained := make(chan struct{})

	group.Go(func() error {
		defer answered()
		err := l.write(sending)
		if sending.Err() != nil {
			l.Stop()
		}
		l.drain(ctx)
		close(drained)
		return err
	})
	if l.config.TailRate > 0 {
		checking, stopChecking := context.WithCancel(answering)
		defer stopChecking()
		defer context.AfterFunc(l.stopped, stopChecking)()
		group.Go(func() error { return l.checkTails(checking) })
	}
	if l.config.LookupRate > 0 {
		group.Go(func() error { return l.lookUp(ctx, sending) })
	}
	turns := make(chan struct{}, max(l.config.Readers, 16))
	for _, log := range l.logs {
		if l.config.Apart {
			break
		}
		for _, r := range log.readers {
			group.Go(func() error { return l.keepUp(ctx, answering, r, turns) })
		}
		if l.config.Retain > 0 {
			group.Go(func() error { return l.trim(answering, log) })
		}
		if l.config.Cursor != "" {
			group.Go(func() error { return l.moveCursor(ctx, answering, log) })
		}
	}

	var reporting sync.WaitGroup
	defer reporting.Wait()
	if l.config.Progress != nil {
		reporting.Go(l.report)
	}
	if l.config.EachSlot != nil {
		reporting.Go(l.reportSlots)
	}
	for {
		select {
		case <-time.After(SlotLength - l.meter.now()%SlotLength):
			l.meter.collect(l.meter.now())
		case <-drained:
			l.meter.finish()
			return group.Wait()
		}
	}
}

// report calls Progress for each whole second of the load.
func (l *Load) report() {
	for from := time.Duration(0); ; from += time.Second {
		figures := l.meter.window(from, from+time.Second)
		if figures.Seconds < 1 {
			return
		}
		l.config.Progress(figures)
	}
}

func (l *Load) reportSlots() {
	for from := time.Duration(0); ; from += SlotLength {
		slots := l.meter.between(from, from+SlotLength)
		if len(slots) == 0 {
			return
		}
		l.config.EachSlot(slots[0])
	}
}

// observe notes what the writers are waiting for. If this process has been held up, several slots
// close at once, and what was true as the earlier ones ended is unknown. They assume that nothing had improved.
func (l *Load) observe(s *Slot) {
	end := s.End().Sub(l.meter.start)
	s.Dials = l.steering.dials.Swap(0)
	before := l.allocated
	l.allocated = allocated()
	s.Allocated = l.allocated - before
	for _, w := range l.writers {
		if n := w.unanswered.Load(); n > 0 {
			s.Backlog, s.Silence = s.Backlog+uint64(n), max(s.Silence, end-time.Duration(w.silentSince.Load()))
		}
	}
	if late := l.meter.now() - end; late > SlotLength && len(l.meter.slots) > 0 {
		previous := l.meter.slots[len(l.meter.slots)-1]
		s.Backlog, s.Silence = max(s.Backlog, previous.Backlog), max(s.Silence, previous.Silence+SlotLength)
	}
}

func (l *Load) summarize() *Result {
	r := l.meter.result()
	r.Unacknowledged, r.Failure = l.unacknowledged.Load(), l.failure
	r.LookupsFailed = l.lookups.failed.Load()
	r.Violations, r.Examples = l.found.count, l.found.examples
	for _, log := range l.logs {
		for _, shard := range log.readers[:l.config.shards()] {
			r.Checked += shard.checked
		}
	}
	if l.config.Apart {
		r.Acknowledged = new(Sum)
		for _, w := range l.writers {
			r.Acknowledged.Add(w.sum)
		}
	}
	return r
}

func (l *Load) hangUp() {
	for _, c := range l.clients {
		c.Close()
	}
}

// whileProgress returns a context that ends when a count has stood still for the timeout.
func whileProgress(ctx context.Context, timeout time.Duration, count func() uint64) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		last, moved := count(), time.Now()
		for time.Since(moved) < timeout && sleep.For(ctx, timeout/10) {
			if now := count(); now != last {
				last, moved = now, time.Now()
			}
		}
	}()
	return ctx, cancel
}
