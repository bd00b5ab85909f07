package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"
	"time"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

// errWrong marks a failed append or a wrong answer.
var errWrong = errors.New("WRONG")

// A criterion is a bound, and the figure that the run reached.
type criterion struct {
	bound, figure string
	met           bool
}

func (c criterion) String() string {
	verdict := "MISSED"
	if c.met {
		verdict = "met"
	}
	return fmt.Sprintf("%-6s  %s: %s", verdict, c.bound, c.figure)
}

// A run is one cluster and what has been measured of it.
type run struct {
	config
	ctx   context.Context
	abort context.CancelCauseFunc
	tasks sync.WaitGroup
	out   io.Writer
	began time.Time
	// reported is when progress was last printed.
	reported time.Time

	root     string
	cluster  *localcluster.Cluster
	newcomer *localcluster.Process
	disks    map[string]*localcluster.Disk
	admin    *client.Client

	large *log
	busy  []*log
	// firstNodes are those that held each segment when the log was full, by the segment's start.
	firstNodes map[uint64][]string
	latencies  latencies
	// stopAppends ends the steady appends to the large log.
	stopAppends func()
	// peakMemory is the most that any node has had resident.
	peakMemory uint64
	criteria   []criterion
}

// execute makes a run. A missed bound does not end it, and it returns the criteria that it reached even if it fails.
func execute(ctx context.Context, c config, out io.Writer) ([]criterion, error) {
	r := &run{config: c, out: out, began: time.Now(), disks: map[string]*localcluster.Disk{}}
	r.ctx, r.abort = context.WithCancelCause(ctx)
	finished := errors.New("finished")
	r.tasks.Go(func() {
		r.steps()
		r.abort(finished)
	})
	r.tasks.Wait()
	err := context.Cause(r.ctx)
	if err == finished {
		err = nil
	}
	return r.criteria, errors.Join(err, r.removeCluster())
}

// must ends the run, and the calling goroutine, if there is an error or the run has ended already.
func (r *run) must(err error) {
	if err != nil {
		r.abort(err)
	}
	if r.ctx.Err() != nil {
		runtime.Goexit()
	}
}

func (r *run) sleep(d time.Duration) {
	select {
	case <-time.After(d):
	case <-r.ctx.Done():
		runtime.Goexit()
	}
}

// together calls f with each number below n at once, and waits for them all.
func (r *run) together(n int, f func(i int)) {
	var group sync.WaitGroup
	for i := range n {
		group.Go(func() { f(i) })
	}
	group.Wait()
	r.must(nil)
}

// repeat calls f at a steady rate, catching up if it falls behind, until stop is called. It tells f when the call was due.
func (r *run) repeat(every time.Duration, f func(due time.Time)) (stop func()) {
	ctx, cancel := context.WithCancel(r.ctx)
	stopped := make(chan struct{})
	r.tasks.Go(func() {
		defer close(stopped)
		for next := time.Now().Add(every); ctx.Err() == nil; next = next.Add(every) {
			due := next
			if wait := time.Until(due); wait > 0 {
				select {
				case <-time.After(wait):
					due = time.Now() // A late timer is not the cluster's doing.
				case <-ctx.Done():
					return
				}
			}
			f(due)
		}
	})
	return func() { cancel(); <-stopped }
}

// await asks what is left of something until nothing is. It ends the run if the answer stays the same for too long.
func (r *run) await(what string, left func(context.Context) (string, error)) {
	for last, changed := "", time.Now(); ; r.sleep(min(r.calm/10, time.Second)) {
		ctx, cancel := context.WithTimeout(r.ctx, 30*time.Second)
		now, err := left(ctx)
		if cancel(); err != nil {
			now = err.Error()
		}
		switch {
		case now == "":
			return
		case now != last && err == nil:
			last, changed = now, time.Now()
		case time.Since(changed) > r.patience:
			r.must(fmt.Errorf("%s is stuck: %s", what, now))
		}
		if time.Since(r.reported) > progressEvery {
			r.reported = time.Now()
			r.say("%s: %s", what, now)
		}
	}
}

const progressEvery = 30 * time.Second

func (r *run) say(format string, args ...any) {
	fmt.Fprintf(r.out, "%6.0fs  %.600s\n", time.Since(r.began).Seconds(), fmt.Sprintf(format, args...))
}

func (r *run) judge(met bool, bound, format string, args ...any) {
	c := criterion{bound, fmt.Sprintf(format, args...), met}
	r.criteria = append(r.criteria, c)
	r.say("%v", c)
}

func gigabytes(bytes uint64) string { return fmt.Sprintf("%.2f GB", float64(bytes)/1e9) }
