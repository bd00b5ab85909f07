package sequencer

import (
	"fmt"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/process/buffer"
	"github.com/switchyard-log/switchyard/internal/process/stamps"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
)

// A submission is the call by which a gateway has some appends decided. A log has one sequencer and many gateways,
// so whatever can be done before the sequencer's loop is. The gateway hashes the entries. The goroutine that reads the
// request makes its records, checks them and measures them. The loop queues the submission whole. See submitform.go for the bytes.

var submitMethod = rpc.Method[submitRequest, submitReply]{Name: "sequencer.submit", Lane: rpc.Stream}

type submitRequest struct {
	to       address
	sequence StreamSequence
	// waited is how long the gateway's submissions now wait for their answers.
	waited time.Duration
	// The blobs are the records' entries.
	records []batch.Record
	rpc.Payload
	// inColumns is set unless the request has the form of cluster version 3. The reply has the same form.
	inColumns bool

	// The rest is the receiver's. Its records lie in pooled, and take so many bytes of a batch at most.
	pooled  *[]batch.Record
	bytes   int
	answers []dedup.Answer // empty, with room for all
}

type submitReply struct {
	answers   []dedup.Answer
	inColumns bool
}

// A Submitter gathers records, and submits them together. It keeps its memory for the next submission.
type Submitter struct {
	Endpoint       *rpc.Endpoint
	ClusterVersion func() version.Version

	request submitRequest
}

// Add gathers records whose entries lie in a buffer, which is nil if they are not in pooled memory.
func (s *Submitter) Add(records []batch.Record, b *buffer.Buffer) {
	r := &s.request
	for i := range records {
		stamps.In(stamps.Forwarded, records[i].Entries)
		r.Blobs = append(r.Blobs, records[i].Entries)
	}
	r.records, r.Refs = append(r.records, records...), append(r.Refs, b)
}

// Submit has the gathered records decided and committed, by the sequencer of the log's open segment or its successor. After an error they are unknown.
func (s *Submitter) Submit(log *virtuallog.Log, to *chain.Segment, sequence StreamSequence, waited time.Duration, done func([]dedup.Answer, error)) {
	r, count := &s.request, len(s.request.records)
	r.to, r.sequence, r.waited, r.inColumns = address{log.Name(), to.ID}, sequence, waited, s.ClusterVersion() >= version.V5
	sent := r
	if to.Sequencer == s.Endpoint.Name { // A call within the node passes the request itself.
		sent = &submitRequest{to: r.to, sequence: sequence, waited: waited, Payload: rpc.Payload{Refs: slices.Clone(r.Refs)}}
		sent.makeRoom(count)
		copy(sent.records, r.records)
	}
	submitMethod.Go(s.Endpoint, to.Sequencer, sent, timeouts.Submit, func(reply *submitReply, err error) {
		switch {
		case err != nil:
			done(nil, err)
		case len(reply.answers) != count:
			done(nil, fmt.Errorf("%d answers to %d records", len(reply.answers), count))
		default:
			done(reply.answers, nil)
		}
	})
	clear(r.records)
	clear(r.Blobs)
	clear(r.Refs)
	r.records, r.Blobs, r.Refs = r.records[:0], r.Blobs[:0], r.Refs[:0]
}

func (h *Host) serveSubmit(from string, req *submitRequest, reply func(*submitReply, error)) {
	h.inTouch[from] = h.Now()
	s, err := h.findInbox(&req.to)
	if err == nil && req.bytes == 0 { // It is from this node, and so has not been unpacked.
		err = req.check()
	}
	finish := func(answers []dedup.Answer, err error) {
		h.inTouch[from] = h.Now()
		reply(&submitReply{answers, req.inColumns}, err)
		req.Refs.Release()
		recordLists.Put(req.pooled)
	}
	if err != nil {
		finish(nil, err)
		return
	}
	for i := range req.records {
		stamps.In(stamps.Submitted, req.records[i].Entries)
	}
	s.noteWait(req.waited)
	s.submit(req.sequence, &submission{records: req.records, bytes: req.bytes, answers: req.answers, reply: finish})
}

// check measures the records. Entries that no reader could take apart must not be committed, since they would stay for good.
func (r *submitRequest) check() error {
	for i := range r.records {
		if err := r.records[i].Check(); err != nil {
			return err
		}
		r.bytes += r.records[i].MaxSize()
	}
	return nil
}

var recordLists buffer.Lists[batch.Record]

// makeRoom gives the request so many records, which may hold anything, and room for their answers.
func (r *submitRequest) makeRoom(count int) {
	r.pooled = recordLists.Get(count)
	r.records, r.answers = *r.pooled, make([]dedup.Answer, 0, count)
}
