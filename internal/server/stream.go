package server

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/virtuallog"
	"github.com/switchyard-log/switchyard/internal/writers"
	"github.com/switchyard-log/switchyard/loop"
)

// A client whose appends are held hears this often that the node is alive.
const (
	eagerHeartbeat   = 20 * time.Millisecond
	patientHeartbeat = 240 * time.Millisecond
)

// An appendStream is one call of AppendStream. One goroutine receives, the loop
// answers, and the handler's own goroutine sends.
type appendStream struct {
	*Server
	stream api.Log_AppendStreamServer
	log    *virtuallog.Log
	writer *writer

	sequencer, standby string // the nodes that the client was last told of; used on the loop

	wake, room, beat chan struct{}
	mu               sync.Mutex
	response         *api.AppendStreamResponse // what is answered and not yet sent
	// heldBytes and heldBatches are what has been received and not yet answered to the client.
	heldBytes, heldBatches int
	answeredBytes          int // the part of heldBytes that is in response
	receiving, ended       bool
	heartbeat              *time.Timer
	interval               time.Duration
	beating                bool
	// closing ends the stream once all before it is answered, and failure at once.
	closing, failure error
}

// AppendStream implements [api.LogServer].
func (s *Server) AppendStream(stream api.Log_AppendStreamServer) error {
	a := &appendStream{Server: s, stream: stream, wake: make(chan struct{}, 1), room: make(chan struct{}, 1), beat: make(chan struct{}, 1)}
	a.heartbeat = time.AfterFunc(time.Hour, func() { signal(a.beat) })
	a.heartbeat.Stop()
	go func() { // It ends with the stream, when this handler returns.
		err := a.receive(stream.Context())
		a.update(func() { a.closing = err })
	}()
	defer a.update(func() {
		a.ended = true
		a.pace(false)
	})
	if err := a.send(); !errors.Is(err, io.EOF) {
		return public(err)
	}
	return nil
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (a *appendStream) update(f func()) {
	a.mu.Lock()
	f()
	a.mu.Unlock()
	signal(a.wake)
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
	a.log, err = call(ctx, a.Server, func(t *loop.Task) (*virtuallog.Log, error) { return a.find(t, req.Log) })
	if err == nil && req.Writer != nil {
		a.writer, err = callersWriter(ctx, req.Writer)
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
	if err == nil && (a.writer == nil || held == 0 && a.writer.stale()) {
		a.writer, err = a.newOwnWriter(ctx, a.log)
	}
	if err != nil {
		return err
	}
	w, settled := a.writer, req.Settled
	if w.own {
		settled = w.next - uint64(held)
	}
	cost := 0
	for i := range records {
		w.stamp(&records[i], settled)
		cost += len(records[i].Entries) + requestOverhead
	}
	if err := a.budget.acquire(ctx, int64(cost)); err != nil {
		return err
	}
	a.mu.Lock()
	a.heldBytes, a.heldBatches = a.heldBytes+cost, a.heldBatches+len(records)
	a.mu.Unlock()
	a.Loop.Post(func() {
		a.Engine.Gateway.Append(a.log, records, func(answers []writers.Answer, err error) {
			a.budget.release(int64(cost))
			a.answer(w, cost, answers, err)
		})
	})
	return req.invalid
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
		a.failure = err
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

func (a *appendStream) send() error {
	for {
		due := false
		select {
		case <-a.wake:
		case <-a.beat:
			due = true
		case <-a.stream.Context().Done():
			return a.stream.Context().Err()
		}

		a.mu.Lock()
		response, end := a.response, a.failure
		a.heldBytes, a.heldBatches = a.heldBytes-a.answeredBytes, a.heldBatches-len(response.GetOutcomes())
		a.response, a.answeredBytes = nil, 0
		if end == nil && a.heldBatches == 0 {
			end = a.closing
		}
		if response == nil && due {
			response = new(api.AppendStreamResponse)
		}
		a.pace(response != nil)
		a.mu.Unlock()

		if response != nil {
			if err := a.stream.Send(response); err != nil {
				return err
			}
			signal(a.room)
		}
		if end != nil {
			return end
		}
	}
}
