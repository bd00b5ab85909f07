package gateway

import (
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/flow/rounds"
	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/log/sequencer"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/loop"
)

// maxTailChecks bounds those that wait for one log. A check stays here even if its caller has left.
const maxTailChecks = 1 << 16

// recoveryWait is how long a check waits for a restored log to get a sequencer. It is then told why there
// is none, well before its client would call the node silent.
const recoveryWait = 250 * time.Millisecond

// tails lets the tail checks that are waiting share questions to the sequencer, of
// which several may be out. A check shares only a question that is asked after it arrived.
type tails struct {
	*Gateway
	log *virtuallog.Log

	// The checks are numbered as they arrive. Those from answered on are waiting, and those before asked have a question out.
	waiting         []func(*sequencer.Tail, error)
	answered, asked uint64
	progress        time.Time

	segment   uint64 // the ID of the one being asked
	questions []*loop.Task
	pacer     rounds.Pacer
	delayed   bool // the next question has a timer
}

func (c *tails) arrived() uint64 { return c.answered + uint64(len(c.waiting)) }

func (c *tails) add(done func(*sequencer.Tail, error)) {
	if len(c.waiting) >= maxTailChecks {
		done(nil, api.Errorf(api.Error_REFUSED, "this node has more tail checks of log %q than it can hold; try again", c.log.Name()))
		return
	}
	if len(c.waiting) == 0 {
		c.progress = c.endpoint.Now()
	}
	c.waiting = append(c.waiting, done)
	c.chainChanged()
}

func (c *tails) chainChanged() {
	if open := c.log.Chain.Open().ID; open != c.segment || c.log.Deleted {
		for _, q := range c.questions {
			q.Cancel()
		}
		c.segment, c.questions, c.asked, c.pacer = open, nil, c.answered, rounds.Pacer{}
	}
	if c.log.Deleted {
		c.answer(c.arrived(), nil, c.log.Gone())
	}
	c.askNext()
}

// askNext starts a question if a check has none, as soon as the pacer allows.
func (c *tails) askNext() {
	switch delay, ok := c.pacer.Delay(c.endpoint.Now()); {
	case max(c.asked, c.answered) == c.arrived() || !ok:
	case delay == 0:
		c.asked = c.arrived()
		c.pacer.Start(c.endpoint.Now())
		c.questions = append(c.questions, c.endpoint.Go(c.ask))
	case !c.delayed:
		c.delayed = true
		c.endpoint.After(delay, func() {
			c.delayed = false
			c.askNext()
		})
	}
}

// ask repeats a question until it is answered, or until a later one has taken over its checks.
func (c *tails) ask(t *loop.Task) {
	began := t.Now()
	for len(c.waiting) > 0 {
		sharing := c.arrived()
		c.asked, began = sharing, t.Now()
		c.peers.Quicken()
		tail, err := sequencer.CheckTail(t, c.endpoint, c.log)
		if err == nil {
			if c.logState(c.log).outbox.queue.Len() == 0 { // A sequencer can answer tail checks and still commit nothing.
				c.log.Progress()
			}
			c.answer(sharing, tail, nil)
			break
		}
		if refusal := c.log.Chain.ReadRefusal(); refusal != nil && t.Since(c.progress) > recoveryWait {
			c.answer(c.arrived(), nil, refusal)
			break
		}
		if waited := t.Since(c.progress); waited > timeouts.GiveUp || waited > api.Keepalive && c.log.Troubled() > timeouts.GiveUp && c.WhyStopped(c.log) != "" {
			// A client would otherwise call the node silent before it heard why.
			c.answer(c.arrived(), nil, c.gaveUp(c.log, err))
			break
		}
		c.log.Trouble()
		c.log.Changed.WaitFor(t, c.log.Pace(retryPause(c.log)))
		if c.asked > sharing {
			break
		}
	}
	c.questions = slices.DeleteFunc(c.questions, func(q *loop.Task) bool { return q == t })
	c.pacer.End(t.Since(began))
	c.askNext()
}

// answer answers the checks before a number that are still waiting.
func (c *tails) answer(before uint64, tail *sequencer.Tail, err error) {
	if before <= c.answered {
		return
	}
	answered := c.waiting[:before-c.answered]
	c.waiting, c.answered, c.progress = c.waiting[len(answered):], before, c.endpoint.Now()
	for _, done := range answered {
		done(tail, err)
	}
	clear(answered)
}
