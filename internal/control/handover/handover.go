// Package handover replaces a log's open segment. It is the one way in which a log changes, for a swap,
// a failure, a deploy or a full segment. Package controller decides when, and where to.
//
// The node that is to be the next sequencer drives it, and may stop at any line:
//
//  1. It has the chain record its successor, in place of any other. A standby has done
//     so long ago. Appends still flow.
//  2. It ends the open segment, by a seal or by the sequencer's own word.
//  3. It writes the successor's begin, which says where, with appends right behind it.
//     When the begin commits, the handover is decided and appends are answered.
//     A successor on other nodes also needs the votes of its guards, which it gets meanwhile.
//  4. It records the handover in the chain.
//
// Appends wait only for steps 2 and 3, in which the metadata store has no part.
// [sequencer.State] shows what the steps do to the two sequencers, and docs/handover.md says why they are safe.
// The models are spec/successor.pml, with ONE_SUCCESSOR and DRAIN, and spec/invitation.pml.
package handover

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/log/sequencer"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// A Driver makes the handovers to one node.
type Driver struct {
	*rpc.Endpoint

	logs       *virtuallog.Logs
	peers      *health.Table
	sequencers *sequencer.Host
	logger     *slog.Logger
	witnesses  func() int // as in [health.Quorum]

	// brokenSeals says what is wrong with each protocol whose seal has failed its audit.
	brokenSeals map[string]finding.Finding
	// votes has this node's latest for each log, as a guard. See guard.go.
	votes map[*virtuallog.Log]vote

	// FewLogs is how many logs may all have files for their standbys' successors.
	FewLogs int
	// BeforeEnd, if set, must succeed before the open segment of the log with an ID is ended for a successor.
	BeforeEnd func(t *loop.Task, log uint64, next *chain.Successor) error
	// OnHandover, if set, is told of each handover that this node wins.
	OnHandover func(kind chain.Kind, pause time.Duration)
}

// New returns a node's driver.
func New(e *rpc.Endpoint, logs *virtuallog.Logs, peers *health.Table, sequencers *sequencer.Host, witnesses func() int, logger *slog.Logger) *Driver {
	d := &Driver{
		Endpoint: e, logs: logs, peers: peers, sequencers: sequencers, witnesses: witnesses, logger: logger,
		brokenSeals: map[string]finding.Finding{}, votes: map[*virtuallog.Log]vote{}, FewLogs: 64,
	}
	voteMethod.Handle(e, d.serveVote)
	logs.OnChange(d.forgetVote)
	return d
}

// A Plan is what the controller has decided about one handover.
type Plan struct {
	// Next is the successor to record. It is nil if the chain names this node's successor already.
	Next *chain.Successor
	// Origin says why. Its Retry is set if this node's last attempt failed.
	Origin chain.Origin
	// Since is when appends began to wait, if they already do.
	Since time.Time
	// Broken reports whether the open segment has stopped taking appends, and so cannot be drained.
	Broken func() bool
	// Standby chooses the standby of the new segment.
	Standby func(*chain.Segment) string
}

// A handover is one attempt.
type handover struct {
	*Driver
	Plan
	log *virtuallog.Log
	old *chain.Segment
	// end is where the old segment ends, once that has been found.
	end   *batch.Boundary
	steps stopwatch
}

// Run makes this node the sequencer of a new segment. It returns only if it
// has not succeeded, since the caller must cancel the task when a new segment opens.
func (d *Driver) Run(t *loop.Task, log *virtuallog.Log, plan Plan) error {
	h := &handover{Driver: d, Plan: plan, log: log, old: log.Chain.Open(), steps: stopwatch{last: t.Now()}}
	release := d.sequencers.TakeOver(log)
	defer release()

	if err := h.prepare(t); err != nil || !t.Running() {
		return err
	}
	prepared := log.Chain.Successor
	if prepared != nil && d.BeforeEnd != nil {
		if err := d.BeforeEnd(t, log.Chain.ID, prepared); err != nil {
			return err
		}
	}
	own := d.sequencers.Successor(log)
	if own != nil {
		own.AwaitSaved(t)
	}
	if own == nil || !own.Waiting() || log.Chain.SuccessorID() != prepared.Identity() {
		return errors.New("another node has replaced the successor")
	}
	next := *log.Chain.Successor
	next.Origin = plan.Origin

	if err := h.endOld(t, next); err != nil {
		return err
	}
	defer func() {
		if !own.Started.IsZero() {
			d.Go(func(t *loop.Task) { h.finish(t, own) })
		}
	}()
	return h.begin(t, next)
}

// prepare is step 1. A broken log is ended meanwhile, since a successor is of no use unless it can be.
func (h *handover) prepare(t *loop.Task) error {
	if h.Next == nil {
		return nil
	}
	if !h.Broken() && h.Since.IsZero() { // Otherwise the open segment has stopped, perhaps for want of those very nodes.
		h.Next.Guards = h.chooseGuards(h.old, h.Next)
	}
	err := h.record(t, h.log, h.Next, h.Broken, func() bool { return true }, func(t *loop.Task) error {
		if h.Broken() {
			return h.findEnd(t, nil)
		}
		return nil
	})
	h.steps.lap("prepare", t.Now())
	return err
}

// endOld is step 2. A segment that works is given the time to commit its batches in flight.
func (h *handover) endOld(t *loop.Task, next chain.Successor) error {
	defer func() { h.steps.lap("end", t.Now()) }()
	if h.end != nil {
		return nil
	}
	// A standby has just heard from the replicas that it is about to seal, so this is unlikely to fail.
	if h.Next == nil && !h.Origin.Retry {
		h.sequencers.Invite(h.log, &next)
	}
	if h.Broken() {
		return h.findEnd(t, nil)
	}
	return h.findEnd(t, h.log.Chain.Successor)
}

func (h *handover) findEnd(t *loop.Task, drainFor *chain.Successor) error {
	if h.Since.IsZero() {
		h.Since = t.Now()
	}
	end, err := h.EndOpen(t, h.log, h.old, drainFor)
	h.end = &end
	return err
}

// begin is step 3. Every node, this one too, takes its part from the chain that results.
func (h *handover) begin(t *loop.Task, next chain.Successor) error {
	next.Origin.Time, next.Origin.Retry = t.Now(), h.Origin.Retry || h.end.Offset == 0
	next.Standby = h.Standby(&next.Segment)
	end, err := boundary(h.log.Chain, h.old, *h.end)
	if err != nil {
		return err
	}
	var vote func(*loop.Task) error
	if len(next.Guards) > 0 {
		vote = func(t *loop.Task) error { return h.poll(t, h.log, &next, true) }
	}
	return h.sequencers.Begin(t, h.log, h.log.Chain.HandOver(end, next), h.Since, vote)
}

// boundary returns where the successor begins. That is the end which was found for the
// old segment, unless an operator has accepted a loss or the log has been trimmed meanwhile.
func boundary(c *chain.Chain, old *chain.Segment, end batch.Boundary) (batch.Boundary, error) {
	switch accepted := c.Open().AcceptedEnd; {
	case c.Successor != nil && c.Successor.AcceptedEnd != nil:
		// Its replacement would go on at the same position.
		return end, errors.New("an operator has given up the successor")
	case c.Open().Contested:
		return *accepted, nil
	case old.AcceptedEnd != nil && accepted != nil && *old.AcceptedEnd != *accepted:
		return end, errors.New("an operator has given up more of the segment meanwhile")
	case end.Position < c.Trim && accepted == nil:
		// This chain is stale, and the segment has been deleted since.
		return end, fmt.Errorf("the seal found the tail %d, below the trim point %d", end.Position, c.Trim)
	}
	return end, nil
}

// finish is step 4. Appends are flowing again, so nothing waits for it.
func (h *handover) finish(t *loop.Task, own *sequencer.Sequencer) {
	opened := own.Segment
	h.steps.lap("replay", own.Replayed)
	h.steps.lap("begin", own.Started)
	h.logger.Info("handed over", "log", h.log.Name(), "segment", opened.Number, "start", opened.Start, "protocol", opened.Placement.Protocol,
		"reason", opened.Origin.Reason, "pause", opened.Origin.Pause, slog.GroupAttrs("took", h.steps.laps...))
	if h.OnHandover != nil {
		h.OnHandover(opened.Origin.Kind, opened.Origin.Pause)
	}
	old := h.log.Chain.Segment(opened.Number - 1)
	backoff := loop.Backoff{Min: 10 * time.Millisecond, Max: time.Second}
	for h.logs.Store.Record(t, h.log.Name()) != nil {
		backoff.Wait(t)
	}
	if old != nil {
		h.auditSeal(t, h.log, old)
	}
}

// A stopwatch times the steps of a handover, so that a long pause can be explained afterwards.
type stopwatch struct {
	last time.Time
	laps []slog.Attr
}

func (w *stopwatch) lap(step string, ended time.Time) {
	w.laps = append(w.laps, slog.Duration(step, ended.Sub(w.last).Round(100*time.Microsecond)))
	w.last = ended
}
