package sequencer

import (
	"errors"
	"fmt"
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// This file is the sequencers' side of a handover: the old one closes, and the new
// one begins and tells the other nodes. Package handover calls these in order.

// progressTimeout is short, because whoever asks a successor can do without the answer.
const progressTimeout = 250 * time.Millisecond

// maxExtraPatience keeps a stall shorter than a write's own timeout.
const maxExtraPatience = 2 * timeouts.Stall

var (
	closeMethod    = rpc.Method[closeRequest, delta]{Name: "sequencer.close"}
	announceMethod = rpc.Method[announcement, rpc.Nothing]{Name: "sequencer.announce"}
	progressMethod = rpc.Method[address, Progress]{Name: "sequencer.progress"}
)

type closeRequest struct {
	To address
	// Next is the successor, if the sequencer should let its batches in flight commit first.
	Next *chain.Successor
	// After is where the caller's deduplication state is.
	After virtuallog.ReadPosition
}

// An announcement tells every node of a handover. Until it is committed, it only says where to send
// appends. When the begin has committed, the handover is decided, and the announcement says so.
type announcement struct {
	Log       string
	Handover  *chain.Handover
	Committed bool
}

// Close has the sequencer of the open segment or of its successor stop for good, and returns its commit
// point. Nothing beyond that was or will be published, so it is a valid end whatever became of the loglet.
//
// Given the successor, the sequencer first lets its batches in flight commit, so that none is written twice.
func (h *Host) Close(t *loop.Task, log *virtuallog.Log, s *chain.Segment, next *chain.Successor) (batch.Boundary, error) {
	request := &closeRequest{To: address{log.Name(), s.ID}, Next: next}
	if r := h.roles[log]; r != nil && r.following.Running() {
		request.After = r.dedupState.at
	}
	f, err := closeMethod.Call(t, h.Endpoint, s.Sequencer, request, timeouts.Ask)
	if err != nil {
		return batch.Boundary{}, err
	}
	if s.ID == log.Chain.Open().ID {
		log.Publish(s.ID, f.CommitPoint)
		if r := h.roles[log]; r != nil {
			if r.lastWindow, r.wasPrompt = f.Window, f.Window == 0; r.following.Running() {
				_ = r.dedupState.take(f, t.Now()) // Failing that, the rest is read from the loglet.
			}
		}
	}
	return f.CommitPoint, nil
}

// closeFor closes the sequencer, and then calls done. For a successor, it first sends the gateways
// there and lets the batches in flight commit. Without one, it closes at once.
func (s *Sequencer) closeFor(next *chain.Successor, done func()) {
	if s.is(Closed) {
		done()
		return
	}
	s.onClose = append(s.onClose, done)
	if next == nil || !s.is(Open, Draining) {
		s.close(ErrClosed)
		return
	}
	if s.is(Open) {
		s.drain()
		s.host.After(s.drainTime(next), func() { s.close(ErrClosed) })
	}
	s.drainingFor = next.ID
	if next.Incarnation != s.host.incarnation {
		s.host.Invite(s.log, next)
	}
	s.closeIfDrained()
}

// drainTime is how long the batches in flight may take to commit before a successor takes over without them.
//
// Suppose that a segment fills while its log is overloaded, so that half a second's batches are in flight. If the sequencer gave
// those up, its successor would send them again over the same full link, behind themselves, and every gateway would resend its window.
// So a sequencer that hands over to its own node, and not for a fault, waits in proportion to its last commit. On a full link those vary widely.
func (s *Sequencer) drainTime(next *chain.Successor) time.Duration {
	if next.Incarnation != s.host.incarnation || next.Origin.Kind == chain.ForSlow || next.Origin.Kind == chain.ForFailure {
		return timeouts.Drain
	}
	return min(timeouts.Drain+8*s.lastCommit, timeouts.LongDrain)
}

// closeIfDrained passes the queue to a successor on this node, so that the gateways need not send anything again.
func (s *Sequencer) closeIfDrained() {
	if !s.is(Draining) || s.flights.Len() > 0 {
		return
	}
	if next := s.host.Successor(s.log); next != nil && next.Segment.ID == s.drainingFor && next.is(Invited) && len(next.streams) == 0 {
		next.inbox, s.inbox = s.inbox, inbox{}
		next.passedFrom, s.passedTo = s.Segment.ID, next
	}
	s.close(ErrClosed)
}

// Begin has this node's successor take over from the open segment, which the caller has ended. It
// returns when the successor has failed. Otherwise the log gets a new open segment, which ends the task.
//
// Since is when appends began to wait. If there is a vote, it runs while the begin is written, and nothing commits until it has succeeded.
func (h *Host) Begin(t *loop.Task, log *virtuallog.Log, handover *chain.Handover, since time.Time, vote func(*loop.Task) error) error {
	r, s := h.roles[log], h.Successor(log)
	if s == nil || s.Segment.ID != handover.Next.ID || !s.is(Invited) {
		return errors.New("the successor has been closed or replaced")
	}
	if r.open != nil {
		r.open.close(ErrClosed) // It may not have noticed the seal, and has the deduplication state.
	}
	r.following.Cancel()
	s.Segment, s.handover, s.since = &handover.Next.Segment, handover, since
	s.commitPoint, s.next = s.Segment.Beginning(), s.Segment.Beginning()
	undecided := handover.End != log.CommitPoint() || handover.Next.Start != handover.End.Position
	r.dedupState.undecided, r.beginning = undecided, true
	if !undecided && log.Chain.Open().Restored == nil {
		s.boundary = published
	}
	if vote != nil {
		s.vote = awaitingVotes
	}
	defer func() {
		r.beginning = false
		if s.Started.IsZero() {
			if !s.is(Failed) {
				s.close(ErrClosed)
			}
			if undecided {
				h.setDedupState(r, new(dedupState))
			}
			h.arrange(log)
		}
	}()

	if err := s.start(t, r, log.Preview(handover)); err != nil {
		return err
	}
	r.dedupState.undecided = undecided
	h.announce(log, handover, false)
	if s.Voting() {
		h.Go(func(t *loop.Task) { s.endVote(vote(t)) })
	}
	s.extraPatience = min(time.Duration(r.lateBegins)*timeouts.Stall, maxExtraPatience)
	for s.Err == nil && s.Stalled() < s.Patience() {
		r.changed.WaitFor(t, min(s.Patience()-s.Stalled(), timeouts.Stall))
	}
	err := fmt.Errorf("the new segment's first batch did not commit: %w", errors.Join(s.Err, loop.ErrTimeout))
	if s.is(Beginning) {
		r.lateBegins++
		s.failBegin(ErrClosed)
	}
	return err
}

// endVote takes the loglet's answer, if that has waited for the vote.
func (s *Sequencer) endVote(err error) {
	if err != nil || s.is(Closed) {
		s.close(err)
		return
	}
	held := s.vote == holdingBegin
	if s.vote = elected; held {
		s.appended(0, s.heldAnswer)
	}
	s.cutSoon()
}

// Invite sends appends to the open segment's successor while that segment is still being
// ended. They wait there, and share the begin's fsync.
func (h *Host) Invite(log *virtuallog.Log, next *chain.Successor) {
	h.announce(log, &chain.Handover{From: log.Chain.Open().ID, Next: *next}, false)
}

func (h *Host) announce(log *virtuallog.Log, handover *chain.Handover, committed bool) {
	a := &announcement{log.Name(), handover, committed}
	for _, n := range h.logs.Store.Nodes() {
		if n.Name != h.Name {
			announceMethod.Go(h.Endpoint, n.Name, a, timeouts.Ask, func(*rpc.Nothing, error) {}) // One that misses it asks.
		}
	}
	log.LearnHandover(handover, committed)
}

// Progress is how far a successor has got with taking over.
type Progress struct {
	// Decided is set once its begin has committed.
	Decided *chain.Handover
	// Working is set while its node is in the middle of a handover, and is not stuck.
	Working bool
	// Failed is set if its begin has failed, and it answers tail checks meanwhile.
	Failed *chain.Handover `cbor:",omitempty"`
}

// AskProgress asks the incarnation of a log's successor how far it has got. If it has taken over or stands in, this node learns that.
func AskProgress(t *loop.Task, e *rpc.Endpoint, log *virtuallog.Log, s *chain.Segment) (*Progress, error) {
	progress, err := progressMethod.Call(t, e, s.Sequencer, &address{log.Name(), s.ID}, progressTimeout)
	if err == nil && progress.Decided != nil {
		log.LearnHandover(progress.Decided, true)
	} else if err == nil && progress.Failed != nil {
		log.LearnStandIn(progress.Failed)
	}
	return progress, err
}

// working reports whether a successor is getting on with its takeover. Each read of a replay has a timeout, and so has the begin.
// Before those its node may be waiting for the metadata store, which it does without end.
func (s *Sequencer) working() bool {
	return s.is(Replaying, Beginning) || s.is(Invited) && s.host.Since(s.invited) < s.host.peers.Stretch(timeouts.Invitation)
}

func (h *Host) serveHandovers() {
	closeMethod.Handle(h.Endpoint, func(_ string, req *closeRequest, reply func(*delta, error)) {
		withSequencer(h, &req.To, reply, func(s *Sequencer) {
			s.closeFor(req.Next, func() { reply(s.deltaAfter(req.After), nil) })
		})
	})
	announceMethod.Handle(h.Endpoint, func(_ string, a *announcement, reply func(*rpc.Nothing, error)) {
		if log := h.logs.Get(a.Log); log != nil && a.Handover != nil {
			log.LearnHandover(a.Handover, a.Committed)
		}
		reply(&rpc.Nothing{}, nil)
	})
	progressMethod.Handle(h.Endpoint, func(_ string, req *address, reply func(*Progress, error)) {
		withSequencer(h, req, reply, func(s *Sequencer) {
			s.log.NoteUse() // A node asks this when its callers are waiting.
			switch {
			case !s.Started.IsZero():
				reply(&Progress{Decided: s.handover}, nil)
			case s.is(Failed):
				reply(&Progress{Failed: s.handover}, nil)
			default:
				reply(&Progress{Working: s.working()}, nil)
			}
		})
	})
}
