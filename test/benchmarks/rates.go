package main

import (
	"errors"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/bench"
	"github.com/switchyard-log/switchyard/internal/process/heap"
)

// These phases hold a rate, or change it.

// startOn has the log created with a protocol.
func startOn(name, protocol string) phase {
	return phase{name, func(r *rig) error { r.protocol = protocol; return nil }}
}

// calm measures the load with nothing going on.
func calm(name string, d time.Duration) phase {
	return phase{name, func(r *rig) error {
		defer r.profileAllocations()()
		defer r.profile(scaled(d))()
		return r.during(func() error { r.sleep(scaled(d)); return nil })
	}}
}

// during reports the load's figures, and what it costs, for as long as something takes.
func (r *rig) during(do func() error) error {
	heapsBefore := r.heaps()
	from := r.nextSlot()
	before := r.coreTimes()
	err := do()
	to := r.nextSlot()
	after, heapsAfter := r.coreTimes(), r.heaps()
	slots := r.fleet.between(from, to)
	r.explain(from, to, true)
	f := slots.Figures()
	r.add("rate", f.AppendsPerSecond)
	r.add("p50", f.Latency.P50)
	r.add("p99", f.Latency.P99)
	r.add("p999", f.Latency.P999)
	r.add("worst", f.Latency.Max)
	r.add("calm", baseline(slots).worst(1))
	r.addIfAny("lag_p99", f.ReaderLag.P99)
	r.addIfAny("tail_p99", slots.Quantiles(tailCheck).P99)
	r.addIfAny("late_p99", slots.Quantiles(sendDelay).P99)
	r.addCoreTimes(before, after, f.AppendsPerSecond)
	r.addAllocations(heapsBefore, heapsAfter, slots)
	r.addIfAny("refused", float64(f.Refused))
	r.addIfAny("dials", float64(f.Dials))
	return err
}

// riseTo raises the rate over five seconds, and warms up there.
func riseTo(rate float64) phase {
	return phase{"", func(r *rig) error {
		const steps = 25
		from, to := r.fleet.rate, rate**size
		r.sleep(2 * time.Second)
		r.report.mark("rise")
		for step := range steps {
			r.fleet.setRate(from + (to-from)*float64(step+1)/steps)
			r.sleep(5 * time.Second / steps)
		}
		r.sleep(*warmup)
		return nil
	}}
}

// findBest raises the rate in steps until it is no longer served, and reports the most that was.
func findBest(name string) phase {
	return phase{name, func(r *rig) error {
		usual, calm := r.fleet.rate, baseline(r.rest(time.Second))
		r.report.mark(name)
		for served := usual; served >= 0.9*r.fleet.rate && r.ctx.Err() == nil; {
			r.fleet.setRate(1.25 * r.fleet.rate)
			r.sleep(time.Second / 2)
			served = r.rest(2 * time.Second).Figures().AppendsPerSecond
			r.best = max(r.best, served)
		}
		r.add("rate", r.best)
		r.fleet.setRate(usual)
		_, err := r.fleet.awaitDrained(calm, time.Now())
		return err
	}}
}

// surge offers twice the best rate, and then the usual one again. The load is calm again once
// a whole second has a p99 of at most twice what it was before.
func surge(name string, d time.Duration) phase {
	return phase{name, func(r *rig) error {
		r.sleep(2 * time.Second)
		usual, before := r.fleet.rate, r.rest(2*time.Second)
		r.report.mark(name)
		r.fleet.setRate(2 * r.best)
		r.add("offered", r.fleet.rate)
		profiled := r.profile(scaled(d) / 2)
		f := r.rest(scaled(d)).Figures()
		r.fleet.setRate(usual)
		ended := time.Now()
		profiled()
		r.add("rate", f.AppendsPerSecond)
		r.add("percent_of_best", 100*f.AppendsPerSecond/r.best)
		r.add("p50", f.Latency.P50)
		r.add("worst", f.Latency.Max)
		r.add("dials", float64(f.Dials))

		drained, err := r.fleet.awaitDrained(baseline(before), ended)
		if err != nil {
			return err
		}
		r.add("drained_s", drained.Sub(ended).Seconds())
		limit := 2 * before.Figures().Latency.P99
		calm, err := r.fleet.await(drained, func(s bench.Slot) bool {
			return r.fleet.between(s.End(), s.End().Add(time.Second)).Figures().Latency.P99 <= limit
		})
		r.add("then_calm_s", calm.Sub(drained).Seconds())
		return err
	}}
}

// beside runs a second load, and reports both.
func beside(name string, d time.Duration, args string) phase {
	return phase{name, func(r *rig) error {
		other, err := r.startProcesses(strings.Fields(args))
		if err != nil {
			return err
		}
		err = calm(name, d).run(r)
		result, checkErr := other.stop()
		r.add("other_rate", result.AppendsPerSecond)
		r.add("other_p99", result.Latency.P99)
		r.addIfAny("lookups", result.LookupsPerSecond)
		r.addIfAny("lookups_failed", float64(result.LookupsFailed))
		r.addIfAny("lookup_p99", result.LookupLatency.P99)
		return errors.Join(err, checkErr)
	}}
}

// idle reports the busiest node's share of a core, once it has had time to settle. The window holds one warming of the heap.
func idle(name string, settle time.Duration) phase {
	return phase{name, func(r *rig) error {
		r.sleep(scaled(settle))
		used, window := meter(r.pids()), scaled(heap.WarmEvery)
		r.sleep(window)
		_, busiest := used()
		r.add("percent_of_a_core", 100*busiest/window.Seconds())
		return nil
	}}
}
