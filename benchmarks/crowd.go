package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/bench"
)

// One process may open only so many files, and one address has only so many ports.
const crowdProcesses = 5

// A crowd is several bench processes that share the log.
type crowd struct {
	commands []*exec.Cmd
	outputs  []*bytes.Buffer
	results  []bench.Result
}

// startCrowd returns once all the clients are connected and warm.
func (r *rig) startCrowd(clients int) (*crowd, error) {
	if err := r.client.CreateLog(r.ctx, logName, nil); err != nil {
		return nil, err
	}
	c := new(crowd)
	for i := range crowdProcesses {
		cmd := exec.CommandContext(r.ctx, *binary, "bench", "--json", "--log", logName, "--duration", "0",
			"--endpoints", strings.Join(r.cluster.Endpoints(), ","), "--sources", fmt.Sprintf("127.0.%d.1,127.0.%[1]d.2", i+1),
			"--clients", fmt.Sprint(clients/crowdProcesses), "--rate", fmt.Sprint(*rate/crowdProcesses), "--skew", "0.7", fmt.Sprint("--grpc=", *onlyGRPC),
			"--warmup", (2 * warmup).String(), "--cursor", fmt.Sprint("crowd-", i))
		if i == 0 { // It trims for all, as far as their cursors allow.
			cmd.Args = append(cmd.Args, "--retain", (3 * retain).String())
		}
		output := new(bytes.Buffer)
		cmd.Stdout, cmd.Stderr = output, os.Stderr
		if err := cmd.Start(); err != nil {
			return nil, err
		}
		c.commands, c.outputs = append(c.commands, cmd), append(c.outputs, output)
	}
	r.began = time.Now()
	r.sleep(2*warmup + 3*time.Second)
	return c, nil
}

func (c *crowd) stop() (err error) {
	for _, cmd := range c.commands {
		err = errors.Join(err, cmd.Process.Signal(os.Interrupt))
	}
	c.results = make([]bench.Result, len(c.commands))
	for i, cmd := range c.commands {
		err = errors.Join(err, cmd.Wait(), json.Unmarshal(c.outputs[i].Bytes(), &c.results[i]))
		err = errors.Join(err, judge(&c.results[i]))
	}
	return err
}

// worstWait is that of any process, in the stretch that begins at from.
func (c *crowd) worstWait(from time.Time, stretch time.Duration) (worst float64) {
	for _, result := range c.results {
		for _, p := range result.Timeline {
			if at := p.At - from.Sub(result.Started).Seconds(); at > -0.1 && at < stretch.Seconds() {
				worst = max(worst, p.Max)
			}
		}
	}
	return worst
}

// counter sums a metric over the running nodes.
func (r *rig) counter(name string) (sum float64) {
	for _, p := range r.cluster.Nodes() {
		if response, err := http.Get(p.HTTP + "/metrics"); err == nil {
			parser := expfmt.NewTextParser(model.UTF8Validation)
			families, _ := parser.TextToMetricFamilies(response.Body)
			response.Body.Close()
			for _, m := range families[name].GetMetric() {
				sum += m.GetCounter().GetValue() + m.GetGauge().GetValue()
			}
		}
	}
	return sum
}

func crowdCalm(r *rig) error {
	before := r.counter("process_resident_memory_bytes")
	c, err := r.startCrowd(*crowdSize)
	if err != nil {
		return err
	}
	cost := r.meter()
	r.sleep(scaled(30 * time.Second))
	cores, _ := cost()
	connections, memory := r.counter("switchyard_connections"), r.counter("process_resident_memory_bytes")
	err = c.stop()
	var (
		total float64
		worst bench.Quantiles // of the processes
	)
	for _, result := range c.results {
		total += result.AppendsPerSecond
		worst = worst.Worse(result.Wait)
	}
	r.add("connections", connections)
	r.add("rate", float64(int(total)))
	r.addQuantiles("wait", worst)
	r.add("cores", cores)
	r.add("kib_a_connection", (memory-before)/1024/connections) // with all that the load itself takes
	return err
}

// crowdSwaps swaps under a crowd of the given size, and then kills a node that is only a gateway.
func crowdSwaps(r *rig, clients int) error {
	c, err := r.startCrowd(clients)
	if err != nil {
		return err
	}
	var (
		swapped         []time.Time
		worst, requests []float64
	)
	for i := 0; i < scaled(20) && err == nil; i++ {
		before := r.counter("switchyard_metadata_requests_total")
		swapped = append(swapped, time.Now())
		r.mark("swap")
		err = r.swap(&api.Layout{Nodes: rotation(i, 4)})()
		r.sleep(time.Second)
		requests = append(requests, r.counter("switchyard_metadata_requests_total")-before)
	}
	killed := time.Now()
	r.mark("failure")
	r.cluster.Node("n5").Kill()
	r.sleep(5 * time.Second)
	if err = errors.Join(err, c.stop()); err != nil {
		return err
	}
	for _, at := range swapped {
		worst = append(worst, c.worstWait(at, time.Second))
	}
	r.report.Timeline = c.results[0].Timeline
	r.addSpread("swap", worst)
	r.addSpread("metadata_requests", requests)
	r.add("gateway_lost", c.worstWait(killed, 5*time.Second))
	return nil
}
