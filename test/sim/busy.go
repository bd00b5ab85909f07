package sim

import (
	"time"

	"github.com/switchyard-log/switchyard/api"
)

// At peak a node's loop is busy, and the node then batches, relays and asks its witnesses in other
// ways. The seeds from firstBusySeed on run that mode. No lower seed does, so each of those keeps
// the course that the journal records for it.
const firstBusySeed = 1_000_000_000_000

var (
	BusySent    = rareEvent("a busy sequencer sent a batch")
	BusyAsked   = rareEvent("a busy sequencer asked for firm acknowledgements, with every node up")
	BusyRelayed = rareEvent("a busy sequencer found a queue on its link, and relayed a batch")
	BusyChanged = rareEvent("a sequencer that had asked for firm acknowledgements became busy, or calm")
)

// BusyLoops says when the nodes' loops report that they are busy.
type BusyLoops struct {
	// Share is the chance that a node's loop is ever busy. It is drawn again when the node restarts.
	Share float64
	// Spell is the mean time for which such a loop stays busy, and then calm. Zero means always busy.
	Spell time.Duration
}

// makeBusy gives a plan busy loops. It also favors the runs in which that matters: those with
// witnesses and the fast rule, with batches close together, and with relays that come and go.
func (p *plan) makeBusy(d dice) {
	const ms = time.Millisecond
	p.BusyLoops = BusyLoops{Share: pick(d, 0.5, 1, 1), Spell: pick(d, 0, 5*ms, 50*ms, time.Second)}
	if d.chance(0.6) {
		p.Nodes, p.CommitRules = max(p.Nodes, 5), []string{api.CommitFast}
	}
	if p.EntryBytes < 1<<10 && d.chance(0.3) {
		p.AppendGap, p.Length = d.between(ms, 5*ms), min(p.Length, 600*ms)
	}
	if !p.Relaying {
		p.RelayAbove = pick(d, 0, 1<<10)
	}
}

// drawBusySpells decides when a node's loop is busy, for as long as the node runs.
func (n *node) drawBusySpells() {
	w, loops := n.w, n.w.plan.BusyLoops
	if n.busy = w.chance(loops.Share); !n.busy || loops.Spell == 0 {
		return
	}
	var change func()
	change = func() {
		if !n.dead {
			w.reachIf(BusyChanged, n.askedFirm)
			n.busy, n.askedFirm = !n.busy, false
			w.tracef(Everything, n.name, "is busy: %v", n.busy)
			w.after(w.around(loops.Spell), change)
		}
	}
	w.after(w.around(loops.Spell), change)
}

// watchBusyLoops reaches the rare events of a busy sequencer.
func (w *world) watchBusyLoops() {
	w.net.addRule(func(m *message) bool {
		if m.method != "quorum.append" && m.method != "quorum.firm" {
			return false
		}
		from := w.machine(m.from).node
		switch {
		case from == nil:
		case m.method == "quorum.firm":
			from.askedFirm = true
			w.reachIf(BusyAsked, from.busy && w.allUp())
		case relayed(m):
			// Every loop is busy here, so the sequencer's is, whichever node that is.
			w.reachIf(BusyRelayed, w.plan.RelayAbove > 0 && w.plan.BusyLoops == BusyLoops{Share: 1})
		default:
			w.reachIf(BusySent, from.busy)
		}
		return false
	})
}

func (w *world) allUp() bool {
	for _, m := range w.machines {
		if !m.ready() {
			return false
		}
	}
	return true
}
