package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

// A comparison gives etcd and the database the same loads, from the same client,
// one after the other. Both sync every write on a majority of three copies.
type comparison struct {
	settings
	rows []string
	// The figures that the summary quotes, by system.
	puts    map[string]float64
	reads   map[string][]string
	visible map[string][]string
}

func runComparison(ctx context.Context, s settings, etcd string) error {
	c := &comparison{
		settings: s, puts: map[string]float64{}, reads: map[string][]string{}, visible: map[string][]string{},
		rows: []string{"System\tServers\tLoad\tRequests/s\tLatency\tVisible on all\tServer cores\tMost memory"},
	}
	if err := c.measureEtcd(ctx, etcd); err != nil {
		return fmt.Errorf("etcd: %w", err)
	}
	if err := c.measureSwitchyard(ctx); err != nil {
		return fmt.Errorf("switchyard: %w", err)
	}

	text := fmt.Sprintf("# Beside etcd\n\nOn %d cores, at %.2f of full size. Values are %d bytes. Latencies are p50 / p99 / max in milliseconds.\n\n%s\n",
		runtime.NumCPU(), s.scale, valueBytes, table(c.rows...))
	for _, system := range []string{"etcd", "switchyard"} {
		text += fmt.Sprintf("- %s, linearizable reads/s on servers of one core: %s\n", system, strings.Join(c.reads[system], ", "))
		text += fmt.Sprintf("- %s, p99 until a put is visible on all: %s\n", system, strings.Join(c.visible[system], ", "))
	}
	text += fmt.Sprintf("- Most puts/s: etcd %.0f, switchyard %.0f: %.2f times\n", c.puts["etcd"], c.puts["switchyard"], c.puts["switchyard"]/c.puts["etcd"])
	fmt.Print("\n", text)
	return os.WriteFile(filepath.Join(s.out, "compare.md"), []byte(text), 0o644)
}

func (c *comparison) measureEtcd(ctx context.Context, binary string) error {
	site, err := newSite(c.settings, "etcd")
	if err != nil {
		return err
	}
	defer site.close()
	if err := site.startEtcd(ctx, binary); err != nil {
		return err
	}
	t := &measurement{comparison: c, ctx: ctx, site: site, system: "etcd"}
	t.mostPuts(site.servers)
	t.mostPuts(t.leader()) // which spares the followers' forwarding
	t.visibility(1_000, 10_000)
	t.mostReads(site.servers)
	t.restart(1)
	t.mostReads(site.servers)
	return t.err
}

func (c *comparison) measureSwitchyard(ctx context.Context) error {
	site, err := newSite(c.settings, "switchyard")
	if err != nil {
		return err
	}
	defer site.close()
	if err := site.startSwitchyard(ctx, "quorum", c.scaled(12, 3)); err != nil {
		return err
	}
	// Three replicas stand for etcd's three members.
	three := site.servers[:3]
	t := &measurement{comparison: c, ctx: ctx, site: site, system: "switchyard"}
	t.try(func() error { return start(ctx, three...) })
	t.mostPuts(three)
	t.mostReads(three)
	t.restart(coresPerProcess)
	t.mostPuts(site.servers)
	t.visibility(1_000, 10_000, 50_000, 150_000)
	t.restart(1)
	for _, n := range []int{1, 3, 6, 12} {
		if n <= len(site.servers) {
			t.mostReads(site.servers[:n])
		}
	}
	return t.err
}

// A measurement is the figures of one system. After one fails, the rest do nothing.
type measurement struct {
	*comparison
	ctx    context.Context
	site   *site
	system string
	cores  int // of each server, or 0 for all
	err    error
}

func (t *measurement) try(step func() error) {
	if t.err == nil {
		t.err = step()
	}
}

func (t *measurement) mostPuts(servers []*localcluster.Process) {
	for _, callers := range []int{512, 4096} {
		callers = t.scaled(callers, 16)
		result := t.measure(servers, fmt.Sprint(callers, " callers put"), Load{Putters: callers})
		t.puts[t.system] = max(t.puts[t.system], result.perSecond(result.Puts.count()))
	}
}

func (t *measurement) mostReads(servers []*localcluster.Process) {
	callers := t.scaled(256*max(len(servers), 3), 16)
	result := t.measure(servers, fmt.Sprint(callers, " callers read"), Load{Readers: callers})
	if t.cores == 1 {
		t.reads[t.system] = append(t.reads[t.system], fmt.Sprintf("%.0f on %d", result.perSecond(result.Reads.count()), len(servers)))
	}
}

func (t *measurement) visibility(rates ...int) {
	for _, rate := range rates {
		rate = t.scaled(rate, 10)
		result := t.measure(t.site.servers, fmt.Sprint(rate, " puts/s"), Load{PutRate: float64(rate)})
		t.visible[t.system] = append(t.visible[t.system], fmt.Sprintf("%.1f ms at %d/s", result.Probes.at(99), rate))
	}
}

// restart starts every server afresh, as if on a machine of its own with so many
// cores. Otherwise one could take all of this one, and more would add nothing.
func (t *measurement) restart(cores int) {
	t.cores = cores
	for _, p := range t.site.servers {
		p.Kill()
	}
	limitCores(cores, t.site.servers)
	t.try(func() error { return start(t.ctx, t.site.servers...) })
}

func (t *measurement) leader() (leader []*localcluster.Process) {
	for _, p := range t.site.servers {
		t.try(func() error {
			conn, err := dial(p.Endpoint)
			if err != nil {
				return err
			}
			defer conn.Close()
			status, err := pb.NewMaintenanceClient(conn).Status(t.ctx, &pb.StatusRequest{})
			if err == nil && status.Leader == status.Header.MemberId {
				leader = []*localcluster.Process{p}
			}
			return err
		})
	}
	return leader
}

// measure runs one load, warms up for half a phase and measures for one, and adds a row.
func (t *measurement) measure(servers []*localcluster.Process, title string, load Load) (result stretch) {
	t.try(func() error {
		ctx, cancel := context.WithTimeout(t.ctx, stepTimeout)
		defer cancel()
		job := Job{Endpoints: localcluster.Endpoints(servers), Keys: t.scaled(100_000, 100), Batch: 1}
		workers, err := hire(ctx, t.scaled(8, 1), job)
		if err != nil {
			return err
		}
		defer workers.dismiss()
		var prober crew
		if job.Probe = load.PutRate > 0; job.Probe {
			if prober, err = hire(ctx, 1, job); err != nil {
				return err
			}
			defer prober.dismiss()
			err = prober.set(Load{PutRate: probeRate})
		}
		if err := errors.Join(err, workers.set(load), pause(ctx, t.phase/2)); err != nil {
			return err
		}

		everyone, cpu, pids := slices.Concat(workers, prober), localcluster.CPUMeter{}, localcluster.PIDs(t.site.servers)
		if t.site.cluster != nil {
			pids = append(pids, localcluster.PIDs(t.site.cluster.Processes())...)
		}
		warmup, warmupErr := everyone.take()
		began := time.Now()
		cpu.Used(pids)
		sleepErr := pause(ctx, t.phase)
		result.Sample, err = everyone.take()
		result.to = time.Since(began).Seconds()
		used, _ := cpu.Used(pids)
		memory, _ := localcluster.Memory(localcluster.PIDs(servers))

		latencies, visible, count := result.Puts, "", fmt.Sprint(len(servers))
		latencies.add(result.Reads)
		if job.Probe {
			visible = result.Probes.String()
		}
		if t.cores > 0 {
			count += fmt.Sprintf(" x %d cores", t.cores)
		}
		t.rows = append(t.rows, fmt.Sprintf("%s\t%s\t%s\t%.0f\t%s\t%s\t%.1f\t%d MB",
			t.system, count, title, result.perSecond(latencies.count()), latencies, visible, used/result.to, memory/1e6))
		log.Print(t.rows[len(t.rows)-1])
		return errors.Join(warmupErr, sleepErr, err, warmup.broken(), result.broken(), everyone.drain())
	})
	return result
}
