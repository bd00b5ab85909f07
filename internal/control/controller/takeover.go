package controller

import (
	"fmt"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/log/sequencer"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

// Package health says whether a sequencer is lost. This file says which node then takes over, and when.

// longestTurn bounds the wait for a node that takes over other logs, and never this one.
const longestTurn = 20 * timeouts.Turn

// assessOther says whether this node should take the log from a sequencer on another.
func (s *logState) assessOther() *cause {
	open := s.log.Chain.Open()
	quorum := health.Quorum{Replicas: open.Placement.Nodes(), Witnesses: s.Witnesses}
	verdict := s.peers.Judge(open.Sequencer, open.Incarnation, s.log.Opened, quorum)
	if verdict == health.Keep {
		if !s.lostSince.IsZero() {
			s.lostSince = time.Time{}
			s.backoff.Reset() // False alarms must not delay the answer to a true one.
		}
		if troubled := s.log.Troubled(); troubled > timeouts.Probe && s.peers.Get(open.Sequencer).Up {
			return &cause{Kind: chain.ForFailure, Reason: noProgress, Since: s.Now().Add(-troubled), Unconfirmed: true}
		} else if s.log.Service() == virtuallog.Starved {
			return &cause{Kind: chain.ForFailure, Reason: noProgress, Unconfirmed: true, OnlyStarved: true}
		}
		return nil
	}
	if s.lostSince.IsZero() {
		s.lostSince = s.Now()
	}
	if s.Since(s.lostSince) < s.turn(quorum) {
		return nil
	}
	since := s.lostSince
	if last := s.LastHeard(open.Sequencer); last.Before(since) && s.Since(last) < time.Second {
		since = last
	}
	return &cause{Kind: chain.ForTakeover, Reason: fmt.Sprintf("sequencer %s was lost", open.Sequencer), Since: since, Unconfirmed: verdict == health.Unheard}
}

// turn is how long this node leaves a takeover to those that are before it in line and could serve:
// the standby, the replicas, and then anyone.
//
// The first of those may have thousands of logs in its own line. Its turn goes on while it is taking those over,
// since a node that joined in would begin with the very logs that the first is about to reach, and each would end the other's successors.
func (s *logState) turn(quorum health.Quorum) (wait time.Duration) {
	open := s.log.Chain.Open()
	line := append([]string{open.Standby}, quorum.Replicas...)
	for _, p := range s.peers.All() {
		if p.Name == s.Name || !s.logs.Store.IsWitness(p.Name) {
			line = append(line, p.Name)
		}
	}
	for i, name := range line[:slices.Index(line, s.Name)] {
		p := s.peers.Get(name)
		// A sequencer that answers may have restarted, and can then succeed itself.
		passed := name == open.Sequencer && (!p.Up || p.Incarnation == open.Incarnation)
		// Among many logs, a node that is late with its heartbeats is most likely busy with its own takeovers.
		many := len(s.logStates) > sweepSlice
		if slices.Index(line, name) == i && !passed && (!p.Absent() || many && p.Up) && s.peers.CanServe(p, quorum) {
			if wait == 0 && many {
				wait = min(max(s.tookOver[name].Sub(s.lostSince), 0), longestTurn)
			}
			wait += timeouts.Turn
		}
	}
	return wait
}

// corroborate returns the cause for a handover once this node has ruled out that the fault is its own, or else nil.
// It is called when the metadata store has just answered.
//
// A sequencer that answers pings is asked whether it is coping. One that is unheard gets the time that connections
// take to be made again, since a node that is back from a cut may reach the store before any other node.
func (s *logState) corroborate(t *loop.Task, assess func() *cause) *cause {
	cause := assess()
	if cause != nil && cause.Unconfirmed && cause.Kind != chain.ForTakeover && (cause.OnlyStarved || sequencer.Probe(t, s.Endpoint, s.log) == nil) {
		return s.relieveStarved(t)
	}
	for began := t.Now(); cause != nil && cause.Unconfirmed && cause.Kind == chain.ForTakeover; {
		if t.Since(began) > 2*timeouts.Reconnect {
			if _, err := s.logs.Store.Refresh(t, s.log.Name()); err != nil || !t.Running() {
				return nil
			}
			return s.assessLoss()
		}
		t.Sleep(pollEvery / 20)
		cause = s.assessLoss()
	}
	return cause
}

// assessLoss is assess for a cause that is the loss of the sequencer.
func (s *logState) assessLoss() *cause {
	if cause := s.assess(); cause != nil && cause.Kind == chain.ForTakeover {
		return cause
	}
	return nil
}
