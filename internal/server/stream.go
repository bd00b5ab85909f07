package server

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/access"
	"github.com/switchyard-log/switchyard/internal/line"
	"github.com/switchyard-log/switchyard/internal/virtuallog"
	"github.com/switchyard-log/switchyard/internal/writers"
)

// A client whose appends are held hears this often that the node is alive.
const (
	eagerHeartbeat   = 20 * time.Millisecond
	patientHeartbeat = 240 * time.Millisecond
)

// An appendStream is one call of AppendStream. One goroutine receives, the loop
// answers, and another goroutine is started whenever there is something to send.
// A node has tens of thousands of these, and the collector's work is in their stacks.
type appendStream struct {
	*Server
	stream api.Log_AppendStreamServer
	log    *virtuallog.Log
	logKey logKey
	writer *writer
	// mayRaiseFence is set if the caller has the grant for that.
	mayRaiseFence bool
	// pipeline is the caller's last pipeline_start, if the writer is the node's own.
	pipeline uint64

	sequencer, standby string // the nodes that the client was last told of; used on the loop

	// stop ends the stream, and interrupt the wait for its next request.
	stop      context.CancelCauseFunc
	interrupt func()
	sender    sync.WaitGroup
	room      chan struct{}

	mu       sync.Mutex
	response *api.AppendStreamResponse // what is answered and not yet sent
	// heldBytes and heldBatches are what has been received and not yet answered to the client.
	heldBytes, heldBatches    int
	answeredBytes             int // the part of heldBytes that is in response
	receiving, sending, ended bool
	heartbeat                 *time.Timer
	interval                  time.Duration
	beating, beatDue          bool
	// closing ends the stream once all before it is answered, and failure at once.
	closing, failure error
	// stopped is the last writer whose pipeline was seen to fail.
	stopped *writer
	// unproven is the log, until an answer shows that it was not deleted before the stream began.
	unproven *virtuallog.Log
}

// AppendStream implements [api.LogServer].
func (s *Server) AppendStream(stream api.Log_AppendStreamServer) error {
	ctx, stop := context.WithCancelCause(stream.Context())
	defer stop(nil)
	a := &appendStream{Server: s, stream: stream, stop: stop, interrupt: line.Interrupter(ctx), room: make(chan struct{}, 1)}
	a.heartbeat = time.AfterFunc(time.Hour, func() { a.update(func() { a.beatDue = true }) })
	a.heartbeat.Stop()
	receive := func() {
		err := a.receive(ctx)
		a.update(func() { a.closing = err })
	}
	if a.interrupt != nil {
		receive()
	} else {
		go receive() // Only the handler's return frees a goroutine that waits for gRPC.
	}
	<-ctx.Done()
	a.update(func() {
		a.ended = true
		a.pace(false)
	})
	a.sender.Wait()
	a.mu.Lock()
	unproven := a.unproven
	a.mu.Unlock()
	switch err := context.Cause(ctx); {
	case errors.Is(err, io.EOF):
		return nil
	case unproven != nil:
		return s.unlessReplaced(stream.Context(), unproven, err)
	default:
		return public(err)
	}
}

// update makes a change, and has whatever follows from it sent.
func (a *appendStream) update(f func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if f(); !a.sending && !a.ended {
		a.sending = true
		a.sender.Go(a.send)
	}
}

func (a *appendStream) receive(ctx context.Context) error {
	for {
		req := new(appendRequest)
		err := a.stream.RecvMsg(req)
		if err != nil {
			return err
		}
		a.setReceiving(req)
		if a.log == nil {
			err = a.open(ctx, req)
		}
		if err == nil {
			err = a.submit(ctx, req)
		}
		a.setReceiving(nil)
		if err != nil {
			return err
		}
	}
}

// setReceiving keeps up the heartbeat while a request waits to be let in. It is nil after that.
func (a *appendStream) setReceiving(req *appendRequest) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.receiving = req != nil; a.receiving {
		interval := eagerHeartbeat
		if req.Patient {
			interval = patientHeartbeat
		}
		a.beating, a.interval = a.beating && interval >= a.interval, interval
	}
	a.pace(false)
}

// pace starts, restarts or stops the heartbeat. The lock is held.
func (a *appendStream) pace(sent bool) {
	owing := !a.ended && (a.heldBatches > 0 || a.receiving)
	if owing && (sent || !a.beating) {
		a.heartbeat.Reset(a.interval)
	} else if !owing && a.beating {
		a.heartbeat.Stop()
	}
	a.beating = owing
}

func (a *appendStream) open(ctx context.Context, req *appendRequest) (err error) {
	a.log, err = a.findFor(ctx, req.Log, req.Writer)
	a.logKey = keyOf(req.Log)
	a.mayRaiseFence = access.From(ctx).May(access.Fence, req.Log)
	if req.Writer.GetLogId() == 0 {
		a.mu.Lock()
		a.unproven = a.log
		a.mu.Unlock()
	}
	if err == nil && req.Writer != nil {
		a.writer, err = callersWriter(ctx, req.Writer)
	}
	return neverSent(err)
}

// neverSent adds to a NO_SUCH_LOG that the stream's unanswered batches did not reach the log
// before it was deleted. No reader has seen them, so they may go to a later log of the name.
func neverSent(err error) error {
	if e := api.AsError(err); e.GetCode() == api.Error_NO_SUCH_LOG {
		return api.Errorf(e.Code, "%s", e.Message).With(1)
	}
	return err
}

func (a *appendStream) submit(ctx context.Context, req *appendRequest) (err error) {
	// The batches before a bad one still count, and the stream ends after their answers.
	records := req.records
	if len(records) == 0 {
		return req.invalid
	}
	held, err := a.awaitRoom(ctx, len(records))
	if err == nil && a.needsOwnWriter(req, held) {
		a.pipeline = req.PipelineStart
		a.writer, err = a.newOwnWriter(ctx, a.log)
	}
	if err != nil {
		return err
	}
	w, terms := a.writer, terms{req.Settled, req.PipelineStart, req.Independent, a.mayRaiseFence}
	if w.own {
		terms.settled, terms.pipelineStart = w.next-min(uint64(held), w.next), 0
	}
	cost := 0
	for i := range records {
		w.stamp(&records[i], terms)
		cost += len(records[i].Entries) + requestOverhead
	}
	if err := a.budget.acquire(ctx, a.logKey, cost); err != nil {
		return err
	}
	a.mu.Lock()
	a.heldBytes, a.heldBatches = a.heldBytes+cost, a.heldBatches+len(records)
	a.mu.Unlock()
	a.Loop.Post(func() {
		deleted := a.log.Deleted
		a.Engine.Gateway.Append(a.log, records, func(answers []writers.Answer, err error) {
			a.budget.release(a.logKey, cost)
			if deleted {
				err = neverSent(err)
			}
			a.answer(w, cost, answers, err)
		})
	})
	return req.invalid
}

// needsOwnWriter reports whether a caller that sends no tokens is due a new writer.
// Each of its pipelines has its own. One that has stopped keeps its writer, however
// long it is idle, since a new writer would let it go on.
func (a *appendStream) needsOwnWriter(req *appendRequest, held int) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	w := a.writer
	return w == nil || w.own && (req.PipelineStart != a.pipeline || held == 0 && w.stale() && (req.Independent || a.stopped != w))
}

// awaitRoom stops reading while the stream has its share in hand, which pushes back on the client.
func (a *appendStream) awaitRoom(ctx context.Context, batches int) (held int, err error) {
	for {
		a.mu.Lock()
		held, full := a.heldBatches, a.heldBytes >= streamBudget || a.heldBatches+batches > api.MaxUnanswered
		a.mu.Unlock()
		if !full {
			return held, nil
		}
		select {
		case <-a.room:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
}

// answer runs on the loop.
func (a *appendStream) answer(w *writer, cost int, answers []writers.Answer, err error) {
	a.update(func() {
		if a.failure != nil {
			return
		}
		if a.failure = err; err == nil {
			a.unproven = nil
		}
		if a.response == nil {
			a.response = new(api.AppendStreamResponse)
		}
		a.answeredBytes += cost
		outcomes := make([]api.Outcome, len(answers))
		for i, answer := range answers {
			failure := w.explain(answer.Err())
			if failure.Retryable() {
				a.failure = failure
				break
			}
			if failure.FailedCondition() {
				a.stopped = w
			}
			if outcomes[i].Error = failure; failure == nil {
				outcomes[i].Position = answer.Value
			}
			a.response.Outcomes = append(a.response.Outcomes, &outcomes[i])
		}
		if open := a.log.Chain.Open(); open.Sequencer != a.sequencer || open.Standby != a.standby {
			a.sequencer, a.standby = open.Sequencer, open.Standby
			sequencer, _ := a.Engine.Store.Node(a.sequencer)
			standby, _ := a.Engine.Store.Node(a.standby)
			a.response.SequencerEndpoint, a.response.StandbyEndpoint = sequencer.Address, standby.Address
		}
	})
}

// send returns when there is nothing to send, or has ended the stream.
func (a *appendStream) send() {
	for {
		response, end := a.take()
		if response == nil && end == nil {
			return
		}
		if response != nil {
			end = cmp.Or(a.stream.Send(response), end)
			select {
			case a.room <- struct{}{}:
			default:
			}
		}
		if end != nil {
			if a.stop(end); a.interrupt != nil {
				a.interrupt()
			}
			return
		}
	}
}

// take returns what to send next, and why the stream ends after that if it does.
func (a *appendStream) take() (response *api.AppendStreamResponse, end error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	response, end = a.response, a.failure
	a.heldBytes, a.heldBatches = a.heldBytes-a.answeredBytes, a.heldBatches-len(response.GetOutcomes())
	if end == nil && a.heldBatches == 0 {
		end = a.closing
	}
	if response == nil && a.beatDue {
		response = new(api.AppendStreamResponse)
	}
	a.response, a.answeredBytes, a.beatDue = nil, 0, false
	a.sending = response != nil || end != nil
	a.pace(response != nil)
	return response, end
}
