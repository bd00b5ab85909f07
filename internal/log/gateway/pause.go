package gateway

import (
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

// A handover records for how long the log stood still. That may be milliseconds, while clients take
// seconds to find the new sequencer and get their backlog through. Gateways see that latency, so they
// correct the chain: its pause is the longest latency of an append that was waiting when the segment opened.
//
// They spare the metadata store a correction that is smaller than pauseTolerance or than a quarter.
const pauseTolerance = 5 * time.Millisecond

// A pause is what one handover has cost this gateway's clients.
type pause struct {
	segment    *chain.Segment
	longest    time.Duration
	correcting *loop.Task
}

func (p *pause) understatedIn(c *chain.Chain) bool {
	s := c.Segment(p.segment.Number)
	return s != nil && s.ID == p.segment.ID && s.Origin.Pause > 0 && p.longest-s.Origin.Pause > max(pauseTolerance, s.Origin.Pause/4)
}

// notePause takes note of the answer to an append that was first sent at some time.
func (o *outbox) notePause(sent, answered time.Time) {
	open := o.log.Chain.Open()
	if sent.After(o.log.Opened) || o.log.Opened.Sub(sent) > open.Origin.Pause+timeouts.Hold {
		return // It came after the handover, or had been held up by something else long before.
	}
	if o.log.Opened.Sub(open.Origin.Time) > open.Origin.Pause+timeouts.Silence {
		return // This node was frozen or cut off. Its clients have gone elsewhere, and said there how long they waited.
	}
	if o.pause == nil || o.pause.segment.ID != open.ID {
		o.pause = &pause{segment: open}
	}
	p := o.pause
	p.longest = max(p.longest, answered.Sub(sent))
	if p.correcting.Running() || !p.understatedIn(o.log.Chain) {
		return
	}
	p.correcting = o.endpoint.Go(func(t *loop.Task) {
		// The rest of the backlog may raise the figure, and another gateway may write a higher one meanwhile.
		t.Sleep(timeouts.Silence + time.Duration(t.Rand.Int64N(int64(timeouts.Silence))))
		_ = o.log.Update(t, func(c *chain.Chain) (*chain.Change, error) { // The figure is only for people.
			if !p.understatedIn(c) {
				return nil, nil
			}
			return c.Amend(c.Segment(p.segment.Number), func(s *chain.Segment) { s.Origin.Pause = p.longest }), nil
		})
	})
}
