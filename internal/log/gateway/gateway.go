// Package gateway serves clients on any node, and hides the handover from them:
// it holds their appends and tail checks until some sequencer has answered.
//
// So clients never see the chain, and a swap costs the same however many there are.
//
// # An append's stages
//
// An append may wait at each of these, and each is bounded, so a slow stage pushes back on the one before it.
//
//  1. The client's window (client/queue.go). Sends that come while the window is full share the next request.
//  2. Credit (package credit). The streams of a log share this gateway's window, and a stream that has no credit is not read.
//  3. The gateway's window (outbox.go). The appends of all this node's clients go to the sequencer as one stream, and the rate of its answers sizes the window.
//  4. The sequencer's window (package sequencer). It serves the gateways in turn, drops duplicates, checks conditions, gives positions and cuts a batch.
//  5. The loglet. For package quorum that is a replica's limit of unacknowledged bytes, and then the disk's group commit.
//
// When the loglet has committed the batch, the sequencer moves its commit point and answers the submission.
// The gateway tells each request's [Caller], which gives the credit back and releases the request's buffer.
//
// # What the gateway must keep true
//
// Suppose that a sequencer dies with an append in flight. The gateway cannot know whether it landed, so it sends
// it to the next with the same token, and the deduplication table settles it. For that to keep each writer's
// order, the gateway starts again from its oldest unanswered append, and answers in the order of arrival.
package gateway

import (
	"cmp"
	"container/list"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/flow/credit"
	"github.com/switchyard-log/switchyard/internal/flow/headroom"
	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/log/sequencer"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// A Gateway is one node's way in to every log.
type Gateway struct {
	// P99 is the latency of all logs' appends in the last second, or zero if there were none. thisSecond gathers the next.
	P99        time.Duration
	thisSecond Load

	// StripeBytes is about the size of a stripe. A simulation lowers it, so that little data makes a read heavy.
	StripeBytes int
	// Credit bounds the appends that the node holds.
	Credit *credit.Ledger
	// CheckUndeleted, if set, shows without the metadata store or a sequencer that a chain's log has not been deleted.
	CheckUndeleted func(*loop.Task, *chain.Chain) error
	// WhyStopped says what a log that does not serve is waiting for, or nothing if this node does not know.
	WhyStopped func(*virtuallog.Log) string

	endpoint  *rpc.Endpoint
	peers     *health.Table
	logs      *virtuallog.Logs
	headroom  *headroom.Limiter
	logStates map[*virtuallog.Log]*logState
	used      []*virtuallog.Log // those whose logState has looks
	traffic   Traffic
	submitter sequencer.Submitter  // serves all the outboxes
	answered  map[string]time.Time // when each node last answered a submission
	readers   list.List            // of *Reader
	reads     uint64               // how many there have been
	verdicts  uint64               // how often the nodes' verdicts on each other have changed
	// full names the nodes whose disks are, and roomy counts the others that could take a segment.
	full  []string
	roomy int
	// crowded is set while some node's report says so.
	crowded bool

	slowAppends slowAppends
}

// A logState is the gateway's state for one log.
type logState struct {
	existenceChecks, existenceChecksByID existenceChecks

	outbox outbox
	tails  tails

	traffic     Traffic
	looks       []look // oldest first, and none while the log is idle here
	readFailure readFailure
	lag         lag
}

// New returns a node's gateway.
func New(e *rpc.Endpoint, logs *virtuallog.Logs, peers *health.Table, headroom *headroom.Limiter) *Gateway {
	g := &Gateway{StripeBytes: DefaultStripeBytes, endpoint: e, peers: peers, logs: logs, headroom: headroom, logStates: map[*virtuallog.Log]*logState{}}
	g.submitter = sequencer.Submitter{Endpoint: e, ClusterVersion: logs.Store.ClusterVersion}
	g.answered = map[string]time.Time{}
	g.WhyStopped = func(*virtuallog.Log) string { return "" }
	g.Credit = credit.NewLedger(e.Loop, g.limitOf)
	logs.OnChange(func(log *virtuallog.Log) {
		if d := g.logStates[log]; d != nil {
			d.outbox.chainChanged()
			d.tails.chainChanged()
		}
		if log.Deleted {
			delete(g.logStates, log)
		}
	})
	e.Every(time.Second, g.reviewReaders)
	e.Go(g.reviewLogs)
	peers.OnChange(g.reviewDisks)
	peers.OnChange(func() { g.verdicts++ })
	return g
}

// reviewLogs looks once a second at each log that this node's clients are using.
func (g *Gateway) reviewLogs(t *loop.Task) {
	for {
		t.Sleep(t.UntilBeat(time.Second))
		g.used = slices.DeleteFunc(g.used, g.forgetLooks)
		for i, log := range g.used {
			t.Breathe(i)
			if d := g.logStates[log]; d != nil {
				g.sampleLoad(log, d)
				g.reviewRoom(log)
			}
		}
		g.P99, g.thisSecond = g.thisSecond.Latency(0.99), Load{}
	}
}

// logState keeps nothing of a log that has been deleted, about which a read or a tail check that was under way may still ask.
// That state would never be removed, and the log might be in used twice.
func (g *Gateway) logState(log *virtuallog.Log) *logState {
	d := g.logStates[log]
	if d == nil {
		if d = (&logState{outbox: newOutbox(g, log), tails: tails{Gateway: g, log: log}}); log.Deleted {
			return d
		}
		g.logStates[log] = d
	}
	if d.looks == nil {
		g.used, d.looks = append(g.used, log), []look{{at: g.endpoint.Now(), traffic: d.traffic}}
	}
	return d
}

// Submit has a request's appends decided, and may tell its caller before it returns. Requests for a log are
// decided, and answered, in the order of these calls. The caller holds credit for the request until the answer.
func (g *Gateway) Submit(log *virtuallog.Log, r *Request) {
	if log.Deleted {
		r.Caller.Answered(nil, log.Gone())
		return
	}
	if err := g.NoRoom(log); err != nil {
		g.refuse(log, len(r.Records), err)
		r.Caller.Answered(nil, err)
		return
	}
	if outbox := &g.logState(log).outbox; outbox.predatesLoss(r.Records) {
		g.endpoint.Soon(func() { r.Caller.Answered(slices.Repeat([]dedup.Answer{dedup.ExpiredUnlanded}, len(r.Records)), nil) })
	} else {
		outbox.add(r)
	}
}

// Append is [Gateway.Submit] for records that are not in pooled memory.
func (g *Gateway) Append(log *virtuallog.Log, records []batch.Record, done func([]dedup.Answer, error)) {
	g.Submit(log, &Request{Records: records, Caller: CallerFunc(done)})
}

// A CallerFunc is a function as a [Caller].
type CallerFunc func([]dedup.Answer, error)

// Answered implements [Caller].
func (f CallerFunc) Answered(answers []dedup.Answer, err error) { f(answers, err) }

// CheckTail calls done once, with a tail that covers every append acknowledged before now.
func (g *Gateway) CheckTail(log *virtuallog.Log, done func(*sequencer.Tail, error)) {
	if log.Deleted {
		done(nil, log.Gone())
		return
	}
	g.logState(log).tails.add(done)
	g.count(log, func(t *Traffic) { t.TailChecks++ })
}

// Tail is [Gateway.CheckTail] for a task.
func (g *Gateway) Tail(t *loop.Task, log *virtuallog.Log) (*sequencer.Tail, error) {
	return loop.Await(t, func(done func(*sequencer.Tail, error)) { g.CheckTail(log, done) })
}

func (g *Gateway) gaveUp(log *virtuallog.Log, cause error) error {
	if why := g.WhyStopped(log); why != "" && cause != nil {
		cause = fmt.Errorf("%w; %s", cause, why)
	} else if why != "" {
		cause = errors.New(why)
	}
	cause = cmp.Or(log.Chain.Refusal(), cause)
	return api.Errorf(api.Error_UNKNOWN, "log %q has made no progress here for %v: %v", log.Name(), timeouts.GiveUp, cause)
}

// retryPause spaces out attempts at a sequencer that fails them. It is only a
// fallback: a new segment ends the pause at once.
func retryPause(log *virtuallog.Log) time.Duration {
	return min(5*time.Millisecond+log.Troubled(), 250*time.Millisecond)
}
