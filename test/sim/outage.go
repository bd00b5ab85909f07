package sim

import (
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// This is the sixth promise for deaths and restarts, as endure.go is for disks and zones. Machines are lost
// for good while others crash, reboot and are deployed to. Whether a log must serve is worked out from what was done and
// when, and from the chain, never from what the nodes make of it.

const (
	// A machine counts as removed this long after it was lost. A node that is told to stop sees to that
	// itself, so for a deploy it is enough that the loss has been noticed.
	removedAfter, noticedAfter = 3500 * time.Millisecond, time.Second
	// A node has had its witnesses' word this long after its start.
	vouchedAfter = 500 * time.Millisecond
	// drainTimeout is what package node allows for a clean stop.
	drainTimeout = 4 * time.Second
)

// A combination is faults that are held in place together.
type combination struct {
	*world
	losses   []loss
	restarts []*restart
	tasks    []*loop.Task
	undos    []func()
}

type loss struct {
	machine *machine
	at      time.Duration
}

type restart struct {
	stopped, started time.Duration
	clean            bool
}

// holdCombination does a few things to a calm cluster, and then requires every log to serve if the promise says so.
func (w *world) holdCombination(t *loop.Task, loads []*workload) {
	t.Sleep(w.between(300*time.Millisecond, time.Second))
	c, busy := &combination{world: w}, map[*machine]*loop.Task{}
	for range 2 + w.IntN(3) {
		if m := w.victim(); !busy[m].Running() && !c.lost(m) {
			if len(c.losses) == 0 && w.chance(0.6) || w.chance(0.15) {
				c.lose(m)
			} else {
				busy[m] = c.restart(m)
			}
		}
		t.Sleep(pick(w.dice, 0, 0, w.between(time.Millisecond, time.Second), w.between(time.Second, 5*time.Second)))
	}
	w.until(t, func() bool { return !slices.ContainsFunc(c.tasks, (*loop.Task).Running) })

	up := slices.DeleteFunc(slices.Clone(w.machines), c.lost)
	_ = loop.Each(t, loads, func(t *loop.Task, _ int, l *workload) error {
		if len(up) > 0 {
			c.requireService(t, l, up)
		}
		return nil
	})
	for _, undo := range c.undos {
		undo()
	}
}

func (c *combination) lost(m *machine) bool {
	return slices.ContainsFunc(c.losses, func(l loss) bool { return l.machine == m })
}

func (c *combination) lose(m *machine) {
	c.tracef(Outline, "nemesis", "%s is lost", m.name)
	c.losses = append(c.losses, loss{m, c.now})
	switch c.IntN(4) {
	case 0:
		m.kill()
	case 1:
		m.cutPower()
	case 2:
		c.undos = append(c.undos, m.node.paused.close(&c.clock))
	default:
		c.undos = append(c.undos, c.net.drop(across(m.name)))
	}
}

func (c *combination) restart(m *machine) *loop.Task {
	r := &restart{stopped: c.now, clean: c.chance(0.4)}
	c.restarts = append(c.restarts, r)
	end := pick(c.dice, m.kill, m.cutPower)
	if !r.clean {
		end()
	}
	task := c.outside.loop.Go(func(t *loop.Task) {
		if r.clean {
			c.tracef(Outline, "nemesis", "%s is told to stop", m.name)
			_, _ = ask(t, m, forever, func(t *loop.Task, n *node) (any, error) { n.engine.Drain(t, drainTimeout); return nil, nil })
			m.kill()
		}
		t.Sleep(c.between(time.Millisecond, 4*time.Second))
		m.start()
		r.started = c.now
	})
	c.tasks = append(c.tasks, task)
	return task
}

// requireService needs an append, a tail check and a read of that append through one of the machines that are up.
func (c *combination) requireService(t *loop.Task, l *workload, up []*machine) {
	m, began := pick(c.dice, up...), c.now
	// If the log may wait, the probe finishes after the healing, through whichever machine is then in reach.
	through := func() *machine {
		if l.stopping {
			return l.anyMachine()
		}
		return m
	}
	probe := c.outside.loop.Go(func(t *loop.Task) {
		var from batch.Position
		c.retry(t, func() (err error) { from, err = l.checkTail(t, through(), time.Second); return err })
		// A full deduplication table keeps a new writer out for as long as the others fill it. The log serves all the same, if their appends land.
		for served := false; !served; t.Sleep(5 * time.Millisecond) {
			w := l.newWriter(true)
			a := w.add(checker.Batch{Entries: 1, Fence: l.fence}, 0)
			for !w.flush(t, through(), time.Second) && !(a.noRoom && l.tail > from) {
				t.Sleep(5 * time.Millisecond)
			}
			if served = !w.expired; !served {
				_, _ = l.checkTail(t, through(), time.Second) // The next writer needs a later epoch.
			}
		}
		// Each attempt reads to the tail of its own time, which a busy log may move faster than its disks are read.
		for tail := max(l.tail, from+1); l.read(t, through(), gateway.Range{From: new(from), Client: "probe:1"}, time.Second, &from) != nil && from < tail; {
			t.Sleep(5 * time.Millisecond)
		}
	})
	l.tasks = append(l.tasks, probe)
	c.until(t, func() bool { return !probe.Running() || c.now-began > serviceLimit })
	switch {
	case !probe.Running():
		c.result.Outage = max(c.result.Outage, c.now-began)
		c.reachIf(ServedThroughOverlap, c.overlap())
	case !c.majoritiesLive(l.client, len(up)):
	case c.needsOperator():
		c.reach(NeededOperator)
	default:
		c.violate("%s: %s does not serve through %s after %v, though %d of %d machines and the majorities of its open segment and its successor are up",
			checker.NoOutage, l.name, m.name, serviceLimit, len(up), len(c.machines))
	}
}

// majoritiesLive takes a majority of the machines, but no more than three, for that of the metadata store. Nobody can replace
// the open segment without ending its successor, which takes a majority of that one too, or the process that may write it.
func (c *combination) majoritiesLive(client *client, up int) bool {
	lacksMajority := func(s *chain.Segment) bool {
		return slices.ContainsFunc(stripes(s.Placement), func(p loglet.Placement) bool {
			alive := p.Filter(func(m loglet.Member) bool { return !c.lost(c.machine(m.Node)) })
			return 2*len(alive.Members) <= len(p.Members)
		})
	}
	if lacksMajority(client.chain().Open()) {
		return false
	}
	if s := client.chain().Successor; s != nil && lacksMajority(&s.Segment) {
		if m := c.machine(s.Sequencer); c.lost(m) || m.node.engine.Incarnation != s.Incarnation {
			return false
		}
	}
	return 2*up > min(len(c.machines), 5)
}

// needsOperator is the list in docs/guarantees.md: a restart before a lost machine has been removed,
// with fewer than five nodes, or all but two in one of three zones, or with two machines lost.
func (c *combination) needsOperator() bool {
	return c.overlap() && (!hasWitnesses(c.machines) || len(c.losses) >= 2)
}

// overlap reports whether some machine was lost during a restart, or too shortly before it to have been removed.
func (c *combination) overlap() bool {
	for _, r := range c.restarts {
		grace := removedAfter
		if r.clean {
			grace = noticedAfter
		}
		if slices.ContainsFunc(c.losses, func(l loss) bool { return l.at > r.stopped-grace && l.at < r.started+vouchedAfter }) {
			return true
		}
	}
	return false
}
