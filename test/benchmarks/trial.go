package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/bench"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// A trial causes events under a load, and reports what clients felt of them.
//
// An event's figure is the worst latency from just before it until the backlog is gone, over at
// least 100 ms. "Calm" is the same figure for a window of the same length shortly before each event.
type trial struct {
	*rig
	fleet    *fleet
	episodes []episode

	stopWatching func()
	segments     map[uint64]*api.Segment // all that the chain has shown; trimming removes them from it
}

// An episode is one event: a swap, a roll, or a fault and its end.
type episode struct {
	what string
	// began and done are around the call that caused it. A fault lasted until healed.
	began, done, healed time.Time
	// failsOver is set if a failover is the right response.
	failsOver bool
}

// A disturbance is what to do for an episode.
type disturbance struct {
	do func() error
	// A fault has an undo, which is called after hold and must leave the cluster ready for the next.
	undo      func() error
	hold      time.Duration
	failsOver bool
}

// peakWithReaders is the arguments of the usual load.
func peakWithReaders() []string {
	return []string{"--rate", fmt.Sprint(*rate), "--readers", fmt.Sprint(*readers), "--retain", retain.String()}
}

// try runs a trial under one load process.
func (r *rig) try(args []string, during func(*trial) error) error {
	f, err := r.startFleet(*warmup, args)
	if err != nil {
		return err
	}
	return r.tryUnder(f, during)
}

func (r *rig) tryUnder(f *fleet, during func(*trial) error) error {
	t := &trial{rig: r, fleet: f, segments: map[uint64]*api.Segment{}}
	t.watchChain()
	began, cost := time.Now(), r.meter()
	err := during(t)
	cores, _ := cost()
	r.sleep(time.Second)
	t.stopWatching()
	err = errors.Join(err, f.stop())
	if slices.ContainsFunc(f.results, func(result bench.Result) bool { return len(result.Timeline) == 0 }) {
		return err
	}
	t.summarize(began)
	r.add("cores", cores)
	return err
}

func (t *trial) watchChain() {
	ctx, cancel := context.WithCancel(t.ctx)
	var watching sync.WaitGroup
	t.stopWatching = func() { cancel(); watching.Wait() }
	watching.Go(func() {
		// The period is no multiple of a slot, so these calls do not keep falling into the same windows.
		for sleep.For(ctx, 930*time.Millisecond) {
			if chain, err := t.log.Chain(ctx); err == nil {
				for _, s := range chain.Segments {
					t.segments[s.Number] = s
				}
			}
		}
	})
}

// repeat causes n episodes. Prepare is called before the rest that precedes each.
func (t *trial) repeat(what string, n int, rest time.Duration, prepare func(i int) (disturbance, error)) error {
	for i := range scaled(n) {
		d, err := prepare(i)
		if err == nil {
			err = t.cause(what, rest, d)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// cause rests, so that there is a calm window, and then causes an episode.
func (t *trial) cause(what string, rest time.Duration, d disturbance) (err error) {
	t.sleep(rest)
	t.sleep(t.fleet.untilNextSlot())
	e := episode{what: what, began: time.Now(), failsOver: d.failsOver}
	if err := d.do(); err != nil {
		return err
	}
	if e.done = time.Now(); d.undo != nil {
		t.sleep(d.hold)
		e.healed = time.Now()
		err = d.undo()
	}
	t.episodes = append(t.episodes, e)
	return err
}

func (t *trial) summarize(began time.Time) {
	var (
		handovers       []time.Time
		pauses          []float64 // of the failovers, as the chain tells of them
		wrong, unneeded float64
		excused         = map[int]bool{} // the episodes that have had their failover
	)
	causedNone := len(t.episodes) == 0
	for _, number := range slices.Sorted(maps.Keys(t.segments)) {
		s := t.segments[number]
		at := s.Opened.AsTime()
		handovers = append(handovers, at)
		fault := slices.IndexFunc(t.episodes, func(e episode) bool { return at.After(e.began) && at.Before(e.healed.Add(time.Second)) })
		switch takeover := strings.HasPrefix(s.Reason, "sequencer") && strings.HasSuffix(s.Reason, "was lost"); {
		case at.Before(began) || s.Reason == "swap":
		case s.Reason == "the segment was full":
			if causedNone {
				t.episodes = append(t.episodes, episode{what: "roll", began: at.Add(-handoverMargin), done: at})
			}
		case takeover && fault >= 0 && t.episodes[fault].failsOver && !excused[fault]:
			excused[fault], pauses = true, append(pauses, s.Pause.AsDuration().Seconds()*1000)
		case takeover:
			wrong++
		case fault < 0:
			unneeded++
		}
		if *verbose {
			fmt.Fprintf(os.Stderr, "%8.3fs segment %d on %s %v, pause %v: %s\n",
				at.Sub(t.fleet.results[0].Started).Seconds(), number, s.Sequencer, s.Nodes, s.Pause.AsDuration(), s.Reason)
		}
	}

	var kinds []string
	for _, e := range t.episodes {
		t.report.Events = append(t.report.Events, event{e.began.Sub(t.fleet.results[0].Started).Seconds(), e.what})
		if !slices.Contains(kinds, e.what) {
			kinds = append(kinds, e.what)
		}
	}
	t.report.Timeline = t.fleet.results[0].Timeline
	for _, kind := range kinds {
		t.summarizeKind(kind, handovers)
	}
	if len(pauses) > 0 {
		t.addPair("chain", "pause", pauses)
	}
	t.addSummary("false_failovers", wrong)
	t.addSummary("other_needless", unneeded)
}

// summarizeKind reports the median and the worst of each figure, over the episodes of one kind.
func (t *trial) summarizeKind(kind string, handovers []time.Time) {
	var lines []timeline
	for i := range t.fleet.results {
		lines = append(lines, newTimeline(&t.fleet.results[i]))
	}
	var felt, calm, held, lag, tail []float64
	for _, e := range t.episodes {
		if e.what != kind {
			continue
		}
		var one struct{ felt, calm, held, lag, tail float64 } // the worst of the processes
		for _, line := range lines {
			w := line.untilDrained(e.began, e.done.Add(handoverMargin))
			one.felt = max(one.felt, line.worst(w, latency))
			one.calm = max(one.calm, line.worst(line.calmBefore(w, handovers), latency))
			if !e.healed.IsZero() {
				// A client that never left the node has its answer only after the fault has ended.
				whole := line.during(e.began, e.healed.Add(bench.SlotLength))
				w.end = max(w.end, whole.end)
				one.held = max(one.held, line.worst(w, latency))
			}
			one.lag, one.tail = max(one.lag, line.worst(w, readerLag)), max(one.tail, line.worst(w, tailCheck))
		}
		felt, calm, held, lag, tail = append(felt, one.felt), append(calm, one.calm), append(held, one.held), append(lag, one.lag), append(tail, one.tail)
		if *verbose {
			fmt.Fprintf(os.Stderr, "%8.3fs %s %+v\n", e.began.Sub(lines[0].Started).Seconds(), kind, one)
		}
	}
	t.report.summary = append(t.report.summary, fmt.Sprintf("%s×%d", kind, len(felt)))
	t.addPair(kind, "", felt)
	t.addPair(kind, "calm", calm)
	t.addPair(kind, "whole_fault", held)
	// An older build has these only for the load as a whole.
	whole := t.fleet.results[0]
	if slices.Max(lag) == 0 {
		lag = []float64{whole.ReaderLag.Max}
	}
	if slices.Max(tail) == 0 {
		tail = []float64{whole.TailWait.Max}
	}
	t.addPair(kind, "lag", lag)
	t.addPair(kind, "tail", tail)
}

// addPair reports a median and a worst, unless there was nothing to measure.
func (t *trial) addPair(kind, name string, values []float64) {
	worst := slices.Max(values)
	if worst == 0 {
		return
	}
	t.addSpread(strings.TrimSuffix(kind+"_"+name, "_"), values)
	pair := fmt.Sprintf("%.1f/%.1f", median(values), worst)
	if len(values) == 1 {
		pair = fmt.Sprintf("-/%.1f", worst)
	}
	t.report.summary = append(t.report.summary, cmp.Or(name, "felt")+"="+pair)
}
