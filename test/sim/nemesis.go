package sim

import (
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/loop"
)

// steps are the messages of a handover, and of what races with one.
var steps = []string{
	"controller.takeover", "quorum.prepare", "quorum.prepare.reply", "sequencer.table", "sequencer.table.reply", "sequencer.delta.reply", "sequencer.heads.reply",
	"sequencer.announce", "sequencer.announce", "sequencer.progress", "sequencer.progress.reply",
	"quorum.seal", "quorum.seal", "quorum.seal.reply", "quorum.seal.reply", "central.seal", "central.seal.reply",
	"quorum.repair", "quorum.repair.reply", "sequencer.close", "sequencer.close.reply",
	"store.commit", "store.commit", "store.commit.reply", "metastore.hint",
	"quorum.append", "quorum.append.reply", "quorum.check.reply", "sequencer.submit.reply", "sequencer.tail.reply",
}

// A nemesis does harm, and undoes each piece of it after a while.
type nemesis struct {
	*world
	// undos has an entry for each piece of harm, which is nil once it is undone.
	undos []func()
	task  *loop.Task
}

func (w *world) startNemesis() *nemesis {
	n := &nemesis{world: w}
	n.task = w.outside.loop.Go(func(t *loop.Task) {
		for {
			t.Sleep(n.around(n.plan.FaultGap))
			if n.chance(n.plan.Aim) {
				n.ambush()
			} else {
				n.strike(n.victim())
			}
		}
	})
	return n
}

// victim favours the machines that an open segment depends on.
func (w *world) victim() *machine {
	open := pick(w.dice, w.audit.chains()...).Open()
	names := append(open.Placement.Nodes(), open.Sequencer, open.Sequencer, pick(w.dice, w.machines...).name)
	if open.Standby != "" {
		names = append(names, open.Standby)
	}
	return w.machine(pick(w.dice, names...))
}

func (n *nemesis) strike(m *machine) {
	name := pick(n.dice, n.plan.Faults...)
	f := faults[slices.IndexFunc(faults, func(f fault) bool { return f.name == name })]
	if m.node == nil {
		return
	}
	lasting := n.between(2*time.Millisecond, 2*time.Second)
	n.tracef(Outline, "nemesis", "%s at %s, for %v", f.name, m.name, lasting.Round(time.Microsecond))
	n.undoAfter(lasting, f.do(n.world, m))
}

// ambush waits for one step. Then it delays that message alone, or strikes at once at one of its ends.
func (n *nemesis) ambush() {
	step, sprung := pick(n.dice, steps...), false
	n.undoAfter(time.Second, n.net.addRule(func(m *message) bool {
		if sprung || m.method != step || n.chance(0.4) {
			return false
		}
		sprung = true
		n.tracef(Outline, "nemesis", "ambushes %s from %s to %s", m.method, m.from, m.to)
		if n.chance(0.3) {
			n.undoAfter(n.between(5*time.Millisecond, 2*time.Second), func() { n.net.send(m) })
			return true
		}
		if target := n.machine(pick(n.dice, m.from, m.from, m.to)); target != nil {
			n.strike(target)
		} else {
			n.strike(n.victim())
		}
		return false
	}))
}

func (n *nemesis) undoAfter(d time.Duration, undo func()) {
	i := len(n.undos)
	n.undos = append(n.undos, undo)
	n.after(d, func() { n.undo(i) })
}

func (n *nemesis) undo(i int) {
	if undo := n.undos[i]; undo != nil {
		n.undos[i] = nil
		undo()
	}
}

// relent undoes all harm, and does no more.
func (n *nemesis) relent() {
	n.task.Cancel()
	for i := 0; i < len(n.undos); i++ { // Undoing one may spring an ambush, and so add another.
		n.undo(i)
	}
}
