package sequencer

import (
	"math/bits"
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
	answers []dedup.Answer
	reply   func([]dedup.Answer, error)
}

// A scratch is the room for one submission's records and answers.
type scratch struct {
	records []batch.Record
	answers []dedup.Answer
}

// scratches keeps the room of submissions that have been answered, by the power of two that it holds.
// In one list, the large ones that a handover leaves behind would crowd out the rest.
type scratches [bits.UintSize][]scratch

// maxIdleRecords bounds the room that is kept of each size, to about a megabyte.
const maxIdleRecords = 6 << 10

func (s *scratches) take(records int) scratch {
	class := bits.Len(uint(max(records, 1) - 1))
	last := len(s[class]) - 1
	if last < 0 {
		return scratch{make([]batch.Record, records, 1<<class), make([]dedup.Answer, 0, 1<<class)}
	}
	room := s[class][last]
	s[class] = slices.Delete(s[class], last, last+1)
	return scratch{room.records[:records], room.answers}
}

func (s *scratches) put(room scratch) {
	if class := bits.TrailingZeros(uint(cap(room.records))); (len(s[class])+1)<<class <= maxIdleRecords {
		clear(room.records)
		s[class] = append(s[class], room)
	}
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
			at, sub.turn = i+1, before.turn+size(before.records)
			break
		} else if i == 0 {
			sub.turn = before.turn // The first may be partly in a batch, and stays first.
		}
	}
	for at < len(in.queue) && in.queue[at].turn <= sub.turn {
		at++
	}
	in.queue, in.queuedBytes = slices.Insert(in.queue, at, sub), in.queuedBytes+size(sub.records)
}

func size(records []batch.Record) (n int) {
	for i := range records {
		n += records[i].MaxSize()
	}
	return n
}

func everything(*submission) bool { return true }

// abandon fails some of the queued submissions.
func (s *Sequencer) abandon(doomed func(*submission) bool, err error) {
	s.queue = slices.DeleteFunc(s.queue, func(sub *submission) bool {
		if !doomed(sub) {
			return false
		}
		s.queuedBytes -= size(sub.records)
		sub.reply(nil, err)
		return true
	})
}
