package gateway

import (
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/flow/credit"
	"github.com/switchyard-log/switchyard/internal/flow/fifo"
	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/flow/window"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/log/sequencer"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/process/buffer"
	"github.com/switchyard-log/switchyard/internal/process/prefetch"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// These are the settings of the stream's flow window.
	submissionSpacing = 300 * time.Microsecond
	// Suppose that a pause has left 60,000 writers with a backlog each. If nine gateways each sent the sequencer all that they have memory
	// for, every later append would wait two seconds behind that, however small it is. So beyond windowBytes a
	// window holds only what is answered in drainTime, and the rest waits for credit, where it can be overtaken.
	windowBytes     = 6 << 20
	fastWindowBytes = 36 << 20
	drainTime       = 200 * time.Millisecond

	watchEvery = 250 * time.Millisecond
)

// An outbox holds a log's unanswered appends, and sends them to its sequencer as
// one ordered stream. Whenever anything goes wrong it starts a new stream from
// the oldest of them; their tokens make that harmless.
//
// In a planned handover, the old sequencer still commits what it has in flight while the new
// stream begins. So an append is also answered by its acknowledgement on an earlier stream.
type outbox struct {
	*Gateway
	log *virtuallog.Log

	// The queue's first sent requests have been sent on the current stream. The rest is unsentBytes long.
	queue       fifo.Queue[*Request]
	sent        int
	unsentBytes int
	window      window.Window
	// latency is that of the last submission, or how long the last stream went unanswered.
	latency time.Duration
	// slow is set if the last answer was, until the outbox has been idle.
	slow bool
	// questions wait for an answer to one of the queue's requests, so there are none while that is empty.
	questions fifo.Queue[*Request]
	// lapses are as of the last look at the chain, and lapsed is when they were first seen.
	lapses lapses
	lapsed time.Time
	// added counts the requests and the records that have ever been queued.
	added mark

	target   *chain.Segment           // where the stream goes
	sequence sequencer.StreamSequence // the next
	nextSend loop.Alarm
	sendDue  func() // is sendAll, bound once
	endPause func() // set while waiting to retry

	// progress is when the last answer came, or work arrived while idle.
	progress, streamBegan time.Time
	lastErr               error
	watchdog              *loop.Task
}

// A Request is some appends that are answered together. Its caller may use it again once it has been answered.
type Request struct {
	Records []batch.Record
	// Buffer holds the records' entries, if those are in pooled memory. The caller keeps its reference until the answer.
	Buffer *buffer.Buffer
	Caller Caller
	Delays Delays
	// Footprint is the memory that the caller touches when it is answered. By then that has left the cache.
	Footprint [4]prefetch.Span

	progress
}

// Cost is the credit that some appends take.
func Cost(records []batch.Record) (bytes int) {
	for i := range records {
		bytes += records[i].Payload() + credit.Overhead
	}
	return bytes
}

// A Caller is told once what became of a request: an answer for each record, or an error that leaves them all unknown.
type Caller interface {
	Answered(answers []dedup.Answer, err error)
}

// A mark is a place in the series of all that an outbox has queued. A submission knows its requests
// by their marks, since a request that was answered on another stream may by then be serving another append.
type mark struct{ requests, records int }

// progress is how far a request has got.
type progress struct {
	start   mark
	bytes   int
	sends   int
	arrived time.Time
	// answers wait here until the requests before this one have theirs.
	answers []dedup.Answer
	// latestAttempt is the highest Attempt of the segments that it has been sent to.
	latestAttempt uint64
	// unresolved is set if its answers have a refusal that a later segment may overrule.
	unresolved bool
}

// A standby invites appends before it has ended the open segment. If the gateway then loses the standby, it
// goes back to that segment, whose refusal says nothing of the copy that the successor holds and may yet land.
var errQueuedAtSuccessor = api.Errorf(api.Error_UNKNOWN, "the append was turned down during a takeover, and the next sequencer may yet take it")

// Suppose that nine gateways each have a full window at a sequencer that is overloaded. A submission then waits there
// for seconds, and a gateway that hears nothing for that long sends it again, to the back of the queue. So the windows
// close well before that, and the backlog stays with the gateways that have it.
func newOutbox(g *Gateway, log *virtuallog.Log) outbox {
	return outbox{
		Gateway: g, log: log, sequence: sequencer.StreamSequence{Sender: g.endpoint.NewID()},
		window: window.Window{
			Spacing: submissionSpacing, MaxBytes: windowBytes, FastBytes: fastWindowBytes, DrainTime: drainTime,
			MaxLatency: func() time.Duration { return timeouts.Backlog + g.peers.CommitTime() },
		},
	}
}

// limitOf is the credit of the log that has a name. A log that has had no append here gets what a new window gives.
func (g *Gateway) limitOf(name string) credit.Limit {
	if d := g.logStates[g.logs.Get(name)]; d != nil {
		return d.outbox.limit()
	}
	return credit.Limit{Bytes: windowBytes / 2}
}

// limit is the window, and half as much again so that a submission is ready when there is room for one.
func (o *outbox) limit() credit.Limit {
	return credit.Limit{Bytes: 3 * o.window.Size() / 2, Slow: o.slow}
}

// predatesLoss reports whether the records can be expired without asking the sequencer: their writer began before an accepted
// loss, which made the log forget it. If they waited here through a failover, they would be sent twice, and
// their client could no longer be told that they have not landed. None may overtake an earlier append of its writer.
func (o *outbox) predatesLoss(records []batch.Record) bool {
	resumed := uint64(o.log.Chain.Resumed())
	return resumed > 0 && len(records) > 0 && !slices.ContainsFunc(records, func(r batch.Record) bool {
		return r.Named || !r.HasEpoch || r.Epoch >= resumed || r.Writer != records[0].Writer
	}) && !slices.ContainsFunc(o.queue.Items(), func(earlier *Request) bool {
		return len(earlier.Records) > 0 && earlier.Records[0].Writer == records[0].Writer
	})
}

func (o *outbox) add(r *Request) {
	now := o.endpoint.Now()
	if o.queue.Len() == 0 {
		o.progress, o.lastErr, o.slow = now, loop.ErrTimeout, false
	}
	r.progress = progress{start: o.added, arrived: now}
	for i := range r.Records {
		r.bytes += r.Records[i].MaxSize()
	}
	o.queue.Push(r)
	o.added, o.unsentBytes = mark{o.added.requests + 1, o.added.records + len(r.Records)}, o.unsentBytes+r.bytes
	if !o.watchdog.Running() {
		o.watchdog, o.sendDue = o.endpoint.Go(o.runWatchdog), o.sendAll
	}
	o.chainChanged()
	o.sendSoon()
}

// chainChanged points the stream at the segment that takes appends now, which during a handover is the successor.
func (o *outbox) chainChanged() {
	if o.log.Deleted {
		o.failAll(o.log.Gone())
		return
	}
	o.noteLapses()
	was, to := o.target, o.log.Target()
	if was != nil && was.ID == to.ID {
		return
	}
	o.target = to
	// A sequencer that hands over to its own node passes its streams on, so what is out need not go again.
	if was == nil || was.Incarnation != to.Incarnation || o.sent == 0 {
		o.window.Redirect(o.endpoint.Now())
		o.rewind()
	}
	o.sendSoon()
}

// restart begins a new stream in place of one that has failed.
func (o *outbox) restart() {
	o.window.Reset()
	o.rewind()
}

// rewind makes every request due again, on a new stream.
func (o *outbox) rewind() {
	if o.endPause != nil {
		o.endPause()
		o.endPause = nil
	}
	o.sequence.Stream, o.sequence.Index, o.streamBegan = o.sequence.Stream+1, 0, o.endpoint.Now()
	for _, r := range o.queue.Items()[:o.sent] {
		r.answers, o.unsentBytes = nil, o.unsentBytes+r.bytes
	}
	o.sent = 0
}

func (o *outbox) sendDelay() time.Duration {
	if o.sent == o.queue.Len() || o.endPause != nil {
		return window.UntilAnswered
	}
	delay := o.window.Delay(o.endpoint.Now(), o.unsentBytes)
	if delay != window.UntilAnswered && o.target.Sequencer == o.endpoint.Name {
		return 0 // A call within the node costs next to nothing, and the sequencer does the batching.
	}
	return delay
}

func (o *outbox) sendSoon() {
	if delay := o.sendDelay(); delay != window.UntilAnswered {
		o.nextSend.Set(o.endpoint.Loop, delay, o.sendDue)
	}
}

func (o *outbox) sendAll() {
	for o.sendDelay() == 0 {
		o.send()
	}
	o.sendSoon()
}

// send submits the oldest appends that this stream has not carried. A reply may come after the stream has been replaced.
func (o *outbox) send() {
	if o.sequence.Index == 0 && o.sent != 0 {
		panic("gateway: a new stream does not start at the oldest unanswered append")
	}
	queue, from, bytes := o.queue.Items(), o.sent, 0
	for ; o.sent < len(queue) && (bytes == 0 || bytes+queue[o.sent].bytes <= api.CoalesceBytes); o.sent++ {
		r := queue[o.sent]
		r.sends, r.latestAttempt = r.sends+1, max(r.latestAttempt, o.target.Attempt)
		o.submitter.Add(r.Records, r.Buffer)
		bytes += r.bytes
	}
	o.window.Sent(o.endpoint.Now(), bytes)
	o.unsentBytes -= bytes

	stream, to, start, count := o.sequence.Stream, o.target, queue[from].start, o.sent-from
	o.peers.Quicken()
	o.submitter.Submit(o.log, to, o.sequence, max(o.latency, o.window.Age(o.endpoint.Now())), func(answers []dedup.Answer, err error) {
		switch current := stream == o.sequence.Stream; {
		case err == nil && current:
			o.latency = o.window.Answered(o.endpoint.Now())
			o.slow = o.window.Closed() || o.latency > timeouts.Queueing/2
			o.deliver(to, start, count, answers)
		case err == nil && !slices.ContainsFunc(answers, dedup.Answer.Failed):
			o.deliver(to, start, count, answers) // A refusal would say nothing of the attempt on the current stream.
		case !current: // The current stream carries these appends again.
		case to.ID != o.target.ID: // The stream was not passed on after all.
			o.restart()
			o.sendSoon()
		default:
			o.retry(err)
		}
	})
	o.sequence.Index++
}

func (o *outbox) retry(err error) {
	o.lastErr = err
	o.log.Failed(o.target.ID)
	o.restart()
	o.endPause = o.endpoint.After(o.log.Pace(retryPause(o.log)), func() {
		o.endPause = nil
		o.chainChanged()
		o.sendSoon()
	})
}

// deliver takes the answers to a submission of count requests, and hands out those that have no unanswered append before them.
func (o *outbox) deliver(from *chain.Segment, start mark, count int, answers []dedup.Answer) {
	o.log.NoteService(from.ID, virtuallog.Served)
	o.answered[from.Sequencer] = o.endpoint.Now()
	gone := o.added.requests - o.queue.Len() - start.requests // They were answered on another stream, or given up.
	answered := o.queue.Items()[max(-gone, 0):max(count-gone, 0)]
	prefetchRequests(answered)
	for _, r := range answered {
		if r.sends == 0 || from.Attempt > r.latestAttempt {
			panic("gateway: an append was answered by a segment that it was not sent to")
		}
		if r.answers == nil {
			r.answers = answers[r.start.records-start.records:][:len(r.Records)]
			r.unresolved = from.Attempt < r.latestAttempt && slices.ContainsFunc(r.answers, dedup.Answer.Temporary)
		}
	}
	var (
		arrived time.Time
		landed  bool
	)
	for now := o.endpoint.Now(); o.queue.Len() > 0 && o.queue.Items()[0].answers != nil; {
		r := o.queue.Pop()
		arrived, landed = r.arrived, len(r.answers) > 0 && !r.answers[0].Failed()
		if o.sent > 0 {
			o.sent--
		} else {
			o.unsentBytes -= r.bytes
		}
		for i := range r.answers {
			if r.answers[i] == dedup.Expired && r.sends == 1 {
				r.answers[i] = dedup.ExpiredUnlanded // This was its only attempt from here.
			}
		}
		o.progress = now
		o.log.Progress()
		if r.unresolved {
			o.countAppends(r, nil, now)
			r.Caller.Answered(nil, errQueuedAtSuccessor)
		} else {
			o.countAppends(r, r.answers, now)
			r.Caller.Answered(r.answers, nil)
		}
	}
	o.answerQuestions(arrived, landed)
	o.sendSoon()
}

func prefetchRequests(requests []*Request) {
	for _, r := range requests {
		prefetch.Of(r).Fetch()
	}
	for _, r := range requests {
		prefetch.All(r.Footprint[:])
		prefetch.Slice(r.Records).Fetch()
		prefetch.Of(r.Buffer).Fetch()
	}
}

// runWatchdog acts on appends that get no answer. In turn it has the chain reread, sends them again, and gives them up.
func (o *outbox) runWatchdog(t *loop.Task) {
	for {
		began := t.Now()
		t.Sleep(watchEvery)
		// If this node was paused, its answers may be just behind this timer. To fail the appends would cost their clients a reconnection each.
		if t.Since(began) > 2*watchEvery && o.progress.Before(t.Now().Add(-watchEvery)) {
			o.progress = o.progress.Add(min(t.Since(began), t.Since(o.progress)) - watchEvery)
		}
		if o.starves(t.Now()) {
			o.log.NoteService(o.target.ID, virtuallog.Starved)
		}
		switch waited, resend := t.Since(o.progress), o.peers.Stretch(timeouts.Resend+o.window.Allowance()); {
		case o.queue.Len() == 0:
			return
		case waited > o.peers.Stretch(timeouts.GiveUp):
			o.noteGivenUp()
			o.failAll(o.gaveUp(o.log, o.lastErr))
		case waited > resend && t.Since(o.streamBegan) > resend:
			o.latency = waited
			o.window.Resize(0) // The last stream may still be on the link, which must drain faster than it is sent again.
			o.retry(loop.ErrTimeout)
		case waited > watchEvery:
			o.log.Trouble()
		}
	}
}

// starves reports whether appends have waited for longer than a sequencer may cope by itself. While
// its node answers another log's, they only wait for their turn. A time in which that node
// did not even answer pings shows nothing new.
func (o *outbox) starves(now time.Time) bool {
	limit := o.peers.Stretch(timeouts.Coping + o.window.Allowance())
	if o.queue.Len() == 0 || now.Sub(o.progress) <= limit {
		return false
	}
	p := o.peers.Get(o.target.Sequencer)
	return p.Up && now.Sub(p.Since) > limit && now.Sub(o.answered[p.Name]) > limit
}

func (o *outbox) failAll(err error) {
	o.restart()
	failed := slices.Concat(o.queue.Items(), o.questions.Items())
	o.queue, o.questions, o.unsentBytes, o.slow = fifo.Queue[*Request]{}, fifo.Queue[*Request]{}, 0, false
	for _, r := range failed {
		o.countAppends(r, nil, o.endpoint.Now())
		r.Caller.Answered(nil, err)
	}
}
