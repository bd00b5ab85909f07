package gateway

import (
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// An idle writer asks whether an accepted loss has made the log forget it, and holds its append
// back until it knows. If the question went to the sequencer, that append would wait in every queue twice.
//
// A busy gateway has the proof at hand. Suppose that another writer's append, which arrived at most
// [api.AnswerAge] before the question, gets its position after the question has come. Then the log
// was still committing in a segment of this gateway's chain, so the chain has every loss up to that
// time. The next loss takes an outage that is longer. And the writer was known to the log at most
// [api.MaxAskIdle] ago, so it still is if the chain has shown no reason to forget it since. Any question
// that lacks this proof goes to the sequencer.

// lapsesMatter is for how long a lapse may concern a writer that asks, with time for its question to arrive.
const lapsesMatter = 3 * api.MaxAskIdle / 2

// lapses are what a chain shows of the ways in which a log forgets writers that are in use: a loss, a
// promotion and a short window. The zero value is a log that has had none.
type lapses struct {
	lostTo   batch.Position
	promoted bool
	window   time.Duration
}

// noteLapses is called before any append, and at each change of the chain. What a gateway sees for the first time may be new.
func (o *outbox) noteLapses() {
	c := o.log.Chain
	if now := (lapses{c.LostTo, c.Left() != nil, c.Policy.DedupWindow}); now != o.lapses {
		o.lapses, o.lapsed = now, o.endpoint.Now()
	}
}

// keepsWriters reports whether the log has forgotten no writer that was in use within [api.MaxAskIdle].
func (o *outbox) keepsWriters() bool {
	short := o.lapses.window != 0 && o.lapses.window < lapsesMatter
	return !short && (o.lapsed.IsZero() || o.endpoint.Since(o.lapsed) > lapsesMatter)
}

// Ask is [Gateway.Submit] for a request whose one record cannot land, and whose caller wants to know
// only whether that is EXPIRED. If the gateway can rule that out, it answers with position 0.
// The caller must have no other request unanswered, and must make none until the answer.
func (g *Gateway) Ask(log *virtuallog.Log, r *Request) {
	if d := g.logStates[log]; d != nil && d.outbox.queue.Len() > 0 && d.outbox.keepsWriters() {
		r.arrived = g.endpoint.Now()
		d.outbox.questions.Push(r)
	} else {
		g.Submit(log, r)
	}
}

var notForgotten = []dedup.Answer{{}}

// answerQuestions follows the answer to a request that had arrived at a time, and may have landed.
// A question waits on only while older requests stand before those that can give its proof.
func (o *outbox) answerQuestions(arrived time.Time, landed bool) {
	for o.questions.Len() > 0 {
		recent := o.questions.Items()[0].arrived.Sub(arrived) <= api.AnswerAge
		if !recent && o.queue.Len() > 0 {
			return
		}
		question := o.questions.Pop()
		if r := &question.Records[0]; recent && landed && !r.Named && r.HasEpoch && o.keepsWriters() {
			question.Caller.Answered(notForgotten, nil)
		} else {
			o.Submit(o.log, question)
		}
	}
}
