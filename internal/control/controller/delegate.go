package controller

import (
	"cmp"
	"errors"
	"slices"

	"github.com/switchyard-log/switchyard/internal/control/placement"
	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

var takeOverMethod = rpc.Method[takeOverRequest, rpc.Nothing]{Name: "controller.takeover"}

type takeOverRequest struct {
	Log     string
	Segment uint64
	Kind    chain.Kind
	Reason  string
	Busy    bool
	// Tried is the ID of the last swap request that has passed its preflight.
	Tried uint64
	// Blind is set if the sequencer cannot reach the metadata store. Perhaps no node can.
	Blind bool `cbor:",omitempty"`
}

// nextSequencer names the node that should drive the handover. A sequencer gives its log away if it
// works, or if it has failed to mend the log before. Anyone else keeps the pause short by staying put.
func (s *logState) nextSequencer(cause *cause) string {
	own := s.sequencers.Sequencer(s.log)
	if own == nil {
		return cmp.Or(cause.Heir, s.Name)
	} else if own.Err != nil && cause.Kind != chain.ForSlow {
		return s.Name
	}
	if request := s.pendingSwap(); request != nil && len(request.Nodes) > 0 {
		if name := request.Nodes[0]; s.placer.Health(name) <= placement.OnProbation && !s.declined[name] {
			return name
		}
	}
	if cause.Heir != "" {
		return cause.Heir
	}
	if cause.Kind == chain.ForSlow {
		defer s.pardon()
		return cmp.Or(s.relief(own), s.rescuer(own), s.Name)
	}
	if name := s.pinnedSequencer(); name != "" && (name != s.Name || !slices.Contains(own.Failing(), s.Name)) {
		return name
	}
	// The sequencer's node holds a copy of every segment, so it must not be left to fill up.
	// If that copy has dropped out, a new segment here would only have the same fault.
	leave, free := s.degraded(s.Name) != nil || slices.Contains(own.Failing(), s.Name), s.peers.Get(s.Name).Free
	for _, c := range s.possibleSuccessors() {
		roomier := cause.Kind == chain.ForFull && c.Free/2 > free && s.placer.Penalty(c.Node).Clean(s.Now())
		if c.Eligible() && !s.declined[c.Node] && (leave || roomier) {
			return c.Node
		}
	}
	return s.lastResort()
}

// remedy names the node to which this one, if it is stopping, gives the log when none is eligible. Failing that it names this one.
func (s *logState) lastResort() string {
	if s.peers.Get(s.Name).Draining {
		for _, c := range s.placer.Candidates(s.log.Chain.Open().Standby) {
			if c.Usable() && !s.declined[c.Node] {
				return c.Node
			}
		}
	}
	return s.Name
}

func (s *logState) delegate(t *loop.Task, to string, cause *cause) error {
	s.peers.Quicken()
	request := &takeOverRequest{s.log.Name(), s.segment, cause.Kind, cause.Reason, s.busy(), s.preflight.passed, false}
	call := loop.Spawn(t, func(t *loop.Task) (*rpc.Nothing, error) {
		return takeOverMethod.Call(t, s.Endpoint, to, request, s.peers.Stretch(timeouts.Delegation))
	})
	for asked := s.peers.Get(to).Incarnation; !call.DoneWithin(t, pollEvery/4); {
		s.peers.Quicken()
		if p := s.peers.Get(to); p.Down || asked != 0 && p.Up && p.Incarnation != asked {
			return errors.New(to + " was lost while taking over")
		}
	}
	_, err := call.Wait(t)
	if err != nil {
		s.declined[to], s.lastDeclined = true, t.Now()
	}
	return err
}

// delegateBlindly has a sequencer that cannot reach the metadata store ask another node to make the handover that is due.
// Nobody else would, since the log still serves. A failure is not held against that node.
func (s *logState) delegateBlindly(t *loop.Task, cause *cause) {
	if s.sequencers.Sequencer(s.log) == nil {
		return
	}
	var preferred []string
	if request := s.pendingSwap(); request != nil {
		preferred = s.usable(request)
	}
	others := slices.DeleteFunc(s.placer.Candidates(append(preferred, s.log.Chain.Open().Standby)...), func(c placement.Candidate) bool {
		return c.Node == s.Name || !c.Eligible()
	})
	if len(others) > 0 {
		request := &takeOverRequest{s.log.Name(), s.segment, cause.Kind, cause.Reason, s.busy(), s.preflight.passed, true}
		_, _ = takeOverMethod.Call(t, s.Endpoint, others[s.blindTries%len(others)].Node, request, s.peers.Stretch(timeouts.Delegation))
		s.blindTries++
	}
}

// serveTakeOver answers when this node has failed to take over, or the chain has moved on.
func (c *Controller) serveTakeOver(t *loop.Task, from string, req *takeOverRequest) (*rpc.Nothing, error) {
	log, err := c.logs.Find(t, req.Log)
	// While the store is down an attempt could only fail, and a standby's failover would have to wait for that.
	if err == nil && (req.Blind || log.Chain.Open().ID != req.Segment) {
		log, err = c.logs.Latest(t, req.Log)
	}
	if err != nil {
		return nil, err
	}
	if s := c.byLog[log]; s != nil && s.segment == req.Segment && !s.handover.Running() {
		if req.Kind == chain.ForSlow {
			c.placer.Charge(from, log.Chain.Open().Incarnation, placement.SlowSequencer) // Before the replicas are chosen.
		}
		s.preflight.passed = req.Tried
		// The node that asks has waited for a slot already. If it waited here too, two nodes could wait for each other.
		s.startAttempt(routine, func() *cause { return &cause{Kind: req.Kind, Reason: req.Reason, Busy: req.Busy} }, func(failure error) {
			err = failure
			log.Changed.Broadcast()
		})
	}
	for err == nil && !log.Deleted && log.Chain.Open().ID == req.Segment {
		if !log.Changed.WaitFor(t, c.peers.Stretch(timeouts.Delegation)) {
			return nil, loop.ErrTimeout
		}
	}
	return &rpc.Nothing{}, err
}
