// Package loop runs a node's logic one step at a time.
//
// Everything that decides anything in Switchyard runs on a [Loop]: it takes no
// locks, starts no goroutines, and reaches time, randomness and blocking I/O
// only through the loop. In production a [Live] driver supplies those. In the
// simulator a seeded one does, and so the simulator replays the code that ships.
//
// Work that is one step long is a callback. Work that has several steps is a
// [Task], which reads like blocking code but gives the loop back whenever it waits.
//
// Unless it says otherwise, everything here must be called from the loop.
package loop

import (
	"container/list"
	"context"
	"math/rand/v2"
	"time"
)

// A Driver supplies a loop with time and with a way out to blocking calls. It
// runs the functions given to it one at a time, and never inside the call that
// gave them.
type Driver interface {
	// Now is the current time. It paces and reports; no promise rests on it.
	Now() time.Time
	// Soon runs f after everything that is already due.
	Soon(f func())
	// After runs f once d has passed, unless stop is called first.
	After(d time.Duration, f func()) (stop func())
	// Offload runs work away from the loop, where it may block, and then done on
	// the loop. The context ends when the loop stops. Work must not touch what
	// the loop may touch meanwhile.
	Offload(work func(context.Context), done func())
}

// A Loop is a driver, a source of randomness and the tasks that run on them.
type Loop struct {
	Driver
	Rand *rand.Rand

	tasks list.List // of *Task, oldest first
}

// New returns a loop that d drives.
func New(d Driver, source rand.Source) *Loop {
	return &Loop{Driver: d, Rand: rand.New(source)}
}

// NewID draws an identity that is never zero, and for all purposes unique.
func (l *Loop) NewID() uint64 { return l.Rand.Uint64() | 1 }

// Since is the time that has passed since t.
func (l *Loop) Since(t time.Time) time.Duration { return l.Now().Sub(t) }

// UntilBeat is the time until the clock next shows a multiple of an interval. Most of
// what an idle node costs is waking up, so work that recurs keeps to the same beats.
func (l *Loop) UntilBeat(interval time.Duration) time.Duration {
	now := l.Now()
	return interval - now.Sub(now.Truncate(interval))
}

// Every calls f on each beat of an interval until the returned task is cancelled.
func (l *Loop) Every(interval time.Duration, f func()) *Task {
	return l.Go(func(t *Task) {
		for {
			t.Sleep(l.UntilBeat(interval))
			f()
		}
	})
}

// Halt unwinds every task. The driver calls it last of all.
func (l *Loop) Halt() {
	for l.tasks.Len() > 0 {
		l.tasks.Back().Value.(*Task).unwind()
	}
}
