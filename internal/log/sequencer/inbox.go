package sequencer

import (
	"slices"

	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// A StreamSequence numbers a submission. Those of one stream are decided in order or not at
// all, so that each writer's appends keep theirs. A sender's later stream replaces
// its earlier one, and repeats whatever that left unanswered.
type StreamSequence struct {
	Sender, Stream, Index uint64
}

// An inbox is the submissions that are not yet in a batch.
type inbox struct {
	streams     map[uint64]StreamSequence // the next of each sender
	queue       []*submission
	queuedBytes int
}

type submission struct {
	sender uint64
	// turn orders the queue. See [inbox.enqueue].
	turn    int
	records []batch.Record // not yet decided
	bytes   int            // the sum of their MaxSize
	answers []dedup.Answer
	reply   func([]dedup.Answer, error)
}

// submit queues a gateway's records for the next batch, if they are the next of its stream. The reply waits for their commit.
func (s *Sequencer) submit(sequence StreamSequence, sub *submission) {
	sub.sender = sequence.Sender
	reply := sub.reply
	switch s.state {
	case Prepared:
		reply(nil, errNoTakeover)
		return
	case Failed, Closed:
		reply(nil, s.Err)
		return
	}
	switch next := s.streams[sequence.Sender]; {
	case sequence.Stream > next.Stream && sequence.Index == 0:
		s.abandon(func(sub *submission) bool { return sub.sender == sequence.Sender }, errDisorder)
	case sequence.Stream == next.Stream && sequence.Index < next.Index:
		return // The network repeated it, and the original will be answered.
	case sequence != next:
		reply(nil, errDisorder)
		return
	}
	sequence.Index++
	s.streams[sequence.Sender] = sequence
	s.enqueue(sub)
	s.wakeInTurn()
	s.cutSoon()
}

// enqueue gives each sender an equal share of an overloaded log, by start-time fair queueing: a submission's
// turn is where its sender's last one ends, counted in bytes. In order of arrival, this node's own gateway
// would be first after each handover, and the others' windows would close for it.
func (in *inbox) enqueue(sub *submission) {
	at := 0
	for i, before := range slices.Backward(in.queue) {
		if before.sender == sub.sender {
			at, sub.turn = i+1, before.turn+before.bytes
			break
		} else if i == 0 {
			sub.turn = before.turn // The first may be partly in a batch, and stays first.
		}
	}
	for at < len(in.queue) && in.queue[at].turn <= sub.turn {
		at++
	}
	in.queue, in.queuedBytes = slices.Insert(in.queue, at, sub), in.queuedBytes+sub.bytes
}

func everything(*submission) bool { return true }

// abandon fails some of the queued submissions.
func (s *Sequencer) abandon(doomed func(*submission) bool, err error) {
	s.queue = slices.DeleteFunc(s.queue, func(sub *submission) bool {
		if !doomed(sub) {
			return false
		}
		s.queuedBytes -= sub.bytes
		sub.reply(nil, err)
		return true
	})
}
