package sim

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/loop"
)

var epoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// maxSteps is how much a process may do while the clock stands still, before it counts as spinning.
const maxSteps = 1_000_000

// A process is one run of a program. It implements [loop.Driver].
type process struct {
	w    *world
	name string
	loop *loop.Loop
	// store is the metadata store that the cluster had when the process started.
	store *store
	skew  time.Duration

	due      []func()
	draining bool // or about to
	paused   gate
	dead     bool
	// wrote is when it last heard that the store had taken a write of its own, and resumed when its last pause ended.
	wrote, resumed time.Duration
	// calls are those of clients, who hear of its death.
	calls []clientCall

	// jobs have been offloaded, and have not yet reached the disk.
	jobs    []*job
	stalled gate
	// diskDelay is added to each of them.
	diskDelay time.Duration
	// stepTime is the processor time that each step of the loop takes, during which the others wait.
	stepTime time.Duration
	// busy is what [loop.Loop.Busy] reports.
	busy bool
}

type job struct{ work func(context.Context) }

type clientCall struct {
	task *loop.Task
	fail func()
}

// A gate holds things up while anyone keeps it shut.
type gate struct {
	shut    int
	waiting []func()
}

func (g *gate) pass(f func()) {
	if g.shut > 0 {
		g.waiting = append(g.waiting, f)
	} else {
		f()
	}
}

func (g *gate) close(c *clock) (open func()) {
	g.shut++
	return func() {
		if g.shut--; g.shut == 0 {
			for _, f := range g.waiting {
				c.after(0, f)
			}
			g.waiting = nil
		}
	}
}

func (w *world) newProcess(name string) *process {
	p := &process{w: w, name: name, store: w.store, skew: time.Duration(w.Int64N(int64(rightClocks)))}
	p.loop = loop.New(p, rand.NewPCG(w.Uint64(), w.Uint64()))
	w.processes = append(w.processes, p)
	return p
}

func (p *process) Busy() bool { return p.busy }

func (p *process) Now() time.Time { return epoch.Add(p.w.now + p.skew) }

func (p *process) Soon(f func()) {
	if p.enqueue(f) {
		p.w.after(0, p.drain)
	}
}

// deliver is Soon for an event, which is outside every loop and so may run this one at once.
func (p *process) deliver(f func()) {
	if p.enqueue(f) {
		p.drain()
	}
}

func (p *process) enqueue(f func()) (idle bool) {
	if p.dead {
		return false
	}
	p.due = append(p.due, f)
	idle, p.draining = !p.draining, true
	return idle
}

// drain runs what is due. Now and then it stops short, so that messages and
// timers fall between a step and the one that it scheduled.
func (p *process) drain() {
	done, rest := 0, false
	for ; done < len(p.due) && !p.dead && p.paused.shut == 0 && !rest; done++ {
		if done == maxSteps {
			panic(p.name + " is spinning")
		}
		p.due[done]()
		rest = p.stepTime > 0 || p != p.w.outside && p.w.chance(p.w.plan.Busy)
	}
	p.due = slices.Delete(p.due, 0, done)
	switch {
	case p.dead:
	case p.paused.shut > 0:
		p.paused.pass(func() {
			p.resumed = p.w.now
			p.drain()
		})
	case rest && p.stepTime > 0:
		p.w.after(p.stepTime, p.drain)
	case rest:
		p.w.after(p.w.around(p.w.plan.Latency/2), p.drain)
	default:
		p.draining = false
	}
}

func (p *process) After(d time.Duration, f func()) (stop func()) {
	e := p.w.after(d, func() {
		p.deliver(func() {
			if f != nil {
				f()
			}
		})
	})
	return func() {
		f = nil
		p.w.cancel(e)
	}
}

// Offload is only ever asked for the disk. The work takes effect at one instant,
// and the loop hears of it at a later one.
func (p *process) Offload(work func(context.Context), done func()) {
	j, w := &job{work}, p.w
	p.jobs = append(p.jobs, j)
	w.after(w.around(w.plan.DiskLatency)+p.diskDelay, func() {
		p.stalled.pass(func() {
			if p.dead {
				return
			}
			p.jobs = slices.DeleteFunc(p.jobs, func(other *job) bool { return other == j })
			work(context.Background())
			w.after(w.around(w.plan.DiskLatency/4), func() { p.deliver(done) })
		})
	})
}

// kill stops the process at once, even in the middle of a step: the rest of that has no effect.
func (p *process) kill() {
	p.dead = true
	for _, c := range p.calls {
		c.fail()
	}
	p.w.after(0, p.loop.Halt)
}

// onDeath calls fail if the process dies while the task runs, and perhaps also if it dies later.
func (p *process) onDeath(task *loop.Task, fail func()) {
	p.calls = append(slices.DeleteFunc(p.calls, func(c clientCall) bool { return !c.task.Running() }), clientCall{task, fail})
}
