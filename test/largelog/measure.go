package main

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

// shares has a figure for each node.
type shares map[string]float64

// skew is the largest figure over the mean.
func (s shares) skew() float64 {
	var sum, most float64
	for _, x := range s {
		sum, most = sum+x, max(most, x)
	}
	return most * float64(len(s)) / sum
}

// in lists the figures in some unit.
func (s shares) in(unit float64) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(s)) {
		parts = append(parts, fmt.Sprintf("%s=%.4g", name, s[name]/unit))
	}
	return strings.Join(parts, " ")
}

// latencies are those of the steady appends, in order.
type latencies struct {
	mu  sync.Mutex
	all []time.Duration
}

func (l *latencies) add(d time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.all = append(l.all, d)
}

// mark returns the present place among them.
func (l *latencies) mark() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.all)
}

// A summary is of some latencies. It is zero if there were none.
type summary struct{ p50, p99, worst time.Duration }

func (s summary) String() string {
	return fmt.Sprintf("p50 %.1f, p99 %.1f, worst %.0f ms", s.p50.Seconds()*1e3, s.p99.Seconds()*1e3, s.worst.Seconds()*1e3)
}

func (l *latencies) between(from, to int) summary {
	l.mu.Lock()
	some := l.all[from:to]
	l.mu.Unlock()
	if some = slices.Sorted(slices.Values(some)); len(some) == 0 {
		return summary{}
	}
	return summary{some[len(some)/2], some[len(some)*99/100], some[len(some)-1]}
}

func (r *run) latencyDuring(f func()) summary {
	from := r.latencies.mark()
	f()
	return r.latencies.between(from, r.latencies.mark())
}

func (r *run) calmLatency() summary { return r.latencyDuring(func() { r.sleep(r.calm) }) }

func (r *run) judgeLatency(what string, calm, during summary) {
	r.judge(during.p99 > 0 && during.p99 <= 2*calm.p99, what+" at most doubles the appends' p99",
		"%.2f times (%v; before, %v)", float64(during.p99)/float64(calm.p99), during, calm)
}

// copiedBy scrapes a node, and returns how many bytes it has copied.
func copiedBy(n *localcluster.Process) (float64, error) {
	response, err := (&http.Client{Timeout: 30 * time.Second}).Get(n.HTTP + "/metrics")
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err
	}
	_, rest, _ := strings.Cut(string(page), "\nswitchyard_copied_bytes_total ")
	figure, _, _ := strings.Cut(rest, "\n")
	return strconv.ParseFloat(figure, 64)
}

// A copying is what was seen while the nodes copied segments.
type copying struct {
	// rates are in bytes a second, from each node's first copy to its last. A node that was done between two looks has none.
	rates shares
	// latency is that of the appends from the first copy on any node to the last.
	latency summary
}

// watchCopying scrapes the nodes while f runs.
func (r *run) watchCopying(f func()) copying {
	type look struct {
		at     time.Time
		copied float64
		mark   int
	}
	nodes := r.running()
	changes := make([][]look, len(nodes)) // each node's first look, and those at which its count had grown
	stop := r.repeat(min(r.calm/10, time.Second), func(time.Time) {
		r.together(len(nodes), func(i int) {
			if copied, err := copiedBy(nodes[i]); err == nil && (changes[i] == nil || copied > changes[i][len(changes[i])-1].copied) {
				changes[i] = append(changes[i], look{time.Now(), copied, r.latencies.mark()})
			}
		})
	})
	f()
	stop()
	rates, from, to := shares{}, r.latencies.mark(), 0
	for i, looks := range changes {
		if len(looks) > 1 {
			from, to = min(from, looks[1].mark), max(to, looks[len(looks)-1].mark)
		}
		if len(looks) > 3 { // The node was at work for only a part of the first interval, and of the last.
			first, last := looks[1], looks[len(looks)-2]
			rates[nodes[i].Name] = (last.copied - first.copied) / last.at.Sub(first.at).Seconds()
		}
	}
	return copying{rates, r.latencies.between(min(from, to), to)}
}

func (r *run) judgeRates(what string, rates shares) {
	met := len(rates) > 0 && slices.Min(slices.Collect(maps.Values(rates))) >= 0.9*float64(r.repairRate)
	r.judge(met, what+" reaches 90% of --repair-rate on every node that takes part",
		"%d of %d nodes, at %s percent of %d MiB/s", len(rates), len(r.running()), rates.in(float64(r.repairRate)/100), r.repairRate>>20)
}
