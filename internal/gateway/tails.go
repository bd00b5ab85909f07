package gateway

import (
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/sequencer"
	"github.com/switchyard-log/switchyard/internal/virtuallog"
	"github.com/switchyard-log/switchyard/loop"
)

// maxTailChecks bounds those that wait for one log. A check stays here even if its caller has left.
const maxTailChecks = 1 << 16

// tails lets the tail checks that are waiting share one question to the
// sequencer. A check shares only a question that is asked after it arrived.
type tails struct {
	*Gateway
	log *virtuallog.Log

	waiting  []func(*sequencer.Tail, error)
	progress time.Time
	segment  uint64 // the ID of the one being asked
	asking   *loop.Task
}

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
		c.segment = open
		c.asking.Cancel()
	}
	if c.log.Deleted {
		c.answer(len(c.waiting), nil, c.log.Gone())
	} else if len(c.waiting) > 0 && !c.asking.Running() {
		c.asking = c.endpoint.Go(c.ask)
	}
}

func (c *tails) ask(t *loop.Task) {
	for len(c.waiting) > 0 {
		sharing := len(c.waiting)
		sequencer.Watch(c.peers, c.log.Chain.Open())
		tail, err := sequencer.CheckTail(t, c.endpoint, c.log)
		switch {
		case err == nil:
			if len(c.door(c.log).outbox.queue) == 0 { // A sequencer can answer tail checks and still commit nothing.
				c.log.Progress()
			}
			c.answer(sharing, tail, nil)
		case t.Since(c.progress) > patience:
			c.answer(len(c.waiting), nil, gaveUp(c.log, err))
		default:
			c.log.Trouble()
			t.Sleep(retryPause(c.log))
		}
	}
}

func (c *tails) answer(n int, tail *sequencer.Tail, err error) {
	answered := c.waiting[:n]
	c.waiting, c.progress = c.waiting[n:], c.endpoint.Now()
	for _, done := range answered {
		done(tail, err)
	}
	clear(answered)
}
