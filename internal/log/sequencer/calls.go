package sequencer

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/process/buffer"
	"github.com/switchyard-log/switchyard/internal/process/stamps"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// Each function here calls the sequencer of a log's open segment, from any node.

var (
	submitMethod = rpc.Method[submitRequest, submitReply]{Name: "sequencer.submit", Lane: rpc.Stream}
	tailMethod   = rpc.Method[address, Tail]{Name: "sequencer.tail"}
	probeMethod  = rpc.Method[address, rpc.Nothing]{Name: "sequencer.probe"}
	waitMethod   = rpc.Method[address, Wait]{Name: "sequencer.wait"}
)

type address struct {
	Log     string
	Segment uint64
}

func addressOf(log *virtuallog.Log) *address { return &address{log.Name(), log.Chain.Open().ID} }

type submitRequest struct {
	To             address
	StreamSequence StreamSequence
	// Heads are the records without their entries, which are the blobs.
	Heads []byte
	// Waited is how long the gateway's submissions now wait for their answers.
	Waited time.Duration `cbor:",omitempty"`
	rpc.Payload
}

// A submitReply has a code and a value for each answer, as varints. Reflection would take longer than deciding them did.
type submitReply struct {
	Answers   []byte
	Forgotten []forgottenAnswer `cbor:",omitempty"`
}

// A forgottenAnswer has the rest of the answer at an index.
type forgottenAnswer struct {
	Index uint
	dedup.Forgotten
}

func packAnswers(answers []dedup.Answer) *submitReply {
	packed := make([]byte, 0, 7*len(answers))
	var forgotten []forgottenAnswer
	for i, a := range answers {
		packed = binary.AppendUvarint(binary.AppendUvarint(packed, uint64(a.Code)), a.Value)
		if a.Forgotten != nil {
			forgotten = append(forgotten, forgottenAnswer{uint(i), *a.Forgotten})
		}
	}
	return &submitReply{packed, forgotten}
}

func (r *submitReply) unpack(count int) ([]dedup.Answer, error) {
	answers, rest := make([]dedup.Answer, 0, count), r.Answers
	for len(rest) > 0 {
		code, n := binary.Uvarint(rest)
		value, m := binary.Uvarint(rest[max(n, 0):])
		if n <= 0 || m <= 0 {
			return nil, batch.ErrMalformed
		}
		answers, rest = append(answers, dedup.Answer{Code: api.Error_Code(code), Value: value}), rest[n+m:]
	}
	if len(answers) != count {
		return nil, fmt.Errorf("%d answers to %d records", len(answers), count)
	}
	for _, f := range r.Forgotten {
		if f.Index >= uint(count) {
			return nil, batch.ErrMalformed
		}
		answers[f.Index].Forgotten = &f.Forgotten
	}
	return answers, nil
}

// A Submitter gathers records, and submits them together. The zero value is ready, and keeps its memory for the next submission.
type Submitter struct{ request submitRequest }

// Add gathers records whose entries lie in a buffer, which is nil if they are not in pooled memory.
func (s *Submitter) Add(records []batch.Record, b *buffer.Buffer) {
	r := &s.request
	for i := range records {
		stamps.In(stamps.Forwarded, records[i].Entries)
		r.Heads, r.Blobs = records[i].AppendHead(r.Heads), append(r.Blobs, records[i].Entries)
	}
	r.Refs = append(r.Refs, b)
}

// Submit has the gathered records decided and committed, by the sequencer of the log's open segment or its successor. After an error they are unknown.
func (s *Submitter) Submit(e *rpc.Endpoint, log *virtuallog.Log, to *chain.Segment, sequence StreamSequence, waited time.Duration, done func([]dedup.Answer, error)) {
	r, count := &s.request, len(s.request.Blobs)
	r.To, r.StreamSequence, r.Waited = address{log.Name(), to.ID}, sequence, waited
	sent := r
	if to.Sequencer == e.Name { // A call within the node passes the request itself.
		sent = new(*r)
		sent.Heads, sent.Blobs, sent.Refs = slices.Clone(r.Heads), slices.Clone(r.Blobs), slices.Clone(r.Refs)
	}
	submitMethod.Go(e, to.Sequencer, sent, timeouts.Submit, func(reply *submitReply, err error) {
		if err != nil {
			done(nil, err)
		} else {
			done(reply.unpack(count))
		}
	})
	clear(r.Blobs)
	clear(r.Refs)
	r.Heads, r.Blobs, r.Refs = r.Heads[:0], r.Blobs[:0], r.Refs[:0]
}

// CheckTail returns a tail that covers every append acknowledged before the call.
func CheckTail(t *loop.Task, e *rpc.Endpoint, log *virtuallog.Log) (*Tail, error) {
	to := cmp.Or(log.StandIn, log.Chain.Open())
	tail, err := tailMethod.Call(t, e, to.Sequencer, &address{log.Name(), to.ID}, timeouts.Ask)
	if err == nil {
		log.Publish(to.ID, tail.CommitPoint)
	} else if log.StandIn == to {
		log.StandIn = nil
	}
	return tail, err
}

// A Source is how a node's readers and gateways follow sequencers.
type Source struct {
	Endpoint  *rpc.Endpoint
	Peers     *health.Table
	Listeners *Listeners
}

// AskSuccessor implements [virtuallog.Source].
func (s Source) AskSuccessor(t *loop.Task, log *virtuallog.Log) {
	if successor := log.Successor(); successor != nil {
		_, _ = AskProgress(t, s.Endpoint, log, successor) // If the trouble lasts, so does the asking.
	}
}

// Probe succeeds if the sequencer is working, or still replaying in order to.
func Probe(t *loop.Task, e *rpc.Endpoint, log *virtuallog.Log) error {
	_, err := probeMethod.Call(t, e, log.Chain.Open().Sequencer, addressOf(log), timeouts.Ask)
	return err
}

// A Wait says how well a sequencer keeps up.
type Wait struct {
	// Commit is how long its batches take to commit just now.
	Commit time.Duration
}

// AskWait calls done with the sequencer's answer. A node of cluster version 2 gives none.
func AskWait(e *rpc.Endpoint, log *virtuallog.Log, done func(*Wait, error)) {
	waitMethod.Go(e, log.Chain.Open().Sequencer, addressOf(log), timeouts.Ask, done)
}

func (h *Host) serve() {
	var spare scratches
	submitMethod.Handle(h.Endpoint, func(_ string, req *submitRequest, reply func(*submitReply, error)) {
		s, err := h.findInbox(&req.To)
		room := spare.take(len(req.Blobs))
		finish := func(answers []dedup.Answer, err error) {
			reply(packAnswers(answers), err)
			req.Refs.Release()
			spare.put(room)
		}
		if err == nil {
			err = req.parse(room.records)
		}
		if err != nil {
			finish(nil, err)
			return
		}
		s.noteWait(req.Waited)
		s.submit(req.StreamSequence, &submission{records: room.records, answers: room.answers, reply: finish})
	})
	tailMethod.Handle(h.Endpoint, func(_ string, req *address, reply func(*Tail, error)) {
		withSequencer(h, req, reply, func(s *Sequencer) { s.checkTail(reply) })
	})
	commitPointMethod.Handle(h.Endpoint, func(from string, req *commitPointRequest, reply func(*commitPointReply, error)) {
		withSequencer(h, &req.To, reply, func(s *Sequencer) { s.serveCommitPoint(from, req, reply) })
	})
	waitMethod.Handle(h.Endpoint, func(_ string, req *address, reply func(*Wait, error)) {
		withSequencer(h, req, reply, func(s *Sequencer) {
			if s.Started.IsZero() {
				reply(nil, errors.New("the sequencer has committed nothing yet"))
			} else {
				reply(&Wait{max(s.lastCommit, s.window.Age(h.Now()))}, s.Err)
			}
		})
	})
	committedMethod.Handle(h.Endpoint, h.takeCommitted)
	probeMethod.Handle(h.Endpoint, func(_ string, req *address, reply func(*rpc.Nothing, error)) {
		withSequencer(h, req, reply, func(s *Sequencer) {
			switch {
			case s.Err == nil && s.Stalled() > s.Patience()+h.peers.Stretch(timeouts.Coping-timeouts.Stall):
				reply(nil, fmt.Errorf("nothing has committed for %v", s.Stalled()))
			case s.is(Open) && s.flights.Len() == 0:
				// With no append to stall, only a tail check shows whether it reaches its loglet.
				s.checkTail(func(_ *Tail, err error) { reply(&rpc.Nothing{}, err) })
			default:
				reply(&rpc.Nothing{}, s.Err)
			}
		})
	})
}

// withSequencer calls f with the addressed sequencer, or replies that it is not here.
func withSequencer[Resp any](h *Host, a *address, reply func(*Resp, error), f func(*Sequencer)) {
	if s, err := h.find(a); err != nil {
		reply(nil, err)
	} else {
		f(s)
	}
}

// parse fills in a record for each of the request's blobs.
func (req *submitRequest) parse(records []batch.Record) error {
	heads := req.Heads
	for i, entries := range req.Blobs {
		size, rest, err := records[i].ParseHead(heads)
		if err != nil || size != len(entries) {
			return batch.ErrMalformed
		}
		stamps.In(stamps.Submitted, entries)
		records[i].Entries, heads = entries, rest
	}
	// Entries that no reader could take apart must not be committed, since they would stay
	// for good. This is a loop of its own so that its cache misses, one for each record, overlap.
	for i, entries := range req.Blobs {
		if leading, count, _ := batch.LeadingEntries(entries); len(leading) != len(entries) || count != records[i].Count {
			return batch.ErrMalformed
		}
	}
	return nil
}
