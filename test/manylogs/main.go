// Command manylogs measures one Switchyard cluster that holds many logs.
//
// It starts real nodes on loopback, creates the logs, takes its steps in turn under Zipf traffic, and reads
// everything back. It exits with 1 if an append failed or an answer was wrong, and with 2 if the cluster
// got stuck or the run could not finish.
//
//	make build rigs && bin/manylogs -logs 1000 -steps kill,freeze
//
// It ends with a table of the figures that have a target. This fills the whole table, on a machine with 32 cores:
//
//	bin/manylogs -logs 10000 -rate 5000 -node-flags '--cores 5' -patience 5m -steps targets
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

var (
	program   = flag.String("binary", "bin/switchyard", "the switchyard binary")
	parentDir = flag.String("dir", os.TempDir(), "where to make the cluster's directory, which is removed afterwards")
	logCount  = flag.Int("logs", 1000, "how many logs")
	rate      = flag.Int("rate", 500, "appends a second, over all the busy logs")
	busyCount = flag.Int("busy", 1000, "how many of the logs, at most, share that load")
	heavyRate = flag.Int("heavy-rate", 20000, "appends a second in the step spread")
	stepList  = flag.String("steps", "calm,scrape,kill,freeze,restart,restart-all", "any of idle, wake, calm, spread, scrape, kill, freeze, restart, restart-all, kill-all and swap, with commas; or targets, for all that have one")
	nodeCount = flag.Int("nodes", 5, "how many nodes")
	nodeFlags = flag.String("node-flags", "--cores 2", "more flags for each node")
	clients   = flag.Int("clients", 20, "how many clients share the logs")
	size      = flag.Int("size", 1000, "bytes in an entry, at least 16")
	phase     = flag.Duration("phase", 5*time.Second, "how long the steps idle, calm and scrape last")
	rest      = flag.Duration("rest", 45*time.Second, "how long no log has been used before the steps idle and wake")
	outage    = flag.Duration("outage", 3*time.Second, "the least time for which a killed or frozen node stays away")
	patience  = flag.Duration("patience", 2*time.Minute, "how long any one wait may take")
	keep      = flag.String("keep", "", "a directory in which to keep the nodes' output, and a profile of each step")
)

var steps = map[string]func(r *run, name string){
	"idle": (*run).idle, "wake": (*run).wake, "spread": (*run).spread,
	"calm": (*run).calm, "scrape": fault((*run).scrape), "swap": fault((*run).swap),
	"kill": fault((*run).kill), "freeze": fault((*run).freeze), "restart": fault((*run).restart),
	"restart-all": fault(restartAll((*localcluster.Process).Stop)), "kill-all": fault(restartAll((*localcluster.Process).Kill)),
}

// A run is one cluster and what has been measured of it.
type run struct {
	began   time.Time
	dir     string
	cluster *localcluster.Cluster
	admin   *client.Client
	logs    []*log
	// step is the one under way, and used is when the last ended that used any log.
	step  string
	used  time.Time
	table table

	nextID, unanswered, failed, wrong atomic.Int64
	appends                           samples
	ending                            sync.Once
}

func main() {
	flag.Parse()
	names := strings.Split(strings.ReplaceAll(*stepList, "targets", "idle,wake,scrape,spread,kill,freeze,restart,kill-all"), ",")
	unknown := slices.ContainsFunc(names, func(name string) bool { return steps[name] == nil })
	if unknown || *size < 16 || *logCount < 1 || *nodeCount < 3 || *rate < 1 || *busyCount < 1 || *heavyRate < 1 || *clients < 1 {
		flag.Usage()
		os.Exit(2)
	}
	r := &run{began: time.Now()}
	r.say("logs=%d nodes=%d rate=%d", *logCount, *nodeCount, *rate)
	r.startCluster()
	interrupted, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(interrupted, func() { r.exit(2, "interrupted") })
	r.create()
	for _, name := range names {
		if r.step != "idle" {
			r.used = time.Now()
		}
		r.step = name
		steps[name](r, name)
	}
	r.verify()
	if r.wrong.Load() > 0 || r.failed.Load() > 0 {
		r.exit(1, "FAILED")
	}
	r.exit(0, "ok")
}

func (r *run) say(format string, args ...any) {
	fmt.Printf("%6.1fs  %.600s\n", time.Since(r.began).Seconds(), fmt.Sprintf(format, args...))
}

func (r *run) violation(format string, args ...any) {
	if r.wrong.Add(1) <= 20 {
		r.say("WRONG: "+format, args...)
	}
}

func (r *run) failure(what string, err error) {
	if r.failed.Add(1) <= 5 {
		r.say("failed: %s: %v", what, err)
	}
}

func (r *run) must(err error) {
	if err != nil {
		r.exit(2, err.Error())
	}
}

func (r *run) exit(code int, result string) {
	r.ending.Do(func() {
		if r.cluster != nil {
			r.cluster.Kill()
			for _, n := range r.cluster.Nodes() {
				output, err := os.ReadFile(n.Log)
				r.save(n.Name+".log", output, err)
			}
		}
		if err := os.RemoveAll(r.dir); err != nil {
			r.say("%v", err)
		}
		r.table.print()
		r.say("failed=%d wrong=%d result=%q", r.failed.Load(), r.wrong.Load(), result)
		os.Exit(code)
	})
}

// save writes a file to the directory given with -keep, if there is one, or says why it cannot.
func (r *run) save(name string, content []byte, err error) {
	if *keep == "" {
		return
	}
	if err == nil {
		err = errors.Join(os.MkdirAll(*keep, 0o755), os.WriteFile(filepath.Join(*keep, name), content, 0o644))
	}
	if err != nil {
		r.say("%s was not kept: %v", name, err)
	}
}
