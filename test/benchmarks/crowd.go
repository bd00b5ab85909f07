package main

import (
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/bench"
)

// One process may open only so many files, and one address has only so many ports.
const crowdProcesses = 5

// startCrowd returns once all the clients are connected and warm. The nth has a share of peak in proportion to 1/n^skew.
func (r *rig) startCrowd(clients int, skew float64) (*fleet, error) {
	return r.startCrowdWith(clients, skew, func(int) []string { return nil })
}

// startCrowdWith gives each process further arguments.
func (r *rig) startCrowdWith(clients int, skew float64, more func(process int) []string) (*fleet, error) {
	if err := r.client.CreateLog(r.ctx, logName, &api.Layout{Nodes: rotation(0, 4)}); err != nil {
		return nil, err
	}
	var each [][]string
	for i := range crowdProcesses {
		each = append(each, []string{
			"--sources", fmt.Sprintf("127.0.%d.1,127.0.%[1]d.2", i+1), "--clients", fmt.Sprint(clients / crowdProcesses),
			"--rate", fmt.Sprint(*rate / crowdProcesses), "--skew", fmt.Sprint(skew), "--cursor", fmt.Sprint("crowd-", i),
		})
		each[i] = append(each[i], more(i)...)
	}
	each[0] = append(each[0], "--retain", (3 * retain).String()) // It trims for all, as far as their cursors allow.
	return r.startFleet(2**warmup, each...)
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
	c, err := r.startCrowd(*crowdSize, 0.7)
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
	c, err := r.startCrowd(clients, 0.7)
	if err != nil {
		return err
	}
	return r.tryUnder(c, func(t *trial) error {
		before := r.counter("switchyard_metadata_requests_total")
		if err := t.rotate(20, time.Second, 4); err != nil {
			return err
		}
		r.add("metadata_requests_a_swap", (r.counter("switchyard_metadata_requests_total")-before)/float64(scaled(20)))
		do, undo := killed(r, r.cluster.Node("n5"))
		return t.cause("gateway_lost", time.Second, disturbance{do: do, undo: undo, hold: 5 * time.Second})
	})
}

// quietClients freezes a node that is only a gateway. Each of its clients finds out when it
// next appends, so the figure to read is that of the whole fault.
func quietClients(r *rig) error {
	c, err := r.startCrowd(*crowdSize, 0)
	if err != nil {
		return err
	}
	return r.tryUnder(c, func(t *trial) error {
		do, undo := frozen(r, r.cluster.Node("n5"))
		return t.cause("silent", time.Second, disturbance{do: do, undo: undo, hold: 8 * time.Second})
	})
}
