package main

import (
	"errors"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/bench"
)

// In these phases all the clients need the cluster at once.

const (
	// An impatient caller gives up after so many seconds, and calls again.
	impatience = 0.5
	herdEvery  = time.Second
)

// blackout freezes every node, under impatient callers.
func blackout(name string, d time.Duration) phase {
	return phase{name, func(r *rig) error {
		calm := baseline(r.rest(restBeforeFault))
		r.fleet.tell("deadline", impatience)
		defer r.fleet.tell("deadline", 0)
		return r.failAll(frozen, d, calm)
	}}
}

// powerCut kills every node, and starts them all again after a while. Every client must then connect anew.
func powerCut(name string, d time.Duration) phase {
	return phase{name, func(r *rig) error {
		began := time.Now()
		err := r.failAll(killed, d, baseline(r.rest(restBeforeFault)))
		for _, n := range r.nodes {
			r.chain.note(outage{n.Name, began, time.Now()})
		}
		return err
	}}
}

// failAll harms every node for a time. It reports the connections that clients opened,
// how long after the end the last had an answer, and how fast the backlog went.
func (r *rig) failAll(harm fault, d time.Duration, calm baseline) error {
	all := func(do func(*rig, *node) error) (err error) {
		for _, n := range r.nodes {
			err = errors.Join(err, do(r, n))
		}
		return err
	}
	began := r.nextSlot()
	r.report.mark(r.report.phase())
	err := all(harm.do)
	r.sleep(d - bench.SlotLength/2)
	ended := r.nextSlot()
	if err := errors.Join(err, all(harm.undo)); err != nil {
		return err
	}
	defer r.profile(3 * time.Second)()
	answered, err := r.fleet.await(ended.Add(1), func(s bench.Slot) bool { return s.Silence < s.End().Sub(ended) })
	drained := answered
	if err == nil {
		drained, err = r.fleet.awaitDrained(calm, answered)
	}
	r.explain(began, drained, true)
	r.sleep(2 * time.Second) // for attempts that were put off
	figures := r.fleet.between(began, time.Now()).Figures()
	r.add("dials_each", float64(figures.Dials)/float64(r.fleet.clients))
	r.add("unsent", float64(figures.Refused))
	r.add("all_answered_s", answered.Sub(ended).Seconds())
	r.add("drained_s", drained.Sub(ended).Seconds())
	// The drain is what follows the last client's first answer, unless that leaves too little to measure.
	if drained.Sub(answered) < time.Second/2 {
		answered = ended
	}
	r.add("drain_rate", r.fleet.between(answered, drained).Figures().AppendsPerSecond)
	r.add("worst", worst(r.fleet.between(began, drained), latency))
	if usual := median(each(calm, func(s bench.Slot) float64 { return float64(s.Lag.Max) })); usual > 0 && err == nil {
		var level time.Time
		level, err = r.fleet.await(drained, func(s bench.Slot) bool { return s.Lag.Max > 0 && float64(s.Lag.Max) <= 3*usual })
		r.add("readers_level_s", level.Sub(drained).Seconds())
	}
	return err
}

// herd has all the clients append in the same instant of each second, and their callers be impatient, from now on.
func herd() phase {
	return phase{"", func(r *rig) error {
		r.sleep(*warmup) // The clients are still making their spares.
		r.fleet.tell("herd", herdEvery.Seconds())
		r.fleet.tell("deadline", impatience)
		return nil
	}}
}

// awaitHerd returns when the next herd's appends are on their way.
func (r *rig) awaitHerd() {
	r.sleep(time.Until(time.Now().Truncate(herdEvery).Add(herdEvery + 20*time.Millisecond)))
}

// swapsInHerd is [swaps], each in the middle of a herd.
func swapsInHerd(name string, n int) phase {
	return repeat(name, n, herdEvery, func(r *rig, i int) error {
		r.awaitHerd()
		return r.swapAway(i)
	})
}

// inHerd puts a fault off until the middle of a herd.
func inHerd(harm fault) fault {
	do := harm.do
	harm.do = func(r *rig, n *node) error {
		r.awaitHerd()
		return do(r, n)
	}
	return harm
}
