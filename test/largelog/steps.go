package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

const (
	// The log is filled by fillWriters, in appends of up to fillEntries. Afterwards each append has steadyEntries.
	fillWriters, fillEntries, steadyEntries = 4, 1000, 20
	// busyRate is the appends a second of each of the other logs.
	busyRate = 20
	// peakRate is Kestrel's, in bytes a second.
	peakRate = 150_000 * entrySize
	// maxSkew bounds any node's share over the mean.
	maxSkew = 1.25
)

func (r *run) steps() {
	r.startCluster()
	r.fill()
	r.startAppends()
	for _, step := range []func(){r.scrape, r.loseMachine, r.retireMachine, r.replay, r.addMachine, r.restartEach} {
		r.describe()
		step()
	}
	held := r.awaitEvenBytes()
	r.stopAppends()
	r.judge(held.skew() <= maxSkew, "No node ends with over 1.25 times the mean of bytes", "%.2f times (%s GB)", held.skew(), held.in(1e9))
	r.readEverything()
	r.noteMemory()
	r.judge(r.peakMemory > 0 && r.peakMemory <= 2e9, "No node passes 2 GB of memory", "%s", gigabytes(r.peakMemory))
}

// fill writes the log. A small one gets small segments and appends, so that there are still enough segments to share out.
func (r *run) fill() {
	r.large = &log{name: "large"}
	segmentBytes := min(max(r.size/400, 512<<10), 512<<20)
	entries := min(max(segmentBytes/entrySize/200, 4), fillEntries)
	r.must(r.admin.CreateLog(r.ctx, r.large.name, &api.Layout{SegmentBytes: segmentBytes}))
	var claimed atomic.Uint64
	stop := r.track("filling", &r.large.acknowledged)
	r.together(fillWriters, func(int) {
		w := r.newWriter(r.dial(), r.large, int(entries))
		for (claimed.Add(1)-1)*entries*entrySize < r.size {
			w.send(func() {})
		}
		w.finish()
	})
	stop()
	r.firstNodes = map[uint64][]string{}
	for _, s := range r.segments() {
		r.firstNodes[s.Start] = s.Nodes
	}
	r.say("the log has %d entries in %d segments", r.large.acknowledged.Load(), len(r.firstNodes))
}

func (r *run) segments() []*api.Segment {
	chain, err := r.admin.Log(r.large.name).Chain(r.ctx)
	r.must(err)
	return chain.Segments
}

// startAppends starts the open loop of appends whose latency is judged.
func (r *run) startAppends() {
	w := r.newWriter(r.dial(), r.large, steadyEntries)
	stopSending := r.repeat(time.Second/time.Duration(r.rate), func(due time.Time) {
		w.send(func() { r.latencies.add(time.Since(due)) })
	})
	r.stopAppends = func() { stopSending(); w.finish() }
}

// scrape asks every node for its metrics at once, ten times.
func (r *run) scrape() {
	nodes := r.running()
	r.judgeLatency("A scrape", r.calmLatency(), r.latencyDuring(func() {
		for range 10 {
			r.together(len(nodes), func(i int) {
				_, err := copiedBy(nodes[i])
				r.must(err)
			})
			r.sleep(r.calm / 10)
		}
	}))
}

// fullest returns the node that holds most, whose loss makes the most work.
func (r *run) fullest() (fullest *localcluster.Process) {
	held := r.held(r.awaitHealth())
	for _, n := range r.running() {
		if fullest == nil || held[n.Name] > held[fullest.Name] {
			fullest = n
		}
	}
	return fullest
}

func (r *run) loseMachine() {
	calm, n := r.calmLatency(), r.fullest()
	r.say("destroying %s", n.Name)
	began, mark := time.Now(), r.latencies.mark()
	r.destroy(n)
	repair := r.watchCopying(func() {
		r.await("noticing the loss", func(ctx context.Context) (string, error) {
			status, err := r.admin.Status(ctx)
			if slices.ContainsFunc(status.GetNodes(), func(s *api.NodeStatus) bool { return s.Name == n.Name && s.State == "down" }) {
				return "", nil
			}
			return n.Name + " is not down", err
		})
		r.awaitDone("repairing", r.admin.Redundancy)
	})
	r.say("repaired %.0f s after the loss; appends since just before it: %v", time.Since(began).Seconds(), r.latencies.between(mark, r.latencies.mark()))
	r.judgeRates("Repair", repair.rates)
	r.judgeLatency("Repair", calm, repair.latency)
	r.retire(n)
}

func (r *run) retire(n *localcluster.Process) {
	r.must(r.admin.RetireNode(r.ctx, n.Name))
	r.awaitDone("retiring "+n.Name, func(ctx context.Context) (*api.Progress, error) { return r.admin.Retirement(ctx, n.Name) })
}

func (r *run) retireMachine() {
	calm, n := r.calmLatency(), r.fullest()
	r.say("retiring %s", n.Name)
	began := time.Now()
	retirement := r.watchCopying(func() { r.retire(n) })
	r.say("retired in %.0f s, at %s MiB/s; appends: %v; before, %v", time.Since(began).Seconds(), retirement.rates.in(1<<20), retirement.latency, calm)
	r.destroy(n)
}

// replay has one reader read the oldest 15% of the log, which is 300 GB of 2 TB. The log is trimmed behind it.
func (r *run) replay() {
	acks, _, err := r.large.ledger()
	r.must(err)
	end, reader, large := (r.size*15/100+entrySize-1)/entrySize, r.dial(), r.admin.Log(r.large.name)
	trim := func(time.Time) {
		_, err := large.Trim(r.ctx, r.large.checked.Load())
		r.must(err)
	}
	stopTrims, stop := r.repeat(time.Second, trim), r.track("replaying", &r.large.checked)
	latency := r.latencyDuring(func() { r.read(reader, r.large, acks, 0, end) })
	rate := stop()
	stopTrims()
	trim(time.Now())
	var refusal error
	for _, refusal = range large.Read(r.ctx, client.From(end-1), client.Limit(1)) {
	}
	if !errors.Is(refusal, client.ErrTrimmed) {
		r.must(fmt.Errorf("%w: a read below the trim point gave the error %v", errWrong, refusal))
	}

	var segments, bereft int
	for start, nodes := range r.firstNodes {
		if start < end {
			segments++
			if slices.ContainsFunc(nodes, func(name string) bool { return !r.cluster.Node(name).Running() }) {
				bereft++
			}
		}
	}
	r.judge(rate >= 3*peakRate && bereft > 0, "One reader replays 15% of the log at three times the peak rate, beside trims and appends",
		"%s at %.1f times; %d of its %d segments had lost a first machine (appends: %v)", gigabytes(end*entrySize), rate/peakRate, bereft, segments, latency)
}

func (r *run) addMachine() {
	calm, stop := r.calmLatency(), r.keepLogsBusy()
	r.say("adding %s", r.newcomer.Name)
	r.must(r.mount(r.newcomer))
	r.start(r.newcomer)
	began := time.Now()
	r.judgeSequencers("a join")
	stop()
	moves := r.watchCopying(func() { r.awaitEvenBytes() })
	r.say("%.0f s after the join, the balancer has worked at %s MiB/s", time.Since(began).Seconds(), moves.rates.in(1<<20))
	r.judgeLatency("The balancer", calm, moves.latency)
}

func (r *run) start(n *localcluster.Process) {
	ctx, cancel := context.WithTimeout(r.ctx, r.patience)
	defer cancel()
	r.must(n.Start())
	r.must(n.WaitReady(ctx))
}

// restartEach makes a rolling restart, with a drain around each stop.
func (r *run) restartEach() {
	stop := r.keepLogsBusy()
	r.say("appends during the restarts: %v", r.latencyDuring(func() {
		for _, n := range r.running() {
			r.awaitHealth()
			r.say("restarting %s", n.Name)
			r.await("asking for a drain", func(ctx context.Context) (string, error) { return "", r.admin.DrainNode(ctx, n.Name, time.Hour) })
			r.awaitDone("draining "+n.Name, func(ctx context.Context) (*api.Progress, error) { return r.admin.Drainage(ctx, n.Name) })
			r.noteMemory()
			n.Stop()
			r.start(n)
			r.must(r.admin.UndrainNode(r.ctx, n.Name))
		}
	}))
	r.judgeSequencers("a rolling restart")
	stop()
}

// keepLogsBusy appends to the other logs, which it first creates if need be.
func (r *run) keepLogsBusy() (stop func()) {
	for i := len(r.busy); i < r.busyLogs; i++ {
		r.busy = append(r.busy, &log{name: fmt.Sprint("busy", i)})
		r.must(r.admin.CreateLog(r.ctx, r.busy[i].name, nil))
	}
	var all []*writer
	c, turn := r.dial(), 0
	for _, l := range r.busy {
		all = append(all, r.newWriter(c, l, 1))
	}
	stopSending := r.repeat(time.Second/time.Duration(busyRate*len(all)), func(time.Time) {
		turn++
		all[turn%len(all)].send(func() {})
	})
	return func() {
		stopSending()
		for _, w := range all {
			w.finish()
		}
	}
}

// judgeSequencers counts each node's sequencers of the busy logs a minute from now. The large log rests meanwhile: the balancer
// goes by load, and a count shows the load only among logs that are alike.
func (r *run) judgeSequencers(after string) {
	if r.awaitBalance {
		r.stopAppends()
		r.sleep(time.Minute)
		r.startAppends()
	}
	logs, err := r.admin.ListLogs(r.ctx)
	r.must(err)
	counts := shares{}
	for _, n := range r.running() {
		counts[n.Name] = 0
	}
	for _, l := range logs {
		if l.Name != r.large.name {
			counts[l.Sequencer]++
		}
	}
	r.judge(counts.skew() <= maxSkew, "A minute after "+after+", no node has over 1.25 times its share of the busy sequencers", "%.2f times (%s)", counts.skew(), counts.in(1))
}

// awaitEvenBytes waits until the balancer is at rest with the bytes even, or has done nothing for longer than it ever hesitates.
func (r *run) awaitEvenBytes() (held shares) {
	const hesitation = 2 * time.Minute
	active := time.Now()
	r.await("balancing", func(ctx context.Context) (string, error) {
		status, err := r.admin.Status(ctx)
		if err != nil {
			return "", err
		}
		if held = r.held(status); len(status.Balancing) > 0 {
			active = time.Now()
		}
		even := held.skew() <= maxSkew && held[r.newcomer.Name] > float64(r.size)/4
		if rest := time.Since(active); !r.awaitBalance || rest > hesitation || even && rest > r.calm {
			return "", nil
		}
		return fmt.Sprintf("%s GB %s", held.in(1e9), strings.Join(status.Balancing, "; ")), nil
	})
	return held
}

func (r *run) readEverything() {
	var readers []*client.Client
	for range r.readers {
		readers = append(readers, r.dial())
	}
	stop := r.track("reading the rest", &r.large.checked)
	r.readRest(r.large, readers...)
	checked, acknowledged := r.large.checked.Load(), r.large.acknowledged.Load()
	for _, l := range r.busy {
		r.readRest(l, r.admin)
		checked, acknowledged = checked+l.checked.Load(), acknowledged+l.acknowledged.Load()
	}
	stop()
	r.judge(checked == acknowledged && checked*entrySize >= r.size, everyEntry, "%d of %d, which is %s", checked, acknowledged, gigabytes(checked*entrySize))
}

const everyEntry = "Every entry is read where it was acknowledged"
