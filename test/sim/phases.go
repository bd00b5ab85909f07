package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// livenessLimit is how long a healed cluster may take over anything. It outlasts
// the longest timer that one lost message can leave running.
const livenessLimit = 20 * time.Second

// direct takes a run through its phases.
func (w *world) direct(t *loop.Task) {
	w.onCall = true
	var loads []*workload
	w.within(t, "start", func(t *loop.Task) {
		for i := range w.plan.Logs {
			c, request := w.newClient(fmt.Sprint("log", i+1)), w.drawSwapRequest()
			for request.ID = t.NewID(); c.create(t, pick(w.dice, w.machines...), request) != nil; {
				t.Sleep(5 * time.Millisecond)
			}
			c.retainLong(t)
			loads = append(loads, &workload{client: c})
		}
	})

	w.tracef(Outline, "phase", "safety")
	for _, l := range loads {
		l.start()
	}
	if w.plan.Combination {
		w.holdCombination(t, loads)
	} else if !w.torment(t, loads) {
		return
	}
	core, healed := w.healMajority(), w.now
	for _, l := range loads {
		l.stopping, l.reachable = true, core
	}
	for _, l := range loads {
		w.within(t, "finish the calls that are out", func(t *loop.Task) {
			w.until(t, func() bool { return !slices.ContainsFunc(l.tasks, (*loop.Task).Running) })
		})
	}
	for _, l := range loads {
		l.finish(t, core, l.followers)
	}
	w.result.Recovery = w.now - healed
	w.checkReadersLeft(t, loads, core)

	if w.chance(0.15) {
		w.settle(t)
		survivors := w.blackOut(t)
		if gone := len(w.staying()) - len(survivors); gone > 1 || gone == 1 && !hasWitnesses(w.staying()) {
			// No protocol could tell this from a rollback. The status must name what ends the wait.
			defer w.keepVouching(survivors).Cancel()
		}
		for _, l := range loads {
			l.finish(t, survivors, nil)
		}
	} else if w.chance(0.2) {
		w.settle(t)
		w.endure(t, loads)
	} else if w.chance(0.2) {
		w.settle(t)
		w.rest(t, loads)
	}
}

// torment lets the nemesis do its worst for a while, and then undoes it all.
func (w *world) torment(t *loop.Task, loads []*workload) (goesOn bool) {
	loads[0].churn()
	if w.plan.Vouching && slices.ContainsFunc(w.plan.Faults, func(name string) bool { return strings.HasPrefix(name, "older-") }) {
		t.Sleep(w.between(time.Millisecond, 100*time.Millisecond))
		for _, m := range w.machines[:w.plan.minority()] {
			m.backups = append(m.backups, m.backUp())
		}
		if w.plan.TwoGoBack {
			t.Sleep(2 * vouch.Tick)
		}
	}
	n := w.startNemesis()
	t.Sleep(w.plan.Length)
	if n = w.loseMetadata(t, n, loads); n == nil {
		return false
	}
	if w.chance(0.03) { // Whatever is broken stays so, until every timeout has run out.
		n.task.Cancel()
		n.undoAfter(forever, w.cut(across(n.victim().name)))
		t.Sleep(7 * time.Second)
	}

	n.relent()
	return true
}

// settle heals everything, and requires the repairers to finish. Then it destroys
// the machines that have retired, which nothing may need any more.
func (w *world) settle(t *loop.Task) {
	w.tracef(Outline, "phase", "upkeep")
	w.net.rules = nil
	for _, m := range w.machines {
		m.start()
	}
	await := func(what string, left func(*loop.Task, *engine.Engine) (repair.Progress, error)) {
		var (
			last repair.Progress
			err  error
		)
		defer w.newDeadline().enforce(func(took time.Duration) {
			w.violate("the repairers did not %s within %v: %+v, %v", what, took.Round(time.Second), last, err)
		})()
		for !last.Done {
			t.Sleep(100 * time.Millisecond)
			last, err = ask(t, pick(w.dice, w.staying()...), forever, func(t *loop.Task, n *node) (repair.Progress, error) { return left(t, n.engine) })
		}
	}
	for _, m := range w.machines {
		if m.leaving {
			if n, _ := w.audit.truth.Node(m.name); m.absent && n.State == metastore.Serving && !m.retiredForGood {
				w.retire(t, m) // It had retired just before the store was lost, and not every manifest said so yet.
			}
			await("retire "+m.name, func(t *loop.Task, e *engine.Engine) (repair.Progress, error) { return e.Repairer.Retirement(t, m.name) })
			m.cutPower()
			m.dataDir = w.newDataDir()
			w.reach(Retired)
		}
	}
	for _, c := range w.audit.truth.Chains() {
		await("move the segments of "+c.Name, func(t *loop.Task, e *engine.Engine) (repair.Progress, error) {
			if log := e.Logs.Get(c.Name); log != nil && log.Chain.Migration.Protocol != "" {
				return e.Repairer.Sending(t, log)
			}
			return repair.Progress{Done: true}, nil
		})
	}
	await("repair", func(t *loop.Task, e *engine.Engine) (repair.Progress, error) {
		p := e.Repairer.Repair(t)
		return p, nil
	})
}

// blackOut has a calm cluster lose power, and returns the machines that come back.
// If disks are vouched for, a minority does not.
func (w *world) blackOut(t *loop.Task) []*machine {
	survivors := w.staying()
	if w.plan.Vouching {
		t.Sleep(6 * vouch.Tick)
		survivors = slices.DeleteFunc(survivors, func(m *machine) bool { return slices.Index(w.machines, m) < w.plan.minority() })
		w.reach(VouchedResume)
	}
	w.tracef(Outline, "phase", "a last power cut")
	for _, m := range w.machines {
		m.cutPower()
	}
	for _, m := range survivors {
		m.start()
	}
	return survivors
}

// within fails the run if f takes too long.
func (w *world) within(t *loop.Task, what string, f func(*loop.Task)) {
	w.withinLimit(t, livenessLimit, what, f)
}

func (w *world) withinLimit(t *loop.Task, limit time.Duration, what string, f func(*loop.Task)) {
	defer t.After(limit, func() { w.violate("%s: the cluster did not %s within %v", checker.ServiceResumes, what, limit) })()
	f(t)
}

func (w *world) until(t *loop.Task, done func() bool) {
	for !done() {
		t.Sleep(5 * time.Millisecond)
	}
}

// healMajority loses as many machines for good as the promises allow, and returns the others.
func (w *world) healMajority() (core []*machine) {
	for _, m := range w.machines {
		m.start()
	}
	var away []string
	order := w.Perm(len(w.machines))
	if w.machines[0].lossy {
		slices.Sort(order)
	}
	for _, i := range order[:w.plan.minority()] {
		if with := append(away, w.machines[i].name); w.chance(0.8) && w.canDoWithout(with) {
			away = with
		}
	}
	w.tracef(Outline, "phase", "liveness, without %v", away)
	w.reachIf(MinorityAway, len(away) > 0)
	for _, m := range w.machines {
		switch {
		case !slices.Contains(away, m.name):
			if !m.leaving {
				core = append(core, m)
			}
		case w.chance(0.5):
			m.cutPower()
		default:
			w.net.drop(across(m.name))
		}
	}
	return core
}

// canDoWithout reports whether the rest could seal each segment that is open or may yet open.
// It counts only replicas that have not restarted, whose word needs no witness.
func (w *world) canDoWithout(away []string) bool {
	if slices.ContainsFunc(w.machines, func(m *machine) bool { return m.lossy && !slices.Contains(away, m.name) }) {
		return false
	}
	oldest := len(w.audit.proposals)
	for _, c := range w.audit.truth.Chains() {
		// A rebuild may have given the open segment a placement that was never proposed.
		oldest = min(oldest, max(0, slices.Index(w.audit.proposals, w.audit.dossiers[c.Open().Placement.ID])))
	}
	for _, d := range w.audit.proposals[oldest:] {
		for _, p := range stripes(d.placement) {
			sure := p.Filter(func(m loglet.Member) bool {
				return !slices.Contains(away, m.Node) && (m.Incarnation == 0 || m.Incarnation == w.machine(m.Node).node.engine.Incarnation)
			})
			if len(sure.Members) <= len(p.Members)/2 {
				return false
			}
		}
	}
	return true
}

// finish requires each of the machines to take an append and a tail check, one to
// serve the whole log, and none to leave anyone waiting.
func (c *client) finish(t *loop.Task, machines []*machine, followers []*follower) {
	for _, m := range machines {
		c.within(t, "serve "+c.name+" through "+m.name, func(t *loop.Task) { c.serve(t, m) })
	}
	c.within(t, "finish its swap of "+c.name, func(t *loop.Task) { c.until(t, func() bool { return c.chain().Swap == nil }) })
	c.within(t, "answer all calls", func(t *loop.Task) {
		c.until(t, func() bool { return !slices.ContainsFunc(machines, func(m *machine) bool { return m.node.owed > 0 }) })
	})
	c.showChain()
	for _, f := range followers {
		if slices.Contains(machines, f.machine) {
			c.within(t, "bring its follower at "+f.machine.name+" to the tail", func(t *loop.Task) {
				c.until(t, func() bool { return f.next >= c.tail })
			})
		}
		f.task.Cancel()
	}
	c.withinLimit(t, livenessLimit+c.slowReads(machines), "read all of "+c.name, func(t *loop.Task) {
		m := pick(c.dice, machines...)
		c.readThrough(t, func() *machine { return m }, nil)
	})
	if s := pick(c.dice, slices.Collect(c.chain().Segments.All())...); s.End != nil {
		c.audit.checkDurable(s, s.End.Offset)
	}
}

// slowReads is the time that limping disks may add to a read of the whole log: one operation for each batch of a
// segment that has no majority on the sound machines. The few copies that are there may be damaged.
func (c *client) slowReads(sound []*machine) (total time.Duration) {
	for s := range c.chain().Segments.All() {
		var delay time.Duration
		for _, p := range stripes(s.Placement) {
			harmed := p.Filter(func(m loglet.Member) bool { return !slices.Contains(sound, c.machine(m.Node)) }).Nodes()
			for _, name := range harmed {
				if n := c.machine(name).node; n != nil && 2*len(harmed) > len(p.Members) {
					delay = max(delay, n.diskDelay)
				}
			}
		}
		if s.End != nil {
			total += time.Duration(s.End.Offset) * delay
		}
	}
	return total
}

// readThrough reads from the trim point to a position, or else to the tail. Like a real client it goes on where a
// refusal has stopped it. One that began again each time might never finish a log that is longer than its share.
func (c *client) readThrough(t *loop.Task, through func() *machine, to *batch.Position) {
	var next batch.Position
	c.retry(t, func() error {
		r := gateway.Range{To: to}
		if next > 0 || to != nil {
			r.From = new(max(next, c.chain().Trim))
		}
		if to != nil && *r.From >= *to {
			return nil
		}
		return c.read(t, through(), r, forever, &next)
	})
}

// serve returns once a machine has answered a tail check and an append.
func (c *client) serve(t *loop.Task, m *machine) {
	// A writer that waits for room in a small table may outlive its epoch, and another then takes its place.
	for w := (*writer)(nil); w == nil || w.expired; {
		c.retry(t, func() error { _, err := c.checkTail(t, m, forever); return err })
		w = c.newWriter(true)
		for w.add(checker.Batch{Entries: 1, Fence: c.fence}, 0); !w.flush(t, m, forever); {
			t.Sleep(5 * time.Millisecond)
		}
	}
}

func (w *world) retry(t *loop.Task, attempt func() error) {
	for attempt() != nil {
		t.Sleep(5 * time.Millisecond)
	}
}
