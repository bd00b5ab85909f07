package grpcapi

import (
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/process/stamps"
	"github.com/switchyard-log/switchyard/loop"
)

// Field numbers from log.proto.
const responseOutcomes, responseCrowded, outcomePosition = 1, 4, 1

// Answered implements [gateway.Caller].
func (req *appendRequest) Answered(answers []dedup.Answer, err error) {
	a := req.stream
	if req.unsent {
		err = neverSent(err)
	}
	if err == nil && !a.ended {
		a.proven = true
		err = a.answer(req.writer, answers)
	}
	a.unanswered, a.asking = a.unanswered-len(req.Records), false
	a.release(req)
	if err != nil {
		a.end(err)
	}
	a.advance()
}

// answer sends the outcomes of a request, up to one that ends the stream. Only a failure makes garbage.
func (a *appendStream) answer(w *writer, answers []dedup.Answer) (end error) {
	response := a.response[:0]
	for _, answer := range answers {
		if answer.Code == api.Error_CODE_UNSPECIFIED {
			stamps.Answer(answer.Value)
			response = protowire.AppendTag(response, responseOutcomes, protowire.BytesType)
			response = appendNumber(append(response, byte(1+protowire.SizeVarint(answer.Value))), outcomePosition, answer.Value)
			continue
		}
		failure := w.explain(failureOf(answer, a.logName))
		if failure.Retryable() {
			end = failure
			break
		} else if failure.FailedCondition() {
			a.stopped = w
		}
		response = appendFields(response, &api.AppendStreamResponse{Outcomes: []*api.Outcome{{Error: failure}}})
	}
	if a.response = response; len(response) > 0 {
		a.respond(response)
	}
	return end
}

// respond sends some encoded outcomes, or a keepalive if there are none, with whatever the client has not heard of where to go.
func (a *appendStream) respond(outcomes []byte) {
	response := outcomes
	if len(outcomes) > 0 {
		chain := a.log.Chain()
		if now, next := chain.Open().Sequencer, chain.NextSequencer(); now != a.sequencer || next != a.standby {
			a.sequencer, a.standby = now, next
			sequencer, _ := a.Engine.Store.Node(now)
			standby, _ := a.Engine.Store.Node(next)
			response = appendFields(response, &api.AppendStreamResponse{SequencerEndpoint: sequencer.Address, StandbyEndpoint: standby.Address})
		}
	}
	routing := a.route(a.logName, len(outcomes) == 0, &a.routing)
	// A client that is owed nothing more can move without sending anything again.
	if routing == nil && len(outcomes) > 0 && a.unanswered == 1 && a.first == nil && a.easing.asks(a.keepalives.clock, &a.easeAgain) {
		routing = &api.Routing{Endpoints: a.routing.GetEndpoints(), UseSpare: true}
	}
	if routing != nil {
		response = appendFields(response, &api.AppendStreamResponse{Routing: routing})
	}
	if a.account != nil && a.account.Crowded() {
		response = appendNumber(response, responseCrowded, 1)
	}
	a.silentSince = a.keepalives.clock
	a.carrier.send(response, len(outcomes) > 0 && len(response) == len(outcomes))
}

func appendFields(response []byte, fields *api.AppendStreamResponse) []byte {
	response, _ = proto.MarshalOptions{}.MarshalAppend(response, fields) // Its text is the node's own, or was valid in the metadata store.
	return response
}

const keepaliveSweep = api.Keepalive / 10

// keepalives sends an empty response on each stream that has been owed one for nearly [api.Keepalive].
// One sweep serves them all, and an idle stream is not even looked at.
type keepalives struct {
	loop    *loop.Loop
	streams []*appendStream
	// clock advances with each sweep by the time since the last, so that an answer need not read the real one.
	clock     time.Duration
	lastSweep time.Time
	nextSweep loop.Alarm
}

// watch is called when a stream begins to owe a response.
func (k *keepalives) watch(a *appendStream) {
	if a.silentSince = k.clock; a.listed {
		return
	}
	if a.listed, k.streams = true, append(k.streams, a); len(k.streams) == 1 {
		k.sweepLater()
	}
}

func (k *keepalives) sweepLater() {
	k.lastSweep = k.loop.Now()
	k.nextSweep.Set(k.loop, keepaliveSweep, k.sweep)
}

func (k *keepalives) sweep() {
	k.clock += k.loop.Since(k.lastSweep)
	k.streams = slices.DeleteFunc(k.streams, func(a *appendStream) bool {
		if a.listed = a.owing(); a.listed && k.clock-a.silentSince > api.Keepalive-keepaliveSweep {
			a.respond(nil)
		}
		return !a.listed
	})
	if len(k.streams) > 0 {
		k.sweepLater()
	}
}
