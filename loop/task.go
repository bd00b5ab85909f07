package loop

import (
	"container/list"
	"context"
	"errors"
	"iter"
	"slices"
	"time"
)

// ErrTimeout means that an answer did not come in time. What was asked for may
// have happened, and may yet happen.
var ErrTimeout = errors.New("timed out")

// A Task is a coroutine on a loop. Between two waits it has the loop to itself;
// across a wait, anything may have changed.
type Task struct {
	*Loop

	// body is dropped when the task ends, so that a handle on the task keeps nothing that it worked on.
	body   func(*Task)
	resume func() (struct{}, bool)
	stop   func()
	yield  func(struct{}) bool
	// stepFunc is the method step as a value, which would otherwise be allocated for each wait.
	stepFunc func()
	// waiter is its place among those who wait for a signal, and timer ends that wait.
	waiter waiter
	timer  *Timer

	entry     *list.Element
	children  []*Task
	cancelled bool
}

// unwinding is the panic that ends a cancelled task where it waits.
type unwinding struct{}

// Go starts f as a task, soon.
func (l *Loop) Go(f func(*Task)) *Task {
	t := &Task{Loop: l, body: f}
	t.stepFunc = t.step
	t.entry = l.tasks.PushBack(t)
	t.resume, t.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			t.finish()
			if r := recover(); r != nil && r != (unwinding{}) {
				panic(withStack(r))
			}
		}()
		t.yield = yield
		t.body(t)
	})
	t.wake()
	return t
}

// Cancel ends the task where it waits, or next waits: its deferred calls run,
// and nothing else. It does nothing to a task that is nil or has ended.
func (t *Task) Cancel() {
	if t.Running() {
		t.cancelled = true
		t.Soon(t.unwind)
	}
}

// Running reports whether the task has neither ended nor been cancelled.
func (t *Task) Running() bool { return t != nil && !t.cancelled }

// wake has the task go on, soon.
func (t *Task) wake() { t.Soon(t.stepFunc) }

// park gives the loop back until the task is woken, which must happen exactly once.
func (t *Task) park() {
	if !t.yield(struct{}{}) {
		panic(unwinding{})
	}
}

func (t *Task) step() {
	if !t.cancelled {
		t.resume()
	}
}

func (t *Task) unwind() {
	t.stop()
	t.finish()
}

func (t *Task) finish() {
	t.cancelled, t.body = true, nil
	t.tasks.Remove(t.entry)
	for _, child := range t.children {
		child.Cancel()
	}
	t.children = nil
}

// Await calls start, and waits for the first call of the function that it hands over.
func Await[T any](t *Task, start func(done func(T, error))) (T, error) {
	var call struct { // One variable is one allocation.
		value            T
		err              error
		settled, waiting bool
	}
	start(func(value T, err error) {
		if call.settled {
			return
		}
		call.value, call.err, call.settled = value, err, true
		if call.waiting {
			t.wake()
		}
	})
	if !call.settled {
		call.waiting = true
		t.park()
	}
	return call.value, call.err
}

// Wait is [Await] for a result that is only an error.
func (t *Task) Wait(start func(done func(error))) error {
	_, err := Await(t, func(done func(struct{}, error)) {
		start(func(err error) { done(struct{}{}, err) })
	})
	return err
}

// Sleep waits for d.
func (t *Task) Sleep(d time.Duration) {
	var never Signal
	never.WaitFor(t, d)
}

// Breathe gives the loop back now and then, as i counts through a long list.
func (t *Task) Breathe(i int) {
	if i%128 == 127 {
		t.Sleep(0)
	}
}

// Block runs work away from the loop, where it may block, and waits for it.
// The context ends after the timeout, or when the task is cancelled.
func Block[T any](t *Task, timeout time.Duration, work func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return Await(t, func(done func(T, error)) {
		var (
			value T
			err   error
		)
		t.Offload(func(context.Context) { value, err = work(ctx) }, func() { done(value, err) })
	})
}

// Block is [Block] for a result that is only an error.
func (t *Task) Block(timeout time.Duration, work func(context.Context) error) error {
	_, err := Block(t, timeout, func(ctx context.Context) (struct{}, error) { return struct{}{}, work(ctx) })
	return err
}

// A Future is the result of a child task.
type Future[T any] struct {
	task  *Task
	value T
	err   error
	done  bool
	ended Signal
}

// Spawn starts f as a child of t, which is cancelled when t ends.
func Spawn[T any](t *Task, f func(*Task) (T, error)) *Future[T] {
	future := new(Future[T])
	future.task = t.Go(func(child *Task) {
		future.value, future.err = f(child)
		future.done = true
		future.ended.Broadcast()
	})
	t.children = slices.DeleteFunc(t.children, func(child *Task) bool { return !child.Running() })
	t.children = append(t.children, future.task)
	return future
}

// Wait waits for the result.
func (f *Future[T]) Wait(t *Task) (T, error) {
	for !f.done {
		f.ended.Wait(t)
	}
	return f.value, f.err
}

// DoneWithin waits up to d, and reports whether the result is there.
func (f *Future[T]) DoneWithin(t *Task, d time.Duration) bool {
	if !f.done && d > 0 {
		f.ended.WaitFor(t, d)
	}
	return f.done
}

// Cancel ends the child. Its result must not be waited for afterwards.
func (f *Future[T]) Cancel() { f.task.Cancel() }

// Within runs f, and cancels it with [ErrTimeout] if it takes longer than d.
func Within[T any](t *Task, d time.Duration, f func(*Task) (T, error)) (T, error) {
	future := Spawn(t, f)
	if !future.DoneWithin(t, d) {
		future.Cancel()
		future.err = ErrTimeout
	}
	return future.value, future.err
}

// Within is [Within] for a result that is only an error.
func (t *Task) Within(d time.Duration, f func(*Task) error) error {
	_, err := Within(t, d, func(t *Task) (struct{}, error) { return struct{}{}, f(t) })
	return err
}

// First waits for the first of the futures to succeed, or for them all to fail.
func First[T any](t *Task, futures ...*Future[T]) (T, error) {
	return Await(t, func(done func(T, error)) {
		var errs []error
		for _, f := range futures {
			Spawn(t, func(t *Task) (T, error) {
				value, err := f.Wait(t)
				if err == nil {
					done(value, nil)
				} else if errs = append(errs, err); len(errs) == len(futures) {
					done(value, errors.Join(errs...))
				}
				return value, err
			})
		}
	})
}

// Each runs f for all the items at once, waits for them all, and joins their errors.
func Each[T any](t *Task, items []T, f func(t *Task, i int, item T) error) error {
	futures := make([]*Future[struct{}], len(items))
	for i, item := range items {
		futures[i] = Spawn(t, func(t *Task) (struct{}, error) { return struct{}{}, f(t, i, item) })
	}
	errs := make([]error, len(items))
	for i, future := range futures {
		_, errs[i] = future.Wait(t)
	}
	return errors.Join(errs...)
}
