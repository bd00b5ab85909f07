// Package sim runs whole clusters of the shipped engine inside one goroutine, on
// a simulated clock, network, metadata store and disks.
//
// One seed decides everything: the cluster, the workload and the faults. A run
// has a safety phase, in which anything may fail, and a liveness phase, in which
// only a majority is healed and everything must finish. Some runs go on to faults
// that last, through which the logs must serve (endure.go), and some end idle (idle.go). Package history judges
// what the clients saw, and audit.go what they cannot see.
//
// To replay a seed and read what happened:
//
//	go -C test test ./sim -run TestSeeds -seed 7 -trace-level 2
package sim

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/loop"
)

// A Result is the verdict on one run.
type Result struct {
	// Violations are the first few broken promises and invariants.
	Violations []string
	// Reached counts the events of note, common and rare.
	Reached map[RareEvent]int
	// Simulated is how long the run took on its own clock, and Recovery how long
	// after the healing all that was unfinished had finished.
	Simulated, Recovery time.Duration
	// Outage is the longest that a log took to serve while a combination of faults was held in place.
	Outage time.Duration
}

// Run simulates one seed, and writes its trace to out.
func Run(seed uint64, out io.Writer, detail Detail) Result { return run(seed, 0, out, detail) }

// run is Run with a plan that loses the metadata store at least so many times.
func run(seed uint64, restores int, out io.Writer, detail Detail) Result {
	p, random := planOf(seed)
	p.Restores = max(p.Restores, restores)
	return p.run(random, tracer{out, detail})
}

func (p plan) run(random *rand.Rand, trace tracer) Result {
	w := newWorld(p, random, trace)
	w.tracef(Outline, "plan", "%+v", w.plan)
	return w.play(func() { w.await(w.outside.loop.Go(w.direct)) })
}

// A world is everything that one run simulates.
type world struct {
	// onCall is set while an operator is free for [world.callOperatorIfBlank]. Every seed has one.
	onCall bool

	clock
	dice
	tracer
	plan plan

	net      *network
	store    *store
	central  *central
	machines []*machine
	// outside is where the clients, the nemesis and the auditor run. It never fails.
	outside   *process
	processes []*process
	// unpacked counts the bytes appended since the disks were last packed.
	unpacked int
	// badClientLinks counts the faults that make the clients' links fail.
	badClientLinks int
	// unproven has the files that nodes have written for the operator, by name.
	unproven map[string][]byte

	history checker.History
	audit   *auditor
	result  Result
}

func newWorld(p plan, random *rand.Rand, trace tracer) *world {
	w := &world{dice: dice{random}, tracer: trace, plan: p, unproven: map[string][]byte{}, result: Result{Reached: map[RareEvent]int{}}}
	w.net, w.store, w.central = newNetwork(w), &store{w: w, charter: charter{history: firstHistory}}, newCentral(w)
	w.outside = w.newProcess("outside")
	w.audit = newAuditor(w)
	for range p.Nodes {
		w.addMachine()
	}
	for _, m := range w.machines {
		m.start()
	}
	return w
}

// play runs a script, and then judges the history unless an invariant broke first.
func (w *world) play(script func()) (result Result) {
	defer func() {
		if r := recover(); r != nil && r != (ended{}) {
			w.violate("a panic: %v\n%s", r, debug.Stack())
		}
		w.result.Simulated, w.detail = w.now, Silent
		result = w.result
		for _, p := range w.processes {
			p.dead = true
			p.loop.Halt()
		}
	}()
	script()
	report := w.history.Check()
	for _, v := range report.Examples {
		w.result.Violations = append(w.result.Violations, v.String())
	}
	if report.Undecided > 0 {
		w.result.Violations = append(w.result.Violations, fmt.Sprintf("porcupine ran out of time on %d calls, so they are not known to be linearizable", report.Undecided))
	}
	w.result.Reached[Acknowledged] = report.Appends
	w.result.Reached[SealInFlight] = report.SealsInFlight
	return
}

// ended is the panic that cuts a run short once it has failed.
type ended struct{}

// maxEvents is several times what the busiest sound run needs.
const maxEvents = 3_000_000

// runUntil takes one event after another until done reports true.
func (w *world) runUntil(done func() bool) {
	for !done() {
		if w.step(); w.scheduled > maxEvents {
			w.violate("the run does not settle: it has had %d events", w.scheduled)
		}
		if len(w.result.Violations) > 0 {
			panic(ended{})
		}
	}
}

func (w *world) await(t *loop.Task) { w.runUntil(func() bool { return !t.Running() }) }

// violate fails the run.
func (w *world) violate(format string, args ...any) {
	text := fmt.Sprintf(format, args...)
	w.tracef(Outline, "BROKEN", "%s", text)
	w.result.Violations = append(w.result.Violations, fmt.Sprintf("at %v: %s", w.now, text))
}

// dice make every choice of a run.
type dice struct{ *rand.Rand }

func (d dice) chance(p float64) bool { return p > 0 && d.Float64() < p }

// around is a duration with the given mean, and a long tail.
func (d dice) around(mean time.Duration) time.Duration {
	return mean/2 + time.Duration(d.ExpFloat64()*float64(mean/2))
}

// between is as likely to fall in one order of magnitude as in another.
func (d dice) between(low, high time.Duration) time.Duration {
	return time.Duration(float64(low) * math.Pow(float64(high)/float64(low), d.Float64()))
}

func pick[T any](d dice, choices ...T) T { return choices[d.IntN(len(choices))] }
