package loop

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"
)

// ErrStopped is what [Run] returns once the loop has stopped.
var ErrStopped = errors.New("the node is stopping")

// Live is a loop on the real clock.
//
// No one goroutine runs it. Whoever posts to an idle loop runs it, which
// saves a thread's wake-up on every message and every sync; whoever posts to a
// busy one leaves the work in its queue.
type Live struct {
	*Loop

	ctx         context.Context
	cancel      context.CancelFunc
	offloaded   sync.WaitGroup
	jobs        chan job
	idleWorkers atomic.Int32
	// clockError is added to the wall clock.
	clockError time.Duration

	mu      sync.Mutex
	queue   []func()
	running bool // someone is draining the queue
	aside   sequel

	// Owned by whoever drains.
	spare  []func()
	halted bool
	timers timers
	duty   duty
}

// borrowedRounds is how often a poster empties the queue before it hands the
// loop to a worker and returns to its own work.
const borrowedRounds = 8

// Start returns a running loop.
func Start() *Live { return StartSkewed(0) }

// StartSkewed returns a running loop whose wall clock is wrong by the given amount.
// It is for fault tests, which cannot set the machine's clock.
func StartSkewed(clockError time.Duration) *Live {
	var seed [32]byte
	cryptorand.Read(seed[:])
	l := &Live{clockError: clockError, jobs: make(chan job)}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	l.Loop = New(liveDriver{l}, rand.NewChaCha8(seed))
	l.timers = timers{alarm: time.NewTimer(never), began: time.Now(), armed: never}
	go l.keepTime()
	return l
}

// Post runs f on the loop, perhaps before it returns. It may be called from
// anywhere, but not with a lock held that code on the loop takes.
func (l *Live) Post(f func()) {
	l.mu.Lock()
	l.queue = append(l.queue, f)
	idle := !l.running
	l.running = true
	l.mu.Unlock()
	if idle {
		l.drain(borrowedRounds)
	}
}

// drain runs the queue until it is empty. Negative rounds never run out.
func (l *Live) drain(rounds int) {
	var noneAside time.Duration                                   // is when nothing was last waiting in l.aside
	for worked := rounds < 0; ; rounds, worked = rounds-1, true { // A worker takes over a loop that has not rested.
		now := time.Since(l.timers.began)
		l.duty.note(now, worked)
		l.mu.Lock()
		aside := l.aside
		if rests := len(l.queue) == 0; rests || rounds == 0 {
			l.running, l.aside = !rests, nil
			l.mu.Unlock()
			if !rests {
				l.start(job{})
				runtime.Gosched() // The worker gets this thread, so that it is the poster, and not the loop, that waits for another to wake.
			}
			aside.run()
			return
		}
		overdue := aside != nil && now-noneAside > asidePatience
		if aside == nil || overdue {
			l.aside, noneAside = nil, now
		}
		due := l.queue
		l.queue = l.spare[:0]
		l.mu.Unlock()
		if overdue {
			l.start(job{aside: aside})
		}
		for i, f := range due {
			if !l.halted {
				f()
			}
			due[i] = nil
		}
		l.spare = due
	}
}

// Stop unwinds the tasks, drops whatever is posted afterwards, and waits for
// offloaded work. It must be called from outside the loop.
func (l *Live) Stop() {
	l.Post(func() {
		l.Halt()
		l.halted = true
		l.timers.alarm.Stop()
		l.cancel()
	})
	<-l.ctx.Done()
	l.offloaded.Wait()
}

// Done is closed once the loop has stopped.
func (l *Live) Done() <-chan struct{} { return l.ctx.Done() }

// Run is the way in from an ordinary goroutine: it runs f as a task and blocks
// until f returns. If ctx ends first, the task is cancelled.
func Run[T any](ctx context.Context, l *Live, f func(*Task) (T, error)) (T, error) {
	var (
		value, none T
		task        *Task
		done        = make(chan error, 1)
	)
	l.Post(func() {
		task = l.Go(func(t *Task) {
			var err error
			value, err = f(t)
			done <- err
		})
	})
	select {
	case err := <-done:
		return value, err
	case <-ctx.Done():
		l.Post(func() { task.Cancel() })
		return none, context.Cause(ctx)
	case <-l.Done():
		return none, ErrStopped
	}
}

// Do is [Run] for a result that is only an error.
func (l *Live) Do(ctx context.Context, f func(*Task) error) error {
	_, err := Run(ctx, l, func(t *Task) (struct{}, error) { return struct{}{}, f(t) })
	return err
}

type liveDriver struct{ l *Live }

func (d liveDriver) Now() time.Time { return time.Now().Add(d.l.clockError) }

func (d liveDriver) Soon(f func()) { d.l.Post(f) }

func (d liveDriver) After(delay time.Duration, f func()) func() {
	t := d.l.NewTimer(f)
	d.l.timers.add(t, delay)
	return t.Stop
}

func (d liveDriver) Offload(work func(context.Context), done func()) {
	d.l.offloaded.Add(1)
	d.l.start(job{work: work, done: done})
}

// withStack keeps a task's stack, which its panic would lose on the way to the loop.
func withStack(r any) error { return fmt.Errorf("%v\n\n%s", r, debug.Stack()) }
