package gateway

import (
	"log/slog"
	"time"

	"github.com/switchyard-log/switchyard/internal/log/sequencer"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
)

// A histogram says that appends were slow, but not where they waited. So a gateway logs its slowest
// append with the time of each stage. Those times are known anyway, so any other append costs one comparison.
const (
	// An append is slow if it takes this much longer than the disks need for a commit.
	slowAppend = 100 * time.Millisecond
	// The slowest is chosen from those that follow the first within slowGathering, and lines are at least slowSpacing apart.
	slowGathering, slowSpacing = time.Second, 10 * time.Second
)

// Delays are what a request waited for before it was submitted.
type Delays struct{ Loop, Credit time.Duration }

// A trip is where one request spent its time.
type trip struct {
	log, sequencer string
	Delays
	// gateway is until its last submission, and so includes any handover. decided is from then until the answer.
	gateway, decided time.Duration
	attempts, bytes  int
}

func (t *trip) total() time.Duration { return t.Loop + t.Credit + t.gateway + t.decided }

// slowAppends gathers what the next line will say.
type slowAppends struct {
	logger  *slog.Logger
	count   int
	slowest trip
	// commit is how long the batches of askedLog were taking just after the first slow append, if its sequencer has said.
	askedLog string
	commit   time.Duration
	logged   time.Time
}

// LogSlowAppends has the gateway log slow appends from now on.
func (g *Gateway) LogSlowAppends(logger *slog.Logger) { g.slowAppends.logger = logger }

// noteSlow takes an answered request that may be slow, and that the gateway has held for some time.
func (o *outbox) noteSlow(r *Request, held time.Duration) {
	decided := min(o.latency, held)
	o.noteTrip(o.log, trip{o.log.Name(), o.target.Sequencer, r.Delays, held - decided, decided, r.sends, r.bytes})
}

// noteGivenUp takes the requests that are about to fail for want of an answer. Their retries may be quick, and would then hide the wait.
func (o *outbox) noteGivenUp() {
	for _, r := range o.queue.Items() {
		o.noteTrip(o.log, trip{o.log.Name(), o.log.Chain.Open().Sequencer, r.Delays, o.endpoint.Since(r.arrived), 0, r.sends, r.bytes})
	}
}

func (g *Gateway) noteTrip(log *virtuallog.Log, t trip) {
	s := &g.slowAppends
	if s.logger == nil || t.total() <= slowAppend+g.peers.CommitTime() {
		return
	}
	if s.count++; t.total() > s.slowest.total() {
		s.slowest = t
	}
	if s.count > 1 {
		return
	}
	g.endpoint.After(max(slowGathering, slowSpacing-g.endpoint.Since(s.logged)), g.logSlowest)
	sequencer.AskWait(g.endpoint, log, func(wait *sequencer.Wait, err error) {
		if err == nil && s.count > 0 {
			s.askedLog, s.commit = t.log, wait.Commit
		}
	})
}

func (g *Gateway) logSlowest() {
	s, t := &g.slowAppends, &g.slowAppends.slowest
	ms := func(d time.Duration) time.Duration { return d.Round(time.Millisecond) }
	attrs := []any{
		"count", s.count, "log", t.log, "slowest", ms(t.total()), "loop", ms(t.Loop), "credit", ms(t.Credit), "gateway", ms(t.gateway),
		"sequencer", ms(t.decided), "sequencer_node", t.sequencer, "attempts", t.attempts, "bytes", t.bytes,
	}
	if s.askedLog == t.log {
		attrs = append(attrs, "commit", ms(s.commit))
	}
	s.logger.Info("slow appends", attrs...)
	*s = slowAppends{logger: s.logger, logged: g.endpoint.Now()}
}
