package sequencer

import (
	"fmt"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/fifo"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
)

// A State is where a sequencer is in its life. Suppose that node B takes a log over from node A:
//
//	A:  Open ──────────────Drain──> Draining ──Close──> Closed
//	                                                      │ A's commit point, or the tail that a seal finds
//	                                                      v
//	B:  Prepared ──Invite──> Invited ──────────────────Replay──> Replaying ──Begin──> Beginning ──Decide──> Open
//	        ^───Withdraw──────┘
//
// Only an Open or Draining sequencer acknowledges appends. B has no boundary, and so cannot leave
// Invited, until A is Closed or its loglet is sealed. So at most one of them acknowledges at a time.
type State uint8

const (
	// Prepared is a successor that the chain names. It holds no appends. They would land when it next
	// took over, perhaps hours after the open segment had answered them and forgotten their tokens.
	Prepared State = iota
	// Invited is a successor whose node is taking over. It queues the appends that gateways send, and decides none.
	Invited
	// Replaying has its boundary, and is bringing the deduplication table up to it.
	Replaying
	// Beginning has written its begin, which is its first batch. Appends follow that, and none is answered yet.
	Beginning
	// Open has committed its begin, so the handover is decided. It answers appends and tail checks.
	Open
	// Draining writes no more batches, and closes when those in flight have committed.
	Draining
	// Failed could not append, as on full disks. Its commit point stays the
	// tail until someone seals or closes the segment, so readers are still served.
	// A successor whose begin has failed may get here too. See [Sequencer.failBegin].
	Failed
	// Closed publishes and answers nothing, for good. Whatever was in flight is unknown until the chain decides it.
	Closed
)

func (s State) String() string {
	return [...]string{"Prepared", "Invited", "Replaying", "Beginning", "Open", "Draining", "Failed", "Closed"}[s]
}

// A takeover is what a successor knows of its own beginning. That of a log's first segment stays zero.
type takeover struct {
	// handover is the one that the segment's begin makes, and since is when appends began to wait for it.
	handover *chain.Handover
	since    time.Time
	// invited is when its node last began to take over.
	invited  time.Time
	boundary boundaryState
	vote     voteState
	// heldAnswer is the loglet's answer to the begin, while the vote is at holdingBegin.
	heldAnswer error
}

// A boundaryState says how firm the end of the old segment is before the begin has committed. It decides what a failed begin leads to.
type boundaryState uint8

const (
	// tentative is a boundary that the next successor might not find again. A failed begin leads to [Closed].
	tentative boundaryState = iota
	// published is the old sequencer's commit point. A failed begin leads to [Failed], which stands in for that sequencer.
	published
)

// A passing is how a sequencer gives its inbox to a successor on the same node, so that the gateways need not send anything again.
//
//	old:  Draining, with drainingFor set ──its last batch commits──> Closed, with passedTo set
//	new:  Invited ─────────────────────────────────────────────────> Invited, with the inbox, and passedFrom set
//
// Submissions that are still addressed to the old segment then reach the new inbox. See [Host.findInbox].
type passing struct {
	// drainingFor and passedFrom are IDs of segments.
	drainingFor, passedFrom uint64
	passedTo                *Sequencer
}

// A voteState is how far a successor's guards have got with their vote, which runs while it is [Replaying] and [Beginning].
//
//	awaitingVotes ──the loglet answers the begin──> holdingBegin ──the vote succeeds──> elected
//	      └────────────────────────────the vote succeeds───────────────────────────────────^
//
// A vote that fails closes the sequencer.
type voteState uint8

const (
	// elected has its guards' votes, or has no guards.
	elected voteState = iota
	// awaitingVotes may write its begin, and nothing after that.
	awaitingVotes
	// holdingBegin has the loglet's answer to the begin, and acts on it only once it is elected.
	holdingBegin
)

// A Transition is a change of state. Its name is the one in spec/states.pml.
type Transition struct {
	Name     string
	From, To State
}

// State returns the sequencer's state.
func (s *Sequencer) State() State { return s.state }

// Waiting reports whether this is a successor that could still begin.
func (s *Sequencer) Waiting() bool { return s.is(Prepared, Invited) }

// Voting reports whether this is a successor that does not have its guards' votes.
func (s *Sequencer) Voting() bool { return s.vote != elected }

func (s *Sequencer) is(states ...State) bool { return slices.Contains(states, s.state) }

// transition makes a transition, which is allowed only from the given states.
func (s *Sequencer) transition(name string, to State, from ...State) {
	s.assert(s.is(from...), name+" is not allowed")
	made := Transition{name, s.state, to}
	s.state = to
	if s.host.OnTransition != nil {
		s.host.OnTransition(made)
	}
}

// assert stops the node if an invariant is broken. The log survives that, and might not survive a wrong answer.
func (s *Sequencer) assert(invariant bool, otherwise string) {
	if !invariant {
		panic(fmt.Sprintf("sequencer: segment %d of log %q is %v: %s", s.Segment.Number, s.log.Name(), s.state, otherwise))
	}
}

// invite lets gateways queue appends here, because a takeover has started on this node.
func (s *Sequencer) invite() {
	s.assert(len(s.queue) == 0, "it holds appends")
	s.transition("Invite", Invited, Prepared)
	s.invited = s.host.Now()
}

// withdraw gives back the queued appends, because the takeover has been abandoned.
func (s *Sequencer) withdraw() {
	s.transition("Withdraw", Prepared, Invited)
	s.abandon(everything, errNoTakeover)
	clear(s.streams)
}

// replay is the point of no return for a successor: it begins at this boundary or never.
// A log's first segment has nobody to take over from, and so is never invited.
func (s *Sequencer) replay() {
	s.assert(s.is(Invited) || s.handover == nil, "no takeover is under way")
	s.transition("Replay", Replaying, Prepared, Invited)
}

// begin writes the first batch, with the appends that are queued.
func (s *Sequencer) begin(description []byte) {
	s.assert(s.dedupState.table.Tail == s.Segment.Start, "the deduplication table is not that of the boundary")
	s.transition("Begin", Beginning, Replaying)
	s.sendBegin(description)
	s.cutSoon()
}

// decide is called when the begin has committed, before anything is answered. It tells every node.
func (s *Sequencer) decide() {
	s.assert(s.commitPoint.Offset == 1, "the batch that committed is not the begin")
	s.transition("Decide", Open, Beginning)
	s.Started = s.host.Now()
	if s.handover != nil {
		decided := *s.handover
		decided.Next.Origin.Pause = s.Started.Sub(s.since)
		s.handover, s.Segment, s.dedupState.undecided = &decided, &decided.Next.Segment, false
		s.host.announce(s.log, s.handover, true)
	}
	s.host.Soon(s.advanceTailChecks)
}

// drain stops writing batches, so that none has to be written again by the successor.
func (s *Sequencer) drain() { s.transition("Drain", Draining, Open) }

// fail ends appends after the loglet has failed one.
func (s *Sequencer) fail(err error) {
	s.transition("Fail", Failed, Beginning, Open, Draining)
	s.endAppends(err)
}

// failBegin gives up a begin that has not committed. The old segment has ended, and on full disks no other begin would
// do better, so the successor stands in for the old sequencer and answers tail checks with its boundary. That covers
// all that was acknowledged for as long as nobody has ended this segment, which its replacement must do first.
//
// The old sequencer must have published that boundary. The next successor might otherwise find a lower one.
func (s *Sequencer) failBegin(err error) {
	if s.boundary != tentative && !s.Voting() {
		s.fail(err)
	} else {
		s.close(err)
	}
}

// close is final, and may be called in any state and more than once.
func (s *Sequencer) close(err error) {
	if s.is(Closed) {
		return
	}
	s.transition("Close", Closed, Prepared, Invited, Replaying, Beginning, Open, Draining, Failed)
	s.closeErr = err
	s.endDormancy()
	if s.Err == nil {
		s.endAppends(err)
	}
	s.publish()
	s.advanceTailChecks()
	for _, done := range s.onClose {
		done()
	}
}

// endAppends fails every append that has not been answered. Those that were in flight may yet be found by a seal.
func (s *Sequencer) endAppends(err error) {
	s.Err, s.Stopped = err, s.host.Now()
	if s.appender != nil {
		s.appender.Close()
		s.dedupState.draft = nil
	}
	s.queue = slices.Concat(s.decided.Items(), s.queue)
	s.flights, s.stage, s.decided = fifo.Queue[flight]{}, stage{}, fifo.Queue[*submission]{}
	s.abandon(everything, err)
	s.host.notify(s.log)
}
