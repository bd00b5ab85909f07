package controller

import (
	"errors"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/control/placement"
	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/log/sequencer"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A log's standby follows its deduplication table, and keeps a successor recorded for itself. So it
// can take over from a lost sequencer at once, even while the metadata store is down.
//
// Nobody else can hand over without ending that successor, which takes its majority or the standby's
// word. The successor is therefore placed on the open segment's own nodes: whoever can seal the one can
// seal the other. And where there is a node to spare, the standby holds no copy, so that a sequencer
// which has lost all its replicas can still have the standby's word and leave them.

// reviewStandby has the sequencer replace a standby that is ineligible, and the standby record its successor.
func (s *logState) reviewStandby() {
	if s.upkeep.Running() {
		return
	}
	var work func(*loop.Task) error
	if better := s.betterStandby(); better != "" {
		open := s.log.Chain.Open()
		work = func(t *loop.Task) error {
			return s.log.Update(t, func(c *chain.Chain) (*chain.Change, error) {
				if now := c.Open(); now.ID == open.ID && now.Standby == open.Standby {
					return c.Amend(now, func(s *chain.Segment) { s.Standby = better }), nil
				}
				return nil, nil
			})
		}
	} else if s.lacksSuccessor() {
		work = s.prepareTakeover
	} else {
		return
	}
	u := routine
	if s.log.Busy() {
		u = pressing
	}
	if !s.slots.admit(s.ticket, u) {
		return
	}
	release := s.takeSlot(u)
	s.upkeep = s.Go(func(t *loop.Task) {
		err := work(t)
		release()
		if err != nil { // A failover then goes by way of the store, so it is only slower.
			t.Sleep(timeouts.Abandoned)
		}
	})
}

// betterStandby names the node that this one, if it is the sequencer, should have as its standby in place of an ineligible one.
func (s *logState) betterStandby() string {
	own, open := s.sequencers.Sequencer(s.log), s.log.Chain.Open()
	if own == nil || own.Err != nil || open.Standby != "" && s.placer.Health(open.Standby) < placement.Degraded || !s.peers.Acquainted() {
		return ""
	}
	if p := s.peers.Get(open.Standby); p.Lost && p.Up {
		return "" // No append waits for a standby, so it is given until its link is down.
	}
	if better := s.placer.ChooseStandby(open); better != "" && s.placer.Health(better) < placement.Degraded {
		return better
	}
	return ""
}

// lacksSuccessor reports whether this node is the standby of a working segment, and has no successor ready for it.
func (s *logState) lacksSuccessor() bool {
	c, own := s.log.Chain, s.sequencers.Successor(s.log)
	open := c.Open()
	switch {
	case open.Standby != s.Name || open.Restored != nil || open.AcceptedEnd != nil || s.peers.Lost(open.Sequencer, open.Incarnation, s.log.Opened):
		return false
	case slices.Equal(open.Placement.Nodes(), []string{open.Sequencer}):
		return false // The only copy would be lost with the sequencer.
	case open.Placement.Protocol == metastore.EtcdProtocol:
		// Any node may become a member of the etcd protocol, the standby too. If it were then lost
		// with that cluster's majority, nobody could end its successor, and the log could not leave.
		return false
	case own != nil:
		// Whoever has closed this node's successor is about to record another, and must not be raced.
		return own.Err != nil && s.Since(own.Stopped) > timeouts.Abandoned || own.Waiting() && s.leavesOutWriter(own.Segment, open)
	}
	return c.Successor == nil || s.Since(s.successorSince) > timeouts.Abandoned
}

// leavesOutWriter reports whether a successor is sealed to a replica that is up and takes part in the open segment. The standby
// took it for down, or had not heard of its restart. Nothing else would mend that, since the open segment is sound.
func (s *logState) leavesOutWriter(successor, open *chain.Segment) bool {
	return slices.ContainsFunc(successor.Placement.AllMembers(), func(m loglet.Member) bool {
		p := s.peers.Get(m.Node)
		if !p.Up || m.Incarnation == p.Incarnation {
			return false
		}
		node, _ := s.logs.Store.Node(m.Node)
		writes := func(other loglet.Member) bool { return other.Node == m.Node && other.Incarnation == p.Incarnation }
		return node.AdmittedWith(p.Disk) && slices.ContainsFunc(open.Placement.AllMembers(), writes)
	})
}

func (s *logState) prepareTakeover(t *loop.Task) error {
	if err := s.logs.Store.Record(t, s.log.Name()); err != nil || !s.lacksSuccessor() {
		return err
	}
	open := s.log.Chain.Open()
	holders := open.Placement.Nodes()
	candidates := slices.DeleteFunc(s.placer.Candidates(holders...), func(n placement.Candidate) bool {
		return len(holders) > 0 && !slices.Contains(holders, n.Node)
	})
	segment, _, err := s.placer.Plan(s.log.Chain.Layout, candidates, chain.Origin{})
	if err != nil {
		return err
	}
	segment.ID = s.log.Chain.Mark(segment.ID)
	segment.Sequencer, segment.Incarnation, segment.Placement.Busy = s.Name, s.peers.Get(s.Name).Incarnation, s.busy()
	return s.Handovers.RecordSuccessor(t, s.log, &chain.Successor{Segment: segment, Layout: s.log.Chain.Layout}, s.broken)
}

// standbyIsReady reports whether this node has a successor that would take appends now.
func (s *logState) standbyIsReady(t *loop.Task) bool {
	own := s.waitingSuccessor()
	if own == nil {
		return false
	}
	for check := s.checkSuccessor(own); ; check.ended.Wait(t) {
		if check.done {
			return check.open && own.Waiting()
		}
	}
}

func (s *logState) waitingSuccessor() *sequencer.Sequencer {
	own := s.sequencers.Successor(s.log)
	if own == nil || !own.Waiting() || own.Segment.Origin.Kind != "" || s.log.Chain.Successor.AcceptedEnd != nil {
		return nil
	}
	return own
}

const (
	// readinessLasts is how long after its start a check of a successor stands for a new one. It spans the votes of one verdict.
	readinessLasts = 3 * time.Millisecond
	// maxChecksAhead keeps a false alarm about the sequencer of thousands of logs from causing a flood.
	maxChecksAhead = 16
)

// A readiness is one check that a successor's loglet is open.
type readiness struct {
	of         *sequencer.Sequencer
	began      time.Time
	done, open bool
	ended      loop.Signal
}

// checkAhead checks the successor of a log in use while the votes against its sequencer come in, so that a takeover need not wait for that round trip.
func (s *logState) checkAhead() {
	if open := s.log.Chain.Open(); open.Standby == s.Name && s.peers.Get(open.Sequencer).Doubted() && s.log.InUse() && s.checking < maxChecksAhead {
		if own := s.waitingSuccessor(); own != nil {
			s.checkSuccessor(own)
		}
	}
}

// checkSuccessor returns a check that has only just begun.
func (s *logState) checkSuccessor(own *sequencer.Sequencer) *readiness {
	if last := s.readiness; last != nil && last.of == own && s.Since(last.began) < readinessLasts {
		return last
	}
	check := &readiness{of: own, began: s.Now()}
	s.readiness = check
	s.checking++
	s.Go(func(t *loop.Task) {
		protocol, err := s.logs.Protocols.Loglet(own.Segment.Placement.Protocol)
		check.open = err == nil && protocol.CheckOpen(t, own.Segment.Placement) == nil
		check.done = true
		s.checking--
		check.ended.Broadcast()
	})
	return check
}

// fewSegments is how many a busy log may have and still stay on its nodes when it rolls. One that keeps more is spread over the cluster.
const fewSegments = 32

// planNext places the segment with which this node would take over.
func (s *logState) planNext(cause *cause, request *chain.SwapRequest) (*chain.Successor, error) {
	layout, preferred := s.log.Chain.Layout, []string{s.Name}
	if request != nil {
		layout, preferred = request.Layout, append(preferred, s.usable(request)...)
	} else if s.hasFailed(s.log.Chain.Swap) {
		// The swap's nodes may be why it failed. They hold nothing of the log, and so would otherwise be a likely choice again.
		preferred = append(preferred, slices.DeleteFunc(s.log.Chain.Open().Placement.Nodes(), func(name string) bool {
			return s.placer.Health(name) != placement.Healthy
		})...)
	}
	if layout.Replicas == 1 { // The swap request may have been made before an earlier one gave the log more.
		layout.Replicas = s.log.Chain.Layout.Replicas
	}
	candidates := s.placer.CandidatesFor(layout.Pin, preferred...)
	if len(candidates) == 0 || candidates[0].Node != s.Name {
		return nil, errors.New("this node is not in the cluster")
	}
	busy := cause.Busy || s.busy()
	if open := s.log.Chain.Open(); cause.Kind == chain.ForFull && request == nil && busy && s.log.Chain.Segments.Len() <= fewSegments {
		placement.KeepReplicas(candidates, layout.Replicas, open.Placement.Nodes())
	}
	if standby := s.log.Chain.Open().Standby; !slices.Contains(preferred, standby) {
		placement.SpareStandby(candidates, layout.Replicas, standby)
	}
	var keptHolders []string
	if busy {
		keptHolders = s.log.Chain.Open().Placement.HolderNodes()
	}
	segment, _, err := s.placer.Plan(layout, candidates, chain.Origin{Kind: cause.Kind}, keptHolders...)
	segment.ID = s.log.Chain.Mark(segment.ID)
	segment.Placement.Busy = busy
	return &chain.Successor{Segment: segment, Layout: layout}, err
}
