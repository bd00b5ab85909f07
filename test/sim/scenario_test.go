package sim

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
	"github.com/switchyard-log/switchyard/internal/control/balance"
	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// A scenario is a scripted run. It opens on a log with one entry, whose sequencer is
// n1, whose standby is n2, and whose replicas are the first nodes. The auditor
// watches it throughout, and at its end the cluster is healed, must serve again,
// and has its history checked.
type scenario struct {
	*client
	task               *loop.Task
	n1, n2, n3, n4, n5 *machine
	// mends end the faults that the scenario began.
	mends []func()
	// sendings are the appends that it has started.
	sendings []sending
	// over is set by a scenario that has given up entries, after which the log cannot be read through.
	over bool
}

// A setting is the cluster of a scenario. The zero value is three nodes.
type setting struct {
	nodes, replicas int
	zones           int
	lopsided        bool
	limits          dedup.Limits
	upkeep          repair.Options
	balance         balance.Options
	// large is set for a scenario that is too slow to run more than once.
	large bool
	// relaying is as in a plan, and busy is set for a scenario with a steady load.
	relaying, busy bool
	// timed is set for a scenario that counts fsyncs.
	timed bool
	// memos is set if the machines keep them. A node that is killed then finds its own, and one that loses power does not.
	memos bool
	// commit is the log's commit rule, if the scenario is about one.
	commit string
	// version is the cluster version to start at, if not the newest.
	version version.Version
	// firstSeed is for a scenario that is known to go otherwise with later seeds.
	firstSeed uint64
}

// withoutWitnesses is a cluster in which a commit takes one fsync and one round trip, since two of its nodes must be able to serve alone.
func withoutWitnesses(nodes int) setting { return setting{nodes: nodes, zones: 3, lopsided: true} }

// tell runs a script with several seeds, which vary its timing. If the setting names no commit rule,
// and has enough nodes for the rules to differ, it does so under the default and then under the witnessed rule.
func tell(t *testing.T, in setting, script func(*scenario)) {
	t.Helper()
	if tellUnder(t, in, script); in.commit == "" && in.nodes >= 5 {
		in.commit = api.CommitWitnessed
		tellUnder(t, in, script)
	}
}

// tellUnder is [tell] under the setting's rule alone, or else under the default.
func tellUnder(t *testing.T, in setting, script func(*scenario)) {
	t.Helper()
	if in.limits == (dedup.Limits{}) {
		in.limits = dedup.DefaultLimits
	}
	p := plan{
		Nodes: max(3, in.nodes), Zones: in.zones, Lopsided: in.lopsided, Limits: in.limits, Latency: 300 * time.Microsecond, DiskLatency: time.Millisecond,
		Relaying: in.relaying, Upkeep: in.upkeep, Balance: in.balance, Vouching: true, Memos: in.memos, Scrutiny: 1, InitialVersion: in.version,
	}
	if in.busy {
		p.Scrutiny = 0.02 // Each check reads the whole segment, and these scenarios have thousands of commits.
	}
	if in.timed {
		p.ExtraOpenFiles, p.ExtraCacheBytes, p.Scrutiny = 100, 1<<20, 0.02
	}
	for seed := range uint64(3) {
		var trace bytes.Buffer
		w := newWorld(p, rand.New(rand.NewPCG(in.firstSeed+seed, 0)), tracer{&trace, Detail(*detailFlag)})
		result := w.play(func() {
			w.await(w.outside.loop.Go(func(task *loop.Task) {
				defer task.After(5*time.Minute, func() { w.violate("the scenario is stuck") })()
				s := begin(w, task, cmp.Or(in.replicas, 3), in.commit)
				if script(s); s.over {
					return
				}
				s.heal()
				s.finish(task, s.staying(), nil)
			}))
		})
		if len(result.Violations) > 0 {
			t.Fatalf("under the %s rule: %s\n%s", cmp.Or(in.commit, "default"), strings.Join(result.Violations, "\n"), &trace)
		}
		if in.large {
			return
		}
	}
}

func begin(w *world, task *loop.Task, replicas int, commit string) *scenario {
	s := &scenario{client: w.newClient("log"), task: task}
	s.n1, s.n2, s.n3, s.n4, s.n5 = w.machine("n1"), w.machine("n2"), w.machine("n3"), w.machine("n4"), w.machine("n5")
	s.wait(100 * time.Millisecond)
	request := chain.SwapRequest{ID: 1, Commit: commit, Layout: chain.Layout{Replicas: replicas}}
	for _, m := range w.machines[:replicas] {
		request.Nodes = append(request.Nodes, m.name)
	}
	s.succeed(s.create(task, s.n1, request))
	s.write(s.n2)
	s.wait(3 * vouch.Tick)
	return s
}

func (s *scenario) heal() {
	for _, mend := range s.mends {
		mend()
	}
	for _, m := range s.machines {
		m.start()
	}
}

func (s *scenario) expect(ok bool, format string, args ...any) {
	if !ok {
		s.violate(format, args...)
		s.wait(forever)
	}
}

func (s *scenario) succeed(err error) { s.expect(err == nil, "%v", err) }

func (s *scenario) wait(d time.Duration) { s.task.Sleep(d) }

// soon waits up to a limit of simulated time for something to be so.
func (s *scenario) soon(limit time.Duration, what string, so func() bool) {
	for began := s.now; !so(); s.wait(time.Millisecond) {
		s.expect(s.now-began < limit, "after %v it is still not so that %s", limit, what)
	}
}

// awaitSegment waits until the segment with a number has been opened.
func (s *scenario) awaitSegment(number uint64) {
	s.soon(3*time.Second, "the log has been handed over", func() bool { return s.chain().Open().Number >= number })
}

// waitsForTheOperator requires something not to happen by itself, and then to follow from what the status at a machine advises.
func (s *scenario) waitsForTheOperator(at *machine, what string, so func() bool) {
	s.wait(5 * time.Second)
	s.expect(!so(), "%s, though a disk could be an older copy", what)
	defer s.keepVouching([]*machine{at}).Cancel()
	s.soon(15*time.Second, what, so)
}

func (s *scenario) hasOpened(number uint64) func() bool {
	return func() bool { return s.chain().Open().Number >= number }
}

// open is the dossier of the open segment.
func (s *scenario) open() *dossier { return s.audit.dossiers[s.chain().Open().Placement.ID] }

// A sending is an append that is sent through one machine until it has its answer.
type sending struct {
	*appending
	writer *writer
	task   *loop.Task
}

func (a sending) answered() bool { return a.answer != nil }

func (a sending) position() batch.Position { return batch.Position(a.answer.Value) }

// send starts a new writer's append, and gives it a moment to get as far as it can.
func (s *scenario) send(m *machine) sending {
	defer s.wait(20 * time.Millisecond)
	return s.start(m)
}

// start is send without that moment.
func (s *scenario) start(m *machine) sending {
	w := s.newWriter(true)
	a := sending{appending: w.add(checker.Batch{Entries: 1}, 0), writer: w}
	a.task = s.task.Go(func(t *loop.Task) {
		for !w.flush(t, m, forever) {
		}
	})
	s.sendings = append(s.sendings, a)
	return a
}

func (s *scenario) awaitAnswer(a sending) {
	s.soon(3*time.Second, "the append has its answer", a.answered)
}

// write is send, and waits for the answer.
func (s *scenario) write(m *machine) sending {
	a := s.send(m)
	s.awaitAnswer(a)
	return a
}

// retry sends an append once more, and returns the answer to that.
func (s *scenario) retry(a sending, m *machine) dedup.Answer {
	a.answer = nil
	a.writer.send(s.task, m, forever, a.appending)
	s.expect(a.answered(), "the retry got no answer")
	return *a.answer
}

func (s *scenario) swapTo(protocol string, nodes ...string) {
	s.succeed(s.swap(s.task, s.machine(s.chain().Open().Sequencer), chain.SwapRequest{Layout: chain.Layout{Protocol: protocol}, Nodes: nodes}, forever))
}

// trimAll trims to the tail, and waits until only the open segment is left.
func (s *scenario) trimAll(m *machine) {
	s.succeed(s.trim(s.task, m, s.tail, forever))
	s.soon(3*time.Second, "the sealed segments are dropped", func() bool { return s.chain().Segments.Len() == 1 })
}

// seal has a node seal the open segment, and go no further.
func (s *scenario) seal(m *machine) batch.Boundary {
	end, err := s.trySeal(s.task, m)
	s.succeed(err)
	return end
}

func (s *scenario) trySeal(t *loop.Task, m *machine) (batch.Boundary, error) {
	return askLog(t, s.client, m, forever, func(t *loop.Task, _ *node, log *virtuallog.Log) (batch.Boundary, error) {
		return log.Seal(t, log.Chain.Open())
	})
}

// messages matches those of a method between two parties. A blank matches all.
func messages(method, from, to string) func(*message) bool {
	return func(m *message) bool {
		return (method == "" || m.method == method) && (from == "" || m.from == from) && (to == "" || m.to == to)
	}
}

// mending returns a mend that may be called once by the scenario, and is at its end otherwise.
func (s *scenario) mending(mend func()) func() {
	once := func() {
		if f := mend; f != nil {
			mend = nil
			f()
		}
	}
	s.mends = append(s.mends, once)
	return once
}

func (s *scenario) hold(match func(*message) bool) (release func()) {
	return s.mending(s.net.hold(match))
}

func (s *scenario) drop(match func(*message) bool) (mend func()) { return s.mending(s.net.drop(match)) }

func (s *scenario) pause(m *machine) (resume func()) { return s.mending(m.node.paused.close(&s.clock)) }

func (s *scenario) stallDisk(m *machine) (resume func()) {
	return s.mending(m.node.stalled.close(&s.clock))
}

// depose cuts a node off from everything but the replicas' appends and tail checks.
// So it is replaced, never hears so, and can still try to act as the sequencer.
func (s *scenario) depose(m *machine) (release func()) {
	return s.hold(func(x *message) bool {
		return across(m.name)(x) && !strings.HasPrefix(x.method, "quorum.append") && !strings.HasPrefix(x.method, "quorum.check")
	})
}

// at calls f as the first message that matches is sent, and loses that message if f says so.
func (s *scenario) at(match func(*message) bool, f func() (lose bool)) {
	var remove func()
	remove = s.mending(s.net.addRule(func(m *message) bool {
		if !match(m) {
			return false
		}
		remove()
		return f()
	}))
}

// inBackground starts f, whose failure is part of the scenario.
func (s *scenario) inBackground(f func(*loop.Task) error) *loop.Task {
	return s.task.Go(func(t *loop.Task) { _ = f(t) })
}
