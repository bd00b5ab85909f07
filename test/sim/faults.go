package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/internal/storage/disk/memfs"
	"github.com/switchyard-log/switchyard/loop"
)

// A fault is a kind of harm, to or around a machine whose node is running.
type fault struct {
	name string
	do   func(*world, *machine) (undo func())
}

var faults = []fault{
	{"kill", func(_ *world, m *machine) func() {
		m.kill()
		return m.start
	}},
	{"restart", func(_ *world, m *machine) func() {
		m.kill()
		m.start()
		return func() {}
	}},
	{"power-cut", func(_ *world, m *machine) func() {
		m.cutPower()
		return m.start
	}},
	{"blackout", func(w *world, m *machine) func() {
		var dark []*machine
		for _, other := range w.machines {
			if other == m || w.chance(0.7) {
				other.cutPower()
				dark = append(dark, other)
			}
		}
		return func() {
			for _, m := range dark {
				m.start()
			}
		}
	}},
	{"shutdown", func(_ *world, m *machine) func() {
		n := m.node
		n.loop.Go(func(t *loop.Task) {
			n.engine.Drain(t, time.Second)
			m.kill()
		})
		return func() {
			if m.node == n {
				m.kill()
			}
			m.start()
		}
	}},
	{"pause", func(w *world, m *machine) func() { return m.node.paused.close(&w.clock) }},

	{"wrong-clock", onFrail(wrongClock)},

	{"isolate", func(w *world, m *machine) func() { return w.cut(across(m.name)) }},
	{"partition", func(w *world, m *machine) func() {
		side := []string{m.name}
		for _, name := range w.parties() {
			if w.chance(0.4) {
				side = append(side, name)
			}
		}
		w.tracef(Outline, "nemesis", "one side is %v", side)
		return w.cut(across(side...))
	}},
	{"deaf", func(w *world, m *machine) func() { return w.cut(func(x *message) bool { return x.to == m.name }) }},
	{"mute", func(w *world, m *machine) func() { return w.cut(func(x *message) bool { return x.from == m.name }) }},
	{"one-way-cut", func(w *world, m *machine) func() {
		ends := []string{m.name, pick(w.dice, w.parties()...)}
		w.Shuffle(2, func(i, j int) { ends[i], ends[j] = ends[j], ends[i] })
		w.tracef(Outline, "nemesis", "from %s to %s", ends[0], ends[1])
		return w.cut(func(x *message) bool { return x.from == ends[0] && x.to == ends[1] })
	}},
	{"noise", func(w *world, _ *machine) func() {
		rate := pick(w.dice, 0.02, 0.1, 0.3)
		return w.net.addRule(func(x *message) bool {
			if !w.chance(rate) {
				return false
			}
			lost, repeated := w.chance(0.3), x.frame.Head != nil && w.chance(0.4)
			if !lost {
				w.net.deliverAfter(w.between(w.plan.Latency, 300*time.Millisecond), x)
			}
			return lost || !repeated
		})
	}},
	{"client-links", func(w *world, _ *machine) func() {
		w.badClientLinks++
		return func() { w.badClientLinks-- }
	}},
	{"store-outage", func(w *world, _ *machine) func() { return w.cut(across(storeName)) }},
	{"store-full", func(w *world, _ *machine) func() { return w.store.fill() }},
	{"central-outage", func(w *world, _ *machine) func() { return w.cut(across(centralName)) }},
	{"stale-chain", func(w *world, m *machine) func() {
		return w.cut(func(x *message) bool {
			return x.to == m.name && (x.method == "metastore.hint" || strings.HasPrefix(x.method, "store."))
		})
	}},
	{"rivals", rivals},
	{"relay-links", relayLinks},
	{"relay-repeats", relayRepeats},

	{"disk-stall", func(w *world, m *machine) func() { return m.node.stalled.close(&w.clock) }},
	{"disk-dead", func(_ *world, m *machine) func() { return m.killDisk() }},
	{"disk-slow", func(w *world, m *machine) func() {
		return m.slowDisk(w.between(20*time.Millisecond, 300*time.Millisecond))
	}},
	{"disk-error", func(w *world, m *machine) func() {
		return m.failDisk(pick(w.dice, memfs.Write, memfs.Sync, memfs.Sync, memfs.SyncDir))
	}},
	{"disk-full", func(_ *world, m *machine) func() {
		m.fs.SetCapacity(0)
		m.ring.SetCapacity(0)
		return func() {
			m.fs.SetCapacity(terabyte)
			m.ring.SetCapacity(terabyte)
		}
	}},
	{"empty-disk", onFrail(func(_ *world, m *machine) func() {
		m.cutPower()
		m.wipe()
		return m.start
	})},
	{"older-disk", putBack((*machine).restore)},
	{"older-part", putBack((*machine).restorePart)},
	{"older-disk-in-a-crash-loop", putBack((*machine).restoreAndRestart)},
	{"older-disk-of-a-pair", olderDiskOfAPair},
	{"bit-flips", onFrail(func(w *world, m *machine) func() {
		m.corrupt(pick(w.dice, 0.05, 0.3, 1))
		return func() {}
	})},

	{"maintenance", func(w *world, m *machine) func() {
		// The drain may be refused, and ends by itself, in the middle of whatever else goes wrong.
		length := w.dice.between(time.Second, 2*time.Second)
		maintain := w.outside.loop.Go(func(t *loop.Task) {
			_, err := ask(t, pick(w.dice, w.machines...), time.Second, func(t *loop.Task, n *node) (any, error) {
				return nil, n.engine.DrainNode(t, m.name, length, t.NewID())
			})
			if err == nil {
				w.reach(Drained)
				t.Sleep(w.dice.between(0, 100*time.Millisecond))
				m.cutPower()
			}
		})
		return func() {
			maintain.Cancel()
			m.start()
		}
	}},
	{"retire", func(w *world, m *machine) func() {
		w.replace(m)
		return func() {}
	}},
	{"lose-for-good", onFrail(func(w *world, m *machine) func() {
		m.cutPower()
		m.wipe()
		w.replace(m)
		return func() {}
	})},
}

// replace adds a machine, and once that has joined has the old one retired.
func (w *world) replace(old *machine) {
	const maxAdded = 2
	if old.leaving || len(w.machines) >= w.plan.Nodes+maxAdded {
		return
	}
	old.leaving = true
	added := w.addMachine()
	added.start()
	w.outside.loop.Go(func(t *loop.Task) {
		w.until(t, func() bool { return added.ready() || added.leaving }) // It may retire without ever having joined in.
		w.retry(t, func() error {
			_, err := ask(t, pick(w.dice, w.machines...), time.Second, func(t *loop.Task, n *node) (any, error) {
				return nil, n.engine.Repairer.Retire(t, old.name)
			})
			return err
		})
	})
}

// putBack is a fault that, when it ends, restarts a machine from some of an earlier directory. That is
// the one of the fault's beginning, whatever else was broken then, or one that an earlier fault has left.
func putBack(restore func(*machine, dataDir)) func(*world, *machine) func() {
	return func(w *world, _ *machine) func() {
		m := w.goesBack()
		earlier := m.earlier()
		return func() {
			if w.plan.Memos && w.chance(0.7) {
				m.kill()
			} else {
				m.cutPower()
			}
			restore(m, earlier)
			w.audit.reviewOlderDisk(m)
			m.start()
		}
	}
}

// goesBack picks a machine whose disk may go back.
func (w *world) goesBack() *machine {
	if w.plan.TwoGoBack || !w.plan.Vouching {
		return w.machines[w.IntN(w.plan.minority())]
	}
	return w.machines[0]
}

// earlier backs up a machine's directory, and picks the backup that it will go back to.
func (m *machine) earlier() dataDir {
	if m.w.plan.TwoGoBack && len(m.backups) > 0 {
		return m.backups[0]
	}
	m.backups = append(m.backups, m.backUp())
	return pick(m.w.dice, m.backups[len(m.backups)-1], pick(m.w.dice, m.backups...))
}

// olderDiskOfAPair leaves the appends to a machine whose disk will go back, and to a few others. Then all stop,
// and those others are the last to return. The rest were down or only behind, and must not decide what it had acknowledged.
func olderDiskOfAPair(w *world, partner *machine) (undo func()) {
	m := w.goesBack()
	var informed, behind []*machine
	for _, other := range w.machines {
		if other == m {
			continue
		} else if other == partner || w.chance(0.2) {
			informed = append(informed, other)
		} else if behind = append(behind, other); w.chance(0.5) {
			other.cutPower()
		}
	}
	mend := w.net.drop(func(x *message) bool { return x.method == "quorum.append" && slices.Contains(behind, w.machine(x.to)) })
	earlier, struck := m.earlier(), false
	strike := func() {
		if struck {
			return
		}
		struck = true
		for _, other := range append(informed, m) {
			pick(w.dice, other.kill, other.cutPower)()
		}
		m.restore(earlier)
		w.audit.reviewOlderDisk(m)
		mend()
		for _, other := range append(behind, m) {
			other.start()
		}
	}
	w.after(w.between(5*time.Millisecond, 500*time.Millisecond), strike)
	return func() {
		strike()
		for _, other := range informed {
			other.start()
		}
	}
}

// onFrail turns a fault on one of the first machines, which are a minority of any
// segment's. Only those may lose what they have synced.
func onFrail(do func(*world, *machine) func()) func(*world, *machine) func() {
	return func(w *world, _ *machine) func() { return do(w, w.machines[w.IntN(w.plan.minority())]) }
}

// rivals sets the stage for sealers to disagree: a sequencer that goes on writing,
// with batches on only some replicas, and others that take it for dead, each
// reach a different majority, and are slow to be heard by the store.
func rivals(w *world, m *machine) (undo func()) {
	slow := map[route]bool{}
	release := w.net.hold(func(x *message) bool {
		switch x.method {
		case "quorum.append", "quorum.seal", "quorum.repair", "store.commit":
			r := route{from: x.from, to: x.to + x.method}
			if _, drawn := slow[r]; !drawn {
				slow[r] = w.chance(0.5)
			}
			return slow[r]
		}
		return x.from == m.name && x.method == "peers.ping.reply"
	})
	for _, other := range w.machines {
		w.net.reset(m.name, other.name)
	}
	return release
}

// parties names all that send and receive messages.
func (w *world) parties() []string {
	names := []string{storeName, centralName}
	for _, m := range w.machines {
		names = append(names, m.name)
	}
	return names
}

// across matches the messages between the named parties and the rest.
func across(side ...string) func(*message) bool {
	return func(m *message) bool { return slices.Contains(side, m.from) != slices.Contains(side, m.to) }
}

// cut stops messages, which when it ends are either lost or late.
func (w *world) cut(match func(*message) bool) (mend func()) {
	if w.chance(0.5) {
		return w.net.hold(match)
	}
	return w.net.drop(match)
}
