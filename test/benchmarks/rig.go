package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
	"github.com/switchyard-log/switchyard/internal/process/stamps"
)

const logName = "bench"

// A rig is one run of a case.
type rig struct {
	*cluster
	ctx    context.Context
	fleet  *fleet // while the load runs
	chain  *chainWatch
	report *report
	board  *stamps.Board // with -stages
	dealer dealer        // with -own-cores
	// protocol is the one that the log starts on, and best the highest rate that has been found.
	protocol string
	best     float64
}

// A phase is one step of a case. It has a line in the report, and can be left out, if it has a name.
type phase struct {
	name string
	run  func(*rig) error
}

func (p phase) chosen() bool {
	return p.name == "" || slices.ContainsFunc(strings.Split(*only, ","), func(prefix string) bool { return strings.HasPrefix(p.name, prefix) })
}

// measure runs a case. Its report has whatever was measured before an error.
func measure(ctx context.Context, b benchmark) (_ *report, err error) {
	ctx, cancel := context.WithTimeout(ctx, max(scaled(30*time.Minute), 30*time.Minute))
	defer cancel()
	b.load = b.load.sized()
	board, removeBoard, err := openBoard()
	defer removeBoard()
	if err != nil {
		return nil, err
	}
	c, err := startCluster(ctx, b)
	if err != nil {
		return nil, err
	}
	defer func() {
		if c.stop(err != nil); err != nil {
			err = fmt.Errorf("the nodes' logs are in %s: %w", c.dir, err)
		}
	}()
	r := &rig{cluster: c, ctx: ctx, board: board, report: &report{Case: b.name}, protocol: "quorum"}
	r.dealer.swapped = make(chan struct{}, 1)
	fmt.Printf("%s: %d nodes, %d clients, TLS %v\n", b.name, len(c.nodes), max(b.load.clients, 1), *secure)
	r.sleep(2 * time.Second) // Nodes that have just started are still touching their heaps.
	if err := r.runAll(b.before); err != nil {
		return r.report, err
	}
	if err := r.underLoad(b.load, b.phases); err != nil {
		return r.report, err
	}
	return r.report, r.runAll(b.after)
}

func (r *rig) underLoad(l load, phases []phase) (err error) {
	began := time.Now()
	if err := r.ensureLog(); err != nil {
		return err
	}
	if r.fleet, err = r.startFleet(l); err != nil {
		return err
	}
	stopDealing, err := r.dealCores()
	if err != nil {
		return err
	}
	defer stopDealing()
	connected := time.Now()
	r.chain = watchChain(r.ctx, r.cluster)
	if heavy := l.rate == 0 || l.rate >= peak**size; heavy && !l.untrimmed {
		r.sleep(*warmup)
	} else {
		r.sleep(2 * time.Second)
	}
	err = r.runAll(phases)
	r.chain.stop()
	files := r.mostFiles()
	total, checkErr := r.fleet.stop()

	r.report.plot(r.fleet.between(connected, time.Now()))
	r.report.begin("whole")
	r.add("connect_s", connected.Sub(began).Seconds())
	r.add("read_back", float64(total.Checked))
	r.add("violations", float64(total.Violations))
	r.add("unacknowledged", float64(total.Unacknowledged))
	r.add("refused", float64(total.Refused))
	r.add("node_mib", r.peakMemory())
	r.add("node_files", files)
	unasked := r.chain.unasked(connected, time.Now())
	r.add("unasked", float64(len(unasked)))
	r.report.end()
	for _, s := range unasked {
		fmt.Printf("  unasked, %s: %s\n", r.report.when(s.Opened), s.Reason)
	}
	r.fleet, r.chain = nil, nil
	return errors.Join(err, checkErr)
}

func (r *rig) runAll(phases []phase) error {
	for _, p := range phases {
		if !p.chosen() {
			continue
		}
		began := time.Now()
		r.report.begin(p.name)
		err := errors.Join(p.run(r), r.ctx.Err())
		if r.chain != nil && p.name != "" {
			r.chain.poll(r.ctx)
			r.addIfAny("unasked", float64(len(r.chain.unasked(began, time.Now()))))
		}
		r.report.end()
		if err != nil {
			return fmt.Errorf("%s: %w", p.name, err)
		}
	}
	return nil
}

// ensureLog creates the log unless an earlier phase has.
func (r *rig) ensureLog() error {
	if r.command(r.ctx, nil, "tail", logName) == nil {
		return nil
	}
	args := []string{"log", "create", logName, "--protocol", r.protocol}
	if *compress != "" {
		args = append(args, "--compress", *compress)
	}
	return r.command(r.ctx, nil, args...)
}

func (r *rig) add(name string, values ...float64) { r.report.add(name, values) }

// addIfAny is add for a figure that is not worth the room when it is zero.
func (r *rig) addIfAny(name string, values ...float64) {
	if slices.ContainsFunc(values, func(v float64) bool { return v != 0 }) {
		r.add(name, values...)
	}
}

func (r *rig) sleep(d time.Duration) { sleep.For(r.ctx, d) }

// meter returns a function that gives the CPU seconds that the processes have used since now: all, and the busiest.
func meter(pids []int) func() (all, busiest float64) {
	cpu := localcluster.CPUMeter{}
	cpu.Used(pids)
	return func() (all, busiest float64) { return cpu.Used(pids) }
}
