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
	"github.com/switchyard-log/switchyard/internal/harness/bench"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

const (
	logName = "bench"
	retain  = 2 * time.Second
)

// A report is what one run of a case leaves behind.
type report struct {
	Case     string        `json:"case"`
	Figures  []figure      `json:"figures"`
	Events   []event       `json:"events"`
	Timeline []bench.Point `json:"timeline"`
	// summary is the figures of its trials, in short.
	summary []string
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
	cluster *localcluster.Cluster
	links   *links // if the case needs them
	store   *store // likewise
	client  *client.Client
	log     *client.Log
	report  report
	began   time.Time
}

func startRig(ctx context.Context, c benchmark) (_ *rig, err error) {
	config := localcluster.Config{Nodes: 5, Secure: *secure}
	if config.Dir, err = os.MkdirTemp("", "switchyard-"+c.name+"-"); err != nil {
		return nil, err
	}
	if config.Binary, err = filepath.Abs(*binary); err != nil {
		return nil, err
	}
	r := &rig{report: report{Case: c.name}}
	defer func() {
		if err != nil {
			r.closeSurroundings()
		}
	}()
	switch c.needs {
	case cuttableLinks:
		if *secure {
			return nil, errors.New("a local cluster's certificates are for loopback, so links cannot be cut with -secure")
		}
		r.links, err = newLinks(config.Nodes)
		config.Machine, config.NodeArgs = r.links.machine, []string{"--insecure"}
	case slowableDisks:
		config.DiskRig, err = filepath.Abs(*diskRig)
	case accessControl:
		config.Secure = true
	case outsideStore:
		r.store = &store{dir: filepath.Join(config.Dir, "store"), address: "127.0.0.1:0"}
		err = r.store.start()
		config.Metadata = []string{r.store.address}
	}
	if err != nil {
		return nil, err
	}
	if r.cluster, err = localcluster.Start(ctx, config); err != nil {
		return nil, err
	}
	if r.client, err = client.Dial(r.cluster.Endpoints(), r.clientOptions()...); err != nil {
		r.cluster.Stop()
		return nil, err
	}
	r.ctx, r.cancel = context.WithTimeout(ctx, max(scaled(30*time.Minute), 30*time.Minute))
	r.log, r.began = r.client.Log(logName), time.Now()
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
	r.closeSurroundings()
	if !keepLogs {
		os.RemoveAll(r.cluster.Dir())
	}
	for _, p := range r.cluster.Nodes() {
		os.RemoveAll(p.Dir)
	}
}

func (r *rig) closeSurroundings() {
	if r.links != nil {
		r.links.close()
	}
	if r.store != nil {
		r.store.stop()
	}
}

// addSummary is add for a figure that belongs in the summary too.
func (r *rig) addSummary(name string, value float64) {
	r.add(name, value)
	r.report.summary = append(r.report.summary, name+"="+figure{Value: value}.rounded())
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
	r.add(name+"_median", median(values))
	r.add(name+"_max", slices.Max(values))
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
	cpu, began := localcluster.CPUMeter{}, time.Now()
	cpu.Used(localcluster.PIDs(r.cluster.Nodes()))
	return func() (all, busiest float64) {
		all, busiest = cpu.Used(localcluster.PIDs(r.cluster.Nodes()))
		seconds := time.Since(began).Seconds()
		return all / seconds, busiest / seconds
	}
}

// peakMemory is the most that any running node has ever held, in MiB.
func (r *rig) peakMemory() float64 {
	_, ever := localcluster.Memory(localcluster.PIDs(r.cluster.Nodes()))
	return float64(ever >> 20)
}

func (r *rig) openSegment() (*api.Segment, error) {
	chain, err := r.log.Chain(r.ctx)
	if err != nil {
		return nil, err
	}
	return chain.Segments[len(chain.Segments)-1], nil
}
