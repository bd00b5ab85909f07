package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/switchyard-log/switchyard/internal/harness/bench"
)

// A Result is a whole run. Its quantiles are those of the worst writer or reader, and so bound those of all together.
type Result struct {
	Plan *Plan `json:"plan"`

	AppendsPerSecond float64         `json:"appends_per_second"`
	Refused          uint64          `json:"refused"`
	Unacknowledged   uint64          `json:"unacknowledged"`
	Latency          bench.Quantiles `json:"latency_ms"`
	// CalmP99 is the median of the p99s of each tenth of a second, which a few events do not move.
	CalmP99   float64         `json:"calm_p99_ms"`
	ReaderLag bench.Quantiles `json:"reader_lag_ms"`
	// LongestBacklog is the longest time for which some reader was more than backlogLag behind.
	LongestBacklog float64 `json:"longest_backlog_seconds"`

	// BusiestCrossings is how often a byte crossed the link of the busiest server, in the median second.
	// It follows the sequencer when that moves, which a machine's own mean does not.
	BusiestCrossings float64          `json:"busiest_crossings"`
	Machines         []MachineSummary `json:"machines"`

	Events []EventSummary `json:"events,omitempty"`
	// Handovers counts those after the warm-up by their reasons.
	Handovers map[string]int `json:"handovers,omitempty"`

	// Checked is how many entries each reader found as they were acknowledged.
	Checked uint64 `json:"checked"`
	// Problems are what makes the run invalid: a broken promise, or a check that could not be made.
	Problems []string `json:"problems"`
}

// backlogLag is the lag, in milliseconds, beyond which a reader has a backlog.
const backlogLag = 100

// A MachineSummary has a machine's means. Rates are in MB/s.
type MachineSummary struct {
	Machine
	In    float64 `json:"in"`
	Out   float64 `json:"out"`
	Cores float64 `json:"cores"`
	// Crossings is the bytes in and out for each byte appended.
	Crossings float64 `json:"crossings"`
	// LagP99 is that of the machine's worst reader.
	LagP99 float64 `json:"lag_p99_ms,omitempty"`
}

// An EventSummary has the worst latency of the appends that were answered within a second of each event of a kind.
type EventSummary struct {
	Kind   string  `json:"kind"`
	Count  int     `json:"count"`
	Median float64 `json:"median_ms"`
	Worst  float64 `json:"worst_ms"`
}

// Merge makes one result of the reports of one run. Only a server's may be missing.
func Merge(reports []*Report) (*Result, error) {
	if len(reports) == 0 || reports[0].Plan == nil {
		return nil, errors.New("there is no report to merge")
	}
	first := reports[0]
	result := &Result{Plan: first.Plan, Problems: []string{}}
	of := map[Machine]*Report{}
	for _, r := range reports {
		if r.Failure != "" {
			result.problem("%s failed: %s", r.Machine, r.Failure)
		} else if r.Run != first.Run && first.Failure == "" {
			return nil, fmt.Errorf("the reports of %s and %s are of different runs", first.Machine, r.Machine)
		}
		if of[r.Machine] != nil {
			return nil, fmt.Errorf("there are two reports of %s", r.Machine)
		}
		of[r.Machine] = r
	}
	reports = nil
	for _, m := range first.Plan.machines() {
		if r := of[m]; r != nil {
			reports = append(reports, r)
		} else if m.Role != Server {
			result.problem("there is no report of %s", m)
		}
	}
	result.addLoads(reports)
	result.addMachines(reports)
	result.addEvents(reports)
	result.check(reports)
	return result, nil
}

func (r *Result) problem(format string, args ...any) {
	r.Problems = append(r.Problems, fmt.Sprintf(format, args...))
}

func median(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[len(values)/2]
}

func (r *Result) addLoads(reports []*Report) {
	for _, report := range reports {
		if load := report.Load; load != nil {
			r.AppendsPerSecond += load.AppendsPerSecond
			r.Refused += load.Refused
			r.Unacknowledged += load.Unacknowledged
			r.Latency = r.Latency.Worse(load.Latency)
			var p99s []float64
			for _, point := range load.Timeline {
				if point.At >= r.Plan.Warmup.Seconds() && point.Rate > 0 {
					p99s = append(p99s, point.P99)
				}
			}
			r.CalmP99 = max(r.CalmP99, median(p99s))
		}
		for _, count := range report.Counts {
			r.ReaderLag = r.ReaderLag.Worse(count.Lag)
			behind := 0
			for _, lag := range count.WorstLag[min(len(count.WorstLag), int(10*r.Plan.Warmup.Seconds())):] {
				// A tenth of a second in which nothing arrived counts with the backlog that follows it.
				if behind++; lag > backlogLag {
					r.LongestBacklog = max(r.LongestBacklog, float64(behind)/10)
				} else if lag > 0 {
					behind = 0
				}
			}
		}
	}
}

func (r *Result) addMachines(reports []*Report) {
	appended := r.AppendsPerSecond * float64(r.Plan.Size) / 1e6
	busiest := make([]float64, int(r.Plan.Duration.Seconds()))
	for _, report := range reports {
		m := MachineSummary{Machine: report.Machine}
		seconds := float64(len(report.Usage))
		for i, u := range report.Usage {
			m.In += float64(u.In) / 1e6 / seconds
			m.Out += float64(u.Out) / 1e6 / seconds
			m.Cores += u.Cores / seconds
			if m.Role == Server && i < len(busiest) {
				busiest[i] = max(busiest[i], float64(u.In+u.Out)/1e6)
			}
		}
		for _, count := range report.Counts {
			m.LagP99 = max(m.LagP99, count.Lag.P99)
		}
		if appended > 0 {
			m.Crossings, r.BusiestCrossings = (m.In+m.Out)/appended, median(busiest)/appended
		}
		r.Machines = append(r.Machines, m)
	}
}

func (r *Result) addEvents(reports []*Report) {
	worst := map[string][]float64{}
	var times []float64
	r.Handovers = map[string]int{}
	for _, report := range reports {
		for _, event := range report.Events {
			times = append(times, event.At)
			worst[event.Kind] = append(worst[event.Kind], worstLatency(reports, event.At-0.1, event.At+1))
		}
		for _, s := range report.Segments {
			if s.SeenAt > r.Plan.Warmup.Seconds()+0.5 && s.Reason != "created" {
				r.Handovers[s.Reason]++
			}
		}
	}
	for at := r.Plan.Warmup.Seconds(); len(times) > 0 && at+1.1 <= r.Plan.end().Seconds(); at += 1.1 {
		if !slices.ContainsFunc(times, func(event float64) bool { return event > at-1.5 && event < at+1.2 }) {
			worst[eventNone] = append(worst[eventNone], worstLatency(reports, at, at+1.1))
		}
	}
	for kind, latencies := range worst {
		r.Events = append(r.Events, EventSummary{kind, len(latencies), median(latencies), slices.Max(latencies)})
	}
	slices.SortFunc(r.Events, func(a, b EventSummary) int { return cmp.Compare(a.Kind, b.Kind) })
}

// worstLatency is that of the appends answered between two times, or of the first after them if a pause lasted longer.
func worstLatency(reports []*Report, from, to float64) (worst float64) {
	for _, report := range reports {
		if report.Load == nil {
			continue
		}
		for _, point := range report.Load.Timeline {
			if point.At >= from {
				worst = max(worst, point.Max)
			}
			if point.At+0.1 >= to && point.Rate > 0 {
				break
			}
		}
	}
	return worst
}

// check compares what each reader found, or without readers the writers' shares together, with what was acknowledged.
func (r *Result) check(reports []*Report) {
	var acknowledged, shares bench.Sum
	for _, report := range reports {
		if load := report.Load; load != nil && load.Acknowledged != nil {
			acknowledged.Add(*load.Acknowledged)
			r.Problems = append(r.Problems, load.Examples...)
			if load.Unacknowledged > 0 {
				r.problem("%d appends of %s were not acknowledged: %s", load.Unacknowledged, report.Machine, load.Failure)
			}
		}
	}
	compare := func(who string, found bench.Sum) {
		if found.Entries != acknowledged.Entries {
			r.problem("%s found %d entries, and %d were acknowledged", who, found.Entries, acknowledged.Entries)
		} else if found != acknowledged {
			r.problem("%s did not find the acknowledged entries at their acknowledged positions", who)
		}
	}
	for _, report := range reports {
		for _, count := range report.Counts {
			if count.Corrupt > 0 {
				r.problem("%s found %d corrupt entries", report.Machine, count.Corrupt)
			}
			if shares.Add(count.Found); report.Machine.Role == Reader {
				compare(report.Machine.String(), count.Found)
			}
		}
	}
	if len(r.Plan.Readers) == 0 {
		compare("reading the log back", shares)
	}
	if len(r.Problems) == 0 {
		r.Checked = acknowledged.Entries
	}
}
