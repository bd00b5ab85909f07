package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/bench"
	"github.com/switchyard-log/switchyard/internal/local"
	"github.com/switchyard-log/switchyard/internal/sleep"
)

const (
	logName = "bench"
	// warmup is long enough for trimming to have begun, and so for files to be reused.
	warmup = 12 * time.Second
	retain = 2 * time.Second
)

// A report is what one run of a case leaves behind.
type report struct {
	Case     string        `json:"case"`
	Figures  []figure      `json:"figures"`
	Events   []event       `json:"events"`
	Timeline []bench.Point `json:"timeline"`
}

type figure struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
}

func (f figure) rounded() string {
	return strconv.FormatFloat(math.Round(f.Value*100)/100, 'f', -1, 64)
}

// An event is a swap or a fault, in seconds from the start of the load.
type event struct {
	At   float64 `json:"t"`
	What string  `json:"what"`
}

// A rig is five nodes, and the report on them.
type rig struct {
	ctx     context.Context
	cancel  context.CancelFunc
	cluster *local.Cluster
	client  *client.Client
	log     *client.Log
	report  report
	began   time.Time
}

func startRig(ctx context.Context, name string) (*rig, error) {
	dir, err := os.MkdirTemp("", "switchyard-"+name+"-")
	if err != nil {
		return nil, err
	}
	path, err := filepath.Abs(*binary)
	if err != nil {
		return nil, err
	}
	r := &rig{report: report{Case: name}}
	if r.cluster, err = local.Start(ctx, local.Config{Binary: path, Dir: dir, Nodes: 5, Secure: *secure}); err != nil {
		return nil, err
	}
	if r.client, err = client.Dial(r.cluster.Endpoints(), r.clientOptions()...); err != nil {
		r.cluster.Stop()
		return nil, err
	}
	r.ctx, r.cancel = context.WithTimeout(ctx, 30*time.Minute)
	r.log = r.client.Log(logName)
	r.sleep(3 * time.Second) // Nodes that have just started are still touching their heaps.
	return r, nil
}

func (r *rig) clientOptions() []client.Option {
	if *onlyGRPC {
		return append(r.cluster.ClientOptions(), client.WithDialOptions())
	}
	return r.cluster.ClientOptions()
}

func (r *rig) close(keepLogs bool) {
	r.cancel()
	r.client.Close()
	r.cluster.Stop()
	if !keepLogs {
		os.RemoveAll(r.cluster.Dir())
	}
	for _, p := range r.cluster.Nodes() {
		os.RemoveAll(p.Dir)
	}
}

func (r *rig) add(name string, value float64) {
	r.report.Figures = append(r.report.Figures, figure{name, value})
}

func (r *rig) addQuantiles(name string, q bench.Quantiles) {
	r.add(name+"_p50", q.P50)
	r.add(name+"_p99", q.P99)
	r.add(name+"_p999", q.P999)
	r.add(name+"_max", q.Max)
}

func (r *rig) addSpread(name string, values []float64) {
	slices.Sort(values)
	r.add(name+"_median", values[len(values)/2])
	r.add(name+"_max", values[len(values)-1])
}

func (r *rig) mark(what string) {
	r.report.Events = append(r.report.Events, event{time.Since(r.began).Seconds(), what})
}

func (r *rig) sleep(d time.Duration) { sleep.For(r.ctx, d) }

func scaled[T time.Duration | int](n T) T { return max(1, T(float64(n)**scale)) }

// load runs a load for as long as during takes, after its warm-up, and reports
// its figures and what it cost the nodes.
func (r *rig) load(config bench.Config, during func(*bench.Load) error) (*bench.Result, error) {
	config.Endpoints, config.Options, config.Log = r.cluster.Endpoints(), r.clientOptions(), logName
	load, err := bench.Start(r.ctx, config)
	if err != nil {
		return nil, err
	}
	r.began = time.Now()
	r.sleep(config.Warmup)
	cost := r.meter()
	err = during(load)
	cores, _ := cost()
	load.Stop()
	result, checkErr := load.Wait()
	r.report.Timeline = result.Timeline
	r.add("rate", float64(int(result.AppendsPerSecond)))
	r.addQuantiles("wait", result.Wait)
	if config.Readers > 0 {
		r.add("lag_p99", result.ReaderLag.P99)
	}
	r.add("cores", cores)
	r.add("peak_mib", r.peakMemory())
	return result, errors.Join(err, checkErr, judge(result))
}

func judge(result *bench.Result) error {
	if result.Violations == 0 && result.Unacknowledged == 0 {
		return nil
	}
	return fmt.Errorf("%d violations %q, %d unacknowledged %s", result.Violations, result.Examples, result.Unacknowledged, result.Failure)
}

// steady is [rig.load] with nothing going on.
func (r *rig) steady(config bench.Config, d time.Duration) (*bench.Result, error) {
	return r.load(config, func(*bench.Load) error { r.sleep(scaled(d)); return nil })
}

// meter returns a function that gives the cores used since now: by all the nodes, and by the busiest.
func (r *rig) meter() func() (all, busiest float64) {
	cpu, began := local.CPUMeter{}, time.Now()
	cpu.Used(local.PIDs(r.cluster.Nodes()))
	return func() (all, busiest float64) {
		all, busiest = cpu.Used(local.PIDs(r.cluster.Nodes()))
		seconds := time.Since(began).Seconds()
		return all / seconds, busiest / seconds
	}
}

// peakMemory is the most that any running node has ever held, in MiB.
func (r *rig) peakMemory() float64 {
	_, ever := local.Memory(local.PIDs(r.cluster.Nodes()))
	return float64(ever >> 20)
}

func (r *rig) openSegment() (*api.Segment, error) {
	chain, err := r.log.Chain(r.ctx)
	if err != nil {
		return nil, err
	}
	return chain.Segments[len(chain.Segments)-1], nil
}

// repeat causes a disturbance n times, and reports the spread of the worst wait
// in the stretch after each. Prepare returns the disturbance and what undoes it.
func (r *rig) repeat(load *bench.Load, n int, stretch time.Duration, what string, prepare func(i int) (do, undo func() error, err error)) error {
	var worst, after []float64
	for i := range scaled(n) {
		do, undo, err := prepare(i)
		if err != nil {
			return err
		}
		from := time.Now()
		r.mark(what)
		if err := do(); err != nil {
			return err
		}
		to := time.Now().Add(stretch)
		worst = append(worst, load.Window(from, to).Wait.Max)
		if undo != nil {
			after = append(after, load.Window(to, to.Add(300*time.Millisecond)).Wait.P99)
			if err := undo(); err != nil {
				return err
			}
		}
	}
	r.addSpread(what, worst)
	if after != nil {
		r.addSpread("p99_a_second_later", after)
	}
	return nil
}
