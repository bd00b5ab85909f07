package main

import (
	"errors"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/bench"
)

// These phases cause events, and report what the clients felt of each.

const (
	restBeforeSwap  = 500 * time.Millisecond
	restBeforeFault = 1500 * time.Millisecond
	// trustAgain is how long the others take to trust a node that has come back.
	trustAgain = 1500 * time.Millisecond
)

// felt reports an event's window, which lasts until the backlog is gone after the event's end.
func (r *rig) felt(calm baseline, began, ended time.Time) (drained time.Time, err error) {
	drained, err = r.fleet.awaitDrained(calm, ended)
	window := r.fleet.between(began, drained)
	r.explain(began, drained, false)
	r.add("worst", worst(window, latency))
	r.add("calm", calm.worst(max(len(window), 1)))
	r.addIfAny("lag", worst(window, readerLag))
	r.addIfAny("tail", worst(window, tailCheck))
	verbosef("%s %s: worst %.1f ms in %d slots", stamp(began), r.report.phase(), worst(window, latency), len(window))
	return drained, err
}

// repeat causes n events that need no undoing.
func repeat(name string, n int, rest time.Duration, do func(r *rig, i int) error) phase {
	return phase{name, func(r *rig) error {
		for i := range scaled(n) {
			calm, began := baseline(r.rest(rest)), r.nextSlot()
			r.report.mark(name)
			if err := do(r, i); err != nil {
				return err
			}
			if _, err := r.felt(calm, began, time.Now()); err != nil {
				return err
			}
		}
		return nil
	}}
}

// swaps moves the log n times, each to other nodes and another sequencer.
func swaps(name string, n int) phase {
	return repeat(name, n, restBeforeSwap, (*rig).swapAway)
}

// swapAway makes the ith of those swaps.
func (r *rig) swapAway(i int) error {
	at := func(j int) string { return r.nodes[(4*i+j)%len(r.nodes)].Name }
	return r.swap(at(0), at(1), at(2))
}

// swapsTo swaps n times, to each of the protocols in turn.
func swapsTo(name string, n int, protocols ...string) phase {
	return repeat(name, n, time.Second, func(r *rig, i int) error {
		return r.command(r.ctx, nil, "swap", logName, "--yes", "--to", protocols[i%len(protocols)])
	})
}

// cuts breaks every writer's connections at once.
func cuts(name string, n int) phase {
	return repeat(name, n, 3*time.Second, func(r *rig, _ int) error {
		r.fleet.tell("cut")
		r.sleep(2 * bench.SlotLength)
		return nil
	})
}

// faults makes the node in some role fail n times.
func faults(name string, n int, pick role, harm fault) phase {
	return phase{name, func(r *rig) error {
		for i := range scaled(n) {
			// The first choice moves the log if the role needs that. A roll may move it again during the rest.
			if _, err := pick(r, i); err != nil {
				return err
			}
			calm := baseline(r.rest(restBeforeFault))
			victim, err := pick(r, i)
			if err != nil {
				return err
			}
			if err := r.fail(r.node(victim), harm, calm); err != nil {
				return err
			}
		}
		return nil
	}}
}

func settle() phase { return phase{"", (*rig).awaitSpares} }

// faultsApart is [faults], each of which waits until the clients have their spares again. The figure "whole" is the worst append from a fault until then.
func faultsApart(name string, n int, pick role, harm fault) phase {
	one := faults(name, 1, pick, harm)
	return phase{name, func(r *rig) error {
		for range scaled(n) {
			if err := one.run(r); err != nil {
				return err
			}
			if err := r.awaitSpares(); err != nil {
				return err
			}
			r.add("whole", worst(r.fleet.between(r.report.Events[len(r.report.Events)-1].At, time.Now()), latency))
		}
		return nil
	}}
}

// awaitSpares waits until the clients have nearly stopped dialling, so that a fault does not meet the aftermath of the last.
func (r *rig) awaitSpares() error {
	for began := time.Now(); r.rest(time.Second).Figures().Dials > uint64(r.fleet.clients/200); {
		if time.Since(began) > longestDrain {
			return errors.New("the clients keep dialling")
		}
	}
	return nil
}

// failovers kills, freezes and cuts off the sequencer's node in turn, each time for just long enough to be replaced as a replica too.
func failovers(name string, n int, justMoved bool) phase {
	return phase{name, func(r *rig) error {
		for i := range scaled(n) {
			calm := baseline(r.rest(restBeforeFault))
			open, err := r.openSegment()
			victim := open.Sequencer
			if err == nil && justMoved {
				victim = r.names(func(n *node) bool { return n.Name != open.Sequencer })[i%(len(r.nodes)-1)]
				err = r.swap(victim)
				r.sleep(250*time.Millisecond - bench.SlotLength/2)
			}
			if err != nil {
				return err
			}
			harm := []fault{killed, frozen, cutOff}[i%3]
			harm.hold = 800 * time.Millisecond
			if err := r.fail(r.node(victim), harm, calm); err != nil {
				return err
			}
		}
		return nil
	}}
}

// fail harms a node and heals it. The event's window is the whole fault, since a quiet client
// finds out only when it next appends. What the node's return costs is a figure of its own.
func (r *rig) fail(n *node, harm fault, calm baseline) error {
	if n.failed = time.Now(); len(r.fleet.processes) > 1 {
		r.add("its_files", n.files())
	}
	began := r.nextSlot()
	r.report.mark(r.report.phase())
	if err := harm.do(r, n); err != nil {
		return err
	}
	r.dealer.harmed.Store(n)
	r.sleep(harm.hold - bench.SlotLength/2)
	healed := r.nextSlot()
	r.dealer.harmed.Store(nil)
	if err := harm.undo(r, n); err != nil {
		return err
	}
	drained, err := r.felt(calm, began, healed)
	if err := errors.Join(err, r.awaitReady(r.ctx, n)); err != nil {
		return err
	}
	r.sleep(trustAgain)
	r.add("return", worst(r.fleet.between(drained, time.Now()), latency))
	r.chain.note(outage{n.Name, began, time.Now()})
	r.chain.poll(r.ctx)
	handovers := r.chain.unplanned(began, time.Now())
	if len(handovers) > 0 && strings.Contains(handovers[0].Reason, "sequencer") {
		r.add("pause", handovers[0].Pause)
	}
	r.add("handovers", float64(len(handovers)))
	return nil
}
