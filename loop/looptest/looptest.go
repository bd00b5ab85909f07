// Package looptest runs a test on a loop whose clock jumps to whatever is next,
// so that it waits for nothing and takes the same steps every time.
package looptest

import (
	"context"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/loop"
)

// testTimeout is how far the clock may go before a test counts as stuck.
const testTimeout = time.Hour

// Run runs body as a task, on the test's own goroutine, and then halts the loop.
func Run(t testing.TB, body func(*loop.Task)) {
	t.Helper()
	began := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	d := &driver{now: began}
	l := loop.New(d, rand.NewPCG(1, 2))
	defer l.Halt()
	for task := l.Go(body); task.Running(); {
		if len(d.events) == 0 || d.now.Sub(began) > testTimeout {
			t.Fatal("the test waits for something that never happens")
		}
		next := d.events[0]
		if d.events = d.events[1:]; next.at.After(d.now) {
			d.now = next.at
		}
		next.f()
	}
}

// Pause lets time pass while nothing runs, as SIGSTOP does to a process. The timers that are then overdue fire in their order.
func Pause(t *loop.Task, length time.Duration) {
	d := t.Driver.(*driver)
	d.now = d.now.Add(length)
}

// SetBusy sets what [loop.Loop.Busy] reports.
func SetBusy(t *loop.Task, busy bool) { t.Driver.(*driver).busy = busy }

type driver struct {
	busy   bool
	now    time.Time
	events []*event // soonest first
}

type event struct {
	at time.Time
	f  func()
}

func (d *driver) Now() time.Time { return d.now }

func (d *driver) Busy() bool { return d.busy }

func (d *driver) Soon(f func()) { d.After(0, f) }

func (d *driver) After(delay time.Duration, f func()) func() {
	e := &event{d.now.Add(max(delay, 0)), f}
	i := sort.Search(len(d.events), func(i int) bool { return d.events[i].at.After(e.at) })
	d.events = slices.Insert(d.events, i, e)
	return func() { d.events = slices.DeleteFunc(d.events, func(other *event) bool { return other == e }) }
}

func (d *driver) Offload(work func(context.Context), done func()) {
	d.Soon(func() {
		work(context.Background())
		d.Soon(done)
	})
}
