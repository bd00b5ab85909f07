package main

import (
	"context"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

// idle measures the nodes while no log is in use.
func (r *run) idle(name string) {
	time.Sleep(time.Until(r.used.Add(*rest)))
	r.profile(name)
	time.Sleep(*phase)
	percent := r.measureCPU()
	r.table.atMost("an idle node, % of a core", percent, 5)
	resident, _ := localcluster.Memory(localcluster.PIDs(r.cluster.Nodes()))
	r.say("%s: cpu_pct=%.1f resident_mb=%d", name, percent, resident/1e6)
	if *keep != "" {
		for _, n := range r.cluster.Nodes() {
			profile, err := get(n, "/debug/pprof/heap?gc=1")
			r.save(n.Name+"-heap.pprof", profile, err)
		}
	}
}

// wake appends once to each of a thousand idle logs, one after another.
func (r *run) wake(name string) {
	time.Sleep(time.Until(r.used.Add(*rest)))
	r.profile(name)
	var took samples
	logs := r.some(1000)
	for _, l := range logs {
		r.send(l, time.Now(), took.add)
		time.Sleep(5 * time.Millisecond)
	}
	r.awaitAnswers()
	d := took.take()
	r.say("%s: p50_ms=%.1f p99_ms=%.1f worst_ms=%.0f", name, d.ms(.5), d.ms(.99), d.ms(1))
	r.table.atMost("the first append to an idle log: p99, ms", d.ms(.99), 25)
}

// spread compares a heavy load on one log with the same load over the busy ones.
func (r *run) spread(name string) {
	one := r.measureLoad(name+"-one", r.some(1), *heavyRate)
	many := r.measureLoad(name, r.some(*busyCount), *heavyRate)
	r.table.atMost("a heavy load over the busy logs: p99, in times one log's", many/one, 4)
}

// calm measures the load while nothing else happens.
func (r *run) calm(name string) { r.measureLoad(name, r.some(*busyCount), *rate) }

// measureLoad returns the p99 of the appends, in milliseconds.
func (r *run) measureLoad(name string, logs []*log, perSecond int) float64 {
	stop := r.loadOn(logs, perSecond)
	time.Sleep(2 * time.Second)
	r.profile(name)
	r.appends.take()
	percent := r.measureCPU()
	stop()
	r.awaitAnswers()
	d := r.appends.take()
	r.say("%s: p50_ms=%.1f p99_ms=%.1f worst_ms=%.0f cpu_pct=%.0f", name, d.ms(.5), d.ms(.99), d.ms(1), percent)
	return d.ms(.99)
}

// measureCPU waits for one phase, and returns the percentage of a core that the average node used in it.
func (r *run) measureCPU() float64 {
	meter, pids := localcluster.CPUMeter{}, localcluster.PIDs(r.cluster.Nodes())
	meter.Used(pids)
	time.Sleep(*phase)
	seconds, _ := meter.Used(pids)
	return 100 * seconds / phase.Seconds() / float64(len(pids))
}

// fault makes a step that hurts the node with the most sequencers under load, and says what that cost until the cluster was healthy again.
func fault(apply func(r *run, victim *localcluster.Process)) func(*run, string) {
	return func(r *run, name string) {
		defer r.load()()
		time.Sleep(2 * *phase) // The least busy logs take that long to get a few appends.
		before := r.awaitHealth()
		victim := slices.MaxFunc(r.cluster.Nodes(), func(a, b *localcluster.Process) int {
			return before.sequencers[a.Name] - before.sequencers[b.Name]
		})
		r.say("%s: %s sequences %d logs", name, victim.Name, before.sequencers[victim.Name])
		r.profile(name)
		r.appends.take()
		began := time.Now()
		apply(r, victim)
		after := r.awaitHealth()
		d := r.appends.take()
		r.say("  healthy_s=%.1f handovers=%d p50_ms=%.0f p99_ms=%.0f worst_ms=%.0f",
			time.Since(began).Seconds(), after.segments-before.segments, d.ms(.5), d.ms(.99), d.ms(1))
		if name == "kill" || name == "freeze" || name == "restart" {
			r.table.atMost(name+": a busy log's worst append, ms", d.ms(1), 500)
		}
	}
}

// scrape asks every node for its metrics and its status once a second.
func (r *run) scrape(*localcluster.Process) {
	var group sync.WaitGroup
	for path, target := range map[string]float64{"/metrics": 100, "/v1/status": 300} {
		group.Go(func() {
			var took samples
			r.atEveryNode(func(n *localcluster.Process) {
				for began := time.Now(); time.Since(began) < *phase; time.Sleep(time.Second) {
					asked := time.Now()
					_, err := get(n, path)
					r.must(err)
					took.add(time.Since(asked))
				}
			})
			d := took.take()
			r.say("  %s: p50_ms=%.0f worst_ms=%.0f", path, d.ms(.5), d.ms(1))
			r.table.atMost(path+": p50, ms", d.ms(.5), target)
		})
	}
	group.Wait()
}

func (r *run) atEveryNode(f func(*localcluster.Process)) {
	var group sync.WaitGroup
	for _, n := range r.cluster.Nodes() {
		group.Go(func() { f(n) })
	}
	group.Wait()
}

// awaitService appends to every log, all of which should have answered so many seconds after a moment.
func (r *run) awaitService(since time.Time, target float64) {
	r.table.atMost(r.step+": all logs have served, s", r.appendToAll(since), target)
}

func (r *run) kill(n *localcluster.Process) {
	began := time.Now()
	n.Kill()
	r.awaitService(began, 10)
	time.Sleep(*outage - time.Since(began))
	r.must(n.Start())
}

func (r *run) freeze(n *localcluster.Process) {
	began := time.Now()
	r.must(n.Signal(syscall.SIGSTOP))
	r.awaitService(began, 10)
	time.Sleep(*outage - time.Since(began))
	r.must(n.Signal(syscall.SIGCONT))
}

func (r *run) restart(n *localcluster.Process) {
	n.Stop()
	began := time.Now()
	r.must(n.Start())
	r.awaitService(began, 10)
}

func restartAll(stop func(*localcluster.Process)) func(*run, *localcluster.Process) {
	return func(r *run, _ *localcluster.Process) {
		r.atEveryNode(stop)
		name, began := r.step, time.Now()
		r.atEveryNode(func(n *localcluster.Process) { r.must(n.Start()) })
		time.AfterFunc(*phase, func() { r.profile(name) }) // The step's own profile ended with the nodes.
		r.awaitService(began, 20)
	}
}

func (r *run) swap(*localcluster.Process) {
	d, took := r.each("swap", func(ctx context.Context, l *log) error { _, err := l.Swap(ctx, nil); return err })
	r.say("  swap_all_s=%.1f swap_p99_ms=%.0f", took.Seconds(), d.ms(.99))
}
