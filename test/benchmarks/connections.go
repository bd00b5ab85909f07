package main

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/bench"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

// These cases hold 60,000 connections. The figures are the worst of the load's processes, or their sum.

// manyConnections is Kestrel's peak as its services would send it: unevenly, in mixed sizes, and beside the readers.
func manyConnections(args ...string) func(*rig) error {
	return func(r *rig) error {
		args := append([]string{"--mixed", fmt.Sprint("--token-each=", *secure)}, args...)
		f, err := r.startCrowdWith(*crowdSize, 0.7, func(process int) []string {
			return append(slices.Clip(args), "--readers", fmt.Sprint((*readers+process)/crowdProcesses))
		})
		if err != nil {
			return err
		}
		err = r.tryUnder(f, func(*trial) error {
			cost := f.meter()
			r.sleep(scaled(30 * time.Second))
			r.add("load_cores", cost())
			r.add("peak_mib", r.peakMemory())
			return nil
		})
		r.addTotals(f)
		return err
	}
}

// addTotals reports a stopped fleet's figures. The send delay is the part of the latency that the load itself caused by being late.
func (r *rig) addTotals(f *fleet) {
	var total bench.Result
	for _, result := range f.results {
		total.AppendsPerSecond += result.AppendsPerSecond
		total.Wait, total.ReaderLag, total.SendDelay = total.Wait.Worse(result.Wait), total.ReaderLag.Worse(result.ReaderLag), total.SendDelay.Worse(result.SendDelay)
	}
	r.add("rate", math.Round(total.AppendsPerSecond))
	r.addQuantiles("wait", total.Wait)
	r.add("lag_p99", total.ReaderLag.P99)
	r.add("send_delay_p99", total.SendDelay.P99)
}

// meter returns a function that gives the cores that the load's own processes have used since now.
func (f *fleet) meter() func() float64 {
	var pids []int
	for _, p := range f.processes {
		pids = append(pids, p.cmd.Process.Pid)
	}
	cpu, began := localcluster.CPUMeter{}, time.Now()
	cpu.Used(pids)
	return func() float64 {
		all, _ := cpu.Used(pids)
		return all / time.Since(began).Seconds()
	}
}

// tell gives every process one of the commands of `bench --commands`.
func (f *fleet) tell(command ...any) (err error) {
	for _, p := range f.processes {
		_, failure := fmt.Fprintln(p.commands, command...)
		err = errors.Join(err, failure)
	}
	return err
}

// between returns a stopped fleet's rate over a stretch, and the worst of its latencies at some quantile in any tenth of a second.
func (f *fleet) between(from, to time.Time, quantile func(bench.Point) float64) (rate, worst float64) {
	for _, result := range f.results {
		var sum, n float64
		for _, p := range result.Timeline {
			if at := result.Started.Add(time.Duration(p.At * float64(time.Second))); !at.Before(from) && at.Before(to) {
				sum, n, worst = sum+p.Rate, n+1, max(worst, quantile(p))
			}
		}
		rate += sum / max(n, 1)
	}
	return math.Round(rate), worst
}

func p50(p bench.Point) float64 { return p.P50 }

// reconnects cuts all the connections at once, under peak.
func reconnects(r *rig) error {
	f, err := r.startCrowdWith(*crowdSize, 0.7, func(int) []string { return []string{"--commands"} })
	if err != nil {
		return err
	}
	err = r.tryUnder(f, func(t *trial) error {
		return t.repeat("reconnect", 4, time.Second, func(int) (disturbance, error) {
			return disturbance{do: func() error { defer r.sleep(4 * time.Second); return f.tell("reconnect") }}, nil
		})
	})
	back := make([]float64, scaled(4))
	for _, result := range f.results {
		if len(result.Reconnects) < len(back) {
			return errors.Join(err, errors.New("some clients never came back"))
		}
		for i := range back {
			back[i] = max(back[i], result.Reconnects[i])
		}
	}
	r.addSpread("all_back_ms", back)
	return err
}

// surge finds the best rate that the connections are served at, in steps of peak. It then offers twice that for a minute, and then peak again.
func surge(r *rig) error {
	const step = 3 * time.Second
	f, err := r.startCrowdWith(*crowdSize, 0.7, func(int) []string { return []string{"--commands", "--buffer", *surgeBuffer} })
	if err != nil {
		return err
	}
	var (
		steps        []time.Time
		began, ended time.Time
	)
	err = r.tryUnder(f, func(*trial) (err error) {
		times, best := 1, 0.0
		for ; err == nil && best >= 0.8*float64(times-1)**rate; times++ {
			steps, err = append(steps, time.Now()), f.tell("times", times)
			r.sleep(time.Second)
			before := r.counter("switchyard_append_entries_total")
			r.sleep(step - time.Second)
			best = max(best, (r.counter("switchyard_append_entries_total")-before)/(step-time.Second).Seconds())
		}
		times = int(math.Ceil(2 * best / *rate))
		r.add("offered", float64(times)**rate)
		began, err = time.Now(), errors.Join(err, f.tell("times", times))
		r.sleep(scaled(time.Minute))
		ended, err = time.Now(), errors.Join(err, f.tell("times", 1))
		r.sleep(8 * time.Second)
		r.add("refusals", r.counter("switchyard_refusals_total"))
		r.add("peak_mib", r.peakMemory())
		return err
	})
	if len(steps) == 0 {
		return err
	}
	var best, offered, written float64
	for _, at := range steps {
		served, _ := f.between(at.Add(time.Second), at.Add(step), p50)
		best = max(best, served)
	}
	for _, result := range f.results {
		offered, written = offered+float64(result.OfferedBytes), written+float64(result.WrittenBytes)
	}
	served, _ := f.between(began, ended, p50)
	r.add("best_rate", best)
	r.add("overloaded_rate", served)
	r.add("written_over_offered", written/offered)

	// It is calm again once the median of no tenth of a second, for a second, is above twice the worst before.
	_, calm := f.between(steps[0], steps[0].Add(step), p50)
	after := time.Duration(0)
	for ; after < 7*time.Second; after += bench.SlotLength {
		if _, worst := f.between(ended.Add(after), ended.Add(after+time.Second), p50); worst <= 2*calm {
			break
		}
	}
	r.add("calm_after_s", after.Seconds())
	return err
}

// smallCalls is a light load of small appends and tail checks from many connections, for what it costs.
func smallCalls(r *rig) error {
	f, err := r.startFleet(*warmup/4, []string{"--clients", "2000", "--rate", "3000", "--size", "100", "--tail-rate", "2000"})
	if err != nil {
		return err
	}
	err = r.tryUnder(f, func(*trial) error {
		cost := f.meter()
		r.sleep(scaled(20 * time.Second))
		r.add("load_cores", cost())
		return nil
	})
	r.addTotals(f)
	r.addQuantiles("tail", f.results[0].TailWait)
	return err
}
