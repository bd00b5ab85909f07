package etcd

import (
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// An appender has one transaction in flight, which keeps the keys dense. The
// batches that arrive meanwhile go in the next.
type appender struct {
	task    *loop.Task
	arrived loop.Signal
	// The appends that are not yet answered, in order.
	batches [][]byte
	dones   []func(error)
}

// Open implements [loglet.Loglet].
func (l *Loglet) Open(p loglet.Placement) loglet.Appender {
	a := new(appender)
	a.task = l.loop.Go(func(t *loop.Task) {
		err := a.commit(t, l, p)
		for {
			a.await(t)
			a.answer(len(a.dones), err)
		}
	})
	return a
}

// commit writes batches until one fails.
func (a *appender) commit(t *loop.Task, l *Loglet, p loglet.Placement) error {
	for next := loglet.Offset(0); ; {
		a.await(t)
		n, open, err := l.putGroup(t, p, keysOf(p).open(), next, a.batches)
		if err != nil {
			return err
		}
		if !open {
			return loglet.ErrSealed
		}
		next += loglet.Offset(n)
		a.answer(n, nil)
	}
}

// await waits for an append. A closed appender ends here.
func (a *appender) await(t *loop.Task) {
	for len(a.batches) == 0 || !t.Running() {
		a.arrived.Wait(t)
	}
}

// answer ends the first n appends. Each callback may append, or close the appender.
func (a *appender) answer(n int, err error) {
	for ; n > 0 && a.task.Running(); n-- {
		done := a.dones[0]
		a.batches[0], a.dones[0] = nil, nil
		a.batches, a.dones = a.batches[1:], a.dones[1:]
		done(err)
	}
}

func (a *appender) Append(batch []byte, done func(error)) {
	a.batches, a.dones = append(a.batches, batch), append(a.dones, done)
	a.arrived.Broadcast()
}

func (a *appender) Close() { a.task.Cancel() }
