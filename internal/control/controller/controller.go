// Package controller decides when a log needs a new segment, and where that should go.
//
// Every node runs one, and none leads the others. Two that act at once race for
// one compare-and-swap, so the rules here about who acts, and when, only save
// work and time. The handover itself is in package handover.
package controller

import (
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/control/handover"
	"github.com/switchyard-log/switchyard/internal/control/placement"
	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/log/sequencer"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// reviewEvery is the pace of the rules that depend on time. The rest run on events.
	reviewEvery = 250 * time.Millisecond
	pollEvery   = 100 * time.Millisecond
)

// A Controller looks after every log, from one node.
type Controller struct {
	*rpc.Endpoint

	logs       *virtuallog.Logs
	peers      *health.Table
	placer     *placement.Placer
	sequencers *sequencer.Host
	Handovers  *handover.Driver
	logger     *slog.Logger

	logStates []*logState // oldest first
	byLog     map[*virtuallog.Log]*logState
	// load has the number of logs whose chains name each node as their sequencer.
	load map[string]int
	// tookOver is when each node last took over a log whose sequencer was lost.
	tookOver map[string]time.Time
	// checking counts the checks of successors that are under way.
	checking int
	// swapQueues has the swap requests that this node has yet to store, oldest first.
	swapQueues map[*virtuallog.Log][]*loop.Signal

	slots slots
	sweep sweep
	// troubled is for [Controller.Problems].
	troubled *virtuallog.Checklist

	symptom    symptom
	comparison comparison

	// Witnesses returns how many other nodes a replica must reach in order to acknowledge.
	Witnesses func() int
	// BeforeDelete is called before each attempt to delete the log with an ID, whose open segment has that number.
	BeforeDelete func(t *loop.Task, log, open uint64) error
}

// A logState is the controller's state for one log.
type logState struct {
	*Controller
	log *virtuallog.Log
	// moves is the log's own penalty, for leaving sequencers that seemed slow.
	moves placement.Penalty
	// lastDropout is when a member last dropped out of a segment that this node sequenced.
	lastDropout time.Time
	preflight   preflight
	setback     setback
	ticket      *ticket

	// All of this is about the open segment, which has this ID.
	segment   uint64
	sequencer string
	handover  *loop.Task
	backoff   loop.Backoff
	// releaseSlot gives back the slot of the latest handover or upkeep.
	releaseSlot func()
	// upkeep looks after the standby. successorSince is when the successor with that ID appeared.
	upkeep         *loop.Task
	successor      uint64
	successorSince time.Time
	// stuck says why the last attempt to replace it failed, and neededSince when the first began.
	stuck       error
	neededSince time.Time
	// lostSince is when its sequencer was first found to be gone.
	lostSince time.Time
	// calmAt is when a sweep last found that it could pass over the log for a while.
	calmAt time.Time
	// readiness is the latest check of this node's successor for it.
	readiness *readiness
	// holderSought is when no holder could last be found for the next.
	holderSought time.Time
	growth       growth
	// blamed are the members that have dropped out of it.
	blamed []string
	// declined are the nodes that were asked to take over from it, and failed. The last did so at lastDeclined.
	declined     map[string]bool
	lastDeclined time.Time
	// heir is the node to which the balancer wants the log given, if any.
	heir string
	// blindTries counts those that were asked while this node could not reach the metadata store.
	blindTries int
	// heldUntil is how long it is left to a deletion. See deleting.go.
	heldUntil time.Time
}

// New starts a node's controller.
func New(e *rpc.Endpoint, logs *virtuallog.Logs, peers *health.Table, placer *placement.Placer, sequencers *sequencer.Host, logger *slog.Logger) *Controller {
	c := &Controller{
		Endpoint: e, logs: logs, peers: peers, sequencers: sequencers, logger: logger,
		swapQueues: map[*virtuallog.Log][]*loop.Signal{}, byLog: map[*virtuallog.Log]*logState{}, placer: placer,
		slots: slots{loop: e.Loop}, load: map[string]int{}, tookOver: map[string]time.Time{},
	}
	c.Handovers = handover.New(e, logs, peers, sequencers, func() int { return c.Witnesses() }, logger)
	c.troubled = logs.NewChecklist()
	logs.OnChange(c.chainChanged)
	sequencers.OnChange(func(log *virtuallog.Log) {
		c.review(log)
		c.After(max(timeouts.HalfDone, minLifetime), func() { c.review(log) })
	})
	peers.OnChange(c.reviewAll)
	e.Every(reviewEvery, c.reviewDue)
	takeOverMethod.Serve(e, c.serveTakeOver)
	serviceMethod.Serve(e, c.serveService)
	deletingMethod.Serve(e, c.serveDeleting)
	return c
}

func (c *Controller) chainChanged(log *virtuallog.Log) {
	s := c.byLog[log]
	if s == nil {
		s = &logState{Controller: c, log: log, releaseSlot: func() {}}
		s.ticket = &ticket{onTurn: s.review}
		c.byLog[log], c.logStates = s, append(c.logStates, s)
	}
	if open := log.Chain.Open(); open.ID != s.segment || log.Deleted {
		s.handover.Cancel()
		s.upkeep.Cancel()
		s.releaseSlot()
		s.ticket.withdraw()
		s.noteHandover(open)
		if s.segment != 0 && open.Origin.Kind == chain.ForTakeover && !log.Deleted {
			c.tookOver[open.Sequencer] = c.Now()
		}
		if s.sequencer != "" {
			c.load[s.sequencer]--
		}
		if !log.Deleted {
			c.load[open.Sequencer]++
		}
		*s = logState{
			Controller: c, log: log, moves: s.moves, lastDropout: s.lastDropout, preflight: s.preflight, setback: s.setback,
			ticket: s.ticket, releaseSlot: s.releaseSlot, segment: open.ID, sequencer: open.Sequencer, declined: map[string]bool{},
		}
		s.backoff = loop.Backoff{Min: 10 * time.Millisecond, Max: time.Second}
	}
	if id := log.Chain.SuccessorID(); id != s.successor {
		s.successor, s.successorSince = id, c.Now()
	}
	if log.Deleted {
		delete(c.byLog, log)
		c.logStates = slices.DeleteFunc(c.logStates, func(other *logState) bool { return other == s })
	}
	c.Soon(func() { c.review(log) })
}

func (c *Controller) review(log *virtuallog.Log) {
	if s := c.byLog[log]; s != nil {
		log.Stir()
		s.calmAt = time.Time{}
		s.review()
	}
}

func (s *logState) review() {
	s.reviewPreflight()
	if s.handover.Running() {
		return
	}
	if cause := s.assess(); cause == nil {
		s.reviewStandby()
		s.checkAhead()
	} else if u := s.urgencyOf(cause); s.slots.admit(s.ticket, u) {
		s.startAttempt(u, s.assess, func(error) {})
	}
}

func (s *logState) urgencyOf(cause *cause) urgency {
	stopped := !cause.Since.IsZero()
	stopping := s.stuck == nil && s.peers.Get(s.Name).Draining // The log stops if it is still here when this node does.
	switch {
	case cause.Reason == noProgress:
		return pressing // This is only a suspicion, and an overloaded node has it about all of its logs.
	case s.stuck == nil && (stopped || stopping) && s.log.Busy():
		return foremost
	case stopped && (s.log.InUse() || s.log.Busy()):
		return awaited
	case s.stuck == nil && (stopped || stopping || s.log.Busy() || cause.Kind == chain.ForSwap || cause.Kind == chain.ForFull):
		return pressing
	}
	return routine
}

// takeSlot counts the log's next piece of work as running, in place of its last.
func (s *logState) takeSlot(u urgency) (release func()) {
	s.releaseSlot()
	s.releaseSlot = s.slots.take(u)
	return s.releaseSlot
}

// startAttempt makes one attempt at a handover, unless its cause has gone by then. A
// new open segment cancels the attempt, whoever made it.
func (s *logState) startAttempt(u urgency, assess func() *cause, failed func(error)) {
	s.upkeep.Cancel()
	release := s.takeSlot(u)
	if s.stuck == nil {
		s.neededSince = s.Now()
	}
	s.handover = s.Go(func(t *loop.Task) {
		swapping, began := s.pendingSwap() != nil, t.Now()
		err := s.attempt(t, assess)
		release()
		if !t.Running() {
			return
		}
		failed(err)
		if errors.Is(err, handover.ErrRival) {
			err = nil
		}
		if swapping && err != nil {
			s.preflight.passed = 0 // Its protocol may have died since.
		}
		if err != nil && (s.stuck == nil || s.stuck.Error() != err.Error()) {
			s.logger.Warn("a handover failed", "log", s.log.Name(), "error", err)
		}
		s.stuck = err
		if err != nil && !s.lostSince.IsZero() && t.Since(began) > timeouts.Coping {
			// The others leave a takeover to a node that is at it. If its link is what timed out, they need a gap that outlasts their backoff.
			t.Sleep(timeouts.Stall)
		} else {
			s.backoff.Wait(t)
		}
		s.Soon(s.review)
	})
}

// Problems describes the handovers that this node has been failing to make.
func (c *Controller) Problems(t *loop.Task) []finding.Finding {
	problems := c.Handovers.Problems()
	c.troubled.Visit(t, "", func(log *virtuallog.Log) bool {
		s := c.byLog[log]
		problems = append(problems, s.preflightProblems()...)
		if err := c.logs.Store.WriteFailure(); err != nil && !c.logs.Store.Recorded(s.log.Name()) && c.Since(s.log.Opened) > timeouts.Stall {
			problems = append(problems, finding.HandoverUnrecorded.With(s.log.Name(), err))
		}
		stuck := s.stuck
		if stuck == nil && s.handover.Running() && c.Since(s.neededSince) > timeouts.Stall {
			stuck = c.logs.Store.WriteFailure()
		}
		if stuck != nil && s.assess() != nil {
			problems = append(problems, s.describeStuck(stuck))
		}
		return !s.hasWork() && c.logs.Store.Recorded(log.Name())
	})
	return problems
}

// Stuck returns why this node's last attempt to replace a log's open segment has failed, if it has.
func (c *Controller) Stuck(log *virtuallog.Log) error {
	if s := c.byLog[log]; s != nil {
		return s.stuck
	}
	return nil
}

// describeStuck says what ends a handover's failure. No swap helps a replay that cannot read a sealed segment,
// since every sequencer needs the same batches, nor an open segment whose end its replicas cannot tell.
func (s *logState) describeStuck(failure error) finding.Finding {
	c, waited := s.log.Chain, s.Since(s.neededSince).Round(time.Second)
	if errors.Is(failure, loglet.ErrUndecidable) && !errors.Is(failure, handover.ErrUnended) {
		return finding.HandoverUndecidable.With(c.Name, waited, s.Name, failure, c.Open().Start)
	}
	if errors.Is(failure, chain.ErrOutOfReach) {
		return finding.HandoverWithoutArchive.With(c.Name, waited, s.Name, failure)
	}
	if unread, ok := errors.AsType[*virtuallog.ReplayError](failure); ok {
		if sealed := c.Segment(unread.Segment); sealed != nil && sealed.End != nil {
			return finding.HandoverWithoutHistory.With(c.Name, waited, s.Name, failure, sealed.Start, sealed.End.Position)
		}
	}
	return finding.HandoverStuck.With(c.Name, waited, s.Name, failure)
}
