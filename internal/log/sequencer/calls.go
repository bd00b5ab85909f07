package sequencer

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// Each function here calls the sequencer of a log's open segment, from any node.

var (
	tailMethod  = rpc.Method[address, Tail]{Name: "sequencer.tail"}
	probeMethod = rpc.Method[address, rpc.Nothing]{Name: "sequencer.probe"}
	waitMethod  = rpc.Method[address, Wait]{Name: "sequencer.wait"}
)

type address struct {
	Log     string
	Segment uint64
}

func addressOf(log *virtuallog.Log) *address { return &address{log.Name(), log.Chain.Open().ID} }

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

// AskWait calls done with the sequencer's answer.
func AskWait(e *rpc.Endpoint, log *virtuallog.Log, done func(*Wait, error)) {
	waitMethod.Go(e, log.Chain.Open().Sequencer, addressOf(log), timeouts.Ask, done)
}

func (h *Host) serve() {
	submitMethod.Handle(h.Endpoint, h.serveSubmit)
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
