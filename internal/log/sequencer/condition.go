package sequencer

import (
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
)

// The controller asks these, to decide whether the segment should be replaced.

// Full reports whether the segment has reached its size, and has its checkpoint.
func (s *Sequencer) Full() bool { return s.fills(s.commitPoint) && s.commitPoint.Checkpointed() }

// A large checkpoint raises the limit, or a log with many writers and small
// segments would write little else. A trickle of small batches reaches it sooner,
// because each takes a whole block of a disk. And the begin alone never fills it, or an idle log would roll for ever.
func (s *Sequencer) fills(e batch.Boundary) bool {
	const block, minBlocks = 4 << 10, 16 << 10
	limit := max(s.log.Chain.Layout.SegmentBytes, 4*s.checkpointBytes, 2*(s.descriptionBytes+s.checkpointBytes))
	if s.host.logs.Store.OverShare(s.log.Chain) {
		limit = max(limit, chain.DefaultSegmentBytes)
	} else if s.fillsQuota(e) {
		return true
	}
	return e.Bytes >= limit || uint64(e.Offset) >= max(limit/block, minBlocks)
}

// Stalled is how long the loglet has had batches and committed none, while this node was running.
func (s *Sequencer) Stalled() time.Duration {
	if s.flights.Len() == 0 {
		return 0
	}
	return min(s.host.Since(s.progress), s.host.Since(s.host.peers.Resumed()))
}

// Patience is how long the loglet may commit nothing before it counts as stalled.
//
// It follows the disks' fsyncs. A loglet may be slow for other reasons too, so it is longer for a begin that follows
// one which timed out, and stays so while commits are that slow. It is longer for a very large batch too, and after a slow commit.
func (s *Sequencer) Patience() time.Duration {
	patience := s.host.peers.Stretch(timeouts.Stall + max(s.extraPatience, s.window.Allowance()))
	return max(patience, timeouts.Stall+min(s.lastCommit, timeouts.Stall))
}

// Active reports whether the sequencer has batches in flight, or has committed one within some time.
func (s *Sequencer) Active(within time.Duration) bool {
	return s.flights.Len() > 0 || s.host.Since(s.progress) < within
}

// Misses reports whether any appends that a node has had waiting for seconds must be held up on the
// way here: the sequencer holds none up, and its node has had nothing of that node's, for any log.
// That is never so of a node that is merely overloaded, or has just worked off a backlog.
func (s *Sequencer) Misses(node string) bool {
	h := s.host
	return s.is(Open) && len(s.queue) == 0 && s.window.Age(h.Now()) < timeouts.Queueing &&
		min(h.Since(h.inTouch[node]), h.Since(h.peers.RunningSince())) >= timeouts.Coping
}

// Failing names the nodes that the loglet has given up on.
func (s *Sequencer) Failing() []string {
	if s.appender == nil {
		return nil
	}
	return loglet.Failing(s.appender)
}

// Limping names the nodes that make every commit slower.
func (s *Sequencer) Limping() []string { return loglet.Limping(s.appender) }

// Saturated reports whether batches are queueing to leave this node.
func (s *Sequencer) Saturated() bool { return s.Err == nil && loglet.Saturated(s.appender) }

// Underfed reports whether submissions are queueing on their way to this node.
func (s *Sequencer) Underfed() bool { return s.Err == nil && s.host.Since(s.underfed) < timeouts.Stall }

// noteWait takes how long a gateway's submissions wait for their answers. What they do not wait here, they wait on a link.
func (s *Sequencer) noteWait(waited time.Duration) {
	if now := s.host.Now(); len(s.queue) == 0 && waited > timeouts.Queueing+2*max(s.window.Unqueued(), s.window.Age(now)) {
		s.underfed = now
	}
}
