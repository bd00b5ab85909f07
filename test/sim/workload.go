package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// A workload is the clients of one log.
type workload struct {
	*client
	followers []*follower
	stalled   []*loop.Task
	// tasks end by themselves once stopping is set, and their appends have final answers.
	tasks    []*loop.Task
	stopping bool
	// reachable are the machines that clients use.
	reachable []*machine
}

func (l *workload) start() {
	l.reachable = l.machines
	for range l.plan.Writers {
		l.tasks = append(l.tasks, l.outside.loop.Go(l.write))
	}
	for range 1 + l.IntN(2) {
		l.followers = append(l.followers, l.follow(l.anyMachine()))
	}
	if l.plan.Tags {
		l.startTags()
	}
	if l.plan.Stripes {
		for range 1 + l.IntN(3) {
			l.followers = append(l.followers, l.followByStripes(l.anyMachine(), func(m *machine) bool { return slices.Contains(l.reachable, m) }))
		}
	}
	l.every(l.plan.ReadGap, func(t *loop.Task) { _, _ = l.checkTail(t, l.anyMachine(), l.drawTimeout()) })
	l.every(l.plan.ReadGap, l.checkSequencersTail)
	l.every(2*l.plan.ReadGap, l.readSome)
	l.every(4*l.plan.ReadGap, l.readBack)
	l.every(2*l.plan.ReadGap, func(t *loop.Task) { l.askChain(t, l.anyMachine(), l.drawTimeout()) })
	l.startGreed()
	l.every(l.plan.TrimGap, l.trimSome)
	l.keepCursors()
	if l.plan.Restores == 0 { // A restore may lose the cursor, and bring back the policy.
		l.every(l.plan.SlipGap, l.slip)
	}
	l.every(l.plan.MoveGap, l.moveSome)
	for range 1 + l.IntN(2) {
		l.every(l.plan.SwapGap, func(t *loop.Task) { _ = l.swap(t, l.anyMachine(), l.drawSwapRequest(), l.drawTimeout()) })
	}
}

func (l *workload) every(gap time.Duration, f func(*loop.Task)) {
	if gap > 0 {
		l.tasks = append(l.tasks, l.outside.loop.Go(func(t *loop.Task) {
			for t.Sleep(l.around(gap)); !l.stopping; t.Sleep(l.around(gap)) {
				f(t)
			}
		}))
	}
}

func (l *workload) anyMachine() *machine { return pick(l.dice, l.reachable...) }

// drawTimeout is at times so short that a retry races the attempt before it.
func (l *workload) drawTimeout() time.Duration {
	if l.stopping {
		return time.Second
	}
	return l.between(5*time.Millisecond, 800*time.Millisecond)
}

func (w *world) drawSwapRequest() chain.SwapRequest {
	request := chain.SwapRequest{Layout: chain.Layout{
		Protocol: pick(w.dice, w.plan.Protocols...), Replicas: pick(w.dice, w.plan.Replicas...),
		Stripes: 2 + w.IntN(2), SegmentBytes: w.plan.SegmentBytes,
	}}
	for _, i := range w.Perm(len(w.machines))[:w.IntN(3)] {
		request.Nodes = append(request.Nodes, w.machines[i].name)
	}
	if len(w.plan.CommitRules) > 0 {
		request.Commit = pick(w.dice, w.plan.CommitRules...)
	}
	if w.plan.Compress {
		request.Compress = pick(w.dice, api.CompressZstd, api.CompressZstd, api.CompressZstd, api.CompressNone)
	}
	request.Pin = new(len(request.Nodes) > 0 && w.chance(0.3))
	return request
}

func (l *workload) write(t *loop.Task) {
	var w *writer
	for m := l.anyMachine(); !l.stopping; {
		if brief := l.plan.Limits.Window < forever; w == nil || w.expired || l.chance(0.05) || brief && l.chance(0.3) {
			w = l.newWriter(l.chance(0.8))
			w.forgetful, w.pipelined, w.token.Named = l.chance(0.5), l.chance(0.7), w.token.Named || l.chance(0.3)
		}
		for range 1 + l.IntN(l.plan.Window) {
			w.add(l.drawBatch(), l.plan.EntryBytes)
		}
		for sent := l.now; !w.flush(t, m, l.drawTimeout()); sent = l.now {
			if m = l.anyMachine(); l.now-sent < time.Millisecond {
				t.Sleep(5 * time.Millisecond) // A refusal takes almost no simulated time.
			}
		}
		if old := pick(l.dice, w.sent...); l.chance(0.1) {
			w.send(t, l.anyMachine(), l.drawTimeout(), old)
		} else if l.chance(0.05) && old.answer != nil && old.answer.Code != api.Error_EXPIRED {
			_ = w.reuse(t, l.anyMachine(), l.drawTimeout(), old)
		}
		// The load gathers where it matters, and leaves the rest of the run cheap.
		if l.audit.handingOver.WaitFor(t, l.around(l.plan.AppendGap)) {
			t.Sleep(l.around(l.plan.DiskLatency))
		}
	}
}

func (l *workload) drawBatch() checker.Batch {
	b := checker.Batch{Entries: pick(l.dice, 1, 1, 1, 2, 5)}
	if !l.plan.Conditions {
		return b
	}
	if b.Fence = l.fence; l.chance(0.05) {
		b.Fence, b.Entries = l.fence+1, l.IntN(2)
	}
	if l.chance(0.3) {
		b.ExpectTail = new(uint64(l.tail))
	}
	return b
}

// checkSequencersTail asks a node that has been a sequencer lately, and may not know that it no longer is.
func (l *workload) checkSequencersTail(t *loop.Task) {
	segments := slices.Collect(l.chain().Segments.All())
	if m := l.machine(pick(l.dice, segments[max(0, len(segments)-3):]...).Sequencer); slices.Contains(l.reachable, m) {
		_, _ = l.checkTail(t, m, l.drawTimeout())
	}
}

func (l *workload) readSome(t *loop.Task) {
	var r gateway.Range
	from := batch.Position(l.Uint64N(uint64(l.tail) + 3))
	if l.chance(0.5) {
		from = l.tail - min(l.tail, batch.Position(l.IntN(10)))
	}
	if l.chance(0.9) {
		r.From = &from
	}
	if r.From == nil || from+30 < l.tail || l.chance(0.5) {
		r.To = new(from + batch.Position(l.IntN(20)))
	}
	_ = l.read(t, l.anyMachine(), r, l.drawTimeout(), new(batch.Position))
}

func (l *workload) trimSome(t *loop.Task) {
	l.showChain()
	_ = l.trim(t, l.anyMachine(), l.tail-min(l.tail, batch.Position(pick(l.dice, 0, 1, 10, 50))), l.drawTimeout())
}

// moveSome sends sealed segments elsewhere, or changes its mind about that.
func (l *workload) moveSome(t *loop.Task) {
	to := chain.Destination{Protocol: pick(l.dice, "quorum", "striped", centralName, archiveName, "")}
	before := new(batch.Position(l.Uint64N(uint64(l.tail) + 1)))
	if l.chance(0.5) {
		before = nil
	}
	l.tracef(Calls, l.name, "move to %q", to.Protocol)
	l.operate(t, func(t *loop.Task, e *engine.Engine) error {
		_, err := e.MoveSegments(t, l.name, to, before, "")
		return err
	})
}

// operate makes an operator's call. Only the auditor judges what comes of it.
func (l *workload) operate(t *loop.Task, f func(*loop.Task, *engine.Engine) error) {
	_, _ = ask(t, l.anyMachine(), l.drawTimeout(), func(t *loop.Task, n *node) (any, error) { return nil, f(t, n.engine) })
}

// churn makes and deletes logs under one name, and appends to whichever has it.
func (l *workload) churn() {
	const name = "scratch"
	request := l.drawSwapRequest()
	l.every(l.plan.DeleteGap, func(t *loop.Task) {
		if request.ID == 0 || l.chance(0.5) { // Otherwise it is a retry, perhaps of one that was made and deleted.
			request.ID = t.NewID()
		}
		request := request
		l.operate(t, func(t *loop.Task, e *engine.Engine) error { return e.CreateLog(t, name, request) })
	})
	l.every(2*l.plan.DeleteGap, func(t *loop.Task) {
		l.operate(t, func(t *loop.Task, e *engine.Engine) error { return e.DeleteLog(t, name, t.NewID()) })
	})
	l.every(l.plan.DeleteGap/8, (&tenant{workload: l, ref: engine.Ref{Name: name}}).step)
	l.every(l.plan.DeleteGap/2, func(t *loop.Task) {
		l.operate(t, func(t *loop.Task, e *engine.Engine) error {
			log := e.Logs.Get(name)
			if log == nil {
				return nil
			}
			current := l.audit.truth.Chain(name)
			deleted := current == nil || current.ID != log.Chain.ID
			l.reachIf(StaleLog, deleted)
			record := batch.Record{Writer: batch.NameWriter("", fmt.Sprint(t.NewID())), HasEpoch: true, Epoch: uint64(log.CommitPoint().Position)}
			e.Gateway.Append(log, []batch.Record{record}, func(_ []dedup.Answer, err error) {
				if err == nil && deleted {
					l.violate("%s answered an append that was sent after its log had been deleted", e.Name)
				}
			})
			return nil
		})
	})
}
